package quire.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.Yield;
import quire.protocol.NodeReport;

/**
 * Moves replicas off nodes that are gone, being decommissioned or short of space, off hosts and racks that have two copies,
 * and onto nodes that hold too few. A move adds the new replica first,
 * and lives in the journal's row, so any later controller can finish it.
 */
final class ReplicaMover {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);
    private static final int MOVES_PER_NODE = 4;
    private static final int LOPSIDED = 2;

    /** Far more tenants and groups depend on the first two, and a hot journal takes longest to copy. */
    private static final List<JournalKind> BY_URGENCY = List.of(JournalKind.GROUPS, JournalKind.QUIET, JournalKind.HOT);

    private final FailureDetector detector;
    private final JournalPool pool;
    private final DiskSpace space;
    private final MoveTargets targets;
    private final ToDoubleFunction<JournalRow> weights;
    private final Predicate<JournalRow> isPinned;
    private final MoveFinisher finisher;

    /** The nodes that are taking over the share of one that has gone. */
    private final Set<Integer> successors = new HashSet<>();

    /** The nodes that are taking followers' replicas off others in their rack. */
    private final Set<Integer> latecomers = new HashSet<>();

    ReplicaMover(
            FailureDetector detector,
            JournalPool pool,
            DiskSpace space,
            ToDoubleFunction<JournalRow> weights,
            Predicate<JournalRow> isPinned) {
        this.detector = detector;
        this.pool = pool;
        this.space = space;
        this.targets = new MoveTargets(space);
        this.finisher = new MoveFinisher(detector, targets);
        this.weights = weights;
        this.isPinned = isPinned;
    }

    /** @param damaged the journals of which it knows its replica to have holes */
    void report(int node, List<Integer> damaged) {
        finisher.reportDamage(node, damaged);
    }

    void reportCopying(int node, NodeReport report) {
        targets.report(node, report);
    }

    /** Called once a second. Returns the leaders that must step aside before their replicas can go. */
    List<Yield> advance(PendingCommit pending) {
        space.tick();
        targets.review(pending.journals(), pending.nodes());
        List<NodeInfo> trusted =
                pending.nodes().stream().filter(detector::isTrusted).toList();
        List<Yield> yields = new ArrayList<>();
        Int2IntOpenHashMap arriving = new Int2IntOpenHashMap();
        for (JournalRow row : pending.journals()) {
            if (!row.isMoving()) {
                finisher.dropSurplus(row, pending);
            } else if (!finisher.callOffIfStuck(row, pending, trusted) && !finisher.conclude(row, pending, yields)) {
                arriving.addTo(row.newcomer(), 1);
            }
        }
        begin(pending, trusted, arriving);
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

    /** Keeps the replica that was to leave, if its node can keep it. */
    void callOffUnlessNeeded(JournalRow row, PendingCommit pending) {
        if (!finisher.mustLeave(pending.topology().node(row.leaving())) && space.hasRoom(row.leaving())) {
            finisher.drop(row.newcomer(), row, pending);
        }
    }

    private void begin(PendingCommit pending, List<NodeInfo> trusted, Int2IntOpenHashMap arriving) {
        ReplicaPlacer placer =
                new ReplicaPlacer(pending.topology(), pool.layout().width());
        for (JournalKind kind : BY_URGENCY) {
            for (JournalRow row : pending.journals()) {
                if (row.kind() == kind
                        && !row.isMoving()
                        && row.hasLeader()
                        && space.leavesOneCopy(row, pending.topology())) {
                    unblock(row, pending, trusted, placer, arriving);
                }
            }
        }
        for (JournalKind kind : BY_URGENCY) {
            for (JournalRow row : pending.journals()) {
                if (row.kind() == kind && !row.isMoving() && row.hasLeader()) {
                    evacuate(row, pending, trusted, placer, arriving);
                }
            }
        }
        relieveFullNodes(pending, trusted, placer, arriving);
        spreadOut(pending, trusted, placer, arriving);
        // More nodes may be on their way, and those that have come may need nothing once they have their own journals.
        if (pool.isShort(pending.topology())) {
            return;
        }
        noteSuccessors(trusted, placer);
        for (JournalKind kind : BY_URGENCY) {
            evenCounts(kind, pending, trusted, placer, arriving);
        }
        successors.retainAll(arriving.keySet());
        latecomers.retainAll(arriving.keySet());
        // Elsewhere counts are kept even, which would bring the replica back.
        if (pool.layout().followsNodes()) {
            space.nextRelief(pending.topology(), trusted, targets::isFit)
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
            trusted.stream()
                    .filter(node -> isFarShortOfItsRack(node, trusted, placer))
                    .forEach(node -> latecomers.add(node.id()));
        }
    }

    /** Nodes that join one at a time get their own journals, but must have older nodes to follow them. */
    private boolean isFarShortOfItsRack(NodeInfo node, List<NodeInfo> trusted, ReplicaPlacer placer) {
        int held = placer.replicasOn(node.id(), JournalKind.QUIET);
        return !node.rack().isEmpty()
                && targets.hasLongHadRoom(node)
                && trusted.stream()
                        .anyMatch(other -> other.rack().equals(node.rack())
                                && placer.replicasOn(other.id(), JournalKind.QUIET) >= LOPSIDED * held);
    }

    /** Copying tenants' history for balance's sake is slower than waiting for it to expire, so it is the last resort. */
    private boolean mayTake(NodeInfo node, JournalKind kind) {
        return targets.isFit(node) && (mayTakeLeaders(node, kind) || latecomers.contains(node.id()));
    }

    private boolean mayTakeLeaders(NodeInfo node, JournalKind kind) {
        return kind == JournalKind.GROUPS || !pool.layout().followsNodes() || successors.contains(node.id());
    }

    private void evacuate(
            JournalRow row,
            PendingCommit pending,
            List<NodeInfo> trusted,
            ReplicaPlacer placer,
            Int2IntOpenHashMap arriving) {
        // A node that is declared lost may yet return, and show the others' disks to be old. So it keeps its place for
        // the
        // usual time, unless the journal can't commit without a new replica.
        boolean lacksASecond = row.replicas().stream()
                        .filter(id -> !pending.topology().isLost(id))
                        .count()
                < JournalRow.MIN_COPIES;
        // One that is down first, since it leaves the journal a copy short.
        List<NodeInfo> sources = row.replicas().stream()
                .map(pending.topology()::node)
                .filter(node -> finisher.mustLeave(node) || (lacksASecond && node.isLost()))
                .sorted(Comparator.comparing(NodeInfo::isRunning))
                .toList();
        for (NodeInfo source : sources) {
            if (moveToBest(row, source, targets.forRebuilding(row, trusted), pending, placer, arriving)) {
                return;
            }
        }
    }

    /** A journal that takes no writes can't wait for retention. */
    private void unblock(
            JournalRow row,
            PendingCommit pending,
            List<NodeInfo> trusted,
            ReplicaPlacer placer,
            Int2IntOpenHashMap arriving) {
        List<NodeInfo> fit = trusted.stream().filter(targets::isFit).toList();
        List<NodeInfo> holders =
                row.replicas().stream().map(pending.topology()::node).toList();
        // One that is to leave anyway is replaced first.
        if (holders.stream().anyMatch(finisher::mustLeave)) {
            return;
        }
        for (NodeInfo source : holders) {
            if (space.isFull(source.id())
                    && moveToBest(row, source, placer.keepingApart(row, source, fit), pending, placer, arriving)) {
                return;
            }
        }
    }

    /** A few replicas at a time, since the node may soon have room again. */
    private void relieveFullNodes(
            PendingCommit pending, List<NodeInfo> trusted, ReplicaPlacer placer, Int2IntOpenHashMap arriving) {
        List<NodeInfo> fit = trusted.stream().filter(targets::isFit).toList();
        for (NodeInfo source : pending.nodes()) {
            if (source.isRunning() && space.staysFull(source.id())) {
                List<JournalRow> held = pending.journals().stream()
                        .filter(row -> row.replicas().contains(source.id()))
                        .toList();
                long leaving = held.stream()
                        .filter(row -> row.leaving() == source.id())
                        .count();
                for (JournalRow row : held) {
                    if (leaving < MOVES_PER_NODE
                            && row.hasLeader()
                            && !row.isMoving()
                            && moveToBest(
                                    row, source, placer.keepingApart(row, source, fit), pending, placer, arriving)) {
                        leaving++;
                    }
                }
            }
        }
    }

    /** For journals that were made or rebuilt while hosts or racks were missing, or before racks were set. No leader changes. */
    private void spreadOut(
            PendingCommit pending, List<NodeInfo> trusted, ReplicaPlacer placer, Int2IntOpenHashMap arriving) {
        Topology topology = pending.topology();
        List<NodeInfo> fit = trusted.stream().filter(targets::hasLongHadRoom).toList();
        for (JournalRow row : pending.journals()) {
            if (row.hasLeader() && !row.isMoving() && topology.inSyncNodes(row).size() == JournalRow.COPIES) {
                for (NodeInfo source : placer.crowdedFollowers(row)) {
                    if (moveToBest(row, source, placer.furtherApart(row, source, fit), pending, placer, arriving)) {
                        break;
                    }
                }
            }
        }
    }

    /** Returns false if there is no candidate, or the best is busy. */
    private boolean moveToBest(
            JournalRow row,
            NodeInfo source,
            List<NodeInfo> candidates,
            PendingCommit pending,
            ReplicaPlacer placer,
            Int2IntOpenHashMap arriving) {
        List<NodeInfo> others =
                candidates.stream().filter(node -> node.id() != source.id()).toList();
        Optional<NodeInfo> target = placer.bestBeside(row.replicasBut(source.id()), row.kind(), others)
                .filter(node -> arriving.get(node.id()) < MOVES_PER_NODE);
        target.ifPresent(node -> {
            start(row, source, node, pending, placer);
            arriving.addTo(node.id(), 1);
        });
        return target.isPresent();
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
        ReplicaCountBalancer balancer = new ReplicaCountBalancer(pending.topology(), kind, placer, weights, isPinned);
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
            Optional<ReplicaCountBalancer.ReplicaMove> move =
                    isFree ? balancer.takeFor(target, mayTakeLeaders(target, kind)) : Optional.empty();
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
                finisher.mustLeave(source) || source.isLost()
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
}
