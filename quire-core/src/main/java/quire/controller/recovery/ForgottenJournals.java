package quire.controller.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;
import quire.protocol.NodeHistory;

/**
 * Gives rows back to the journals that only lost metadata knew, from the logs that nodes hold. Known topics may have moved there,
 * and a cleaning takes all of a table's keys along.
 *
 * <p>One log is enough, since even a short one is better than none. Nobody knows who else held such a journal, so it waits for
 * further logs for as long as the known journals wait, and no longer.
 */
public final class ForgottenJournals {
    /** A log doesn't say its journal's kind. No topic is born in a hot journal, and partitions that carry little leave it. */
    private static final JournalKind KIND = JournalKind.HOT;

    private ForgottenJournals() {}

    /**
     * The rows that the topology lacks. Ids have no gaps, so a journal that nobody holds gets one too if a later one is held.
     *
     * @param keptEra that of the metadata which is kept
     * @param newEra the one that follows the loss
     */
    static List<JournalRow> heldBy(Collection<NodeHello> nodes, Topology known, int keptEra, int newEra) {
        int lostEra = nodes.stream()
                .mapToInt(ForgottenJournals::eraOf)
                .filter(era -> era < newEra)
                .reduce(keptEra, Math::max);
        var holders = new TreeMap<Integer, List<Member>>();
        for (NodeHello node : nodes) {
            for (NodeHistory.HeldLog log : node.hello().history().logs()) {
                // An earlier loss has given up the older logs of a node that was away through it.
                if (log.lastEpoch() >= (eraOf(node) < lostEra ? lostEra : keptEra)) {
                    holders.computeIfAbsent(log.journal(), _ -> new ArrayList<>())
                            .add(node.member());
                }
            }
        }
        Set<Integer> heard = nodes.stream().map(node -> node.member().node()).collect(Collectors.toSet());
        List<JournalRow> rows = new ArrayList<>();
        for (int id = known.journals().size(); holders.ceilingKey(id) != null; id++) {
            List<Member> members = new ArrayList<>(holders.ceilingEntry(id).getValue());
            Collections.rotate(members, id); // The first becomes the preferred leader.
            // A known journal's nodes are waited for anyway.
            Stream<Integer> others = known.journal(id % known.journals().size()).replicas().stream()
                    .sorted(Comparator.comparing(node -> !heard.contains(node)));
            List<Integer> replicas = Stream.concat(members.stream().map(Member::node), others)
                    .distinct()
                    .limit(Math.max(JournalRow.COPIES, members.size()))
                    .toList();
            if (members.size() < JournalRow.MIN_COPIES) {
                members.add(Member.placeholder(replicas.get(1)));
            }
            rows.add(new JournalRow(id, 0, 0, JournalRow.NOBODY, replicas, members, JournalRow.NOBODY, keptEra, KIND)
                    .unverified(newEra));
        }
        return rows;
    }

    private static int eraOf(NodeHello node) {
        NodeHistory history = node.hello().history();
        return Math.max(history.onDisk().era(), history.inMemory().era());
    }

    /** Whether the row was given back in this era. No other has an accepted loss without an epoch of this era to mark it. */
    static boolean isBroughtBack(JournalRow row, ClusterState state) {
        return row.lossEpoch() < state.lineage().era().number()
                && state.acceptedLosses().hasOneSinceThatOfMetadata(row.id());
    }

    /** Those that are still to be verified, once no known journal is. They go on from whatever their replicas hold. */
    public static List<JournalRow> overdue(Topology topology, ClusterState state) {
        List<JournalRow> waiting =
                topology.journals().stream().filter(JournalRow::isUnverified).toList();
        return waiting.stream().allMatch(row -> isBroughtBack(row, state)) ? waiting : List.of();
    }
}
