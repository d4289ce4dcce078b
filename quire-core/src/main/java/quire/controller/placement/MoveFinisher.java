package quire.controller.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.Yield;

/** Ends each replica's move, by dropping either the old replica or a newcomer that is of no use. */
final class MoveFinisher {
    private static final Logger LOG = LoggerFactory.getLogger(MoveFinisher.class);

    private final FailureDetector detector;
    private final MoveTargets targets;
    private final Map<Integer, List<Integer>> damagedByNode = new HashMap<>();

    MoveFinisher(FailureDetector detector, MoveTargets targets) {
        this.detector = detector;
        this.targets = targets;
    }

    void reportDamage(int node, List<Integer> journals) {
        damagedByNode.put(node, journals);
    }

    /** A rebuild that has nowhere else to go keeps what it has copied, and waits. One that is down has its grace. */
    boolean callOffIfStuck(JournalRow row, PendingCommit pending, List<NodeInfo> trusted) {
        Topology topology = pending.topology();
        if (!targets.isStuck(row)
                || !(topology.node(row.newcomer()) instanceof NodeInfo newcomer && newcomer.isRunning())
                || (mustLeave(topology.node(row.leaving()))
                        && targets.forRebuilding(row, trusted).isEmpty())
                || !drop(row.newcomer(), row, pending)) {
            return false;
        }
        LOG.warn(
                "Journal {} calls off its move to node {}, which is full or copies too slowly",
                row.id(),
                row.newcomer());
        targets.calledOff(row);
        return true;
    }

    /** Takes a move its next step, and returns whether that ended it. */
    boolean conclude(JournalRow row, PendingCommit pending, List<Yield> yields) {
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
            // One that is less fit would only hand the journal straight back.
            Stream.concat(Stream.of(newcomer), inSync.stream())
                    .filter(id -> id != row.leader() && !topology.isFitter(row.leader(), id))
                    .findFirst()
                    .ifPresent(successor -> yields.add(new Yield(row.id(), row.epoch(), successor)));
            return false;
        }
        return drop(row.leaving(), row, pending);
    }

    /**
     * After lost metadata, every node with a log stays a replica until the leader has compared it, which joining the in-sync
     * set shows. Drops one that is too many.
     */
    void dropSurplus(JournalRow row, PendingCommit pending) {
        if (row.replicas().size() <= JournalRow.COPIES || !row.hasLeader()) {
            return;
        }
        Topology topology = pending.topology();
        List<Integer> inSync = topology.inSyncNodes(row);
        for (int node : row.replicas().reversed()) {
            boolean isSpare = mustLeave(topology.node(node))
                    ? inSync.contains(node) || topology.isDown(node)
                    : inSync.contains(node) && inSync.size() > JournalRow.COPIES;
            if (isSpare && drop(node, row, pending)) {
                return;
            }
        }
    }

    /** Returns false if the journal can't do without that replica yet. */
    boolean drop(int node, JournalRow row, PendingCommit pending) {
        List<Member> members =
                row.inSync().stream().filter(member -> member.node() != node).toList();
        // A journal that is down to one copy must be able to give up a newcomer that will never be its second.
        boolean neverCounted = node == row.newcomer() && row.hasLeader() && row.memberOn(node) == null;
        if (row.leader() == node
                || (!neverCounted
                        && members.stream()
                                        .filter(pending.topology()::isRunning)
                                        .count()
                                < JournalRow.MIN_COPIES)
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

    boolean mustLeave(@Nullable NodeInfo node) {
        return node == null || node.duty() == NodeInfo.Duty.DECOMMISSION || detector.isGoneForGood(node);
    }
}
