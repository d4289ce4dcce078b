package quire.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.controller.commit.PendingCommit;
import quire.controller.election.LeaderElector;
import quire.controller.health.HealthTable;
import quire.controller.membership.FailureDetector;
import quire.controller.move.PartitionMover;
import quire.controller.placement.JournalPool;
import quire.controller.placement.PartitionAssigner;
import quire.controller.placement.PoolLayout;
import quire.controller.placement.ReassignmentPlanner;
import quire.controller.policy.MovePolicy;
import quire.feature.moves.protocol.MoveMessage.ReadyToMove;
import quire.feature.moves.protocol.MoveMessage.RequestMoves;
import quire.model.Message;
import quire.model.Ticks;
import quire.model.metadata.Address;
import quire.model.metadata.Catalog;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.NodeInfo.Duty;
import quire.model.metadata.NodeInfo.Liveness;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;
import quire.protocol.ControlMessage.Yield;
import quire.protocol.NodeReport;

/**
 * The controller's policy and the leaders' meters at full size, a tick at a time, over nodes that are only arithmetic. A
 * move takes a tick, and a replica is in sync a second after it is added.
 */
final class ModelCluster {
    static final int PER_TENANT = 5;

    final ClusterState state = new ClusterState();
    final Catalog catalog = state.catalog();
    final ModelTraffic traffic;

    /** The leaders that stepped aside, in order. */
    final List<Yield> handovers = new ArrayList<>();

    /** The new routes of each commit that had any. */
    final List<List<Route>> commits = new ArrayList<>();

    /** The part of the requests for moves that never arrive. */
    double lostRequests;

    private final int racks;
    private final Random random;
    private final JournalPool pool;
    private final FailureDetector detector = new FailureDetector(1500, 600_000);
    private final List<RequestMoves> requests = new ArrayList<>();
    private PartitionMover mover;
    private MovePolicy policy;
    private HealthTable health;
    private ReassignmentPlanner planner;
    private long tick;

    ModelCluster(int nodes, int tenants, long seed) {
        this(3, new PoolLayout.PerNode(10, 5, PoolLayout.GROUP_JOURNALS, 4), seed);
        addNodes(nodes);
        run(1);
        addTenants(tenants);
        run(3);
    }

    /** With neither nodes nor journals yet. */
    ModelCluster(int racks, PoolLayout layout, long seed) {
        this.racks = racks;
        random = new Random(seed);
        pool = new JournalPool(layout);
        traffic = new ModelTraffic(state, random);
        replaceController();
    }

    void replaceController() {
        mover = new PartitionMover(state, this::send);
        health = new HealthTable(_ -> true, () -> tick * Ticks.MILLIS * 1_000_000);
        policy = new MovePolicy(state, detector, health, mover);
        planner = new ReassignmentPlanner(detector, pool, policy);
    }

    private void send(int node, Message message) {
        if (message instanceof RequestMoves request && random.nextDouble() >= lostRequests) {
            requests.add(request);
        }
    }

    void addNodes(int count) {
        commit(pending -> {
            for (int i = 0; i < count; i++) {
                int id = pending.nodes().size();
                var address = new Address("node" + id, 9092);
                pending.put(
                        new NodeInfo(new Member(id, 1, 1), address, "rack" + id % racks, Liveness.LIVE, Duty.NORMAL));
            }
        });
    }

    /** Each has one topic, whose number is one more than the tenant's. The group shards come last. */
    void addTenants(int count) {
        commit(pending -> {
            var assigner = new PartitionAssigner(catalog, pending, pool);
            for (int tenant = 0; tenant <= count; tenant++) {
                String name = tenant < count ? "t" + tenant + ".events" : Topic.GROUPS;
                var empty = new Topic(name, tenant + 1, 0, 0, new int[0], Map.of());
                pending.add(new Change.PutTopic(assigner.grow(empty, tenant < count ? PER_TENANT : 61, Stream.of())));
            }
        });
    }

    /** Their numbers follow that of the group shards' topic. */
    void addLaterTenants(int count) {
        commit(pending -> {
            var assigner = new PartitionAssigner(catalog, pending, pool);
            for (long number = catalog.nextTopicNumber(); number < catalog.nextTopicNumber() + count; number++) {
                var empty = new Topic("t" + (number - 1) + ".events", number, 0, 0, new int[0], Map.of());
                pending.add(new Change.PutTopic(assigner.grow(empty, PER_TENANT, Stream.of())));
            }
        });
    }

    /** Tenants are numbered from 0. */
    void markFragile(IntPredicate tenants) {
        commit(pending -> catalog.topics().stream()
                .filter(topic -> !topic.name().equals(Topic.GROUPS) && tenants.test((int) topic.number() - 1))
                .forEach(topic -> pending.add(new Change.PutTopic(topic.withWriters(TopicWriters.FRAGILE)))));
    }

