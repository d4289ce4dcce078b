package quire.broker.journal;

import java.util.List;
import java.util.function.LongSupplier;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.catchup.CopySource;
import quire.broker.catchup.ReplicaRepair;
import quire.broker.replica.JournalParts;
import quire.broker.replica.LocalJournal;
import quire.broker.status.Telemetry;
import quire.feature.moves.JournalMoves;
import quire.model.JournalMessage;
import quire.model.OffsetRange;
import quire.model.entry.Entry;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.protocol.CopyMessage;
import quire.replication.ReplicationContext;
import quire.spi.ControlLog;

/** This node's replica of one journal: its role, and the features' parts, repair and copying that go on in any role. */
public final class HostedJournal {
    private final LocalJournal journal;
    private final RoleSwitch roles;
    private final ReplicaRepair repair;
    private final CopySource copySource;
    private final ReplicationContext context;
    private final Telemetry telemetry;
    private final LongSupplier nanos;

    public HostedJournal(
            LocalJournal journal,
            RoleSwitch roles,
            ReplicaRepair repair,
            CopySource copySource,
            ReplicationContext context,
            Telemetry telemetry,
            LongSupplier nanos) {
        this.journal = journal;
        this.roles = roles;
        this.repair = repair;
        this.copySource = copySource;
        this.context = context;
        this.telemetry = telemetry;
        this.nanos = nanos;
    }

    public int id() {
        return journal.id();
    }

    public JournalRow row() {
        return journal.row();
    }

    public LocalJournal local() {
        return journal;
    }

    public RoleSwitch roles() {
        return roles;
    }

    /** What has yet to be mended. */
    public List<OffsetRange> damaged() {
        return repair.damaged();
    }

    public JournalParts parts() {
        return journal.parts();
    }

    JournalMoves moves() {
        return parts().get(JournalMoves.class);
    }

    public void onMetadata(JournalRow row) {
        if (row.isLedBy(journal.self()) && !row().inSync().equals(row.inSync())) {
            telemetry.inSyncChanges++;
        }
        roles.onMetadata(row);
    }

    public void receive(Member from, CopyMessage message) {
        if (journal.replica().applyFailure() != null
                || message.lossEpoch() != row().lossEpoch()
                || !journal.topology().isRunning(from)) {
            return;
        }
        switch (message) {
            case CopyMessage.WantState _ ->
                context.send(
                        from.node(),
                        new CopyMessage.State(
                                id(),
                                row().lossEpoch(),
                                journal.replica().state().encode()));
            case CopyMessage.WantBatches request -> copySource.serve(from.node(), request, roles.leading() != null);
            default -> {
                boolean repaired = message instanceof CopyMessage.SomeBatches batches && repair.onBatches(batches);
                if (!repaired && roles.following() instanceof FollowerRole following && following.receive(message)) {
                    parts().onStateReplaced();
                }
            }
        }
    }

    public void receive(Member from, JournalMessage message) {
        if (journal.replica().applyFailure() == null) {
            parts().receive(from, message, roles.leaderLog());
        }
    }

    void onApplied(Entry entry) {
        parts().onApplied(entry);
        copySource.onApplied(entry);
        if (roles.leading() instanceof LeaderRole leading) {
            leading.onApplied(entry);
        }
    }

    public void onDamaged(OffsetRange range) {
        repair.onDamaged(range);
    }

    public boolean giveUpDamagedArchives() {
        return repair.giveUpDamagedArchives();
    }

    public boolean hasArrivals() {
        return !moves().arriving().isEmpty();
    }

    public boolean hasHoles() {
        return repair.isUnderWay();
    }

    public void tick() {
        if (journal.replica().applyFailure() != null) {
            stayOutOfService();
            return;
        }
        roles.tick();
        if (roles.following() instanceof FollowerRole following && following.jumpIfCopied()) {
            parts().onStateReplaced();
        }
        parts().tick(roles.leaderLog());
        if (roles.leaderLog() instanceof ControlLog log) {
            IdleTime.saveIfDue(journal, log);
        }
        repair.tick();
        copySource.tick();
    }

    private void stayOutOfService() {
        if (!roles.isOutOfService()) {
            roles.goOutOfService();
            String news = "Journal " + id() + " is out of service on this node, which "
                    + journal.replica().applyFailure();
            telemetry.timeline().noteOwn(news, nanos.getAsLong());
        }
        roles.tickOutOfService();
    }

    public ReplicaStatus status() {
        return new ReplicaStatusReporter(journal, roles, repair).report();
    }
}
