package quire.broker.journal;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.broker.admission.ProducedBatch;
import quire.broker.admission.WritePath;
import quire.broker.engine.NodeContext;
import quire.broker.read.LeaderView;
import quire.broker.status.FollowerLatencyProbe;
import quire.model.Entry;
import quire.model.Headroom;
import quire.model.JournalRow;
import quire.model.Payload;
import quire.model.Ticks;
import quire.protocol.NodeReport;
import quire.replication.JournalClock;
import quire.replication.JournalLeader;
import quire.storage.Replica;

/** This node's time as one journal's leader, from its election to the end of that epoch. The engine thread's. */
public final class LeaderRole {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderRole.class);

    /** Longer than it takes to drop a stalled follower, and shorter than the timeouts that we advise for clients. */
    private static final int STUCK_TICKS = Ticks.ofMillis(2300);

    private static final int HANDOVER_TICKS = Ticks.PER_SECOND;
    private static final double LOAD_SMOOTHING = 0.2;

    /** Waits for a position to be committed, or for a round to be confirmed. */
    private record Waiter(long mark, Consumer<Outcome> done) {}

    private final HostedJournal journal;
    private final NodeContext node;
    private final Replica replica;
    private final int epoch;
    private final JournalLeader leader;
    private final WritePath writes;
    private final FollowerLatencyProbe race;
    private final LedJournal view;
    private final long electedNanos;
    private final long quietMillisAtElection;
    private final ArrayDeque<Waiter> controlEntries = new ArrayDeque<>();
    private final ArrayDeque<Waiter> confirmations = new ArrayDeque<>();
    private volatile long headroom = Headroom.AMPLE;
    private boolean serving;
    private boolean over;

    /** The committed end plus the confirmed round. Both only rise, so it changes whenever either does. */
    private long progressMark;

    private int ticksWithoutProgress;
    private int successor = JournalRow.NOBODY;
    private int handoverTicksLeft;
    private long costAtLastTick;
    private double costPerSecond;

    LeaderRole(HostedJournal journal, JournalClock clock, NodeContext node) {
        this.journal = journal;
        this.node = node;
        this.replica = journal.replica();
        this.epoch = journal.row().epoch();
        this.electedNanos = node.host().elapsedNanos();
        this.quietMillisAtElection = clock.nowMillis() - journal.lastStampMillis();
        this.leader = new JournalLeader(journal.row(), node.cluster().topology(), replica, clock, node);
        this.writes = new WritePath(leader, journal, node);
        this.race = new FollowerLatencyProbe(journal, leader, node);
        this.view = new LeaderView(this, journal, clock, node);
    }

    /** Any thread may call it. */
    public int epoch() {
        return epoch;
    }

    /** As of the last tick. Any thread may call it. */
    public long headroom() {
        return headroom;
    }

    public LedJournal view() {
        return view;
    }

    public JournalLeader leader() {
        return leader;
    }

    boolean isServing() {
        return serving;
    }

    public void submit(ProducedBatch write) {
        if (isStuck()) {
            journal.refuse(write, Outcome.UNAVAILABLE);
        } else {
            writes.submit(write, isOpen());
        }
    }

    /** Whether entries may be appended: the state is complete, and leadership isn't being handed over. */
    public boolean isOpen() {
        return serving && handoverTicksLeft == 0 && !isStuck();
    }

    boolean isStuck() {
        return ticksWithoutProgress > STUCK_TICKS;
    }

    public boolean hasWaitingWrites() {
        return writes.hasWaiting();
    }

    public CompletableFuture<Outcome> appendControl(Payload payload) {
        if (!isOpen()) {
            return CompletableFuture.completedFuture(serving ? Outcome.UNAVAILABLE : Outcome.NOT_LEADER);
        }
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        controlEntries.add(new Waiter(leader.append(payload).position() + 1, result::complete));
        node.stir(journal);
        return result;
    }

    /** See {@link LedJournal#confirm}. */
    public void confirm(CompletableFuture<Boolean> result) {
        if (over || isStuck()) {
            result.complete(false);
        } else {
            confirmations.add(
                    new Waiter(leader.requestConfirmation(), outcome -> result.complete(outcome == Outcome.OK)));
            node.stir(journal);
        }
    }

    void onApplied(Entry entry) {
        if (serving && entry.payload() instanceof Payload.Batch batch) {
            writes.onApplied(entry, batch);
            node.listeners().committed(batch.partitionId());
        }
    }

    private void noteTakeover() {
        long nanos = node.host().elapsedNanos() - electedNanos;
        node.telemetry().tookOver(journal.id(), electedNanos + nanos);
        if (epoch > 1) {
            LOG.info(
                    "Took over journal {} in {} ms, {} ms after its last entry",
                    journal.id(),
                    nanos / 1_000_000,
                    quietMillisAtElection + nanos / 1_000_000);
        }
    }

    /** Acts on whatever has happened since the last call: answers what is done, admits what fits, sends the news. */
    public void settle() {
        if (!serving && leader.isEstablished()) {
            serving = true;
            noteTakeover();
            node.publish(journal.id(), view);
        }
        if (replica.committedEnd() + leader.confirmedRound() != progressMark) {
            progressMark = replica.committedEnd() + leader.confirmedRound();
            ticksWithoutProgress = 0;
        }
        writes.answerCommitted();
        if (isOpen()) {
            writes.admitWaiting();
            // A repeat may have found its original committed already.
            writes.answerCommitted();
        }
        release(controlEntries, replica.committedEnd(), Outcome.OK);
        release(confirmations, leader.confirmedRound(), Outcome.OK);
        leader.sendNews();
        race.observe();
        // Resigning only once all is committed means that no client is left wondering about its batch.
        if (isDrainedForHandover()) {
            leader.resignTo(successor);
        }
    }

    /** Nothing is uncommitted, and nothing more is appended unless a later tick gives the handover up. */
    boolean isDrainedForHandover() {
        return handoverTicksLeft > 0 && serving && replica.committedEnd() == replica.end();
    }

    void handOverTo(int preferred) {
        if (handoverTicksLeft == 0) {
            successor = preferred;
            handoverTicksLeft = HANDOVER_TICKS;
        }
    }

    public void tick() {
        leader.tick();
        race.tick();
        headroom = leader.headroom();
        node.spaceAdmission().observe(headroom);
        handoverTicksLeft = Math.max(0, handoverTicksLeft - 1);
        boolean owesProgress =
                replica.committedEnd() < replica.end() || !confirmations.isEmpty() || writes.hasWaiting();
        ticksWithoutProgress = owesProgress ? ticksWithoutProgress + 1 : 0;
        if (isStuck()) {
            refuseAll(Outcome.TIMED_OUT, Outcome.UNAVAILABLE);
        }
        writes.refuseOverdue(STUCK_TICKS * Ticks.MILLIS * 1_000_000L);
        costPerSecond += LOAD_SMOOTHING * ((writes.totalCost() - costAtLastTick) * Ticks.PER_SECOND - costPerSecond);
        costAtLastTick = writes.totalCost();
    }

    public NodeReport.Load load() {
        return new NodeReport.Load(journal.id(), (long) costPerSecond, replica.retainedBytes());
    }

    public void end() {
        writes.answerCommitted();
        over = true;
        // Writers first: telling the consumers of hundreds of partitions keeps the front end busy for a while.
        refuseAll(Outcome.NOT_LEADER, Outcome.NOT_LEADER);
        if (serving) {
            serving = false;
            node.publish(journal.id(), null);
        }
    }

    private void refuseAll(Outcome ifAppended, Outcome ifNot) {
        writes.refuseAll(ifAppended, ifNot);
        release(controlEntries, Long.MAX_VALUE, ifAppended);
        release(confirmations, Long.MAX_VALUE, ifAppended);
    }

    private static void release(ArrayDeque<Waiter> waiters, long upToMark, Outcome outcome) {
        while (!waiters.isEmpty() && waiters.getFirst().mark() <= upToMark) {
            waiters.remove().done().accept(outcome);
        }
    }
}
