package quire.node;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.broker.Host;
import quire.broker.engine.Engine;
import quire.kafka.KafkaConfig;
import quire.kafka.KafkaServer;
import quire.kafka.batch.KafkaBatchFormat;
import quire.model.Message;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.Address;
import quire.model.metadata.Build;
import quire.model.metadata.Controllers;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.node.config.NodeConfig;
import quire.node.config.Settings;
import quire.node.disk.CatalogFile;
import quire.node.disk.ClusterVersionFile;
import quire.node.disk.FolderOrigin;
import quire.node.disk.KnownControllersFile;
import quire.node.disk.MetadataPositionFile;
import quire.pacing.PacedLoop;
import quire.peer.PeerLinks;
import quire.protocol.Vitals;
import quire.security.Tls;
import quire.spi.BucketHost;
import quire.spi.CleanerHost;
import quire.spi.EngineConfig;
import quire.storage.Store;
import quire.storage.StoreConfig;
import quire.storage.StoreStats;
import quire.storage.StoreThreads;
import quire.storage.disk.FileDisk;
import quire.storage.logstore.LogStore;

/** Gives the engine its threads, clock, disk and links. The number of threads is fixed. */
final class EngineHost implements Host {
    private static final int READER_THREADS = 4;
    private static final int TIER_THREADS = 2;

    /** With less on disk, no crowd has anything to catch up on. */
    private static final long BACKLOG_BYTES = 128 << 20;

    /** Storing one holds up the engine for about a millisecond. */
    private static final int COPY_REPLY_BYTES = 1 << 20;

    private static final int PARTITIONS_PER_TURN = 100_000;

    /** A running node tries its controllers five times a second, and gives up on a dial after one. */
    private static final int CALLING_MILLIS = 2000;

    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final long startNanos = System.nanoTime();
    private final NodeConfig config;
    private final Member self;
    private final FatalErrorHandler fatalErrors;
    private final ThreadPlan plan;
    private final PacedLoop loop;
    private final CatalogFile catalogFile;
    private final CatalogFile amendmentsFile;
    private final MetadataPositionFile positionFile;
    private final Executor engineThread;
    private final Executor readers;
    private final Executor maintenance;
    private final CleanerHost cleanerHost;
    private final @Nullable BucketHost bucketHost;
    private final IdleHeap idleHeap;
    private final FreezeMeter freezes;
    private final SchedulerHints hints;
    private final StarvationMeter starvation = new StarvationMeter();
    private final FlushMeter flushes = new FlushMeter();
    private final Store store;
    private final PeerLinks links;
    private final Engine engine;
    private final TickTurns tickTurns;
    private final PeerReceiver receiver;
    private volatile Supplier<List<NodeCondition>> faults = List::of;
    private volatile @Nullable KafkaServer frontEnd;
    private boolean isPreparedForBacklogs;
    private final KnownControllersFile controllersFile;
    private final ClusterVersionFile versionFile;
    private final FolderOrigin origin;

