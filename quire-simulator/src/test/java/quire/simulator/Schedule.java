package quire.simulator;

import static java.time.Duration.ofMillis;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/**
 * One random history of one random cluster: overlapping faults under load, recovery, then a single fault with the
 * clock running, and at last rest. The invariants are checked all along.
 */
final class Schedule {
    private static final long RESUME_LIMIT = 10 * World.SECOND;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Operator operator;
    private final MoveWorkload moves;
    private final UsageWorkload usage;
    private final List<Workload> workloads;

    private Schedule(long seed, @Nullable Consumer<String> trace) {
        this.cluster = blueprint(seed).trace(trace).start();
        this.world = cluster.world;
        this.random = world.stream("schedule");
        this.operator = new Operator(cluster);
        this.moves = new MoveWorkload(cluster, operator);
        this.usage = new UsageWorkload(cluster);
        this.workloads = Workload.all(cluster, moves, usage);
    }

    /** @param digest of all that happened */
    record Result(long digest, Set<Situation> reached) {}

    /** Throws at the first broken promise. */
    static Result run(long seed, @Nullable Consumer<String> trace) {
        Schedule schedule = new Schedule(seed, trace);
        Thread thread = Thread.currentThread();
        Thread.UncaughtExceptionHandler usual = thread.getUncaughtExceptionHandler();
        thread.setUncaughtExceptionHandler(
                (_, bug) -> schedule.world.violation("a callback threw %s", bug).addSuppressed(bug));
        try {
            schedule.run();
        } finally {
            thread.setUncaughtExceptionHandler(usual);
        }
        return new Result(schedule.world.digest(), schedule.world.reached());
    }

    private static Blueprint blueprint(long seed) {
        RandomStream dice = new RandomStream(seed, "cluster");
        Blueprint blueprint = SimulatedCluster.withNodes(dice.oneOf(List.of(3, 3, 4, 4, 5, 6)))
                .seed(seed)
                .racks(dice.oneOf(List.of(0, 0, 2, 3)))
                .grace(ofMillis(dice.between(2000, 20_000)))
                .catchUpBytesPerSecond(dice.between(100_000, 5_000_000));
        blueprint.voters = blueprint.nodes >= 5 && dice.chance(0.3) ? 5 : 3;
        blueprint.replaceMillis = ControllersWorkload.replaceMillis(seed);
        blueprint.networkMicros = dice.between(100, 20_000);
        blueprint.flushMicros = dice.between(200, 20_000);
        blueprint.windowBytes = (int) dice.between(4 << 10, 128 << 10);
        blueprint.bucket = TieringWorkload.settings(seed);
        blueprint.partitionsPerTurn = seed % 3 == 0 ? 1 : blueprint.partitionsPerTurn;
        blueprint.copyReplyBytes = blueprint.windowBytes / 4;
        if (blueprint.nodes > JournalRow.COPIES && dice.chance(0.08)) {
            blueprint.journalsPerNode = 2;
            blueprint.pool(1, 1);
        } else if (dice.chance(0.3)) {
            blueprint.pool(1, 1);
        }
        if (dice.chance(0.4)) {
            blueprint.maxProducers = (int) dice.between(1, 20);
        }
        addExtras(blueprint, dice);
        return blueprint;
    }

    private static void addExtras(Blueprint blueprint, RandomStream dice) {
        Extras extras = Extras.of(blueprint.seed);
        blueprint.extras = extras;
        if (extras.allFeatures()) {
            blueprint.racks(dice.nextInt(2, 4)).pool(1, 1);
        }
        if (extras.largeMessages()) {
            // At the usual rates, copying them would alone take longer than a recovery may.
            blueprint.catchUpBytesPerSecond(dice.between(20_000_000, 200_000_000));
        }
        if (extras.lastRelease()) {
            blueprint.unfinalisedAt(
                    new RandomStream(blueprint.seed, "release").nextInt(Build.THIS.oldest(), Build.THIS.newest()));
        }
    }

    private void run() {
        world.note(cluster.blueprint.extras::toString);
        for (int topics = random.nextInt(1, 4); topics > 0; topics--) {
            AdminCommand.CreateTopic topic = operator.newTopic();
            cluster.createTopic(topic.name(), topic.partitions(), topic.settings());
        }
        workloads.forEach(Workload::prepare);
        Clients clients = new Clients(cluster);
        Nemesis nemesis = new Nemesis(cluster, operator);
        if (cluster.blueprint.extras.earlyLoss()) {
            underLoad(() -> LossPhase.run(cluster, operator));
            recover(clients);
        }
        if (cluster.blueprint.journalsPerNode > 1) {
            strikeWhileBalancing(nemesis, clients);
        }
        if (moves.isEnabled() && random.chance(0.04)) {
            new ShuttlePhase(cluster, moves).run();
            recover(clients);
        }
        if (random.chance(0.03)) {
            fillDisksForLong();
        }
        do {
            underLoad(() -> nemesis.rage(random.between(3 * World.SECOND, 20 * World.SECOND)));
            recover(clients);
        } while (random.chance(0.3));
        surviveOneFault(clients);
        clients.stop();
        recover(clients);
        cluster.inspector.readEarlierPieces();
        cluster.awaitNone(cluster.inspector::backlog, () -> {});
        workloads.forEach(workload -> cluster.awaitNone(workload::backlog, () -> {}));
        cluster.inspector.readPiecesLeftByLoss();
        new RestPhase(cluster, operator).run(usage.untilNextHour());
        cluster.inspector.audit();
        workloads.forEach(Workload::audit);
        cluster.afterLoss.audit();
        world.reachIf(cluster.blueprint.extras.allFeatures(), Situation.ALL_FEATURES_AT_ONCE);
        if (random.chance(0.1)) {
            restoreControllers(nemesis, clients);
        }
    }

