package quire.kafka.api.queue;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.errors.RecordTooLargeException;
import quire.broker.ClusterAdmin;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueHost;
import quire.feature.queues.delivery.Timestamps;
import quire.feature.queues.state.Range;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.MessageWalk;
import quire.kafka.quota.Accounts;
import quire.model.StepFailedException;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;

/** Gives the core's queues Kafka's codec, the wall clock and the tenants' accounts. */
record FrontEndQueueHost(QueueDesk desk, ClusterAdmin admin, Accounts accounts, Executor parser) implements QueueHost {
    private static final long CONTROLLER_TIMEOUT_MILLIS = 1000;

    /** Its thread ends when it has nothing to do. */
    FrontEndQueueHost(QueueDesk desk, ClusterAdmin admin, Accounts accounts) {
        this(
                desk,
                admin,
                accounts,
                new ThreadPoolExecutor(
                        0,
                        1,
                        1,
                        TimeUnit.MINUTES,
                        new LinkedBlockingQueue<>(),
                        new DefaultThreadFactory("queue-parser", true)));
    }

    @Override
    public long wallMillis() {
        return desk.timeOfDay(System.currentTimeMillis()).earliestMillis();
    }

    @Override
    public Timestamps timestampsOf(String tenant, long partitionId, List<BatchBytes> batches, long fromOffset) {
        var timestamps = new Timestamps();
        timestamps.reach(walk(
                tenant,
                batches,
                messages -> messages.visit(fromOffset, (_, message) -> {
                    boolean hasRoom = !timestamps.isFull();
                    if (hasRoom) {
                        timestamps.add(message.offset(), message.timestamp());
                    }
                    return hasRoom;
                })));
        return timestamps;
    }

    @Override
    public QueueHost.Letters deadLettersOf(
            List<BatchBytes> batches, List<Range> dying, Aborts aborts, QueueHost.Postmark postmark) {
        var letters = new DeadLetterBatch(postmark, dying, aborts, wallMillis());
        try {
            return walk(postmark.source().tenant(), batches, letters::build);
        } catch (RecordTooLargeException _) {
            throw new StepFailedException(makeRoom(postmark));
        }
    }

    /** An SQS queue, or a topic that was made again, has had no room for the largest letters yet. Returns why they wait meanwhile. */
    private String makeRoom(QueueHost.Postmark postmark) {
        if (!postmark.mayUseRoom()) {
            return "a message is too large for the dead-letter topic until the upgrade is finalised";
        }
        if (postmark.target().largestBatchBytes() >= BatchBytes.MAX_BYTES) {
            return "compressed anew, a message is larger than any batch may be";
        }
        var _ = admin.administer(
                List.of(new AdminCommand.MakeRoomForLetters(postmark.target().number())), CONTROLLER_TIMEOUT_MILLIS);
        return "the controller has yet to make room for a large message in the dead-letter topic";
    }

    private <T> T walk(String tenant, List<BatchBytes> batches, Function<MessageWalk, T> reader) {
        var messages = new MessageWalk(batches);
        try {
            return reader.apply(messages);
        } finally {
            charge(tenant, Inflation.surchargeBytes(messages.inflatedBytes()), 0);
        }
    }

    @Override
    public void charge(String tenant, long readBytes, long writtenBytes) {
        accounts.charge(tenant, readBytes, writtenBytes);
    }

    @Override
    public int debtMillis(String tenant) {
        return accounts.debtMillis(tenant);
    }

    @Override
    public int readDebtMillis(String tenant) {
        return accounts.readDebtMillis(tenant);
    }
}
