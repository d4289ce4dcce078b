package quire.broker.read;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import quire.broker.LedJournal;
import quire.broker.replica.LeaderLog;
import quire.feature.retention.Retention;
import quire.feature.retention.TrimPoint;
import quire.feature.transactions.partition.JournalTransactions;
import quire.model.Headroom;
import quire.model.Outcome;
import quire.model.WatchedFuture;
import quire.model.entry.Payload;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.replication.JournalClock;
import quire.spi.SharedQuestion;
import quire.storage.Replica;

/** A {@code LeaderRole} as other threads see it. It goes to the engine thread for all but reads. */
public final class LeaderView extends CommittedView implements LedJournal {
    private final LeaderLog log;
    private final Retention retention;
    private final Replica replica;
    private final PartitionReads reads;
    private final Executor engine;
    private final SharedQuestion followers;
    /** Only followers set their clocks, so this keeps step with the original, and any thread may read it. */
    private final JournalClock clock;

    public LeaderView(
            LeaderLog log,
            Retention retention,
            JournalTransactions transactions,
            Replica replica,
            JournalClock clock,
            PartitionReads reads,
            Executor engine) {
        super(transactions, replica, reads);
        this.log = log;
        this.retention = retention;
        this.replica = replica;
        this.reads = reads;
        this.engine = engine;
        this.followers = SharedQuestion.overlapping(engine, log::confirm);
        this.clock = clock.copy();
    }

    @Override
    public int epoch() {
        return log.epoch();
    }

    @Override
    public long nowMillis() {
        return clock.nowMillis();
    }

    @Override
    public boolean isOutOfSpace() {
        return log.headroom() == Headroom.EXHAUSTED;
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return followers.ask();
    }

    @Override
    public boolean hasLedSince(long moment) {
        return log.proofs().hasLedSince(moment);
    }

    @Override
    public CompletableFuture<Outcome> trim(Topic topic, Route route, long startOffset) {
        return WatchedFuture.completedFuture(route.pieceId())
                .thenComposeAsync(id -> trimOnEngine(topic, id, startOffset), engine)
                .exceptionally(_ -> Outcome.UNAVAILABLE);
    }

    private CompletableFuture<Outcome> trimOnEngine(Topic topic, long pieceId, long offset) {
        if (replica.state().partition(pieceId) instanceof Partition held
                && held.firstRetainedOffset() < held.startOffset()
                && offset <= held.startOffset()) {
            return retention.deleteHistoryBefore(held, offset);
        }
        TrimPoint point = TrimPoint.at(replica, pieceId, offset);
        return reads.locate(topic.tenant(), point)
                .thenComposeAsync(trim -> log.appendControl(new Payload.Trims(List.of(trim))), engine)
                // The entry does nothing if a seal came first.
                .thenApply(outcome ->
                        outcome == Outcome.OK && startOffset(pieceId) < offset ? Outcome.NOT_LEADER : outcome);
    }
}
