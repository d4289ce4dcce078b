package quire.controller.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.Ticks;
import quire.model.metadata.Address;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.NodeInfo.Duty;
import quire.model.metadata.NodeInfo.Liveness;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.Yield;

/** The pool and its replica moves, a second at a time. Every journal is of one size, and a node takes in one in ten seconds. */
final class PoolModel {
    static final int GRACE_SECONDS = 30;
    private static final int SECONDS_PER_COPY = 10;

    /** A journal's row for each replica that was copied, in order. */
    final List<JournalRow> copied = new ArrayList<>();

    private final IntFunction<String> racks;
    private final PendingCommit pending = new PendingCommit(Topology.EMPTY);
    private final FailureDetector detector = new FailureDetector(1500, 1000L * GRACE_SECONDS);
    private final DiskSpace space = new DiskSpace();
    private final JournalPool pool;
    private final ReplicaMover mover;
    private final Map<Integer, Double> progress = new HashMap<>();
    private int nextNode;
    private int filled;
    private int cramped = JournalRow.NOBODY;
    private long capacity = Long.MAX_VALUE;

    PoolModel(PoolLayout layout, IntFunction<String> racks) {
        this.racks = racks;
        pool = new JournalPool(layout);
        mover = new ReplicaMover(detector, pool, space, _ -> 1, _ -> false);
    }

    /** With default settings but for the width, after its first topic and its first group. */
    static PoolModel inUse(int nodes, int racks, int width) {
        var model = new PoolModel(PoolLayout.of(0, width), node -> racks == 0 ? "" : "rack" + node % racks);
        model.addNodes(nodes);
        model.use();
        return model;
    }

    void use() {
        pool.replenish(pending, 1);
        pool.addGroupJournals(pending, 1021);
    }

    void addNodes(int count) {
        addNodes(count, id -> "node" + id);
    }

    void addNodes(int count, IntFunction<String> hosts) {
        for (int added = 0; added < count; added++) {
            int id = nextNode++;
            pending.put(new NodeInfo(
                    new Member(id, 1, 1),
                    new Address(hosts.apply(id), 9092),
                    racks.apply(id),
                    Liveness.LIVE,
                    Duty.NORMAL));
        }
    }

    /** Its journals wait for it. */
    void setLiveness(int id, Liveness liveness) {
        pending.put(node(id).with(liveness));
    }

    void setRack(int id, String rack) {
        pending.put(new NodeInfo(node(id).member(), node(id).address(), rack, Liveness.LIVE, Duty.NORMAL));
    }

    void kill(int id) {
        pending.put(node(id).with(Liveness.FENCED));
        for (JournalRow row : pending.journals()) {
            if (row.leader() == id) {
                pending.put(row.withLeader(row.replicasBut(id).stream()
                        .min((one, other) -> leads(one) - leads(other))
                        .orElseThrow()));
            }
        }
    }

    /** Puts a byte in each of the tenants' journals that there are now. A node with this many has no room. */
    void fill(long nodeCapacity) {
        capacity = nodeCapacity;
        filled = journals().size();
        tenantsJournals().forEach(row -> space.reportSize(row.id(), 1));
    }

    void fillUp(int node) {
        space.reportFull(node, true);
    }

    void cramp(int node) {
        cramped = node;
    }

    long stored(int node) {
        return journals().subList(0, filled).stream()
                .filter(row ->
                        row.kind() != JournalKind.GROUPS && row.replicas().contains(node))
                .count();
    }

    void decommission(int id) {
        pending.put(node(id).with(Duty.DECOMMISSION));
    }

    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            IntStream.range(0, Ticks.PER_SECOND).forEach(_ -> detector.tick());
            for (NodeInfo node : pending.nodes()) {
                if (node.isRunning()) {
                    detector.answered(node, false);
                    mover.report(node.id(), List.of());
                    space.reportRoom(
                            node.id(),
                            stored(node.id()) < capacity && node.id() != cramped && !space.isFull(node.id()));
                }
            }
            copy();
            pool.review(pending);
            for (Yield request : mover.advance(pending)) {
                pending.put(topology().journal(request.journal()).withLeader(request.successor()));
            }
        }
    }

    /** Returns how many seconds it took until no replica was on the move. */
    int runUntilStill() {
        int seconds = 0;
        do {
            run(1);
            seconds++;
        } while (seconds < 100_000 && journals().stream().anyMatch(JournalRow::isMoving));
        return seconds;
    }

    private void copy() {
        Map<Integer, List<JournalRow>> arriving = journals().stream()
                .filter(row -> row.isMoving() && row.memberOn(row.newcomer()) == null)
                .collect(Collectors.groupingBy(JournalRow::newcomer));
        arriving.forEach((node, rows) -> rows.forEach(row -> {
            if (progress.merge(row.id(), 1.0 / rows.size(), Double::sum) > SECONDS_PER_COPY - 0.01) {
                progress.remove(row.id());
                copied.add(row);
                List<Member> members = new ArrayList<>(row.inSync());
                members.add(node(node).member());
                pending.put(row.withInSync(members));
            }
        }));
    }

    Topology topology() {
        return pending.topology();
    }

    NodeInfo node(int id) {
        return Objects.requireNonNull(topology().node(id));
    }

    List<JournalRow> journals() {
        return pending.journals();
    }

    List<JournalRow> journals(JournalKind kind) {
        return journals().stream().filter(row -> row.kind() == kind).toList();
    }

    List<JournalRow> tenantsJournals() {
        return journals().stream()
                .filter(row -> row.kind() != JournalKind.GROUPS)
                .toList();
    }

    int leads(int node) {
        return (int) journals().stream().filter(row -> row.leader() == node).count();
    }

    IntSummaryStatistics led(JournalKind kind) {
        return overWorkers(node -> (int)
                journals(kind).stream().filter(row -> row.leader() == node).count());
    }

    IntSummaryStatistics held(List<JournalRow> rows) {
        return overWorkers(node ->
                (int) rows.stream().filter(row -> row.replicas().contains(node)).count());
    }

    /** How many different nodes follow each node in these journals. */
    IntSummaryStatistics widths(List<JournalRow> rows) {
        return overWorkers(node -> (int) rows.stream()
                .filter(row -> row.leader() == node)
                .flatMap(row -> row.replicasBut(node).stream())
                .distinct()
                .count());
    }

    static long replicaSets(List<JournalRow> rows) {
        return rows.stream().map(row -> Set.copyOf(row.replicas())).distinct().count();
    }

    long racksOf(JournalRow row) {
        return row.replicas().stream().map(id -> node(id).rack()).distinct().count();
    }

    IntSummaryStatistics overWorkers(IntUnaryOperator measure) {
        return JournalPool.workers(topology()).stream()
                .mapToInt(NodeInfo::id)
                .map(measure)
                .summaryStatistics();
    }
}