    private void restoreControllers(Nemesis nemesis, Clients clients) {
        RestorePhase phase = new RestorePhase(cluster, operator);
        clients.resume();
        underLoad(() -> nemesis.rage(random.between(World.SECOND, 8 * World.SECOND)));
        clients.stop();
        recover(clients);
        world.runFor(3 * World.SECOND);
        recover(clients);
        phase.restore();
        cluster.afterLoss.audit();
    }

    /** Skewed load, and perhaps a straggler, until the controller moves something; then faults, with the move half done. */
    private void strikeWhileBalancing(Nemesis nemesis, Clients clients) {
        world.note(() -> "PHASE skewed load");
        var settings = Map.of("retention.ms", "5000", Topic.LEADER_MOVES, Boolean.toString(random.chance(0.6)));
        var partitions = cluster.createTopic("skewed", 2 * cluster.nodes().size(), settings);
        List<SimulatedPartition> written =
                Stream.generate(() -> random.oneOf(partitions)).limit(3).toList();
        if (random.chance(0.5)) {
            random.oneOf(cluster.nodes()).slowDisk(ofMillis(random.between(50, 150)));
        }
        if (random.chance(0.3)) {
            Skew timed = Skew.quiet(cluster, partitions.subList(partitions.size() - 4, partitions.size()));
            world.runUntil(
                    () -> cluster.topology().journals().stream().anyMatch(JournalRow::awaitsPreferredLeader),
                    100 * World.MILLI,
                    60 * World.SECOND);
            timed.stop();
        }
        Skew skew = Skew.hot(cluster, written);
        world.runUntil(
                () -> written.stream().anyMatch(partition -> partition.route().hasMoved()),
                World.MILLI,
                3 * World.SECOND);
        nemesis.rage(random.between(3 * World.SECOND, 10 * World.SECOND));
        skew.stop();
        recover(clients);
    }

    /** Until the controller has begun to replace their replicas, so that the faults find those moves under way. */
    private void fillDisksForLong() {
        world.note(() -> "PHASE full nodes");
        for (int nodes = random.nextInt(1, 3); nodes > 0; nodes--) {
            Fault.FULL_DISK.strike(cluster, random.oneOf(cluster.nodes()));
        }
        world.runFor(random.between(60 * World.SECOND, 64 * World.SECOND));
    }

    private void underLoad(Runnable phase) {
        workloads.forEach(Workload::start);
        phase.run();
        workloads.forEach(Workload::stop);
    }

    private void recover(Clients clients) {
        world.note(() -> "PHASE all faults end");
        cluster.heal();
        long healedAt = world.now();
        cluster.awaitNone(
                () -> clients.stalledSince(healedAt)
                        .or(operator::unfinished)
                        .or(cluster.inspector::unrest)
                        .or(() -> workloads.stream()
                                .flatMap(workload -> workload.unfinished().stream())
                                .findFirst()),
                () -> {
                    operator.tidyUp(healedAt);
                    cluster.moveWatch.checkPace(healedAt);
                });
    }

    private void surviveOneFault(Clients clients) {
        Fault fault = random.oneOf(List.of(Fault.values()));
        SimulatedNode node = random.oneOf(cluster.nodes());
        if (moves.isEnabled()) {
            awaitStepOfAMove(moves);
        }
        world.note(() -> "PHASE one fault: " + fault + " of " + node);
        long deadline = world.now() + RESUME_LIMIT;
        fault.strike(cluster, node);
        // Some faults bite only after a while, so a write that slips in at once proves little.
        underLoad(() -> world.runFor(random.between(100 * World.MILLI, 3 * World.SECOND)));
        awaitWrites(clients, deadline, fault + " of " + node);
        // Nor may a fault that lasts stall them again later, as a replica that kept rejoining would.
        if (random.chance(0.3)) {
            underLoad(() -> world.runFor(random.between(World.SECOND, 10 * World.SECOND)));
            awaitWrites(clients, world.now() + RESUME_LIMIT, "a later moment in the " + fault + " of " + node);
        }
    }

    /** Or a second, since the cluster may have nowhere to move anything. */
    private void awaitStepOfAMove(MoveWorkload workload) {
        MoveWatch.Step step = random.oneOf(List.of(MoveWatch.Step.values()));
        boolean[] taken = {false};
        cluster.moveWatch.listen(progress -> taken[0] |= progress.step() == step);
        workload.ask();
        world.runUntil(() -> taken[0], World.MILLI / 10, World.SECOND);
    }

    private void awaitWrites(Clients clients, long deadline, String since) {
        long from = world.now();
        if (!world.runUntil(() -> clients.stalledSince(from).isEmpty(), 100 * World.MILLI, deadline - from)) {
            throw world.violation(
                    "10 s after %s, %s; %s", since, clients.stalledSince(from).orElse(""), cluster.describe());
        }
    }
}
