package quire.broker.journal;

import org.jspecify.annotations.Nullable;
import quire.broker.catchup.CatchUp;
import quire.broker.catchup.TrimPollTimer;
import quire.broker.engine.NodeContext;
import quire.model.Ticks;
import quire.partition.JournalState;
import quire.protocol.CopyMessage;
import quire.protocol.ReplicationMessage;
import quire.replication.JournalClock;
import quire.replication.JournalFollower;

/** This node's time as a follower of one leader: streaming its tail, or copying partitions when too far behind for that. */
final class FollowerRole {
    private static final int ROUND_GAP_TICKS = 2 * Ticks.PER_SECOND;

    private final HostedJournal journal;
    private final NodeContext node;
    private final JournalFollower follower;
    private final TrimPollTimer roomSearch = new TrimPollTimer();
    private @Nullable CatchUp catchUp;
    private int ticksSinceRound = ROUND_GAP_TICKS;

    FollowerRole(HostedJournal journal, JournalClock clock, NodeContext node) {
        this.journal = journal;
        this.node = node;
        this.follower = new JournalFollower(journal.row(), journal.replica(), clock, node);
        // The leader's probe may have come before this node knew of the epoch.
        follower.describeLog();
    }

    boolean isCopying() {
        return catchUp != null;
    }

    void receive(ReplicationMessage message) {
        switch (message) {
            case ReplicationMessage.Append append -> {
                // The leader can stream after all, and commits may be waiting for this replica.
                if (catchUp != null
                        && JournalFollower.holds(journal.replica(), append.position(), append.epochBefore())) {
                    end();
                }
                follower.onAppend(append);
            }
            case ReplicationMessage.Probe _ -> follower.describeLog();
            case ReplicationMessage.TooFarBehind(var _, var _, long start)
            when catchUp == null && !follower.hasReached(start) -> {
                catchUp = new CatchUp(journal, node, ticksSinceRound >= ROUND_GAP_TICKS);
                catchUp.proceed();
            }
            default -> {}
        }
    }

    void receive(CopyMessage message) {
        if (message instanceof CopyMessage.State later && missesTrims()) {
            journal.replica().trimEarly(JournalState.decode(later.encoded()));
            roomSearch.answered(later.encoded().length);
            return;
        }
        if (catchUp == null) {
            return;
        }
        if (message instanceof CopyMessage.State state) {
            catchUp.onState(state);
        } else if (message instanceof CopyMessage.SomeBatches batches) {
            catchUp.onBatches(batches);
        }
        JournalState copied = catchUp.result();
        if (copied != null) {
            // A log that already holds that much may hold acknowledged entries after it, which must stay.
            if (!JournalFollower.holds(journal.replica(), copied.position(), copied.epoch())) {
                journal.install(copied);
            }
            end();
            ticksSinceRound = 0;
            follower.describeLog();
        }
    }

    void onFlushed() {
        follower.onFlushed();
    }

    private boolean isLeftOutFull() {
        return node.isDiskFull() && !journal.row().inSync().contains(node.self());
    }

    /**
     * Journals share the log's segments, so the expired data of those that wait for their turn to copy would keep any
     * from being reused, just when the node writes most.
     */
    private boolean missesTrims() {
        return isLeftOutFull() || (catchUp != null && !catchUp.hasBegun());
    }

    private void lookForRoom() {
        if (roomSearch.tick(missesTrims())) {
            node.send(
                    journal.row().leader(),
                    new CopyMessage.WantState(journal.id(), journal.row().lossEpoch()));
        }
        // Copies that await an install never expire, and may be what fills the disk.
        if (isLeftOutFull() && roomSearch.hasLasted()) {
            end();
        }
    }

    void tick() {
        lookForRoom();
        if (catchUp != null) {
            catchUp.tick();
        } else if (ticksSinceRound < ROUND_GAP_TICKS) {
            ticksSinceRound++;
        }
    }

    /** Ends any copying. */
    void end() {
        if (catchUp != null) {
            catchUp = null;
            node.catchUpBudget().finish(journal.id());
            journal.replica().abandonCopies();
        }
    }
}
