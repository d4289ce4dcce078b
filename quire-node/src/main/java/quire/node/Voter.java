package quire.node;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.controller.Controller;
import quire.controller.ControllerConfig;
import quire.controller.commit.Quorum;
import quire.controller.placement.PoolLayout;
import quire.controller.recovery.Fork;
import quire.controller.recovery.IdFloors;
import quire.kafka.ThreadProgress;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.Address;
import quire.model.metadata.Build;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Controllers;
import quire.model.metadata.NodeCondition;
import quire.node.config.NodeConfig;
import quire.node.config.Settings;
import quire.quorum.QuorumConfig;
import quire.quorum.QuorumStatus;
import quire.quorum.RatisQuorum;
import quire.quorum.disk.StoredLog;
import quire.quorum.roster.NodeKnowledge;
import quire.security.Tls;

/** Runs the controller while this node has a seat: on a thread of its own, over the Ratis quorum. */
final class Voter implements Quorum.Listener {
    private static final Duration SCRUB_INTERVAL = Duration.ofMinutes(5);
    private static final Duration HANDOVER_PAUSE = Duration.ofSeconds(10);

    private final EngineHost host;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("controller").daemon().factory());
    private final Executor encoder = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("controller-encoder").daemon().factory());
    private final Executor guarded;
    private final CompletableFuture<Controller> controller = new WatchedFuture<>();
    private final RatisQuorum quorum;
    private final AtomicLong steps = new AtomicLong();
    private long handOverAgainNanos = System.nanoTime();

    Voter(NodeConfig config, @Nullable Tls tls, EngineHost host, FatalErrorHandler fatalErrors) throws IOException {
        this.host = host;
        guarded = fatalErrors.guard(task -> thread.execute(() -> step(task)));
        var voters = QuorumConfig.Voter.all(config.controllers());
        var self = QuorumConfig.Voter.at(config.id(), config.controllers().getOrDefault(config.id(), config.address()));
        long knownClusterId = host.clusterId();
        var clusterId = knownClusterId == 0 ? OptionalLong.empty() : OptionalLong.of(knownClusterId);
        quorum = RatisQuorum.startAmongNodes(
                new QuorumConfig(self, config.voterFolder(), config.bindHost(), voters, clusterId, SCRUB_INTERVAL, tls),
                new Knowledge(host),
                this,
                fatalErrors::halt);
        Settings settings = config.settings();
        var rules = new ControllerConfig(
                PoolLayout.of(
                        settings.get(Settings.JOURNALS),
                        settings.get(Settings.REPLICATION_WIDTH),
                        settings.get(Settings.GROUP_JOURNALS)),
                settings.get(Settings.FAILURE_SILENCE_MS),
                1000L * settings.rebuildGraceSeconds(),
                1000L * settings.get(Settings.CONTROLLER_REPLACE_SECONDS),
                Build.THIS.oldest());
        controller.complete(new Controller(
                rules,
                quorum,
                host,
                guarded,
                fatalErrors.guard(encoder),
                new IdFloors(System::currentTimeMillis, new SecureRandom()),
                System::nanoTime));
        thread.scheduleWithFixedDelay(
                () -> step(() -> fatalErrors.run(controller.join()::tick)), 0, Ticks.MILLIS, TimeUnit.MILLISECONDS);
    }

    private record Knowledge(EngineHost host) implements NodeKnowledge {
        @Override
        public long clusterId() {
            return host.expectedCluster();
        }

        @Override
        public List<QuorumConfig.Voter> controllers() {
            return QuorumConfig.Voter.all(Controllers.Seat.byNode(host.presumedControllers()));
        }

        @Override
        public boolean hasJoinedAnEraAfter(long losses) {
            return host.broker().cluster().lineage().era().term() / Quorum.TERMS_PER_LOSS > losses;
        }

        @Override
        public Optional<QuorumConfig.Voter> advertised(int id) {
            return host.lastAdvertisedBy(id).map(address -> QuorumConfig.Voter.at(id, address));
        }

        @Override
        public Optional<QuorumConfig.Voter> registered(int id) {
            return Optional.ofNullable(host.broker().cluster().topology().node(id))
                    .map(node -> QuorumConfig.Voter.at(id, node.address()));
        }
    }

    boolean hasSeat() {
        return quorum.hasSeat();
    }

    private void step(Runnable task) {
        task.run();
        steps.incrementAndGet();
    }

    ThreadProgress progress() {
        return new ThreadProgress("controller", steps.get());
    }

    /** The quorum's own threads would go on renewing the term of a controller that decides nothing. */
    void giveWayIfStuck(int seconds) {
        quorum.standAside(seconds >= ThreadStallDetector.STUCK_AFTER_SECONDS);
    }

    /** A leader whose certificate has expired can't replace a connection, and no command reaches it. Call about once a second. */
    void handOverIfExpired(NodeCondition own) {
        if (own == NodeCondition.EXPIRED_CERTIFICATE && System.nanoTime() - handOverAgainNanos > 0) {
            handOverAgainNanos = System.nanoTime() + HANDOVER_PAUSE.toNanos();
            quorum.handOver();
        }
    }

    ClusterState state() {
        return controller.join().state();
    }

    RatisQuorum quorum() {
        return quorum;
    }

    /** A leader that has halted waits for the same word from the operator as a voter that may not vote. */
    QuorumStatus status() {
        String haltedFor = controller.join().haltedFor();
        return haltedFor.isEmpty() ? quorum.status() : quorum.status().heldUpBy(haltedFor);
    }

    Map<Integer, List<Integer>> forks() {
        return controller.join().forks();
    }

    List<Fork> undecidedForks() {
        return controller.join().undecidedForks();
    }

    void keep(Map<Long, Fork.Side> sides) {
        call(target -> {
            target.keep(sides);
            return true;
        });
    }

    /** While the voters wait no controller hears hellos, so a greeting counts too. */
    Map<Integer, Address> callers() {
        Map<Integer, Address> callers = new HashMap<>(host.lastAdvertised());
        callers.keySet().removeAll(state().retiredNodes());
        callers.putAll(controller.join().callers());
        return callers;
    }

    /** See {@link RatisQuorum#acceptLoss}. */
    boolean acceptLoss(long takeOver) {
        if (controller.join().haltedFor().isEmpty()) {
            return quorum.acceptLoss(takeOver);
        }
        if (takeOver != 0 && takeOver != quorum.clusterId()) {
            return false;
        }
        submit(Controller::acceptLoss);
        return true;
    }

    ClusterState storedState() throws IOException {
        StoredLog log = quorum.storedLog();
        var state = new ClusterState();
        if (log.snapshot().length > 0) {
            state.advanceTo(log.snapshot(), ClusterState.Observer.NONE);
        }
        log.commands().forEach(command -> state.apply(ChangeSet.decode(command), ClusterState.Observer.NONE));
        return state;
    }

    void submit(Consumer<Controller> task) {
        guarded.execute(() -> task.accept(controller.join()));
    }

    private <T> T call(Function<Controller, T> task) {
        CompletableFuture<T> result = new WatchedFuture<>();
        submit(target -> result.complete(task.apply(target)));
        return result.join();
    }

    private void run(Consumer<Controller> task) {
        call(target -> {
            task.accept(target);
            return target;
        });
    }

    @Override
    public void apply(byte[] command) {
        run(target -> target.apply(command));
    }

    @Override
    public byte[] snapshot() {
        return call(Controller::prepareSnapshot).get();
    }

    @Override
    public void restore(byte[] snapshot) {
        run(target -> target.restore(snapshot));
    }

    @Override
    public void leading(long term, long clusterId) {
        run(target -> target.leading(term, clusterId));
    }

    @Override
    public void notLeading() {
        run(Controller::notLeading);
    }
}
