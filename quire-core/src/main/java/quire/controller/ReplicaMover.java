package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.controller.ControlMessage.Yield;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.NodeInfo;

/**
 * Moves replicas off nodes that are gone or being decommissioned, and onto new ones. A move adds the new replica first,
 * and lives in the journal's row, so any later controller can finish it.
 */
final class ReplicaMover {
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
        if (!inSync.contains(newcomer)) {
            return mustLeave(draft.topology().node(newcomer)) && drop(newcomer, row, draft);
        }
        if (row.leader() == row.leaving()) {
            yields.add(new Yield(row.id(), row.epoch(), newcomer));
            return false;
        }
        return drop(row.leaving(), row, draft);
    }

    private static boolean drop(int node, JournalRow row, Draft draft) {
        List<Member> members =
                row.inSync().stream().filter(member -> member.node() != node).toList();
        if (row.leader() == node
                || members.stream().filter(draft.topology()::isRunning).count() < JournalRow.MIN_COPIES) {
            return false;
        }
        draft.put(row.withReplicas(
                        row.replicas().stream()
                                .filter(replica -> replica != node)
                                .toList(),
                        JournalRow.NOBODY)
                .withInSync(members));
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
            NodeInfo source = Collections.max(
                    row.replicas().stream().map(draft.topology()::node).toList(),
                    Comparator.comparing(this::mustLeave)
                            .thenComparingInt(node -> placement.replicasOn(node.id()))
                            .thenComparing(node -> node.id() != row.leader()));
            boolean healthy = draft.topology().inSyncNodes(row).size() == JournalRow.COPIES;
            if (!mustLeave(source) && (!healthy || placement.replicasOn(source.id()) < fewest + 2)) {
                continue;
            }
            List<Integer> staying =
                    row.replicas().stream().filter(node -> node != source.id()).toList();
            placement
                    .bestBeside(
                            staying,
                            trusted.stream()
                                    .filter(node -> node.id() != source.id())
                                    .toList())
                    .filter(target -> arriving.get(target.id()) < MOVES_PER_NODE)
                    .filter(target -> mustLeave(source)
                            || (placement.replicasOn(source.id()) >= placement.replicasOn(target.id()) + 2
                                    && placement.sharingRack(target, staying)
                                            <= placement.sharingRack(source, staying)))
                    .ifPresent(target -> {
                        JournalRow moving = row.withReplicas(
                                Stream.concat(row.replicas().stream(), Stream.of(target.id()))
                                        .toList(),
                                source.id());
                        placement.replace(row, moving);
                        arriving.addTo(target.id(), 1);
                        draft.put(moving);
                    });
        }
    }

    private boolean mustLeave(@Nullable NodeInfo node) {
        return node == null || node.duty() == NodeInfo.Duty.DECOMMISSION || detector.isGoneForGood(node);
    }
}
