package quire.broker.journal;

import org.jspecify.annotations.Nullable;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.BrokerStatus.Role;
import quire.broker.Outcome;
import quire.broker.admission.ProducedBatch;
import quire.broker.catchup.CopySource;
import quire.broker.catchup.ReplicaRepair;
import quire.broker.engine.NodeContext;
import quire.broker.replica.ReplicaSetView;
import quire.broker.retention.Retention;
import quire.model.Entry;
import quire.model.JournalRequest;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.OffsetRange;
import quire.partition.JournalState;
import quire.partition.TurnedAway;
import quire.protocol.ControlMessage;
import quire.protocol.CopyMessage;
import quire.protocol.ReplicationMessage;
import quire.replication.JournalClock;
import quire.storage.Replica;

/** This node's replica of one journal, in whichever role the journal's row gives it. */
public final class HostedJournal {
    private static final int REPORT_TICKS = 3;

    private final NodeContext node;
    private final Replica replica;
    private final JournalClock clock;
    private final TurnedAway turnedAway;
    private final ReplicaRepair repairs;
    private final HandoverGracePeriod farewell = new HandoverGracePeriod();
    private JournalRow row;
    private Retention retention;
    private @Nullable LeaderRole leadership;
    private @Nullable FollowerRole following;
    private long tick;
    private boolean outOfService;
    private int epochToResign = -1;

    /** Whether it is among the journals to be settled at the end of this turn. */
    public boolean stirred;

    HostedJournal(JournalRow row, NodeContext node) {
        this.node = node;
        this.row = row;
        this.replica = node.store().replica(row.id());
        this.clock = new JournalClock(() -> node.host().elapsedNanos() / 1_000_000, lastStampMillis());
        this.retention = new Retention(replica, clock, node);
        this.turnedAway = new TurnedAway(node.host()::elapsedNanos);
        this.repairs = new ReplicaRepair(this, node);
    }

    long lastStampMillis() {
        return replica.end() > replica.committedEnd()
                ? replica.entry(replica.end() - 1).timeMillis()
                : replica.state().timeMillis();
    }

    public int id() {
        return row.id();
    }

    public JournalRow row() {
        return row;
    }

    public Replica replica() {
        return replica;
    }

    public Retention retention() {
        return retention;
    }

    public TurnedAway turnedAway() {
        return turnedAway;
    }

    @Nullable
    public LeaderRole leadership() {
        return leadership;
    }

    void takeRole() {
        if (outOfService) {
            return;
        }
        if (row.isLedBy(node.self())) {
            clock.raiseTo(lastStampMillis());
            leadership = new LeaderRole(this, clock, node);
            stepAsideIfOffDuty(leadership);
        } else if (isLedElsewhere()) {
            following = new FollowerRole(this, clock, node);
        } else {
            reportLog();
        }
        node.stir(this);
    }

    private boolean isLedElsewhere() {
        return row.hasLeader() && row.leader() != node.self().node();
    }

    public void onMetadata(JournalRow newRow) {
        JournalRow before = row;
        row = newRow;
        if (row.isLedBy(node.self()) && !before.inSync().equals(row.inSync())) {
            node.telemetry().inSyncChanges++;
        }
        if (row.epoch() != before.epoch()) {
            leaveRole(isLedElsewhere());
            takeRole();
        } else if (leadership != null) {
            leadership.leader().onMetadata(row, node.cluster().topology());
            stepAsideIfOffDuty(leadership);
            node.stir(this);
        }
    }

    void leaveRole() {
        leaveRole(false);
    }

    private void leaveRole(boolean hasSuccessor) {
        farewell.end();
        LeaderRole ended = leadership;
        leadership = null;
        if (ended != null && hasSuccessor) {
            farewell.begin(ended);
        } else if (ended != null) {
            ended.end();
        }
        if (following != null) {
            following.end();
            following = null;
        }
    }

    public void submit(ProducedBatch write) {
        if (leadership != null) {
            leadership.submit(write);
            node.stir(this);
        } else if (!farewell.hold(write)) {
            refuse(write, Outcome.NOT_LEADER);
        }
    }

    public void refuse(ProducedBatch write, Outcome outcome) {
        turnedAway.note(write.partitionId(), write.batch());
        node.refuse(write, outcome);
    }

    public void receive(Member from, ReplicationMessage message) {
        farewell.onMessageOf(message.epoch());
        if (message.epoch() < row.epoch()) {
            if (message instanceof ReplicationMessage.Append || message instanceof ReplicationMessage.Probe) {
                node.send(from.node(), new ReplicationMessage.Deposed(id(), message.epoch()));
            }
        } else if (message.epoch() > row.epoch()) {
            return;
        } else if (message instanceof ReplicationMessage.Deposed) {
            if (leadership != null && node.cluster().topology().isRunning(from)) {
                leaveRole();
            }
        } else if (leadership != null
                && message instanceof ReplicationMessage.LogShape shape
                && LogDivergence.isForked(replica, shape)) {
            // It is fed nothing, so it never joins the set. It is probed again, which repeats this report.
            node.ask(new JournalRequest.ReportFork(id(), row.epoch(), from.node()));
        } else if (leadership != null) {
            leadership.leader().onMessage(from, message);
            node.stir(this);
        } else if (following != null && row.isLedBy(from)) {
            following.receive(message);
        }
    }

