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
import quire.flow.NodeCapacity;
import quire.model.Ticks;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Strain;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;
import quire.protocol.Vitals;

/**
 * The one judge of nodes that answer pings but may not be doing their work. Its {@linkplain NodeInfo#health verdicts} go into the
 * nodes' rows, where leaders, elections, placement and operators all read them. A node with a fault is demoted. One that is only late,
 * or whose slowness its load explains, is saturated, and {@linkplain CapacityTable sheds hot load}. Only the verdicts are stored:
 * a new controller gathers evidence afresh.
 */
public final class HealthTable {
    /** Just under a second, so that ten ticks are always enough. */
    private static final long REVIEW_NANOS = 950_000_000;

    /** The rest of a longer gap was the controller's own absence. */
    private static final double LONGEST_REVIEW_SECONDS = 2;

    /** A node that is held up for so long, once or twice, seems to its peers to have stalled links. */
    private static final long PAUSE_MICROS = 500_000;

    /** One that is held up for so long leaves bytes standing in its links. */
    private static final long BACKLOG_MICROS = 50_000;

    /** Replies to consumers can crowd a connection out until it is made again. Writes still resume within 10 s if it is broken. */
    private static final int CROWDED_TICKS = Ticks.ofMillis(3500);

    private final Predicate<NodeInfo> answersForItsLinks;
    private final LongSupplier nanos;
    private final Map<Integer, NodeHealthHistory> histories = new HashMap<>();
    private final TroubledLinks stalls = new TroubledLinks();
    private final TroubledLinks fullLinks = new TroubledLinks();
    private final Readings readings = new Readings();
    private final CapacityTable capacities = new CapacityTable(readings);
    private long reviewedNanos;
    private long tickNanos;

    /** @param nanos elapsed time, since a controller that is itself slow gets few ticks */
    public HealthTable(Predicate<NodeInfo> answersForItsLinks, LongSupplier nanos) {
        this.answersForItsLinks = answersForItsLinks;
        this.nanos = nanos;
        this.reviewedNanos = nanos.getAsLong();
        this.tickNanos = reviewedNanos;
    }

    public void report(NodeInfo node, NodeReport report, Vitals vitals) {
        if (node.isRunning()) {
            readings.add(node.id(), report, vitals, nanos.getAsLong());
            // The answer may be waiting behind the peer's own entries.
            vitals.stalledPeers().stream()
                    .filter(peer -> !fullLinks.include(node.id(), peer))
                    // A follower that keeps getting entries answers only as it flushes them.
                    .filter(peer -> readings.longestFlushMicros(peer) <= PAUSE_MICROS)
                    .forEach(peer -> stalls.addOnceItHasLasted(
                            node.id(),
                            peer,
                            readings.isFilledByClients(node.id()) || readings.isFilledByClients(peer)
                                    ? CROWDED_TICKS
                                    : 0));
            historyOf(node).noteLoad(vitals.carriedBytes());
            for (int peer : vitals.fullLinks()) {
                fullLinks.add(node.id(), peer);
            }
        }
    }

    public CapacityTable capacities() {
        return capacities;
    }

    /** Gives the node its full share at once. If it is still slow, it will lose that again. */
    public NodeInfo resetCapacity(NodeInfo node) {
        capacities.reset(node);
        return node.with(Strain.NONE);
    }

    public boolean hasLongHadSlowDisk(int node, Topology topology) {
        return histories.get(node) instanceof NodeHealthHistory history
                && history.hasLongBeenDemoted()
                && readings.hasSlowDisk(node, topology);
    }

    /** @param topology as committed */
    public void tick(Topology topology) {
        stalls.tick();
        fullLinks.tick();
        // It can't have seen who was silent during its own pause, which its own node has shared.
        boolean wasPaused = nanos.getAsLong() - tickNanos > 1000 * PAUSE_MICROS;
        tickNanos = nanos.getAsLong();
        for (NodeInfo node : topology.nodes().values()) {
            historyOf(node).follow(node.condition());
            if (wasPaused
                    || !node.isRunning()
                    || !answersForItsLinks.test(node)
                    || readings.cpuWaitMicros(node.id()) > PAUSE_MICROS) {
                stalls.excuse(node.id());
            }
            if (stallOf(node, topology) != HEALTHY) {
                historyOf(node).noteStall();
            }
        }
        long elapsed = nanos.getAsLong() - reviewedNanos;
        if (elapsed >= REVIEW_NANOS) {
            reviewedNanos += elapsed;
            review(topology, Math.min(elapsed / 1e9, LONGEST_REVIEW_SECONDS));
        }
    }

