package quire.broker.engine;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.broker.Host;
import quire.broker.ServingState;
import quire.broker.capacity.TenantBytes;
import quire.broker.catchup.CatchUpBudget;
import quire.broker.history.HistoryReader;
import quire.broker.history.LocalPieces;
import quire.broker.journal.BrokerListeners;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.HostedJournals;
import quire.broker.journal.LedJournals;
import quire.broker.journal.WriteDispatcher;
import quire.broker.link.ControllerContact;
import quire.broker.link.Detours;
import quire.broker.link.FrontEndCalls;
import quire.broker.link.MinorityWatch;
import quire.broker.link.NeighbourProbes;
import quire.broker.link.NodeMessenger;
import quire.broker.link.SuspectedNodes;
import quire.broker.metadata.AccessWithdrawals;
import quire.broker.metadata.AdminCalls;
import quire.broker.metadata.CatalogCache;
import quire.broker.metadata.MetadataFeed;
import quire.broker.metadata.PauseWatch;
import quire.broker.metadata.ProducerIds;
import quire.broker.metadata.RegistrationNotices;
import quire.broker.read.BacklogReads;
import quire.broker.read.DetachedReads;
import quire.broker.read.PartitionReads;
import quire.broker.recovery.QuarantinedReplicas;
import quire.broker.recovery.Salvage;
import quire.broker.scheduling.MaintenanceQueue;
import quire.broker.scheduling.SendScheduler;
import quire.broker.status.FollowerDelays;
import quire.broker.status.MoveMonitor;
import quire.broker.status.PreferredLeadershipWait;
import quire.broker.status.Telemetry;
import quire.broker.write.SpaceAdmission;
import quire.broker.write.WritePathFactory;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.ClusterRoll;
import quire.feature.tiering.read.TierReader;
import quire.flow.BackgroundBudget;
import quire.flow.InFlightWindow;
import quire.model.Headroom;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Route;
import quire.spi.BudgetService;
import quire.spi.EngineConfig;
import quire.spi.Feature;
import quire.spi.HeapRoom;
import quire.spi.PeerCalls;
import quire.spi.ReadBarrier;
import quire.storage.Replica;
import quire.storage.Store;

/** Constructs a node's parts, gives each the things that it uses, and lists them in the order in which they hear events. */
final class NodeAssembler {
    final NodeServices services = new NodeServices();
    final ClusterState cluster = new ClusterState();
    final BrokerListeners listeners = new BrokerListeners();
    final LedJournals led = new LedJournals(listeners);
    final ControllerContact contact = new ControllerContact();
    final SuspectedNodes suspects = new SuspectedNodes();
    final Telemetry telemetry;
    final SendScheduler scheduler;
    final PauseWatch pauses;
    final RegistrationNotices notices;
    final NodeStatusTracker status;
    final AdminCalls admin;
    final ReadBarrier barrier;
    final FrontEndCalls frontEndCalls;
    final AccessWithdrawals withdrawals;
    final ProducerIds producerIds;
    final WriteDispatcher writes;
    final QuarantinedReplicas quarantined;
    final HostedJournals journals;
    final FollowedJournals followed;
    final MetadataFeed feed;
    final HeartbeatResponder heartbeat;
    final CatchUpBudget catchUpBudget;
    final PeerProbes probes;
    final MinorityWatch minority;
    final NodeLifecycle lifecycle;

    private final Host host;

