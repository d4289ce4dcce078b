package quire.broker.replica;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quire.model.Headroom;
import quire.model.Outcome;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.Payload;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.replication.JournalLeader;
import quire.spi.ControlLog;
import quire.spi.JournalPart;
import quire.storage.Replica;

/**
 * A journal's log while this node leads it in one epoch: whether it is open, stuck or being handed over, and who waits
 * for a control entry to commit or for the leadership to be confirmed.
 */
public final class LeaderLog implements ControlLog {
    /** Longer than it takes to drop a stalled follower, and shorter than the timeouts that we advise for clients. */
    public static final int STUCK_TICKS = Ticks.ofMillis(2300);

    /** By then the controller has demoted a node whose links are really broken. */
    private static final int CROWDED_TICKS = Ticks.ofMillis(8000);

    /** Leaves the followers over a second to answer. */
    private static final int ASK_TICKS = Ticks.PER_SECOND;

    private static final int HANDOVER_TICKS = Ticks.PER_SECOND;

    /** Waits for a position to be committed, or for a round to be confirmed. */
    private record Waiter(long mark, Consumer<Outcome> done) {}

    private final JournalLeader leader;
    private final Replica replica;
    private final int epoch;
    private final LeadershipProofs proofs;
    private final TenantEntries tenantEntries;
    private final JournalPart parts;
    private final Runnable settleSoon;
    private final TenantEntries.Log appendAndAwait = this::appendAndAwait;
    private final ArrayDeque<Waiter> controlEntries = new ArrayDeque<>();
    private final ArrayDeque<Waiter> confirmations = new ArrayDeque<>();
    private volatile long headroom = Headroom.AMPLE;
    private boolean serving;
    private boolean over;
    private long archivalEnd;

    /** The committed end plus the confirmed round. Both only rise, so it changes whenever either does. */
    private long progressMark;

    private long committedMark;
    private int ticksWithoutProgress;
    private boolean wasHeldUpByReplies;
    private int ticksWithoutCommit;
    private int successor = JournalRow.NOBODY;
    private boolean isPreparingHandover;
    private int handoverTicksLeft;

    public LeaderLog(
            JournalLeader leader,
            Replica replica,
            int epoch,
            LeadershipProofs proofs,
            TenantEntries tenantEntries,
            JournalPart parts,
            Runnable settleSoon) {
        this.tenantEntries = tenantEntries;
        this.parts = parts;
        this.leader = leader;
        this.replica = replica;
        this.epoch = epoch;
        this.proofs = proofs;
        this.settleSoon = settleSoon;
    }

    /** Any thread may call it. */
    public int epoch() {
        return epoch;
    }

    /** As of the last tick. Any thread may call it. */
    @Override
    public long headroom() {
        return headroom;
    }

    public JournalLeader leader() {
        return leader;
    }

    /** Any thread may call it. */
    public LeadershipProofs proofs() {
        return proofs;
    }

    public boolean isServing() {
        return serving;
    }

    @Override
    public boolean isOpen() {
        return serving && handoverTicksLeft == 0 && !isStuck();
    }

    /** It commits nothing, which may only mean that the disks are slow. It appends nothing more until it does. */
    public boolean isStuck() {
        return isCutOff() || ticksWithoutCommit > STUCK_TICKS;
    }

    /** Its followers don't even answer, so another node may be the leader by now, and clients should look for it. */
    public boolean isCutOff() {
        return ticksWithoutProgress > (wasHeldUpByReplies ? CROWDED_TICKS : STUCK_TICKS);
    }

    @Override
    public CompletableFuture<Outcome> appendControl(Payload payload) {
        if (!isOpen()) {
            return WatchedFuture.completedFuture(serving ? Outcome.UNAVAILABLE : Outcome.NOT_LEADER);
        }
        CompletableFuture<Outcome> result = new WatchedFuture<>();
        controlEntries.add(new Waiter(leader.append(payload).position() + 1, result::complete));
        settleSoon.run();
        return result;
    }

    @Override
    public CompletableFuture<Outcome> appendForTenant(String tenant, Route route, Supplier<List<Payload>> entries) {
        if (over) {
            return WatchedFuture.completedFuture(Outcome.NOT_LEADER);
        }
        if (headroom == Headroom.EXHAUSTED) {
            return WatchedFuture.completedFuture(Outcome.DISK_FULL);
        }
        settleSoon.run();
        return tenantEntries.add(tenant, route, entries);
    }

    private void appendAndAwait(List<Payload> entries, Consumer<Outcome> done) {
        entries.forEach(leader::append);
        controlEntries.add(new Waiter(replica.end(), done));
    }

