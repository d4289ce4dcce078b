package quire.controller.placement;

import static quire.model.metadata.JournalKind.GROUPS;
import static quire.model.metadata.JournalKind.HOT;
import static quire.model.metadata.JournalKind.QUIET;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/**
 * Makes journals until the cluster has as many as its layout asks for. None is ever retired, since it may hold history.
 *
 * <p>Journals are placed best when many nodes get theirs at once. So a cluster has none until its first topic, and nodes
 * that join later wait a moment for others that may be starting with them.
 */
public final class JournalPool {
    private static final Logger LOG = LoggerFactory.getLogger(JournalPool.class);
    private static final int SETTLING_SECONDS = 5;
    private static final int PATIENCE_SECONDS = 30;

    private record Planned(JournalKind kind, NodeInfo leader) {}

    private final PoolLayout layout;
    private final Predicate<NodeInfo> isProven;
    private Set<Integer> crowded = Set.of();
    private int lastWorkers;
    private int secondsUnchanged;
    private int secondsShort;

    public JournalPool(PoolLayout layout) {
        this(layout, _ -> true);
    }

    /** @param isProven whether a node has shown that it can be reached */
    public JournalPool(PoolLayout layout, Predicate<NodeInfo> isProven) {
        this.isProven = isProven;
        this.layout = layout;
    }

    PoolLayout layout() {
        return layout;
    }

    void noteCrowded(Set<Integer> nodes) {
        crowded = nodes;
    }

    /** Whether its leader has more load than balancing can take away, so that new partitions are better born elsewhere. */
    boolean isCrowded(JournalRow row) {
        return crowded.contains(row.preferredLeader());
    }

    /** Called once a second. Gives the nodes that have joined their journals. */
    void review(PendingCommit pending) {
        int workers = workers(pending.topology()).size();
        secondsUnchanged = workers == lastWorkers ? secondsUnchanged + 1 : 0;
        lastWorkers = workers;
        secondsShort = isShort(pending.topology()) ? secondsShort + 1 : 0;
        if (secondsShort > 0 && (secondsUnchanged >= SETTLING_SECONDS || secondsShort >= PATIENCE_SECONDS)) {
            replenish(pending, 0);
        }
    }

    /** Whether some node has joined that is yet to get its journals. */
    boolean isShort(Topology topology) {
        return layout.followsNodes()
                && count(QUIET, topology) > 0
                && missing(QUIET, topology, 0) > 0
                // After a loss of metadata, nodes register one by one, and the rows say little of who leads.
                && topology.journals().stream().noneMatch(JournalRow::isUnverified);
    }

    /** Makes the quiet and hot journals that are missing. */
    void replenish(PendingCommit pending, long partitions) {
        Topology topology = pending.topology();
        int quiet = missing(QUIET, topology, partitions);
        int hot = missing(HOT, topology, partitions);
        // A newcomer is proven or fenced within seconds, and the next review makes up for the wait.
        if (quiet + hot == 0
                || (isShort(topology) && !workers(topology).stream().allMatch(isProven))) {
            return;
        }
        if (layout.width() == PoolLayout.ANY_WIDTH) {
            placeOneByOne(QUIET, quiet, workers(topology), pending);
            placeOneByOne(HOT, hot, workers(topology), pending);
        } else {
            List<Planned> planned = new ArrayList<>(chooseLeaders(QUIET, quiet, topology));
            planned.addAll(chooseLeaders(HOT, hot, topology));
            var ring = new FollowerRing(
                    topology, planned.stream().map(Planned::leader).toList(), layout.width());
            for (Planned next : planned) {
                pending.put(
                        JournalRow.create(topology.journals().size(), next.kind(), ring.replicasFor(next.leader())));
            }
        }
        LOG.info(
                "Making {} quiet and {} hot journals, for {} nodes",
                quiet,
                hot,
                workers(topology).size());
    }

    /** For the group shards, as they are created. They never move, so this can't wait for absent nodes to return. */
    void addGroupJournals(PendingCommit pending, int shards) {
        Topology topology = pending.topology();
        List<NodeInfo> nodes = topology.nodes().values().stream()
                .sorted(Comparator.comparing((NodeInfo node) -> !node.takesWork())
                        .thenComparing(node -> !node.isRunning()))
                .limit(Math.max(workers(topology).size(), JournalRow.COPIES))
                .toList();
        if (nodes.size() >= JournalRow.COPIES) {
            int wanted = Math.min(shards, layout.wanted(GROUPS, nodes.size(), shards));
            placeOneByOne(GROUPS, wanted - count(GROUPS, topology), nodes, pending);
        }
    }

    /** For a restore, whose journals keep their numbers and kinds. Returns false if there are too few nodes. */
    public boolean addExactly(List<JournalKind> kinds, PendingCommit pending) {
        List<NodeInfo> nodes = workers(pending.topology());
        if (nodes.size() < JournalRow.COPIES) {
            return false;
        }
        var placer = new ReplicaPlacer(pending.topology(), layout.width());
        kinds.forEach(kind ->
                pending.put(placer.newJournal(pending.topology().journals().size(), kind, nodes)));
        return true;
    }

    private void placeOneByOne(JournalKind kind, int journals, List<NodeInfo> nodes, PendingCommit pending) {
        var placer = new ReplicaPlacer(pending.topology(), layout.width());
        for (int made = 0; made < journals; made++) {
            pending.put(placer.newJournal(pending.topology().journals().size(), kind, nodes));
        }
    }

    private static List<Planned> chooseLeaders(JournalKind kind, int journals, Topology topology) {
        Map<Integer, Integer> led = new HashMap<>();
        topology.journals().stream()
                .filter(row -> row.kind() == kind)
                .forEach(row -> led.merge(row.preferredLeader(), 1, Integer::sum));
        List<NodeInfo> workers = workers(topology);
        List<Planned> planned = new ArrayList<>();
        while (planned.size() < journals) {
            NodeInfo leader = Collections.min(workers, Comparator.comparingInt(node -> led.getOrDefault(node.id(), 0)));
            led.merge(leader.id(), 1, Integer::sum);
            planned.add(new Planned(kind, leader));
        }
        return planned;
    }

    private int missing(JournalKind kind, Topology topology, long partitions) {
        int workers = workers(topology).size();
        if (workers < JournalRow.COPIES) {
            return 0;
        }
        int nodes = workers + (layout.followsNodes() ? absentLeaders(topology, workers) : 0);
        return Math.max(0, layout.wanted(kind, nodes, partitions) - count(kind, topology));
    }

    /** A node that is away for a while keeps its share, so that one which joins meanwhile isn't taken for its successor. */
    private static int absentLeaders(Topology topology, int workers) {
        if (workers == topology.nodes().size()) {
            return 0;
        }
        Set<Integer> leaders =
                topology.journals().stream().map(JournalRow::preferredLeader).collect(Collectors.toSet());
        return (int) topology.nodes().values().stream()
                .filter(node -> !node.takesWork() && node.duty() != NodeInfo.Duty.DECOMMISSION)
                .filter(node -> leaders.contains(node.id()))
                .count();
    }

    private static int count(JournalKind kind, Topology topology) {
        int count = 0;
        for (JournalRow row : topology.journals()) {
            count += row.kind() == kind ? 1 : 0;
        }
        return count;
    }

    static List<NodeInfo> workers(Topology topology) {
        return topology.nodes().values().stream().filter(NodeInfo::takesWork).toList();
    }
}
