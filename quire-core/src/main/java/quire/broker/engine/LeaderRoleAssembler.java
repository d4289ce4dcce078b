package quire.broker.engine;

import java.util.function.BooleanSupplier;
import java.util.function.Function;
import quire.broker.Broker;
import quire.broker.Host;
import quire.broker.journal.LeaderRole;
import quire.broker.journal.LeaderRoleFactory;
import quire.broker.journal.LeadershipCheck;
import quire.broker.journal.LedJournals;
import quire.broker.load.JournalLoadMeter;
import quire.broker.load.ReplicaPieces;
import quire.broker.read.LeaderView;
import quire.broker.read.PartitionReads;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LeadershipProofs;
import quire.broker.replica.LocalJournal;
import quire.broker.replica.TenantEntries;
import quire.broker.status.FollowerDelays;
import quire.broker.status.FollowerLatencyProbe;
import quire.broker.status.TakeoverTimer;
import quire.broker.status.Telemetry;
import quire.broker.write.WritePathFactory;
import quire.feature.retention.Retention;
import quire.feature.transactions.partition.JournalTransactions;
import quire.model.metadata.Catalog;
import quire.replication.JournalLeader;
import quire.replication.ReplicationContext;
import quire.spi.ReadBarrier;
import quire.storage.Replica;

/** Connects the parts of a new leader. */
final class LeaderRoleAssembler implements LeaderRoleFactory {
    private final ReplicationContext context;
    private final Host host;
    private final Catalog catalog;
    private final WritePathFactory writePaths;
    private final Function<Replica, PartitionReads> readsOf;
    private final FollowerDelays followerDelays;
    private final Telemetry telemetry;
    private final BooleanSupplier isOutOfTouch;
    private final ReadBarrier barrier;
    private final LedJournals led;
    private final Broker.Listener listeners;

    LeaderRoleAssembler(
            ReplicationContext context,
            Host host,
            Catalog catalog,
            WritePathFactory writePaths,
            Function<Replica, PartitionReads> readsOf,
            FollowerDelays followerDelays,
            Telemetry telemetry,
            BooleanSupplier isOutOfTouch,
            ReadBarrier barrier,
            LedJournals led,
            Broker.Listener listeners) {
        this.context = context;
        this.host = host;
        this.catalog = catalog;
        this.writePaths = writePaths;
        this.readsOf = readsOf;
        this.followerDelays = followerDelays;
        this.telemetry = telemetry;
        this.isOutOfTouch = isOutOfTouch;
        this.barrier = barrier;
        this.led = led;
        this.listeners = listeners;
    }

    @Override
    public LeaderRole create(LocalJournal journal, Runnable settleSoon) {
        var takeover = new TakeoverTimer(journal, host::elapsedNanos, telemetry);
        var leader = new JournalLeader(journal.row(), journal.topology(), journal.replica(), journal.clock(), context);
        var proofs = new LeadershipProofs(journal.replica().committedEnd(), barrier::nextMoment);
        var log = new LeaderLog(
                leader,
                journal.replica(),
                journal.row().epoch(),
                proofs,
                new TenantEntries(catalog, journal.replica()),
                journal.parts(),
                settleSoon);
        PartitionReads reads = readsOf.apply(journal.replica());
        Retention retention = journal.parts().get(Retention.class);
        JournalTransactions transactions = journal.parts().get(JournalTransactions.class);
        var view =
                new LeaderView(log, retention, transactions, journal.replica(), journal.clock(), reads, host.engine());
        var probe = new FollowerLatencyProbe(journal, leader, followerDelays, host::elapsedNanos);
        var meter = new JournalLoadMeter(
                journal.id(),
                new ReplicaPieces(journal, catalog),
                id -> journal.topology().isHot(id));
        return new LeaderRole(
                journal,
                log,
                view,
                writePaths.create(journal, log, view, settleSoon),
                probe,
                meter,
                takeover,
                new LeadershipCheck(leader, isOutOfTouch),
                led,
                listeners);
    }
}
