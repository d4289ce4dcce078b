package quire.broker.engine;

import java.util.function.Supplier;
import quire.broker.Host;
import quire.broker.catchup.CatchUpBudget;
import quire.broker.catchup.CopySource;
import quire.broker.catchup.DamageTrimmer;
import quire.broker.catchup.KeptCopies;
import quire.broker.catchup.RangePuller;
import quire.broker.catchup.ReplicaRepair;
import quire.broker.journal.FollowerRole;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.LeaderRoleFactory;
import quire.broker.journal.RoleSwitch;
import quire.broker.journal.WriteSuccession;
import quire.broker.link.NodeMessenger;
import quire.broker.recovery.Salvage;
import quire.broker.replica.LocalJournal;
import quire.broker.scheduling.MaintenanceQueue;
import quire.broker.scheduling.SendScheduler;
import quire.broker.status.Telemetry;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.spi.EngineConfig;
import quire.storage.Replica;
import quire.storage.Store;

/** Connects the parts of a journal that this node has been given a replica of. */
final class JournalAssembler {
    private final EngineConfig config;
    private final Host host;
    private final SteadyClock clock;
    private final Store store;
    private final ClusterState cluster;
    private final NodeMessenger messenger;
    private final LeaderRoleFactory leaders;
    private final CatchUpBudget catchUpBudget;
    private final MaintenanceQueue maintenance;
    private final SendScheduler scheduler;
    private final Telemetry telemetry;
    private final NodeServices services;

    JournalAssembler(
            EngineConfig config,
            Host host,
            SteadyClock clock,
            Store store,
            ClusterState cluster,
            NodeMessenger messenger,
            LeaderRoleFactory leaders,
            CatchUpBudget catchUpBudget,
            MaintenanceQueue maintenance,
            SendScheduler scheduler,
            Telemetry telemetry,
            NodeServices services) {
        this.config = config;
        this.host = host;
        this.clock = clock;
        this.store = store;
        this.cluster = cluster;
        this.messenger = messenger;
        this.leaders = leaders;
        this.catchUpBudget = catchUpBudget;
        this.maintenance = maintenance;
        this.scheduler = scheduler;
        this.telemetry = telemetry;
        this.services = services;
    }

    HostedJournal create(JournalRow row) {
        Replica replica = store.replica(row.id());
        var journal = new LocalJournal(
                config.self(),
                row,
                replica,
                store.finishedRun(),
                host::wasDiskCopiedSince,
                cluster::topology,
                clock::nanos);
        Supplier<RangePuller> pullers = () -> new RangePuller(journal, messenger, store::isBacklogged, telemetry);
        var kept = new KeptCopies(replica, host.maintenance(), host.engine());
        var salvage = new Salvage(store, cluster.catalog());
        var roles = new RoleSwitch(
                journal,
                messenger,
                leaders,
                () -> new FollowerRole(journal, messenger, catchUpBudget, pullers, kept),
                new WriteSuccession(journal, messenger, telemetry, host::elapsedNanos),
                telemetry,
                scheduler);
        services.createParts(new HostedJournalContext(journal, salvage)).forEach(journal.parts()::add);
        var trimmer = new DamageTrimmer(journal, roles::leaderLog, cluster, salvage, maintenance, host.engine());
        return new HostedJournal(
                journal,
                roles,
                new ReplicaRepair(journal, pullers.get(), trimmer),
                new CopySource(journal, messenger, maintenance, host.engine(), config.copyReplyBytes()),
                messenger,
                telemetry,
                host::elapsedNanos);
    }
}
