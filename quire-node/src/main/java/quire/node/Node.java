package quire.node;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.broker.BrokerStatus;
import quire.broker.Holdings;
import quire.broker.RecalledCatalog;
import quire.broker.engine.Engine;
import quire.controller.commit.Quorum;
import quire.controller.recovery.Fork;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsService;
import quire.feature.quotas.Held;
import quire.feature.quotas.HoldingsExchange;
import quire.feature.quotas.RateExchange;
import quire.groups.Groups;
import quire.groups.coordinator.GroupSummary;
import quire.groups.limits.GroupStats;
import quire.http.Billing;
import quire.http.HttpServer;
import quire.http.NodeView;
import quire.kafka.Caller;
import quire.kafka.KafkaConfig;
import quire.kafka.KafkaServer;
import quire.kafka.KafkaStats;
import quire.kafka.QuorumView;
import quire.kafka.ThreadProgress;
import quire.kafka.quota.Accounts;
import quire.model.metadata.Address;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Controllers;
import quire.model.metadata.NodeCondition;
import quire.node.config.LiveSettings;
import quire.node.config.NodeConfig;
import quire.node.config.Settings;
import quire.node.disk.DataFolder;
import quire.node.disk.DiskProbe;
import quire.node.disk.FoundFiles;
import quire.node.disk.PrivateFiles;
import quire.node.disk.UnadvertisedBrokerFiles;
import quire.quorum.QuorumStatus;
import quire.security.Tls;
import quire.storage.StoreStats;

/** One running node: its engine, its front end, its HTTP port and, on a controller, its voter. */
public final class Node implements NodeView {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration CONTROLLER_HANDOVER = Duration.ofMillis(1500);
    private static final Duration JOURNAL_HANDOVER = Duration.ofSeconds(3);

    /** Clients that are busy with this node's journals need a moment to be told the new leaders. */
    private static final Duration FAREWELL = Duration.ofMillis(300);

    /** From the beginning of a stop: for what was appended then to commit, and for SQS's requests to be answered. */
    private static final Duration LAST_COMMIT = Duration.ofSeconds(5);

    private static final Duration LAST_USAGE = Duration.ofMillis(700);

    private final NodeConfig config;
    private final FatalErrorHandler fatalErrors = new FatalErrorHandler();
    private final @Nullable Tls tls;
    private final EngineHost host;
    private final LiveSettings liveSettings;
    private final Voter voter;
    private final Groups groups;
    private final UnadvertisedBrokerFiles omissionFiles;
    private final KafkaServer kafka;
    private final ThreadStallDetector stallWatch = new ThreadStallDetector(this::progress);
    private final NodeBilling billing;
    private final DiskProbe diskTrial;
    private final HttpServer http;

    private Node(NodeConfig config) throws IOException {
        this.config = config;
        DataFolder.check(config.data());
        DataFolder.upgrade(config);
        DataFolder.checkControllers(config);
        this.tls = config.securityFolder().isPresent()
                ? Tls.watch(config.securityFolder().get(), config.address().host(), config.tlsLibrary())
                : null;
        if (tls != null) {
            LOG.info("TLS is by {}", tls.folder().describeLibrary());
        }
        FoundFiles.flush(config.data());
        this.host = new EngineHost(config, tls, fatalErrors);
        this.liveSettings = new LiveSettings(config.settings());
        liveSettings.follow(Settings.CATCH_UP_MB_PER_SECOND, mb -> host.limitCatchUp((long) mb << 20));
        this.voter = new Voter(config, tls, host, fatalErrors);
        this.groups = Groups.start(host.broker(), config.frontDoor());
        this.omissionFiles = UnadvertisedBrokerFiles.keep(config.data(), groups.unadvertised());
        // Registering comes last, since other nodes then send clients here.
        this.kafka = KafkaServer.start(
                kafkaConfig(),
                host.broker(),
                this::quorumView,
                groups.specs(),
                groups.unadvertised(),
                host.broker().service(SqsDesk.class),
                tls);
        this.billing = new NodeBilling(config, host, kafka.accounts());
        shareQuotas(host, kafka, groups);
        Path store = config.data().resolve("store");
        this.diskTrial = DiskProbe.of(voter.hasSeat() ? List.of(store, config.voterFolder()) : List.of(store));
        this.http = new HttpServer(
                config.bindHost(),
                config.address().httpPort(),
                config.httpNames(),
                config.frontDoor().proxies(),
                this);
        host.start(voter, this::faults, kafka);
        stallWatch.start(() -> voter().ifPresent(own -> {
            own.giveWayIfStuck(stallWatch.secondsStuck(own.progress()));
            own.handOverIfExpired(broker().cluster().topology().conditionOf(config.id()));
        }));
    }

