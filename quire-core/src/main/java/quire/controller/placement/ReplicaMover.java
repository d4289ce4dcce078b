package quire.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.JournalKind;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.protocol.ControlMessage.Yield;

/**
 * Moves replicas off nodes that are gone, being decommissioned or short of space, and onto those that hold too few. A move adds the new replica first,
 * and lives in the journal's row, so any later controller can finish it.
 */
final class ReplicaMover {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);
    private static final int MOVES_PER_NODE = 4;

    /** Far more tenants and groups depend on the first two, and a hot journal takes longest to copy. */
    private static final List<JournalKind> BY_URGENCY = List.of(JournalKind.GROUPS, JournalKind.QUIET, JournalKind.HOT);

    private final FailureDetector detector;
    private final JournalPool pool;
    private final DiskSpace space;
    private final ToDoubleFunction<JournalRow> weights;
    private final Map<Integer, List<Integer>> damagedByNode = new HashMap<>();

    /** The nodes that are taking over the share of one that has gone. */
    private final Set<Integer> successors = new HashSet<>();

    ReplicaMover(FailureDetector detector, JournalPool pool, DiskSpace space, ToDoubleFunction<JournalRow> weights) {
        this.detector = detector;
        this.pool = pool;
        this.space = space;
        this.weights = weights;
    }

    /** @param damaged the journals of which it knows its replica to have holes */
    void report(int node, List<Integer> damaged) {
        damagedByNode.put(node, damaged);
    }

    /** Returns the leaders that must step aside before their replicas can go. */
    List<Yield> advance(PendingCommit pending) {
        List<Yield> yields = new ArrayList<>();
        Int2IntOpenHashMap arriving = new Int2IntOpenHashMap();
        for (JournalRow row : pending.journals()) {
            if (row.isMoving() && !conclude(row, pending, yields)) {
                arriving.addTo(row.newcomer(), 1);
            }
        }
        begin(pending, arriving);
        for (NodeInfo node : pending.nodes()) {
            boolean retired = node.duty() == NodeInfo.Duty.DECOMMISSION && !node.isRunning();
            if (retired
                    && pending.journals().stream()
                            .noneMatch(row -> row.replicas().contains(node.id()))) {
                pending.removeNode(node.id());
            }
        }
        return yields;
    }

    /** Takes a move its next step, and returns whether that ended it. */
    private boolean conclude(JournalRow row, PendingCommit pending, List<Yield> yields) {
        int newcomer = row.newcomer();
        Topology topology = pending.topology();
        List<Integer> inSync = topology.inSyncNodes(row);
        if (mustLeave(topology.node(newcomer)) && drop(newcomer, row, pending)) {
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
        return drop(row.leaving(), row, pending);
    }

    /** Returns false if the journal can't do without that replica yet. */
    private boolean drop(int node, JournalRow row, PendingCommit pending) {
        List<Member> members =
                row.inSync().stream().filter(member -> member.node() != node).toList();
        if (row.leader() == node
                || members.stream().filter(pending.topology()::isRunning).count() < JournalRow.MIN_COPIES
                || isNeededForRepair(node, row, pending.topology())) {
            return false;
        }
        // A new epoch, or the leader would go on counting on this replica's old copy if the node were given it again.
        JournalRow rest = row.withLeader(row.leader())
                .withReplicas(row.replicasBut(node), JournalRow.NOBODY)
                .withInSync(members);
        pending.put(node == row.preferredLeader() && row.hasLeader() ? rest.withPreferredLeader(row.leader()) : rest);
        return true;
    }

    /** While a replica that stays has holes, only one that is no whole copy either may go, and only if two whole remain. */
    private boolean isNeededForRepair(int node, JournalRow row, Topology topology) {
        List<Integer> inSync = topology.inSyncNodes(row);
        List<Integer> whole = inSync.stream().filter(id -> isWhole(id, row)).toList();
        boolean holesStay = inSync.stream().anyMatch(id -> id != node && !whole.contains(id));
        return holesStay && (whole.contains(node) || whole.size() < JournalRow.MIN_COPIES);
    }

    /** A new controller doesn't know until the node has answered it. */
    private boolean isWhole(int node, JournalRow row) {
        List<Integer> damaged = damagedByNode.get(node);
        return damaged != null && !damaged.contains(row.id());
    }

    private void begin(PendingCommit pending, Int2IntOpenHashMap arriving) {
        ReplicaPlacer placer =
                new ReplicaPlacer(pending.topology(), pool.layout().width());
        List<NodeInfo> trusted =
                pending.nodes().stream().filter(detector::isTrusted).toList();
        for (JournalKind kind : BY_URGENCY) {
            for (JournalRow row : pending.journals()) {
                if (row.kind() == kind && !row.isMoving() && row.hasLeader()) {
                    evacuate(row, pending, trusted, placer, arriving);
                }
            }
        }
        // More nodes may be on their way, and those that have come may need nothing once they have their own journals.
        if (pool.isShort(pending.topology())) {
            return;
        }
        noteSuccessors(trusted, placer);
        for (JournalKind kind : BY_URGENCY) {
            evenCounts(kind, pending, trusted, placer, arriving);
        }
        successors.retainAll(arriving.keySet());
        // Elsewhere counts are kept even, which would bring the replica back.
        if (pool.layout().followsNodes()) {
            space.nextRelief(pending.topology(), trusted)
                    .ifPresent(relief -> start(relief.row(), relief.source(), relief.target(), pending, placer));
        }
    }

    /** A node that joins a cluster which was once larger gets no new journals, since there are enough. */
    private void noteSuccessors(List<NodeInfo> trusted, ReplicaPlacer placer) {
        if (pool.layout().followsNodes()) {
            int own = pool.layout().wanted(JournalKind.QUIET, 1, 0);
            trusted.stream()
                    .map(NodeInfo::id)
                    .filter(node -> placer.replicasOn(node, JournalKind.QUIET) < own)
                    .forEach(successors::add);
        }
    }

    /** Copying tenants' history for balance's sake is slower than waiting for it to expire, so it is the last resort. */
    private boolean mayTake(NodeInfo node, JournalKind kind) {
        return space.hasRoom(node.id())
                && (kind == JournalKind.GROUPS || !pool.layout().followsNodes() || successors.contains(node.id()));
    }

    private void evacuate(
            JournalRow row,
            PendingCommit pending,
            List<NodeInfo> trusted,
            ReplicaPlacer placer,
            Int2IntOpenHashMap arriving) {
        // One that is down first, since it leaves the journal a copy short.
        List<NodeInfo> sources = row.replicas().stream()
                .map(pending.topology()::node)
                .filter(this::mustLeave)
                .sorted(Comparator.comparing(NodeInfo::isRunning))
                .toList();
        for (NodeInfo source : sources) {
            List<Integer> staying = row.replicasBut(source.id());
            Optional<NodeInfo> target = placer.bestBeside(staying, row.kind(), trusted)
                    .filter(node -> arriving.get(node.id()) < MOVES_PER_NODE);
            if (target.isPresent()) {
                start(row, source, target.get(), pending, placer);
                arriving.addTo(target.get().id(), 1);
                return;
            }
        }
    }

    private void evenCounts(
            JournalKind kind,
            PendingCommit pending,
            List<NodeInfo> trusted,
            ReplicaPlacer placer,
            Int2IntOpenHashMap arriving) {
        IntSummaryStatistics counts = trusted.stream()
                .mapToInt(node -> placer.replicasOn(node.id(), kind))
                .summaryStatistics();
        ReplicaCountBalancer balancer = new ReplicaCountBalancer(pending.topology(), kind, placer, weights);
        List<NodeInfo> open = new ArrayList<>(trusted);
        open.removeIf(node -> !mayTake(node, kind) || placer.replicasOn(node.id(), kind) + 2 > counts.getMax());
        boolean anyWaiting = false;
        while (!open.isEmpty()) {
            NodeInfo target =
                    Collections.min(open, Comparator.comparingInt(node -> placer.replicasOn(node.id(), kind)));
            anyWaiting |= arriving.get(target.id()) >= MOVES_PER_NODE;
            // What it took beyond its share while an emptier node was busy, it would only have to pass on.
            boolean isFree = arriving.get(target.id()) < MOVES_PER_NODE
                    && !(anyWaiting && placer.replicasOn(target.id(), kind) >= counts.getAverage());
            Optional<ReplicaCountBalancer.ReplicaMove> move = isFree ? balancer.takeFor(target) : Optional.empty();
            if (move.isPresent()) {
                start(move.get().row(), move.get().source(), target, pending, placer);
                arriving.addTo(target.id(), 1);
            } else {
                open.remove(target);
            }
        }
    }

    private void start(JournalRow row, NodeInfo source, NodeInfo target, PendingCommit pending, ReplicaPlacer placer) {
        LOG.info(
                "Journal {} (weight {}) moves a replica from node {}, which {}, to node {}, which holds {}",
                row.id(),
                Math.round(10 * weights.applyAsDouble(row)) / 10.0,
                source.id(),
                mustLeave(source)
                        ? "is gone or going"
                        : !space.hasRoom(source.id())
                                ? "is short of space"
                                : "holds " + placer.replicasOn(source.id(), row.kind()),
                target.id(),
                placer.replicasOn(target.id(), row.kind()));
        JournalRow moving = row.withMove(source.id(), target.id());
        placer.replace(row, moving);
        pending.put(moving);
    }

    private boolean mustLeave(@Nullable NodeInfo node) {
        return node == null || node.duty() == NodeInfo.Duty.DECOMMISSION || detector.isGoneForGood(node);
    }
}
