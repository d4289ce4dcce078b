package quire.feature.queues;

import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.Timestamps;
import quire.feature.queues.state.Range;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.LetterRoom;
import quire.model.metadata.Topic;

/** What queues need of the front end, since the core has no wall clock, no quotas on rates, and no codec for messages. */
public interface QueueHost {
    /**
     * Where dead letters come from, and where they go.
     *
     * @param readsCommitted whether an aborted message gets no letter. Otherwise its letter is marked.
     * @param mayUseRoom whether every node takes a batch that needs the {@link LetterRoom}
     */
    record Postmark(
            Topic source,
            int partition,
            String group,
            boolean hasShortNames,
            boolean readsCommitted,
            Topic target,
            boolean mayUseRoom) {
        public int targetPartition() {
            return partition % target.partitionCount();
        }
    }

    /**
     * @param batch null if none of the offsets holds a message
     * @param copied the messages that it has
     * @param endOffset the other dying offsets before this need no letter
     */
    record Letters(@Nullable BatchBytes batch, List<Range> copied, long endOffset) {}

    /** It errs early, so that no delay ends too soon. */
    long wallMillis();

    /** Runs the next two methods. The largest message keeps it busy for seconds. */
    Executor parser();

    Timestamps timestampsOf(String tenant, long partitionId, List<BatchBytes> batches, long fromOffset);

    /**
     * One batch with copies of the first dying messages.
     *
     * @throws IllegalArgumentException with words for the tenant, if the target can't take the first of them
     */
    Letters deadLettersOf(List<BatchBytes> batches, List<Range> dying, Aborts aborts, Postmark postmark);

    /** Holds reads and writes that were made for a tenant against its quotas. */
    void charge(String tenant, long readBytes, long writtenBytes);

    /** How long work that reads and writes must rest. */
    int debtMillis(String tenant);

    /** How long work that only reads must rest. */
    int readDebtMillis(String tenant);
}