    List<Long> partitionsOf(int tenant) {
        Topic topic = Objects.requireNonNull(catalog.topic(tenant + 1L));
        return IntStream.range(0, PER_TENANT).mapToObj(topic::partitionId).toList();
    }

    /** As an operator would. */
    void move(long partition, JournalRow to) {
        Route route = traffic.routeOf(partition);
        commit(pending -> pending.add(new Change.PutRoute(route.movedTo(to, journalOf(partition)))));
    }

    void stop(int id) {
        commit(pending -> pending.put(node(id).with(Liveness.FENCED)));
    }

    void start(int id) {
        commit(pending -> pending.put(node(id).with(Liveness.LIVE)));
        detector.putOnProbation(id);
    }

    void forgetMoves() {
        handovers.clear();
        commits.clear();
    }

    List<Route> moves() {
        return commits.stream().flatMap(List::stream).toList();
    }

    void run(double seconds) {
        for (int i = 0; i < Math.round(seconds * Ticks.PER_SECOND); i++) {
            detector.tick();
            traffic.tick();
            if (++tick % 2 == 0) {
                report();
            }
            vouch();
            health.tick(state.topology());
            policy.tick();
            if (tick % Ticks.PER_SECOND == 0) {
                commit(this::plan);
            }
            if (mover.hasWork()) {
                commit(mover::decide);
            }
        }
    }

    private void report() {
        Map<Integer, NodeReport> reports = traffic.reports();
        reports.forEach((id, report) -> {
            detector.answered(node(id), false);
            planner.report(id, report);
            health.report(node(id), report, traffic.vitals(id));
        });
    }

    private void vouch() {
        for (RequestMoves request : requests) {
            int leader = state.topology().journal(request.journal()).leader();
            mover.onReady(node(leader).member(), new ReadyToMove(request.journal(), request.epoch(), request.moves()));
        }
        requests.clear();
    }

    private void plan(PendingCommit pending) {
        health.verdicts(pending.topology()).forEach(pending::put);
        health.strains(pending.topology()).forEach(pending::put);
        new LeaderElector(detector, policy).fillVacancies(pending);
        for (JournalRow before : journals()) {
            int leader = pending.topology().journal(before.id()).leader();
            if (before.hasLeader()
                    && leader != before.leader()
                    && node(before.leader()).isRunning()) {
                handovers.add(new Yield(before.id(), before.epoch(), leader));
            }
        }
        for (JournalRow row : pending.journals()) {
            List<Member> members = row.replicas().stream()
                    .map(this::node)
                    .filter(node -> node.isRunning()
                            && (node.id() == row.leader() || !node.condition().holdsUpCommits())
                            && !traffic.isSwampedBy(row, node.id())
                            && !traffic.isCutOffFromLeader(row, node.id()))
                    .map(NodeInfo::member)
                    .toList();
            if (members.size() >= JournalRow.MIN_COPIES && !members.equals(row.inSync())) {
                pending.put(row.withInSync(members));
            }
        }
        for (Yield request : planner.plan(pending)) {
            handovers.add(request);
            pending.put(pending.topology().journal(request.journal()).withLeader(request.successor()));
        }
    }

    private void commit(Consumer<PendingCommit> decide) {
        PendingCommit pending = new PendingCommit(state.topology());
        decide.accept(pending);
        List<Change> changes = pending.changes();
        state.apply(new ChangeSet(state.version() + 1, changes), ClusterState.Observer.NONE);
        List<Route> routes = changes.stream()
                .flatMap(change -> change instanceof Change.PutRoute(Route route) ? Stream.of(route) : Stream.of())
                .toList();
        traffic.onCommit(routes);
        if (!routes.isEmpty()) {
            commits.add(routes);
        }
    }

    /** Whether the policy spares the node any work, as a slow one. */
    boolean isRelieved(int node) {
        return capacityOf(node) < 100;
    }

    int capacityOf(int node) {
        return node(node).strain().capacityPercent();
    }

    NodeInfo node(int id) {
        return Objects.requireNonNull(state.topology().node(id));
    }

    List<JournalRow> journals() {
        return state.topology().journals();
    }

    List<JournalRow> journals(JournalKind kind) {
        return journals().stream().filter(row -> row.kind() == kind).toList();
    }

    JournalRow journalOf(long partition) {
        return state.topology().journal(traffic.routeOf(partition).journal());
    }

    List<Integer> leaders() {
        return journals().stream().map(JournalRow::leader).toList();
    }

    long journalsLedBy(int node) {
        return journals().stream().filter(row -> row.leader() == node).count();
    }

    /** The busiest node's led partitions, as a multiple of the mean. */
    double mostPartitionsLed() {
        double[] led = new double[state.topology().nodes().size()];
        journals().forEach(row -> led[row.leader()] += catalog.partitionsIn(row.id()));
        return Arrays.stream(led).max().orElseThrow() * led.length / catalog.partitionCount();
    }
}