    EngineHost(NodeConfig config, @Nullable Tls tls, FatalErrorHandler fatalErrors) throws IOException {
        this.config = config;
        this.fatalErrors = fatalErrors;
        this.plan = ThreadPlan.of(config.settings());
        this.hints = new SchedulerHints(plan.cores());
        this.loop = new PacedLoop("engine", plan.pace(), fatalErrors::onFailure);
        this.catalogFile = new CatalogFile(config.data(), "catalog");
        this.amendmentsFile = new CatalogFile(config.data(), "amendments");
        this.engineThread = fatalErrors.guard(loop);
        this.readers = threads("reader", READER_THREADS);
        this.maintenance = threads("maintenance", 1);
        this.cleanerHost = CleanerHost.of(new KafkaBatchFormat(), threads("cleaner", 1));
        this.positionFile = new MetadataPositionFile(config.data(), maintenance);
        this.idleHeap = new IdleHeap(config.id(), Runtime.getRuntime()::totalMemory, System::gc);
        this.freezes = new FreezeMeter(threads("freezes", 1), FreezeMeter::frozenPartOfASecond);
        long heapBytes = Runtime.getRuntime().maxMemory();
        long maxDiskBytes = config.settings().get(Settings.DISK_MAX_BYTES);
        this.bucketHost = NodeBucket.open(config, heapBytes, () -> threads("tier", TIER_THREADS));
        long mostQueuedBytes = DirectMemory.ofThisProcess(
                        StoreConfig.sizedFor(config.id(), heapBytes).cacheBytes(), bucketHost != null)
                .queuedBytes();
        var random = new SecureRandom();
        Executor storage = threads("storage", 1);
        var storeThreads =
                new StoreThreads(engineThread, threads("flusher", 1), storage, CpuTimes.busyNanosOf(storage));
        this.store = LogStore.open(
                FileDisk.at(config.data().resolve("store")),
                StoreConfig.sizedFor(config.id(), heapBytes)
                        .sortingLaterBy(
                                config.settings().get(Settings.BUCKET_NAME).isEmpty()
                                        ? 0
                                        : 1000L * config.settings().get(Settings.BUCKET_LOCAL_SECONDS))
                        .withMaxBytes(maxDiskBytes == 0 ? Long.MAX_VALUE : maxDiskBytes),
                storeThreads,
                random);
        this.self = new Member(config.id(), random.nextLong(), store.diskId());
        this.controllersFile = new KnownControllersFile(config.data());
        this.origin = FolderOrigin.atStartOf(self.incarnation(), config.data());
        int eraAtStart = positionFile.read(store.clusterId()).era();
        this.receiver =
                new PeerReceiver(config, this::broker, engineThread, store, controllersFile, eraAtStart, fatalErrors);
        this.links = new PeerLinks(
                loop,
                plan.hotLoops(),
                mostQueuedBytes,
                self,
                config.address(),
                config.bindHost(),
                tls,
                config.controllers(),
                receiver);
        this.versionFile = new ClusterVersionFile(config.data());
        links.greeter().hearOf(controllersFile.known());
        Settings settings = config.settings();
        var engineConfig = new EngineConfig(
                self,
                config.address(),
                settings.get(Settings.RACK),
                List.copyOf(config.controllers().keySet()),
                settings.get(Settings.WINDOW_BYTES),
                (long) settings.get(Settings.CATCH_UP_MB_PER_SECOND) << 20,
                COPY_REPLY_BYTES,
                (int) (heapBytes / NodeInfo.HEAP_BYTES_PER_PRODUCER),
                PARTITIONS_PER_TURN,
                settings.get(Settings.FAILURE_SILENCE_MS));
        this.engine = new Engine(engineConfig, this, store);
        this.tickTurns = new TickTurns(
                engine::continueTick,
                task -> loop.schedule(() -> fatalErrors.run(task), 0, TimeUnit.NANOSECONDS),
                System::nanoTime);
    }

