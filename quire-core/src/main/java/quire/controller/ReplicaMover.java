package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.protocol.ControlMessage.Yield;
import quire.protocol.NodeReport;

/**
 * Moves replicas off nodes that are gone or being decommissioned, and onto new ones. A move adds the new replica first,
 * and lives in the journal's row, so any later controller can finish it.
 */
final class ReplicaMover {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);
    private static final int MOVES_PER_NODE = 4;

    private final FailureDetector detector;
    private final JournalWeights weights;
    private final Map<Integer, List<Integer>> holedByNode = new HashMap<>();

    ReplicaMover(FailureDetector detector, JournalWeights weights) {
        this.detector = detector;
        this.weights = weights;
    }

    void report(int node, NodeReport report) {
        holedByNode.put(node, report.holed());
    }

    /** Returns the leaders that must step aside before their replicas can go. */
    List<Yield> advance(Draft draft) {
        List<Yield> yields = new ArrayList<>();
        Int2IntOpenHashMap arriving = new Int2IntOpenHashMap();
        for (JournalRow row : draft.journals()) {
            if (row.isMoving() && !conclude(row, draft, yields)) {
                arriving.addTo(row.newcomer(), 1);
            }
        }
        begin(draft, arriving);
        for (NodeInfo node : draft.nodes()) {
            boolean retired = node.duty() == NodeInfo.Duty.DECOMMISSION && !node.isRunning();
            if (retired
                    && draft.journals().stream().noneMatch(row -> row.replicas().contains(node.id()))) {
                draft.removeNode(node.id());
            }
        }
        return yields;
    }

    /** Takes a move its next step, and returns whether that ended it. */
    private boolean conclude(JournalRow row, Draft draft, List<Yield> yields) {
        int newcomer = row.newcomer();
        Topology topology = draft.topology();
        List<Integer> inSync = topology.inSyncNodes(row);
        if (mustLeave(topology.node(newcomer)) && drop(newcomer, row, draft)) {
            return true;
        }
        if (!inSync.contains(newcomer)) {
            return false;
        }
        if (row.leader() == row.leaving()) {
            // One that takes no work would only hand the journal straight back.
            Stream.concat(Stream.of(newcomer), inSync.stream())
                    .filter(id -> id != row.leader() && (topology.takesWork(id) || !topology.takesWork(row.leader())))
                    .findFirst()
                    .ifPresent(successor -> yields.add(new Yield(row.id(), row.epoch(), successor)));
            return false;
        }
        return drop(row.leaving(), row, draft);
    }

    /** Returns false if the journal can't do without that replica yet. */
    private boolean drop(int node, JournalRow row, Draft draft) {
        List<Member> members =
                row.inSync().stream().filter(member -> member.node() != node).toList();
        if (row.leader() == node
                || members.stream().filter(draft.topology()::isRunning).count() < JournalRow.MIN_COPIES
                || isNeededForMending(node, row, draft.topology())) {
            return false;
        }
        // A new epoch, or the leader would go on counting on this replica's old copy if the node were given it again.
        JournalRow rest = row.withLeader(row.leader())
                .withReplicas(row.replicasBut(node), JournalRow.NOBODY)
                .withInSync(members);
        draft.put(node == row.home() && row.hasLeader() ? rest.withHome(row.leader()) : rest);
        return true;
    }

    /** While a replica that stays has holes, only one that is no whole copy either may go, and only if two whole remain. */
    private boolean isNeededForMending(int node, JournalRow row, Topology topology) {
        List<Integer> inSync = topology.inSyncNodes(row);
        List<Integer> whole = inSync.stream().filter(id -> isWhole(id, row)).toList();
        boolean holesStay = inSync.stream().anyMatch(id -> id != node && !whole.contains(id));
        return holesStay && (whole.contains(node) || whole.size() < JournalRow.MIN_COPIES);
    }

    /** A new controller doesn't know until the node has answered it. */
    private boolean isWhole(int node, JournalRow row) {
        List<Integer> holed = holedByNode.get(node);
        return holed != null && !holed.contains(row.id());
    }

    private void begin(Draft draft, Int2IntOpenHashMap arriving) {
        Placement placement = new Placement(draft.topology());
        List<NodeInfo> trusted =
                draft.nodes().stream().filter(detector::isTrusted).toList();
        for (JournalRow row : draft.journals()) {
            if (!row.isMoving() && row.hasLeader()) {
                evacuate(row, draft, trusted, placement, arriving);
            }
        }
        evenCounts(draft, trusted, placement, arriving);
    }

    private void evacuate(
            JournalRow row, Draft draft, List<NodeInfo> trusted, Placement placement, Int2IntOpenHashMap arriving) {
        // One that is down first, since it leaves the journal a copy short.
        List<NodeInfo> sources = row.replicas().stream()
                .map(draft.topology()::node)
                .filter(this::mustLeave)
                .sorted(Comparator.comparing(NodeInfo::isRunning))
                .toList();
        for (NodeInfo source : sources) {
            List<Integer> staying = row.replicasBut(source.id());
            Optional<NodeInfo> target =
                    placement.bestBeside(staying, trusted).filter(node -> arriving.get(node.id()) < MOVES_PER_NODE);
            if (target.isPresent()) {
                start(row, source, target.get(), draft, placement);
                arriving.addTo(target.get().id(), 1);
                return;
            }
        }
    }

    private void evenCounts(Draft draft, List<NodeInfo> trusted, Placement placement, Int2IntOpenHashMap arriving) {
        IntSummaryStatistics counts = trusted.stream()
                .mapToInt(node -> placement.replicasOn(node.id()))
                .summaryStatistics();
        CountBalancer balancer = new CountBalancer(draft.topology(), placement, weights);
        List<NodeInfo> open = new ArrayList<>(trusted);
        open.removeIf(node -> placement.replicasOn(node.id()) + 2 > counts.getMax());
        boolean anyWaiting = false;
        while (!open.isEmpty()) {
            NodeInfo target = Collections.min(open, Comparator.comparingInt(node -> placement.replicasOn(node.id())));
            anyWaiting |= arriving.get(target.id()) >= MOVES_PER_NODE;
            // What it took beyond its share while an emptier node was busy, it would only have to pass on.
            boolean mayTake = arriving.get(target.id()) < MOVES_PER_NODE
                    && !(anyWaiting && placement.replicasOn(target.id()) >= counts.getAverage());
            Optional<CountBalancer.Move> move = mayTake ? balancer.takeFor(target) : Optional.empty();
            if (move.isPresent()) {
                start(move.get().row(), move.get().source(), target, draft, placement);
                arriving.addTo(target.id(), 1);
            } else {
                open.remove(target);
            }
        }
    }

    private void start(JournalRow row, NodeInfo source, NodeInfo target, Draft draft, Placement placement) {
        LOG.info(
                "Journal {} (weight {}) moves a replica from node {}, which {}, to node {}, which holds {}",
                row.id(),
                weights.describe(row),
                source.id(),
                mustLeave(source) ? "is gone or going" : "holds " + placement.replicasOn(source.id()),
                target.id(),
                placement.replicasOn(target.id()));
        JournalRow moving = row.withMove(source.id(), target.id());
        placement.replace(row, moving);
        draft.put(moving);
    }

    private boolean mustLeave(@Nullable NodeInfo node) {
        return node == null || node.duty() == NodeInfo.Duty.DECOMMISSION || detector.isGoneForGood(node);
    }
}