    private static void shareQuotas(EngineHost host, KafkaServer kafka, Groups groups) {
        var _ = host.ask(engine -> {
            engine.service(RateExchange.class).connect(kafka.accounts().rates());
            engine.service(HoldingsExchange.class).connect(groups.holdings(), groups::isSettled);
            engine.service(HoldingsExchange.class).followLoading(groups::hasLoaded);
            return true;
        });
    }

    /** What keeps clients from this node though its engine works. */
    private List<NodeCondition> faults() {
        List<NodeCondition> faults = new ArrayList<>();
        if (Stream.concat(kafka.progress().stream(), Stream.of(groups.progress()))
                .anyMatch(thread -> stallWatch.secondsStuck(thread) > 0)) {
            faults.add(NodeCondition.STUCK_THREAD);
        }
        if (tls != null && !tls.folder().expired().isEmpty()) {
            faults.add(NodeCondition.EXPIRED_CERTIFICATE);
        }
        if (config.frontDoor().base() != null && !http.isCheckedByAFrontDoor()) {
            faults.add(NodeCondition.NO_FRONT_DOOR);
        }
        return faults;
    }

    private List<ThreadProgress> progress() {
        return Stream.of(kafka.progress().stream(), Stream.of(groups.progress()), voter().map(Voter::progress).stream())
                .flatMap(threads -> threads)
                .toList();
    }

    Optional<Voter> voter() {
        return Optional.of(voter).filter(Voter::hasSeat);
    }

    KafkaServer kafka() {
        return kafka;
    }

    private KafkaConfig kafkaConfig() {
        Settings settings = config.settings();
        return new KafkaConfig(
                config.bindHost(),
                config.address().port(),
                host.clientLoops(),
                new KafkaConfig.NewTopics(
                        settings.get(Settings.TOPICS_AUTO_CREATE), settings.get(Settings.TOPICS_DEFAULT_PARTITIONS)),
                KafkaConfig.Limits.USUAL,
                config.frontDoor());
    }

    /** @throws IOException with a one-line message; the caller should then end the process */
    public static Node start(NodeConfig config) throws IOException {
        PrivateFiles.fromNowOn();
        Node node = new Node(config);
        // Only now is the folder known to be this node's.
        PrivateFiles.closeOff(config.data());
        if (config.isOpenToTheNetwork()) {
            LOG.warn("With auth=none, whoever can reach {} can read, write and administer", config.bindHost());
        }
        LOG.info("Node {} is listening on {}, with its data in {}", config.id(), config.address(), config.data());
        WarmUpTrigger.watch(
                () -> node.storage().logBytes(), () -> node.clients().requests());
        return node;
    }

    /** Blocks until the node can't go on, and returns why in one line. */
    public String awaitFailure() {
        return fatalErrors.await();
    }

    /** Whether its failure was only that a read error has passed, so that a new start finds everything. */
    public boolean needsOnlyANewStart() {
        return host.store().hasBecomeReadable();
    }

    /** Passes on its leaderships first, as far as there is anybody to take them. */
    public void stop() {
        long beganNanos = System.nanoTime();
        kafka.beginStop();
        long connections = kafka.stats().connections();
        // First, so that workers' locks are saved however long the rest takes.
        var _ = host.ask(engine -> {
            engine.prepareStop();
            engine.spreadStopFor(connections);
            return true;
        });
        // Here too, since no journal may be left at the end if the whole cluster is stopping.
        billing.save(LAST_USAGE);
        await(JOURNAL_HANDOVER, engine -> {
            engine.beginStop();
            return engine.hasHandedOver();
        });
        await(FAREWELL, _ -> kafka.stats().connections() == 0);
        // Only now, since the controller starts no other handover once it knows that a node is stopping, and logins
        // wait for it.
        if (voter.quorum().status().leaderId() == config.id()) {
            voter.quorum().handOver();
            await(CONTROLLER_HANDOVER, engine -> engine.controllerId() != config.id());
        }
        await(LAST_COMMIT.minusNanos(System.nanoTime() - beganNanos), Engine::isReadyToExit);
        stallWatch.close();
        finishSqsRequests(LAST_COMMIT.minusNanos(System.nanoTime() - beganNanos));
        kafka.close();
        await(FAREWELL, engine -> engine.service(SqsService.class).isIdle());
        omissionFiles.close();
        groups.close();
        http.close();
        billing.save(LAST_USAGE);
        voter.quorum().closeWithVoucher();
        host.close();
        if (tls != null) {
            tls.close();
        }
        LOG.info("Node {} has stopped", config.id());
    }

    /** A client that is cut off would send its message again, and never get one that has been hidden for it. */
    private void finishSqsRequests(Duration limit) {
        await(limit, engine -> {
            engine.service(SqsService.class).beginStop();
            return engine.service(SqsService.class).isIdle();
        });
        await(FAREWELL, engine -> {
            engine.service(SqsService.class).endStop();
            return true;
        });
    }