    @Override
    public void appendArchival(List<Payload> entries) {
        if (isOpen()) {
            entries.forEach(leader::append);
            archivalEnd = replica.end();
            settleSoon.run();
        }
    }

    @Override
    public boolean isArchiving() {
        return replica.state().position() < archivalEnd;
    }

    /** For an entry without which nothing can commit, so that there is no use in waiting for the log to be open. */
    public void appendEvenIfClosed(Payload payload) {
        leader.append(payload);
        settleSoon.run();
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        CompletableFuture<Boolean> result = new WatchedFuture<>();
        if (over || isCutOff()) {
            result.complete(false);
        } else {
            Runnable prove = proofs.beforeConfirmation();
            confirmations.add(new Waiter(leader.requestConfirmation(), outcome -> {
                if (outcome == Outcome.OK) {
                    prove.run();
                }
                result.complete(outcome == Outcome.OK);
            }));
            settleSoon.run();
        }
        return result;
    }

    /** Returns true once, when the start of the epoch has committed. */
    public boolean startServing() {
        if (serving || !leader.isEstablished()) {
            return false;
        }
        serving = true;
        return true;
    }

    public void noteProgress() {
        if (replica.committedEnd() + leader.confirmedRound() != progressMark) {
            progressMark = replica.committedEnd() + leader.confirmedRound();
            ticksWithoutProgress = 0;
        }
        if (replica.committedEnd() != committedMark) {
            committedMark = replica.committedEnd();
            ticksWithoutCommit = 0;
        }
    }

    public void answerWaiters() {
        release(controlEntries, replica.committedEnd(), Outcome.OK);
        if (isOpen()) {
            tenantEntries.admit(appendAndAwait);
        }
        release(confirmations, leader.confirmedRound(), Outcome.OK);
    }

    public void sendNews() {
        proofs.beforeSending(replica.end());
        leader.sendNews();
    }

    public void handOverTo(int preferred, JournalPart.Leaving how) {
        if (handoverTicksLeft == 0 && !isPreparingHandover) {
            successor = preferred;
            isPreparingHandover = true;
            var _ = parts.beforeHandover(how).thenAccept(mayGo -> {
                isPreparingHandover = false;
                handoverTicksLeft = mayGo ? HANDOVER_TICKS : 0;
                settleSoon.run();
            });
        }
    }

    /** Nothing is uncommitted, and nothing more is appended unless a later tick gives the handover up. */
    public boolean isDrainedForHandover() {
        return handoverTicksLeft > 0 && serving && replica.committedEnd() == replica.end();
    }

    /** Resigning only once all is committed means that no client is left wondering about its batch. */
    public void resignIfDrained() {
        if (isDrainedForHandover()) {
            leader.resignTo(successor);
        }
    }

    public void tick(boolean areWritesWaiting) {
        if (areWritesWaiting) {
            leader.noteWritesWaiting();
        }
        leader.tick();
        headroom = leader.headroom();
        handoverTicksLeft = Math.max(0, handoverTicksLeft - 1);
        boolean owesCommit = replica.committedEnd() < replica.end();
        boolean owesProgress = owesCommit || !confirmations.isEmpty() || areWritesWaiting;
        ticksWithoutCommit = owesCommit ? ticksWithoutCommit + 1 : 0;
        if (!owesProgress) {
            ticksWithoutProgress = 0;
        } else if (!leader.waitsOnlyForFullLinks() && ++ticksWithoutProgress == ASK_TICKS) {
            // Followers answer this without a flush.
            leader.requestConfirmation();
        }
        if (ticksWithoutProgress == STUCK_TICKS) {
            wasHeldUpByReplies = leader.mayBeHeldUpByReplies();
        }
        if (isCutOff()) {
            refuseWaiters(Outcome.TIMED_OUT);
        } else if (isStuck()) {
            release(controlEntries, Long.MAX_VALUE, Outcome.TIMED_OUT);
            tenantEntries.refuseWaiting(Outcome.UNAVAILABLE);
        }
    }

    /** The epoch is over here, so nothing more is confirmed. */
    public void end() {
        over = true;
    }

    public void stopServing() {
        serving = false;
    }

    public void refuseWaiters(Outcome outcome) {
        release(controlEntries, Long.MAX_VALUE, outcome);
        tenantEntries.refuseWaiting(outcome);
        release(confirmations, Long.MAX_VALUE, outcome);
    }

    private static void release(ArrayDeque<Waiter> waiters, long upToMark, Outcome outcome) {
        while (!waiters.isEmpty() && waiters.getFirst().mark() <= upToMark) {
            waiters.remove().done().accept(outcome);
        }
    }
}