    public void receive(Member from, CopyMessage message) {
        if (replica.applyFailure() != null
                || message.lossEpoch() != row.lossEpoch()
                || !node.cluster().topology().isRunning(from)) {
            return;
        }
        switch (message) {
            case CopyMessage.WantState _ ->
                node.send(
                        from.node(),
                        new CopyMessage.State(
                                id(), row.lossEpoch(), replica.state().encode()));
            case CopyMessage.WantBatches request -> new CopySource(this, node, from.node()).serve(request);
            default -> {
                boolean mended = message instanceof CopyMessage.SomeBatches batches && repairs.onBatches(batches);
                if (!mended && following != null) {
                    following.receive(message);
                }
            }
        }
    }

    public void onYield(ControlMessage.Yield request) {
        if (leadership != null && request.epoch() == row.epoch()) {
            leadership.handOverTo(request.successor());
            node.stir(this);
        }
    }

    public void onNewController() {
        if (leadership != null) {
            leadership.leader().onNewController();
            node.stir(this);
        }
    }

    void onFlushed() {
        if (leadership != null) {
            leadership.leader().onFlushed();
            node.stir(this);
        } else if (following != null) {
            following.onFlushed();
        }
    }

    void onApplied(Entry entry) {
        retention.onApplied(entry);
        if (leadership != null) {
            leadership.onApplied(entry);
        }
    }

    public void onDamaged(OffsetRange range) {
        repairs.onDamaged(range);
    }

    public boolean hasHoles() {
        return repairs.areUnderWay();
    }

    void install(JournalState state) {
        replica.install(state);
        clock.set(state.timeMillis());
        retention = new Retention(replica, clock, node);
    }

    public void tick() {
        if (replica.applyFailure() != null) {
            stayOutOfService();
            return;
        }
        farewell.tick();
        if (leadership != null) {
            leadership.tick();
            stepAsideIfOffDuty(leadership);
            node.stir(this);
        } else if (following != null) {
            following.tick();
        } else if (++tick % REPORT_TICKS == 0) {
            reportLog();
        }
        retention.tick(leadership);
        repairs.tick();
    }

    /**
     * It resigns once, in case the fault is its own. If it is elected again, no replica has done better, and it keeps the
     * title so that elections end and {@link #status} can say why.
     */
    private void stayOutOfService() {
        if (!outOfService) {
            outOfService = true;
            leaveRole();
            String news = "Journal " + id() + " is out of service on this node, which " + replica.applyFailure();
            node.telemetry().timeline().noteOwn(news, node.host().elapsedNanos());
        }
        if (epochToResign < 0 && row.isLedBy(node.self())) {
            epochToResign = row.epoch();
        }
        if (++tick % REPORT_TICKS == 0) {
            reportLog();
            if (epochToResign == row.epoch() && peers().hasSuccessor()) {
                node.ask(new JournalRequest.Resign(id(), row.epoch(), JournalRow.NOBODY, false));
            }
        }
    }

    private void reportLog() {
        if (!row.hasLeader()) {
            node.ask(new JournalRequest.ReportLog(
                    id(), row.epoch(), replica.epochBefore(replica.end()), replica.end(), replica.committedEnd()));
        }
    }

    private void stepAsideIfOffDuty(LeaderRole leading) {
        boolean offDuty = !node.cluster().topology().takesWork(node.self().node());
        if (offDuty && node.hearsController() && peers().hasSuccessor()) {
            leading.handOverTo(JournalRow.NOBODY);
        }
    }

    /** Whether this node could still make things smoother for clients by waiting before it stops. */
    public boolean isWorthWaitingFor() {
        return farewell.isUnderWay() || peers().canRelieveSelf();
    }

    public ReplicaSetView peers() {
        return new ReplicaSetView(node.self(), row, node.cluster().topology());
    }

    public ReplicaStatus status() {
        return new ReplicaStatus(
                id(),
                role(),
                row.epoch(),
                replica.committedEnd(),
                replica.end(),
                leadership == null ? 0 : leadership.leader().lagEntries(),
                replica.state().partitionCount(),
                replica.state().producers().size(),
                repairs.damage(),
                waitingFor());
    }

    private Role role() {
        if (outOfService) {
            return Role.OUT_OF_SERVICE;
        }
        if (leadership != null) {
            return leadership.isServing() ? Role.LEADER : Role.STARTING_LEADER;
        }
        if (following == null) {
            return Role.LEADERLESS;
        }
        if (row.inSync().contains(node.self())) {
            return Role.FOLLOWER;
        }
        return following.isCopying() ? Role.COPYING : Role.CATCHING_UP;
    }

    private String waitingFor() {
        if (outOfService) {
            return "an operator, since node %d %s; see \"A journal is out of service\" in the runbook"
                    .formatted(node.self().node(), replica.applyFailure());
        }
        if (leadership != null && leadership.view().isOutOfSpace()) {
            return "disk space, without which not even consumer groups can write";
        }
        if (leadership != null && leadership.isStuck() && !peers().isShortOfCopies()) {
            return "nodes " + leadership.leader().awaitedNodes() + " to flush or answer";
        }
        if (leadership != null && peers().isShortOfCopies() && repairs.areUnderWay()) {
            return "an intact copy of what is damaged on node " + row.leader()
                    + "; if no other replica has one, see `quire journal accept-loss`";
        }
        return node.cluster().topology().waitingFor(row);
    }
}