    private void await(Duration limit, Predicate<Engine> condition) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (System.nanoTime() - deadline < 0 && !fatalErrors.hasHalted()) {
            if (host.ask(condition::test)
                    .completeOnTimeout(false, limit.toMillis() / 4, TimeUnit.MILLISECONDS)
                    .join()) {
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    /** A node that isn't a voter knows only who leads, and how much has been committed. */
    private QuorumView quorumView() {
        Optional<QuorumStatus> status = quorum();
        Map<Integer, Long> logEnds = new TreeMap<>();
        controllers().keySet().forEach(id -> logEnds.put(id, -1L));
        status.ifPresent(known -> logEnds.putAll(known.logEndByVoter()));
        return status.map(
                        known -> new QuorumView(known.leaderId(), epochOf(known.term()), known.commitIndex(), logEnds))
                .orElseGet(() -> new QuorumView(
                        broker().controllerId(), 0, broker().cluster().version(), logEnds));
    }

    /** Kafka's field has 32 bits, and terms leap far beyond that when loss is accepted. */
    private static long epochOf(long term) {
        return term / Quorum.TERMS_PER_LOSS + term % Quorum.TERMS_PER_LOSS;
    }

    @Override
    public Broker broker() {
        return host.broker();
    }

    @Override
    public long clusterId() {
        return host.expectedCluster();
    }

    @Override
    public boolean answersFor(long clusterId, boolean hasController) {
        return host.answersFor(clusterId, hasController);
    }

    @Override
    public CompletableFuture<BrokerStatus> status() {
        return host.ask(Engine::status);
    }

    @Override
    public Optional<QuorumStatus> quorum() {
        return voter().map(Voter::status);
    }

    @Override
    public Set<Integer> reachedNodes() {
        return host.reachedNodes();
    }

    @Override
    public CompletableFuture<Boolean> tryDisk() {
        return diskTrial.passes();
    }

    @Override
    public long peerSentBytes() {
        return host.peerSentBytes();
    }

    @Override
    public long busyTurnNanos() {
        return host.clientLoops().pace().turnNanos(Integer.MAX_VALUE);
    }

    @Override
    public KafkaStats clients() {
        return kafka.stats();
    }

    @Override
    public List<String> stalls() {
        return stallWatch.stalls();
    }

    @Override
    public GroupStats groups() {
        return groups.stats();
    }

    @Override
    public CompletableFuture<List<GroupSummary>> groupsIn(int journal, Caller caller) {
        return groups.summarise(caller, journal);
    }

    @Override
    public Held groupsOf(String tenant) {
        return groups.holdings().here(tenant);
    }

    @Override
    public CompletableFuture<Long> writeRateOf(String tenant) {
        return host.ask(engine -> engine.writeRateOf(tenant));
    }

    @Override
    public @Nullable Tls tls() {
        return tls;
    }

    @Override
    public Accounts accounts() {
        return kafka.accounts();
    }

    @Override
    public Billing billing() {
        return billing;
    }

    @Override
    public LiveSettings liveSettings() {
        return liveSettings;
    }

    @Override
    public StoreStats storage() {
        return host.store().stats();
    }

    /** Only the folder shows which of them an operator has deleted. */
    @Override
    public int givenUpFiles() {
        int made = host.store().givenUpFiles();
        if (made == 0) {
            return 0;
        }
        try (var left = Files.newDirectoryStream(config.data().resolve("store"), "given-up-*")) {
            return (int) StreamSupport.stream(left.spliterator(), false).count();
        } catch (IOException | DirectoryIteratorException _) {
            return made;
        }
    }

    @Override
    public SortedMap<Integer, Address> controllers() {
        if (voter.hasSeat()) {
            return voter.quorum().voters();
        }
        SortedMap<Integer, Address> known = Controllers.Seat.byNode(host.presumedControllers());
        known.replaceAll(config.controllers()::getOrDefault);
        return known.isEmpty() ? config.controllers() : known;
    }

    @Override
    public Holdings holdings() {
        return host.ask(Engine::holdings).join();
    }

    @Override
    public boolean giveUpDamagedArchives(int journal) {
        return host.ask(engine -> engine.giveUpDamagedArchives(journal)).join();
    }

    @Override
    public RecalledCatalog recalledCatalog() {
        return host.ask(Engine::recollectCatalog).join().get();
    }

    @Override
    public Optional<ClusterState> controllerState() throws IOException {
        return voter.hasSeat() ? Optional.of(voter.storedState()) : Optional.empty();
    }

    @Override
    public Map<Integer, List<Integer>> forkedJournals() {
        return voter.forks();
    }

    @Override
    public Map<Integer, Address> callersOfAHaltedController() {
        return voter.callers();
    }

    @Override
    public boolean acceptControllerLoss(long takeOver) {
        return voter.acceptLoss(takeOver);
    }

    @Override
    public List<Fork> undecidedForks() {
        return voter.undecidedForks();
    }

    @Override
    public void keep(Map<Long, Fork.Side> sides) {
        voter.keep(sides);
    }
}
