package quire.controller.health;

import static quire.model.metadata.NodeCondition.BROKEN_LINKS;
import static quire.model.metadata.NodeCondition.HEALTHY;
import static quire.model.metadata.NodeCondition.STALLED_DISK;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.Vitals;

/**
 * The one judge of nodes that answer pings but may not be doing their work. Its verdicts go into the nodes' rows, where leaders,
 * elections, placement and operators all read them. Only the verdicts are stored: a new controller gathers evidence afresh.
 */
public final class HealthTable {

    /** Just under a second, so that ten ticks are always enough. */
    private static final long REVIEW_NANOS = 950_000_000;

    /** The rest of a longer gap was the controller's own absence. */
    private static final double LONGEST_REVIEW_SECONDS = 2;

    private final Predicate<NodeInfo> answersForItsLinks;
    private final LongSupplier nanos;
    private final Map<Integer, NodeChart> charts = new HashMap<>();
    private final StalledLinks stalls = new StalledLinks();
    private final Readings readings = new Readings();
    private long reviewedNanos;

    /** @param nanos elapsed time, since a controller that is itself slow gets few ticks */
    public HealthTable(Predicate<NodeInfo> answersForItsLinks, LongSupplier nanos) {
        this.answersForItsLinks = answersForItsLinks;
        this.nanos = nanos;
        this.reviewedNanos = nanos.getAsLong();
    }

    public void report(NodeInfo node, Vitals vitals) {
        if (node.isRunning()) {
            readings.add(node.id(), vitals);
            vitals.stalledPeers().forEach(peer -> stalls.add(node.id(), peer));
            chartOf(node).noteLoad(vitals.carriedBytes());
        }
    }

    /** @param topology as committed */
    public void tick(Topology topology) {
        stalls.tick();
        for (NodeInfo node : topology.nodes().values()) {
            chartOf(node).follow(node.condition());
            if (!node.isRunning() || !answersForItsLinks.test(node)) {
                stalls.excuse(node.id());
            }
            if (stallOf(node, topology) != HEALTHY) {
                chartOf(node).noteStall();
            }
        }
        long elapsed = nanos.getAsLong() - reviewedNanos;
        if (elapsed >= REVIEW_NANOS) {
            reviewedNanos += elapsed;
            review(topology, Math.min(elapsed / 1e9, LONGEST_REVIEW_SECONDS));
        }
    }

    private void review(Topology topology, double seconds) {
        charts.keySet().retainAll(topology.nodes().keySet());
        for (NodeInfo node : topology.nodes().values()) {
            Map<NodeCondition, Double> signs = readings.signsOf(node, topology);
            if (!node.isRunning()) {
                chartOf(node).forget();
            } else if (!signs.isEmpty()) {
                chartOf(node).observe(signs, seconds);
            }
        }
        readings.beginSecond(topology);
    }

    /** The nodes whose rows no longer match this judgement, as they should be. */
    public List<NodeInfo> verdicts(Topology topology) {
        List<NodeInfo> judged = new ArrayList<>();
        for (NodeInfo node : topology.nodes().values()) {
            NodeCondition stall = stallOf(node, topology);
            NodeCondition verdict = stall != HEALTHY ? stall : chartOf(node).verdict(node.condition());
            if (node.isRunning() && (verdict != HEALTHY || node.isDemoted())) {
                judged.add(node.with(verdict));
            }
        }
        judged.sort(Comparator.comparing(
                        (NodeInfo node) -> !node.isDemoted() || chartOf(node).isRecovering())
                .thenComparing(node -> !node.condition().isStalled())
                .thenComparing(node -> node.condition().isSlow())
                .thenComparing(node -> topology.conditionOf(node.id()) == HEALTHY));
        // The rest must carry what is shed, so only the worst third are demoted. But a disk that hangs carries nothing
        // anyway.
        for (int rank = Math.max(1, topology.nodes().size() / 3); rank < judged.size(); rank++) {
            if (!readings.hasStalledDisk(judged.get(rank).id(), topology)) {
                judged.set(rank, judged.get(rank).with(HEALTHY));
            }
        }
        judged.removeIf(node -> node.condition() == topology.conditionOf(node.id()));
        return judged;
    }

    /** A node that gets nothing done just now needs no further evidence. */
    private NodeCondition stallOf(NodeInfo node, Topology topology) {
        if (readings.hasStalledDisk(node.id(), topology)) {
            return STALLED_DISK;
        }
        return stalls.areFaultOf(node.id(), topology) ? BROKEN_LINKS : HEALTHY;
    }

    private NodeChart chartOf(NodeInfo node) {
        return charts.computeIfAbsent(node.id(), _ -> new NodeChart(node.condition()));
    }
}
