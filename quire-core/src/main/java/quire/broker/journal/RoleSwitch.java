package quire.broker.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LocalJournal;
import quire.broker.scheduling.SendScheduler;
import quire.broker.scheduling.SendScheduler.Backlog;
import quire.broker.status.Telemetry;
import quire.broker.write.ProducedBatch;
import quire.model.Outcome;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage;
import quire.protocol.ReplicationMessage;
import quire.replication.ReplicationContext;
import quire.spi.JournalPart.Leaving;

/** Has one replica lead, follow or stand for election as its journal's row says, and passes events to that role. */
public final class RoleSwitch {
    private static final int REPORT_TICKS = 3;

    private final LocalJournal journal;
    private final ReplicationContext context;
    private final LeaderRoleFactory leaders;
    private final Supplier<FollowerRole> followers;
    private final WriteSuccession succession;
    private final Telemetry telemetry;
    private final Runnable settleSoon;
    private final HandoverGracePeriod handover = new HandoverGracePeriod();
    private @Nullable LeaderRole leading;
    private @Nullable FollowerRole following;
    private long tick;
    private boolean outOfService;
    private boolean wasRightfulLeader;
    private int epochToResign = -1;
    private int ticksUntilStopTurn;

    public RoleSwitch(
            LocalJournal journal,
            ReplicationContext context,
            LeaderRoleFactory leaders,
            Supplier<FollowerRole> followers,
            WriteSuccession succession,
            Telemetry telemetry,
            SendScheduler scheduler) {
        this.journal = journal;
        this.context = context;
        this.leaders = leaders;
        this.followers = followers;
        this.succession = succession;
        this.telemetry = telemetry;
        this.settleSoon = scheduler.register(this::settle);
    }

    @Nullable
    public LeaderRole leading() {
        return leading;
    }

    @Nullable
    public FollowerRole following() {
        return following;
    }

    /** Null unless this node leads. */
    @Nullable
    public LeaderLog leaderLog() {
        return leading == null ? null : leading.log();
    }

    boolean isOutOfService() {
        return outOfService;
    }

    void takeRole() {
        if (outOfService) {
            return;
        }
        if (journal.row().isLedBy(journal.self())) {
            journal.clock().raiseTo(journal.lastStampMillis());
            leading = leaders.create(journal, settleSoon);
            journal.parts().onLeadershipStarted(leading.log());
            stepAsideIfOffDuty(leading);
        } else if (isLedElsewhere()) {
            following = followers.get();
        } else {
            reportLog();
        }
        settleSoon.run();
    }

    private boolean isLedElsewhere() {
        return journal.row().hasLeader()
                && journal.row().leader() != journal.self().node();
    }

    void onMetadata(JournalRow newRow) {
        JournalRow before = journal.row();
        journal.update(newRow);
        wasRightfulLeader = isRightfulLeader(before);
        boolean isNewEpoch = newRow.epoch() != before.epoch();
        if (isNewEpoch && following != null && isLedElsewhere() && newRow.isLedByMemberOf(before)) {
            handover.end();
            following.followSuccessor();
        } else if (isNewEpoch) {
            endRole();
            takeRole();
        } else if (leading != null) {
            leading.leader().onMetadata(journal.row(), journal.topology());
            stepAsideIfOffDuty(leading);
            settleSoon.run();
        }
        if (isNewEpoch) {
            succession.askLeader();
            releaseHeldWrites();
        }
    }

    /** The replica will take no other, so it can't learn what becomes of its writes. */
    void leaveRole() {
        endRole();
        handover.end();
        succession.giveUp();
    }

    private void endRole() {
        handover.end();
        LeaderRole ended = leading;
        leading = null;
        if (ended != null) {
            journal.parts().onLeadershipEnded();
            succession.inherit(ended);
            if (isLedElsewhere()) {
                handover.begin(ended);
            } else {
                ended.end();
            }
        }
        if (following != null) {
            following.end();
            following = null;
        }
    }

    private void releaseHeldWrites() {
        succession.release().forEach(this::submit);
    }

    /** Gives up, in order, the unappended writes of a partition that has been routed away. */
    List<ProducedBatch> withdraw(String tenant, long partitionId) {
        List<ProducedBatch> writes = new ArrayList<>(succession.withdraw(partitionId));
        if (leading != null) {
            writes.addAll(leading.withdraw(tenant, partitionId));
        }
        return writes;
    }

    public void submit(ProducedBatch write) {
        if (succession.hold(write)) {
            return;
        }
        if (leading != null && !leading.hasStoodDown()) {
            leading.submit(write);
            settleSoon.run();
        } else if (!handover.hold(write)) {
            write.refuse(Outcome.NOT_LEADER, telemetry);
        }
    }

