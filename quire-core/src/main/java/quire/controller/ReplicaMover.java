package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.ControlMessage.Yield;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.NodeInfo;
import quire.model.Topology;

/**
 * Moves replicas off nodes that are gone or being decommissioned, and onto new ones. A move adds the new replica first,
 * and lives in the journal's row, so any later controller can finish it.
 */
final class ReplicaMover {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);
    private static final int MOVES_PER_NODE = 4;

    private final FailureDetector detector;

    ReplicaMover(FailureDetector detector) {
        this.detector = detector;
    }

    /** Returns the leaders that must step aside before their replicas can go. */
    List<Yield> advance(Draft draft) {
        List<Yield> yields = new ArrayList<>();
        Int2IntOpenHashMap arriving = new Int2IntOpenHashMap();
        for (JournalRow row : draft.journals()) {
            if (row.leaving() != JournalRow.NOBODY && !conclude(row, draft, yields)) {
                arriving.addTo(row.replicas().getLast(), 1);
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

    private boolean conclude(JournalRow row, Draft draft, List<Yield> yields) {
        int newcomer = row.replicas().getLast();
        List<Integer> inSync = draft.topology().inSyncNodes(row);
        if (mustLeave(draft.topology().node(newcomer)) && drop(newcomer, row, draft)) {
            return true;
        }
        if (!inSync.contains(newcomer)) {
            return false;
        }
        if (row.leader() == row.leaving()) {
            // One that takes no work would only hand the journal straight back.
            Stream.concat(Stream.of(newcomer), inSync.stream())
                    .filter(id -> id != row.leader() && (takesWork(id, draft) || !takesWork(row.leader(), draft)))
                    .findFirst()
                    .ifPresent(successor -> yields.add(new Yield(row.id(), row.epoch(), successor)));
            return false;
        }
        return drop(row.leaving(), row, draft);
    }

    private static boolean takesWork(int id, Draft draft) {
        return draft.topology().node(id) instanceof NodeInfo node && node.takesWork();
    }

    private static boolean drop(int node, JournalRow row, Draft draft) {
        List<Member> members =
                row.inSync().stream().filter(member -> member.node() != node).toList();
        if (row.leader() == node
                || members.stream().filter(draft.topology()::isRunning).count() < JournalRow.MIN_COPIES) {
            return false;
        }
        // A new epoch, or the leader would go on counting on this replica's old copy if the node were given it again.
        JournalRow rest = row.withLeader(row.leader())
                .withReplicas(
                        row.replicas().stream()
                                .filter(replica -> replica != node)
                                .toList(),
                        JournalRow.NOBODY)
                .withInSync(members);
        draft.put(node == row.home() && row.hasLeader() ? rest.withHome(row.leader()) : rest);
        return true;
    }

    private void begin(Draft draft, Int2IntOpenHashMap arriving) {
        Placement placement = new Placement(draft.topology());
        List<NodeInfo> trusted =
                draft.nodes().stream().filter(detector::isTrusted).toList();
        int fewest = trusted.stream()
                .mapToInt(node -> placement.replicasOn(node.id()))
                .min()
                .orElse(0);
        for (JournalRow row : draft.journals()) {
            if (row.leaving() != JournalRow.NOBODY || !row.hasLeader()) {
                continue;
            }
            for (NodeInfo source : sources(row, draft.topology(), placement, fewest)) {
                Optional<NodeInfo> target = target(row, source, trusted, placement, draft.topology())
                        .filter(node -> arriving.get(node.id()) < MOVES_PER_NODE);
                if (target.isPresent()) {
                    LOG.info(
                            "Journal {} moves a replica from node {}, which {}, to node {}, which holds {}",
                            row.id(),
                            source.id(),
                            mustLeave(source) ? "is gone or going" : "holds " + placement.replicasOn(source.id()),
                            target.get().id(),
                            placement.replicasOn(target.get().id()));
                    JournalRow moving = row.withMove(source.id(), target.get().id());
                    placement.replace(row, moving);
                    arriving.addTo(target.get().id(), 1);
                    draft.put(moving);
                    break;
                }
            }
        }
    }

    /** The replicas worth moving, most first. Racks may leave the first nowhere to go, and yet allow the second. */
    private List<NodeInfo> sources(JournalRow row, Topology topology, Placement placement, int fewest) {
        List<NodeInfo> holders = row.replicas().stream().map(topology::node).toList();
        if (holders.stream().anyMatch(this::mustLeave)) {
            // One that is down first, since it leaves the journal a copy short.
            return holders.stream()
                    .filter(this::mustLeave)
                    .sorted(Comparator.comparing(NodeInfo::isRunning))
                    .toList();
        }
        boolean healthy = topology.inSyncNodes(row).size() == JournalRow.COPIES;
        return holders.stream()
                .filter(node -> healthy && placement.replicasOn(node.id()) >= fewest + 2)
                .sorted(Comparator.comparingInt((NodeInfo node) -> -placement.replicasOn(node.id()))
                        .thenComparing(node -> node.id() == row.home()))
                .toList();
    }

    private Optional<NodeInfo> target(
            JournalRow row, NodeInfo source, List<NodeInfo> trusted, Placement placement, Topology topology) {
        List<Integer> staying =
                row.replicas().stream().filter(node -> node != source.id()).toList();
        return placement
                .bestBeside(
                        staying,
                        trusted.stream()
                                .filter(node -> node.id() != source.id())
                                .toList())
                .filter(target -> mustLeave(source)
                        || (placement.replicasOn(source.id()) >= placement.replicasOn(target.id()) + 2
                                && Placement.mayMove(row, source, target, topology)));
    }

    private boolean mustLeave(@Nullable NodeInfo node) {
        return node == null || node.duty() == NodeInfo.Duty.DECOMMISSION || detector.isGoneForGood(node);
    }
}
