package quire.broker.catchup;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.broker.replica.LocalJournal;
import quire.feature.tiering.state.Tiers;
import quire.model.Network;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.partition.JournalState;
import quire.partition.StateDiff;
import quire.protocol.CopyMessage.SomeBatches;
import quire.protocol.CopyMessage.State;
import quire.protocol.CopyMessage.WantState;

/**
 * One round of catching up a replica that the leader's tail no longer reaches: fetch the leader's state, copy the
 * offsets that this replica lacks, and jump to that state. What the journal gained meanwhile takes a shorter round.
 */
public final class CatchUp {
    private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

    /** The least that an empty replica gives its leader to evict half of what the bucket has, so that it need not be copied. */
    private static final int EVICTION_TICKS = 2 * Ticks.PER_SECOND;

    /** It gives a tick for so many bytes at stake. An eviction that never comes then adds a tenth to copying them at 100 MiB a second. */
    private static final long EVICTABLE_BYTES_PER_TICK = (1000L << 20) / Ticks.PER_SECOND;

    private final LocalJournal journal;
    private final Network network;
    private final CatchUpBudget budget;
    private final RangePuller puller;
    private final KeptCopies kept;

    /** Later rounds aren't held to the operator's rate: they carry what replication would have, and must outrun it. */
    private final boolean firstRound;

    private @Nullable JournalState target;
    private boolean isLookingForCopies;
    private boolean hasBegun;
    private int ticksUntilAsking;
    private int fruitlessTicks;
    private int ticksWaitedForEviction;
    private long evictableBytesAtWait = -1;

    public CatchUp(
            LocalJournal journal,
            Network network,
            CatchUpBudget budget,
            RangePuller puller,
            KeptCopies kept,
            boolean firstRound) {
        this.journal = journal;
        this.network = network;
        this.budget = budget;
        this.puller = puller;
        this.kept = kept;
        this.firstRound = firstRound;
    }

    /** False while it waits for its turn. */
    public boolean hasBegun() {
        return hasBegun;
    }

    public void onState(State state) {
        if (target == null) {
            JournalState goal = JournalState.decode(state.encoded());
            if (awaitsEvictionIn(goal)) {
                ticksUntilAsking = EVICTION_TICKS / 4;
            } else {
                aimAt(goal);
            }
        }
        proceed();
    }

    private boolean awaitsEvictionIn(JournalState goal) {
        long evictableBytes = Tiers.evictableBytes(goal);
        if (evictableBytesAtWait < 0) {
            evictableBytesAtWait = evictableBytes;
        } else if (evictableBytes <= evictableBytesAtWait / 2) {
            evictableBytesAtWait = evictableBytes;
            ticksWaitedForEviction = 0;
        }
        return ticksWaitedForEviction < Math.max(EVICTION_TICKS, evictableBytes / EVICTABLE_BYTES_PER_TICK)
                && journal.replica().committedEnd() == 0
                && !journal.replicaSet().isShortOfCopies()
                && evictableBytes > 0;
    }

    private void aimAt(JournalState goal) {
        target = goal;
        List<OffsetRange> ranges = StateDiff.rangesAdded(journal.replica().state(), goal);
        isLookingForCopies = journal.replica().aimCopiesAt(goal);
        if (isLookingForCopies) {
            // The next tick goes on, if this round hasn't ended by then.
            kept.subtractFrom(ranges, goal, lacking -> {
                isLookingForCopies = false;
                puller.want(lacking, goal.position());
            });
        } else {
            puller.want(ranges, goal.position());
        }
    }

    public void onBatches(SomeBatches batches) {
        int bytes = puller.onBatches(batches);
        if (bytes >= 0) {
            fruitlessTicks = 0;
            if (firstRound) {
                budget.spend(bytes);
            }
            proceed();
        }
    }

    public void tick() {
        ticksUntilAsking--;
        ticksWaitedForEviction++;
        puller.tick();
        if (++fruitlessTicks > 2 * PATIENCE_TICKS) {
            fruitlessTicks = 0;
            budget.giveUpTurn(journal.id(), target != null);
            return;
        }
        proceed();
    }

    /** Asks for whatever comes next, the state or more batches, if the node's budget allows. */
    public void proceed() {
        if (target == null && !budget.tryHoldSecondState(journal.id())) {
            return;
        }
        boolean throttled = firstRound && !journal.replicaSet().isShortOfCopies();
        if (throttled && !(budget.tryStart(journal.id()) && budget.hasBytes())) {
            return;
        }
        hasBegun = true;
        if (target == null) {
            askForState();
        } else {
            puller.pull(() -> budget.grantReplies(journal.id(), throttled));
        }
    }

    private void askForState() {
        if (ticksUntilAsking <= 0 && journal.row().hasLeader()) {
            ticksUntilAsking = PATIENCE_TICKS;
            network.send(
                    journal.row().leader(),
                    new WantState(journal.id(), journal.row().lossEpoch()));
        }
    }

    /** The state to jump to, once all its batches are here. */
    @Nullable
    public JournalState result() {
        return !isLookingForCopies && puller.isDone() ? target : null;
    }
}