    NodeAssembler(EngineConfig config, Host host, Store store, List<Feature> features) {
        this.host = host;
        int self = config.self().node();
        Catalog catalog = cluster.catalog();
        telemetry = new Telemetry(config);
        scheduler = new SendScheduler(host.engine());
        pauses = new PauseWatch(host::elapsedNanos);
        notices = new RegistrationNotices(config.self(), host::fail);
        var clock = new SteadyClock(host::elapsedNanos);
        var background = new BackgroundBudget(host::elapsedNanos);
        var maintenance = new MaintenanceQueue(host.maintenance());
        var delays = new FollowerDelays();
        var leadershipWait =
                new PreferredLeadershipWait(self, () -> store.stats().logBytes());
        var moves = new MoveMonitor(
                self, cluster, this::arriving, text -> telemetry.timeline().noteMoves(text, host.elapsedNanos()));
        status = new NodeStatusTracker(self, notices, leadershipWait, telemetry, moves, host::elapsedNanos);

        var detours = new Detours(config.self(), host, cluster, services::deliver);
        services.add(detours);
        // A stalled store can take as little as a full one, and its replicas make way in the same manner.
        var messenger = new NodeMessenger(
                config.self(),
                detours,
                contact,
                () -> store.isStalled() ? Headroom.EXHAUSTED : store.headroom(),
                () -> store.isStalled() || !cluster.versions().allows(3) ? 0 : store.lastBytes(),
                telemetry,
                background);
        PeerCalls calls = messenger.calls();
        admin = new AdminCalls(cluster, messenger, host.engine(), host::elapsedNanos);
        barrier = new ReadBarrier(
                self, cluster, host.engine(), admin::sync, () -> status.state() == ServingState.SERVING);
        frontEndCalls = new FrontEndCalls(messenger, cluster::version, host.engine());
        withdrawals = new AccessWithdrawals(self, cluster, admin, messenger);
        producerIds = new ProducerIds(admin, catalog, contact::isFresh);

        var backlogReads = new BacklogReads(host.readers(), background, host::elapsedNanos);
        var localPieces = new LocalPieces();
        var bucket = new BucketService(
                host.bucketHost(),
                // An older release may still return, so the bucket must not be told that it can't.
                () -> cluster.versions().allows(host.build().oldest()) ? cluster.clusterId() : 0,
                cluster::restoration,
                () -> ClusterRoll.of(
                        config.self(),
                        cluster,
                        store.journals().stream().map(id -> store.replica(id).state())),
                host.engine(),
                background);
        var evicted = new TierReader(bucket, host.engine());
        var detachedReads = new DetachedReads(evicted.resultsBytes());
        var history = new HistoryReader(self, host, localPieces, backlogReads, evicted, cluster, calls);

        quarantined = new QuarantinedReplicas(store, new Salvage(store, catalog));
        var quietWindow = InFlightWindow.forQuietJournals(config.windowBytes(), background.quietDelay());
        var hotWindow = InFlightWindow.forHotJournals(config.windowBytes(), background.quietDelay());
        var spaceAdmission = new SpaceAdmission(
                self,
                cluster,
                journal -> cluster.topology().journal(journal).inSync().contains(config.self())
                                && !quarantined.contains(journal)
                        ? store.replica(journal).state()
                        : null,
                journal ->
                        hosted(journal) == null ? null : store.replica(journal).state(),
                journal -> led.get(journal) != null,
                journal -> TenantBytes.mayHoldUnappliedTrim(store.replica(journal)),
                messenger,
                calls,
                barrier,
                () -> services.get(HeapRoom.class));
        var writePaths = new WritePathFactory(
                quietWindow,
                hotWindow,
                spaceAdmission,
                cluster,
                history,
                store::isBacklogged,
                host,
                telemetry,
                background.waits(),
                delayNanos -> {
                    background.onQuietCommit(delayNanos);
                    background.runWaiting();
                    backlogReads.startWaiting();
                });
        writes = new WriteDispatcher(cluster, this::hosted, telemetry, host::elapsedNanos);

        catchUpBudget = new CatchUpBudget(
                config.catchUpBytesPerSecond(),
                config.copyReplyBytes(),
                journal -> services.get(HeapRoom.class).fullness(HeapRoom.Use.PARTITIONS, journal));
        Function<Replica, PartitionReads> readsOf = replica ->
                new PartitionReads(replica, backlogReads, history, evicted, detachedReads, host.cleanerHost());
        var leaders = new LeaderRoleAssembler(
                messenger,
                host,
                catalog,
                writePaths,
                readsOf,
                delays,
                telemetry,
                status::isOutOfTouch,
                barrier,
                led,
                listeners);
        var assembler = new JournalAssembler(
                config,
                host,
                clock,
                store,
                cluster,
                messenger,
                leaders,
                catchUpBudget,
                maintenance,
                scheduler,
                telemetry,
                services);
        journals = new HostedJournals(
                config, store, quarantined, catalog, assembler::create, writes, scheduler, host::fail);
        store.listen(journals);

        var cache = new CatalogCache(cluster, store::space, maintenance, host);
        feed = new MetadataFeed(
                config,
                cluster,
                store,
                quarantined::add,
                host,
                messenger,
                cache,
                telemetry,
                services,
                this::onMetadata);
        var neighbours = new NeighbourProbes(self, host, cluster::topology, host::elapsedNanos);
        var vitals = new VitalsMonitor(host, cluster, store, neighbours, delays, journals, background, bucket);
        heartbeat = new HeartbeatResponder(
                messenger,
                cluster,
                journals,
                delays,
                telemetry,
                backlogReads::takeBytesRead,
                catchUpBudget,
                status::space,
                vitals);
        probes = new PeerProbes(messenger, suspects, feed, history, telemetry, host::elapsedNanos);
        minority = new MinorityWatch(self, messenger, cluster::topology, status::isOutOfTouch);
        lifecycle = new NodeLifecycle(this, host, store, localPieces, leadershipWait);

        services.everyTick(clock::tick, pauses::tick, contact::tick, suspects::tick, notices::tick);
        services.everyTick(() -> store.withheldFor().forEach(notices::onWait), feed::tick);
        services.add(probes);
        services.add(neighbours);
        services.add(vitals);
        services.add(minority);
        services.add(new ControllerMessageHandler(
                config, cluster, contact, messenger, feed, admin, heartbeat, notices, journals));
        services.add(admin);
        services.add(withdrawals);
        services.add(new BudgetService(background));
        services.everyTick(producerIds::tick, catchUpBudget::tick, backlogReads::tick);
        // Ahead of the calls, since it notes each answer before that answer's query acts on it.
        services.add(history);
        services.add(calls);
        services.add(new ClockCheck(config, cluster, clock, host::elapsedNanos, messenger));
        services.add(frontEndCalls);
        services.everyTick(quietWindow::tick, hotWindow::tick, messenger::tick);
        services.add(spaceAdmission);
        services.add(bucket);
        services.add(new BucketRecorder(cluster, bucket, messenger));
        services.add(evicted);
        services.everyTick(detachedReads::tick);
        var context = new FeatureContext(
                config,
                cluster,
                host,
                store,
                messenger,
                calls,
                barrier,
                history,
                evicted,
                new LedPartitions(cluster.catalog(), led, writes, host),
                journals,
                services,
                producerIds,
                this::onMoved);
        features.forEach(feature -> services.add(feature.start(context)));
        services.add(status);
        services.add(journals);
        followed = new FollowedJournals(context, journals, readsOf, listeners);
        services.add(followed);
        services.everyTick(lifecycle::resumeQuarantined, writes::tick);
        services.everyTick(
                () -> store.tick(host.elapsedNanos() / 1_000_000), () -> telemetry.tick(host.elapsedNanos()));
        services.add(lifecycle);
        services.add(listeners);
    }

    // These three are for parts that are constructed before the one that they call.

    private @Nullable HostedJournal hosted(int journal) {
        return journals.get(journal);
    }

    private List<Route> arriving() {
        return journals.arriving();
    }

    private void onMetadata() {
        producerIds.follow(cluster.restoration());
        lifecycle.followMetadata();
        services.onMetadata();
    }

    /** The news may come in the middle of a commit, which must not be entered again. */
    private void onMoved(long partitionId) {
        host.engine().execute(() -> {
            writes.reconsider(partitionId);
            listeners.moved(partitionId);
        });
    }
}