    private void review(Topology topology, double seconds) {
        histories.keySet().retainAll(topology.nodes().keySet());
        Map<Integer, List<JournalRow>> held = new HashMap<>();
        for (JournalRow row : topology.journals()) {
            row.replicas()
                    .forEach(id ->
                            held.computeIfAbsent(id, _ -> new ArrayList<>()).add(row));
        }
        for (NodeInfo node : topology.nodes().values()) {
            Map<NodeCondition, Double> signs = readings.signsOf(node, topology);
            if (!node.isRunning()) {
                historyOf(node).forget();
            } else if (!signs.isEmpty()) {
                List<NodeCondition> certain = new ArrayList<>(readings.faultsOf(node.id()));
                boolean isOnFullLink = fullLinks.touch(node.id()) || readings.isFilledByClients(node.id());
                // If most nodes carry more with room to spare, its card is at fault, and not its load.
                boolean isNarrow =
                        isOnFullLink && !isSlowToReceive(node, topology) && carriesLessThanMost(node, topology);
                if (isNarrow && fullLinks.areFaultOf(node.id(), topology)) {
                    signs.put(NodeCondition.SLOW_ANSWERS, 1.0);
                    certain.add(NodeCondition.SLOW_ANSWERS);
                }
                boolean isLate = readings.ratioAsFollower(node.id()) > NodeCapacity.LATE || capacities.isInSurge();
                // Links fill behind a slow disk too, but no link slows a flush.
                boolean isLinkTheLimit = isOnFullLink && !isNarrow && !readings.hasSlowDisk(node.id(), topology);
                historyOf(node).observe(signs, certain, seconds, !isLate, isLinkTheLimit);
            }
        }
        capacities.review(topology, held, this::historyOf, node -> carriesLessThanMost(node, topology), seconds);
        readings.beginSecond(topology);
    }

    /** Sound links are full too while their node copies replicas, or waits for a core to read them. */
    private boolean isSlowToReceive(NodeInfo node, Topology topology) {
        return readings.cpuWaitMicros(node.id()) > BACKLOG_MICROS
                || (!node.isDemoted()
                        && topology.journals().stream()
                                .anyMatch(row -> (row.preferredLeader() == node.id() && row.awaitsPreferredLeader())
                                        || (row.isMoving() && row.newcomer() == node.id())));
    }

    private boolean carriesLessThanMost(NodeInfo node, Topology topology) {
        List<NodeInfo> running =
                topology.nodes().values().stream().filter(NodeInfo::isRunning).toList();
        return 2
                        * running.stream()
                                .filter(other -> historyOf(node).carriesClearlyLessThan(historyOf(other)))
                                .count()
                > running.size();
    }

    /** The nodes whose rows show another strain than they should. Rows can hold that only from cluster version 3. */
    public List<NodeInfo> strains(Topology topology) {
        return topology.nodes().values().stream()
                .filter(node -> !node.strain().equals(capacities.strainOf(node)))
                .map(node -> node.with(capacities.strainOf(node)))
                .toList();
    }

    /** The nodes whose rows no longer match this judgement, as they should be. */
    public List<NodeInfo> verdicts(Topology topology) {
        List<NodeInfo> judged = new ArrayList<>();
        for (NodeInfo node : topology.nodes().values()) {
            NodeCondition stall = stallOf(node, topology);
            NodeCondition verdict = stall != HEALTHY ? stall : historyOf(node).verdict(node.condition());
            if (node.isRunning() && (verdict != HEALTHY || node.isDemoted())) {
                judged.add(node.with(verdict));
            }
        }
        judged.sort(Comparator.comparing(
                        (NodeInfo node) -> !node.isDemoted() || historyOf(node).isRecovering())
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

    private NodeHealthHistory historyOf(NodeInfo node) {
        return histories.computeIfAbsent(node.id(), _ -> new NodeHealthHistory(node.condition()));
    }
}
