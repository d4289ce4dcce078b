package quire.spi;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import quire.model.WatchedFuture;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;

/**
 * Holds an answer back until what it rests on has been shown to be current. A node can't tell by itself that its metadata
 * has fallen behind, or that it has been replaced as a journal's leader. Raft calls this check ReadIndex.
 *
 * <p>Only something that began after a request arrived counts as proof, so nothing here rests on a clock. Any thread may
 * call it, and no call blocks.
 */
public final class ReadBarrier {
    /** The one thread on which a {@link LeadershipWait} runs. */
    public interface Scheduler extends Executor {
        /** Returns what cancels the task. */
        Runnable after(int millis, Runnable task);
    }

    private final int self;
    private final ClusterState cluster;
    private final SharedQuestion controller;
    private final BooleanSupplier isServing;
    private final AtomicLong moments = new AtomicLong();

    /**
     * @param askController is called on the engine thread, and completes as {@link #sync} does
     * @param isServing whether this node is registered and hears a controller; any thread may call it
     */
    public ReadBarrier(
            int self,
            ClusterState cluster,
            Executor engine,
            Supplier<CompletableFuture<Boolean>> askController,
            BooleanSupplier isServing) {
        this.self = self;
        this.cluster = cluster;
        this.controller = SharedQuestion.oneAtATime(engine, askController);
        this.isServing = isServing;
    }

    /**
     * True once this node's metadata has all that was committed before the call; false if no controller said so in time. It
     * completes on the engine thread. However many ask, the controller gets one question at a time.
     */
    public CompletableFuture<Boolean> sync() {
        return controller.ask();
    }

    /** Marks the present, such as a request's arrival. It is a count of this node's doings. */
    public long moment() {
        return moments.get();
    }

    /** Later than any that {@link #moment} has given. For a leader that is about to gather a proof. */
    public long nextMoment() {
        return moments.incrementAndGet();
    }

    /** For an answer that has messages of one or more journals, or says where their partitions start or end. */
    public LeadershipWait leadershipSince(long moment, Scheduler scheduler) {
        return new LeadershipWait(this, moment, scheduler);
    }

    /** Whether this node still led after the call, by its followers' word or, if they give none, the controller's. */
    public CompletableFuture<Boolean> confirm(int journal, Leadership leadership) {
        return leadership
                .confirm()
                .thenCompose(leads -> leads ? WatchedFuture.completedFuture(true) : askController(journal, leadership));
    }

    /** The same, by the controller's word alone. */
    public CompletableFuture<Boolean> askController(int journal, Leadership leadership) {
        return syncIfServing().thenApply(synced -> synced && metadataNames(journal, leadership));
    }

    CompletableFuture<Boolean> syncIfServing() {
        return isServing.getAsBoolean() ? sync() : WatchedFuture.completedFuture(false);
    }

    boolean metadataNames(int journal, Leadership leadership) {
        JournalRow row = cluster.topology().journal(journal);
        return row.leader() == self && row.epoch() == leadership.epoch();
    }
}
