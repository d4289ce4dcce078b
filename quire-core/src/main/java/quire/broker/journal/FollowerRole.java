package quire.broker.journal;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.catchup.CatchUp;
import quire.broker.catchup.CatchUpBudget;
import quire.broker.catchup.KeptCopies;
import quire.broker.catchup.RangePuller;
import quire.broker.catchup.TrimPollTimer;
import quire.broker.replica.LocalJournal;
import quire.model.Ticks;
import quire.partition.JournalState;
import quire.protocol.CopyMessage;
import quire.protocol.ReplicationMessage;
import quire.replication.JournalFollower;
import quire.replication.ReplicationContext;

/** This node's time as a follower of one leader and its direct successors: streaming their tail, or copying partitions when too far behind for that. */
public final class FollowerRole {
    /** A round of copying that begins sooner than this after another goes on with the same chase. */
    private static final int CHASE_GAP_TICKS = 2 * Ticks.PER_SECOND;

    private final LocalJournal journal;
    private final ReplicationContext context;
    private final CatchUpBudget budget;
    private final Supplier<RangePuller> pullers;
    private final KeptCopies kept;
    private final TrimPollTimer trimPoll = new TrimPollTimer();
    private JournalFollower follower;
    private @Nullable CatchUp catchUp;
    private int ticksSinceRound = CHASE_GAP_TICKS;

    public FollowerRole(
            LocalJournal journal,
            ReplicationContext context,
            CatchUpBudget budget,
            Supplier<RangePuller> pullers,
            KeptCopies kept) {
        this.journal = journal;
        this.context = context;
        this.budget = budget;
        this.pullers = pullers;
        this.kept = kept;
        this.follower = beginEpoch();
    }

    /** Any copying goes on: all that it copies is committed, and the successor has that too. */
    void followSuccessor() {
        follower = beginEpoch();
    }

    private JournalFollower beginEpoch() {
        var begun = new JournalFollower(journal.row(), journal.replica(), journal.clock(), context);
        // The leader's probe may have come before this node knew of the epoch.
        begun.describeLog();
        return begun;
    }

    boolean isCopying() {
        return catchUp != null;
    }

    public void receive(ReplicationMessage message) {
        switch (message) {
            case ReplicationMessage.Append append -> {
                // The leader can stream after all, and commits may be waiting for this replica.
                if (catchUp != null
                        && JournalFollower.holds(journal.replica(), append.position(), append.epochBefore())) {
                    abandonCopying();
                }
                follower.onAppend(append);
            }
            case ReplicationMessage.Probe _ -> follower.describeLog();
            case ReplicationMessage.TooFarBehind(var _, var _, long start)
            when catchUp == null && !follower.hasReached(start) -> {
                catchUp =
                        new CatchUp(journal, context, budget, pullers.get(), kept, ticksSinceRound >= CHASE_GAP_TICKS);
                catchUp.proceed();
            }
            default -> {}
        }
    }

    /** Returns whether the replica has jumped to a copied state. */
    public boolean receive(CopyMessage message) {
        if (message instanceof CopyMessage.State later && missesTrims()) {
            journal.replica().trimEarly(JournalState.decode(later.encoded()));
            trimPoll.answered(later.encoded().length);
            return false;
        }
        if (catchUp == null) {
            return false;
        }
        if (message instanceof CopyMessage.State state) {
            catchUp.onState(state);
        } else if (message instanceof CopyMessage.SomeBatches batches) {
            catchUp.onBatches(batches);
        }
        return jumpIfCopied();
    }

    /** Returns whether it has. An earlier round may turn out to have copied everything, so no message need prompt this. */
    boolean jumpIfCopied() {
        JournalState copied = catchUp == null ? null : catchUp.result();
        if (copied == null) {
            return false;
        }
        // A log that already holds that much may hold acknowledged entries after it, which must stay.
        boolean jumps = !JournalFollower.holds(journal.replica(), copied.position(), copied.epoch());
        if (jumps) {
            journal.install(copied);
        }
        abandonCopying();
        ticksSinceRound = 0;
        follower.describeLog();
        return jumps;
    }

    void onFlushed() {
        follower.onFlushed();
    }

    private boolean isLeftOutFull() {
        return context.isDiskFull() && !journal.row().inSync().contains(journal.self());
    }

    /**
     * Journals share the log's segments, so the expired data of those that wait for their turn to copy would keep any
     * from being reused, just when the node writes most.
     */
    private boolean missesTrims() {
        return isLeftOutFull() || (catchUp != null && !catchUp.hasBegun());
    }

    private void pollForTrims() {
        // Each answer is a whole state.
        if (trimPoll.tick(missesTrims() && (isLeftOutFull() || !budget.isHeapOverfull(journal.id())))) {
            context.send(
                    journal.row().leader(),
                    new CopyMessage.WantState(journal.id(), journal.row().lossEpoch()));
        }
        // Copies that await an install never expire, and may be what fills the disk.
        if (isLeftOutFull() && trimPoll.hasLasted()) {
            abandonCopying();
        }
    }

    public void tick() {
        pollForTrims();
        if (catchUp == null && ticksSinceRound < CHASE_GAP_TICKS) {
            ticksSinceRound++;
        }
        if (catchUp != null) {
            catchUp.tick();
        }
    }

    /** A later role, or a later process, may go on with what was copied. */
    void end() {
        if (catchUp != null) {
            catchUp = null;
            budget.finish(journal.id());
            journal.replica().suspendCopies();
        }
    }

    private void abandonCopying() {
        end();
        journal.replica().abandonCopies();
    }
}