    public void receive(Member from, ReplicationMessage message) {
        handover.onMessageOf(message.epoch());
        if (message.epoch() < journal.row().epoch()) {
            if (message instanceof ReplicationMessage.Append || message instanceof ReplicationMessage.Probe) {
                context.send(from.node(), new ReplicationMessage.Deposed(journal.id(), message.epoch()));
            }
        } else if (message.epoch() > journal.row().epoch()) {
            return;
        } else if (message instanceof ReplicationMessage.Deposed) {
            if (leading != null && journal.topology().isRunning(from)) {
                endRole();
            }
        } else if (message instanceof ReplicationMessage.Kept kept) {
            if (journal.row().isLedBy(from)) {
                succession.onAnswer(kept);
                releaseHeldWrites();
            }
        } else if (leading != null && message instanceof ReplicationMessage.WhatWasKept question) {
            succession.onQuestion(from, question, leading.log());
        } else if (leading != null
                && message instanceof ReplicationMessage.LogShape shape
                && LogDivergence.isForked(journal.replica(), shape)) {
            // It is fed nothing, so it never joins the set. It is probed again, which repeats this report.
            context.ask(
                    new JournalRequest.ReportFork(journal.id(), journal.row().epoch(), from.node()));
        } else if (leading != null) {
            leading.leader().onMessage(from, message);
            settleSoon.run();
        } else if (following != null && journal.row().isLedBy(from)) {
            following.receive(message);
            if (message instanceof ReplicationMessage.Probe) {
                // The first question may have come before the leader knew of its epoch.
                succession.askLeader();
            }
        }
    }

    public void onYield(ControlMessage.Yield request) {
        if (leading != null && request.epoch() == journal.row().epoch()) {
            leading.log()
                    .handOverTo(
                            request.successor(),
                            isRightfulLeader(journal.row()) ? Leaving.FOR_BALANCE : Leaving.FORCED);
            settleSoon.run();
        }
    }

    /** Whether it is neither standing in for another node nor losing its replica because it is out of service. It may decline to yield. */
    private boolean isRightfulLeader(JournalRow row) {
        int self = journal.self().node();
        return row.isLedBy(journal.self())
                && (row.leaving() != self || journal.topology().takesWork(self))
                && (wasRightfulLeader || row.preferredLeader() == self);
    }

    public void onNewController() {
        if (leading != null) {
            leading.leader().onNewController();
            settleSoon.run();
        }
    }

    void onFlushed() {
        if (leading != null) {
            leading.leader().onFlushed();
            settleSoon.run();
        } else if (following != null) {
            following.onFlushed();
        }
    }

    void settleSoon() {
        settleSoon.run();
    }

    private Backlog settle() {
        LeaderRole role = leading;
        if (role == null) {
            return Backlog.NONE;
        }
        Backlog backlog = role.settle();
        if (role.log().isServing()) {
            succession.onServing();
            releaseHeldWrites();
        }
        journal.parts().onLeaderTurn(role.log());
        return backlog;
    }

    void tick() {
        handover.tick();
        ticksUntilStopTurn = Math.max(0, ticksUntilStopTurn - 1);
        succession.tick(leaderLog());
        releaseHeldWrites();
        if (leading != null) {
            leading.tick();
            stepAsideIfOffDuty(leading);
            settleSoon.run();
        } else if (following != null) {
            following.tick();
        } else if (++tick % REPORT_TICKS == 0) {
            reportLog();
        }
    }

    /** The replica takes no role from now on. */
    void goOutOfService() {
        outOfService = true;
        leaveRole();
    }

    /**
     * It resigns once, in case the fault is its own. If it is elected again, no replica has done better, and it keeps the
     * title so that elections end and its status can say why.
     */
    void tickOutOfService() {
        if (epochToResign < 0 && journal.row().isLedBy(journal.self())) {
            epochToResign = journal.row().epoch();
        }
        if (++tick % REPORT_TICKS == 0) {
            reportLog();
            if (epochToResign == journal.row().epoch() && journal.replicaSet().hasSuccessor()) {
                context.ask(
                        new JournalRequest.Resign(journal.id(), journal.row().epoch(), JournalRow.NOBODY, false));
            }
        }
    }

    private void reportLog() {
        if (!journal.row().hasLeader()) {
            context.ask(new JournalRequest.ReportLog(
                    journal.id(),
                    journal.row().epoch(),
                    journal.replica().epochBefore(journal.replica().end()),
                    journal.replica().end(),
                    journal.replica().committedEnd(),
                    journal.replica().epochBefore(journal.replica().committedEnd()),
                    journal.finishedRun(),
                    journal.lastWritten(),
                    journal.replica().flushedEnd() == journal.replica().end(),
                    journal.isOnACopy()));
        }
    }

    private void stepAsideIfOffDuty(LeaderRole role) {
        Topology topology = journal.topology();
        int self = journal.self().node();
        // One that holds up commits is deposed by the controller instead.
        boolean offDuty =
                topology.conditionOf(self).holdsUpCommits() ? !topology.takesWork(self) : !topology.mayLead(self);
        if (offDuty
                && !awaitsStopTurn()
                && context.hearsController()
                && journal.replicaSet().hasFitterMember()) {
            role.log().handOverTo(JournalRow.NOBODY, Leaving.FORCED);
        }
    }

    /** See {@link StopTurns}. */
    void serveOnFor(int ticks) {
        ticksUntilStopTurn = ticks;
    }

    private boolean awaitsStopTurn() {
        return ticksUntilStopTurn > 0 && !journal.parts().isHeldUpByStop();
    }

    /** Whether this node could still make things smoother for clients by waiting before it stops. */
    public boolean isWorthWaitingFor() {
        return handover.isUnderWay()
                || succession.isAnyInDoubt()
                || journal.replicaSet().canRelieveSelf();
    }
}
