package quire.kafka.api.produce.unsequenced;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quire.broker.Broker;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;

/** The journals that this node has just taken over from a node that still runs, and whose refusals may be on their way to producers. */
final class RecentTakeovers implements Broker.Listener {
    /** How long a producer takes to come here once the old leader has refused it. */
    static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A node that ran a fifth of the time was still refusing old batches 2.5 s after it was replaced. */
    static final long SLOW_NODES_NANOS = TimeUnit.SECONDS.toNanos(3);

    /**
     * @param lagNanos for how long after this node serves the old leader may go on holding batches
     * @param answeredNanos when the old leader had answered what it was sent before this node served
     */
    private record Takeover(
            int from, boolean isServed, long sinceNanos, long lagNanos, CompletableFuture<Long> answeredNanos) {}

    private final int self;
    private final Supplier<Topology> topology;
    private final IntFunction<CompletableFuture<Void>> whenAnswered;
    private final LongSupplier nanos;
    private final Map<Integer, Takeover> byJournal = new ConcurrentHashMap<>();
    private Topology before = Topology.EMPTY;

    RecentTakeovers(
            int self,
            Supplier<Topology> topology,
            IntFunction<CompletableFuture<Void>> whenAnswered,
            LongSupplier nanos) {
        this.whenAnswered = whenAnswered;
        this.self = self;
        this.topology = topology;
        this.nanos = nanos;
    }

    /** Any thread may call it. */
    boolean isRecent(int journal) {
        return isWithin(journal, RECENT_NANOS)
                || (byJournal.get(journal) instanceof Takeover takeover
                        && (!takeover.answeredNanos().isDone()
                                || nanos.getAsLong() - takeover.answeredNanos().join() < RECENT_NANOS));
    }

    /** {@link JournalRow#NOBODY} unless the takeover is recent. Any thread may call it. */
    int oldLeaderOf(int journal) {
        return isRecent(journal) && byJournal.get(journal) instanceof Takeover takeover
                ? takeover.from()
                : JournalRow.NOBODY;
    }

    /** Whether the old leader may have batches that it has yet to refuse. Any thread may call it. */
    boolean isUnfinished(int journal) {
        return isWithin(journal, 0);
    }

    private boolean isWithin(int journal, long afterLagNanos) {
        return byJournal.get(journal) instanceof Takeover takeover
                && (!takeover.isServed()
                        || nanos.getAsLong() - takeover.sinceNanos() < takeover.lagNanos() + afterLagNanos);
    }

    @Override
    public void topologyChanged() {
        Topology now = topology.get();
        for (int id = 0; id < Math.min(before.journals().size(), now.journals().size()); id++) {
            JournalRow was = before.journal(id);
            if (now.journal(id).leader() == was.leader()) {
                continue;
            }
            if (now.journal(id).leader() == self
                    && was.memberOn(was.leader()) instanceof Member old
                    && now.isRunning(old)) {
                // A node that is short of CPU may first be noticed by its writes.
                boolean isSlow = now.conditionOf(old.node()).isSlowReplica();
                byJournal.put(
                        id,
                        new Takeover(
                                old.node(),
                                false,
                                nanos.getAsLong(),
                                isSlow ? SLOW_NODES_NANOS : 0,
                                new WatchedFuture<>()));
            } else {
                byJournal.remove(id);
            }
        }
        before = now;
    }

    @Override
    public void leadershipChanged(int journal) {
        if (byJournal.get(journal) instanceof Takeover was && !was.isServed()) {
            var answeredNanos = whenAnswered.apply(was.from()).thenApply(_ -> nanos.getAsLong());
            byJournal.put(journal, new Takeover(was.from(), true, nanos.getAsLong(), was.lagNanos(), answeredNanos));
        }
    }
}