    /** The queue has no limit, since the engine may not block. Each caller bounds what it has waiting instead. */
    private Executor threads(String name, int count) {
        var pool = new ThreadPoolExecutor(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name + "-", 0).daemon().factory());
        pool.prestartAllCoreThreads();
        return fatalErrors.guard(pool);
    }

    void start(Voter localVoter, Supplier<List<NodeCondition>> frontEndFaults, KafkaServer server) throws IOException {
        frontEnd = server;
        faults = frontEndFaults;
        receiver.attach(localVoter);
        links.listen();
        awaitCallers(localVoter, CALLING_MILLIS / Ticks.MILLIS);
        loop.scheduleWithFixedDelay(() -> fatalErrors.run(this::tick), 0, Ticks.MILLIS, TimeUnit.MILLISECONDS);
        new PeriodicTask(task -> loop.schedule(task, 1, TimeUnit.SECONDS), maintenance, this::review).schedule();
    }

    private void tick() {
        starvation.tick();
        freezes.tick(System.nanoTime());
        links.tick();
        engine.beginTick();
        tickTurns.start();
    }

    /** In turns of the loop that takes the calls, so that a pause doesn't count as time in which nobody called. */
    private void awaitCallers(Voter local, long ticks) {
        if (ticks == 0) {
            local.quorum().callersHadTime();
        } else {
            loop.schedule(() -> awaitCallers(local, ticks - 1), Ticks.MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void review() {
        StoreStats stats = store.stats();
        flushes.note(stats.flushLatency());
        if (!isPreparedForBacklogs && stats.usedBytes() > BACKLOG_BYTES) {
            isPreparedForBacklogs = true;
            FileDisk.prepareForBacklogs();
        }
        hints.review(stats.logBytes());
        if (plan.pace() instanceof LoadPace pace) {
            pace.review();
        }
        idleHeap.review(stats.logBytes() + stats.readBytes() + engine.cluster().version());
    }

    KafkaConfig.Loops clientLoops() {
        return new KafkaConfig.Loops(plan.clientLoops(), plan.pace());
    }

    void limitCatchUp(long bytesPerSecond) {
        engine.limitCatchUp(bytesPerSecond);
    }

    long clusterId() {
        return store.clusterId();
    }

    Engine broker() {
        return engine;
    }

    Store store() {
        return store;
    }

    <T> CompletableFuture<T> ask(Function<Engine, T> question) {
        return WatchedFuture.supplyAsync(() -> question.apply(engine), engineThread);
    }

    void close() {
        boolean hasStopped = loop.submit(fatalErrors::stop).awaitUninterruptibly(1, TimeUnit.SECONDS);
        links.close();
        if (hasStopped) {
            store.finishRun(engine.self().incarnation());
        }
        store.close();
    }

    /** The same as {@link PeerReceiver#controllers}, but for an empty disk those that its cluster has named. */
    List<Controllers.Seat> presumedControllers() {
        List<Controllers.Seat> known = receiver.controllers();
        return known.isEmpty() ? links.greeter().discoveredControllers() : known;
    }

    Map<Integer, Address> lastAdvertised() {
        return links.greeter().lastAdvertised();
    }

    Optional<Address> lastAdvertisedBy(int node) {
        return links.greeter().lastAdvertisedBy(node);
    }

    long expectedCluster() {
        return links.greeter().expectedCluster();
    }

    boolean answersFor(long clusterId, boolean hasController) {
        return links.greeter().answersFor(clusterId, hasController);
    }

    Set<Integer> reachedNodes() {
        return links.reachedAmong(engine.cluster().topology().nodes().values().stream()
                .filter(node -> node.isRunning() && node.id() != config.id())
                .map(NodeInfo::id)
                .collect(Collectors.toSet()));
    }

    long peerSentBytes() {
        return links.sentBytes();
    }

    @Override
    public void send(int node, Message message) {
        links.send(node, message);
    }

    @Override
    public boolean isLinkFull(int node) {
        return links.isLinkFull(node);
    }

    @Override
    public long spareBytes(int node, Message.Lane lane) {
        return links.spareBytes(node, lane);
    }

    @Override
    public void reply(Member caller, Message message) {
        links.reply(caller, message);
    }

    @Override
    public Executor engine() {
        return engineThread;
    }

    @Override
    public Executor readers() {
        return readers;
    }

    @Override
    public CleanerHost cleanerHost() {
        return cleanerHost;
    }

    @Override
    public Executor maintenance() {
        return maintenance;
    }

    @Override
    public @Nullable BucketHost bucketHost() {
        return bucketHost;
    }

    @Override
    public long elapsedNanos() {
        return System.nanoTime();
    }

    @Override
    public void topologyChanged(Topology topology) {
        links.topologyChanged(topology);
    }

    @Override
    public void saveControllers(List<Controllers.Seat> controllers) {
        controllersFile.keep(controllers, engine.cluster().topology().nodes().size(), maintenance);
    }

    @Override
    public boolean wasDiskCopiedSince(long incarnation) {
        return origin.wasCopiedSince(incarnation);
    }

    @Override
    public Build build() {
        return Build.THIS;
    }

    @Override
    public int savedClusterVersion() {
        return versionFile.highest();
    }

    @Override
    public void saveClusterVersion(int version) {
        versionFile.keep(version, maintenance);
    }

    @Override
    public Set<Integer> rumouredControllers() {
        return links.greeter().rumouredControllers();
    }

    @Override
    public byte[] savedCatalog() {
        return catalogFile.read();
    }

    @Override
    public boolean saveCatalog(byte[] image) {
        return catalogFile.write(image);
    }

    @Override
    public byte[] savedAmendments() {
        return amendmentsFile.read();
    }

    @Override
    public boolean saveAmendments(byte[] rows) {
        return amendmentsFile.write(rows);
    }

    @Override
    public MetadataPosition savedBookmark(long clusterId) {
        return positionFile.read(clusterId);
    }

    @Override
    public void saveBookmark(long clusterId, MetadataPosition position) {
        positionFile.write(clusterId, position);
    }

    @Override
    public List<NodeCondition> faults() {
        return freezes.keepsFreezing()
                ? Stream.concat(faults.get().stream(), Stream.of(NodeCondition.SLOW_ANSWERS))
                        .toList()
                : faults.get();
    }

    @Override
    public boolean isWarmingUp() {
        return System.nanoTime() - startNanos < WARM_UP_NANOS;
    }

    @Override
    public long cpuWaitMicros() {
        return starvation.longestWaitMicros();
    }

    @Override
    public Vitals.CpuUse cpuUse() {
        return starvation.cpuUse();
    }

    @Override
    public long flushMicros() {
        return flushes.meanMicros();
    }

    @Override
    public long bytesSentToClients() {
        return frontEnd instanceof KafkaServer server ? server.stats().bytesOut() : 0;
    }

    @Override
    public boolean areRepliesQueued() {
        return frontEnd instanceof KafkaServer server && server.areRepliesQueued();
    }

    @Override
    public void fail(String reason) {
        fatalErrors.halt(reason);
    }
}
