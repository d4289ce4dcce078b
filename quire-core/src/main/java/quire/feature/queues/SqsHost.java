package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import quire.feature.queues.delivery.Timestamps;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;

/** What SQS queues need of the front end, beyond a {@link QueueHost}. */
public interface SqsHost {

    /** @param isDelayed whether it must not be delivered before its timestamp */
    @SuppressWarnings("ArrayRecordComponent")
    record Stored(long offset, long timestamp, boolean isDelayed, byte[] content) {}

    /** @param endOffset the other wanted offsets before this hold no message that may be delivered */
    record Found(List<Stored> messages, long endOffset) {}

    /** Whether the engine may call {@link #find} itself. Otherwise that is for the {@link QueueHost#parser}. */
    boolean areQuickToParse(List<BatchBytes> batches);

    /**
     * @param wanted in order
     * @param maxBytes it stops once it has found so many
     */
    Found find(String tenant, List<BatchBytes> batches, LongList wanted, Aborts aborts, int maxBytes);

    /** For the parser. A delayed message's is its timestamp, and any other's is 0. */
    Timestamps dueTimesOf(String tenant, List<BatchBytes> batches, long fromOffset);

    boolean isOverReadQuota(String tenant);
}
