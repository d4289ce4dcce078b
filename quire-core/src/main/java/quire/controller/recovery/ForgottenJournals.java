package quire.controller.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;
import quire.protocol.NodeHistory;

/**
 * Gives rows back to the journals that only lost metadata knew, from the logs that nodes hold. Known topics may have moved there,
 * and a cleaning takes all of a table's keys along.
 */
final class ForgottenJournals {
    /** A log doesn't say its journal's kind. No topic is born in a hot journal, and partitions that carry little leave it. */
    private static final JournalKind KIND = JournalKind.HOT;

    private ForgottenJournals() {}

    /**
     * Ends at the first journal with too few logs to elect a leader, since ids have no gaps and nothing is served while one waits.
     *
     * @param era that of the metadata which is kept. Older logs were given up at an earlier loss
     */
    static List<JournalRow> heldBy(Collection<NodeHello> nodes, Topology known, int era) {
        Map<Integer, List<Member>> holders = new HashMap<>();
        for (NodeHello node : nodes) {
            for (NodeHistory.HeldLog log : node.hello().history().logs()) {
                if (log.lastEpoch() >= era) {
                    holders.computeIfAbsent(log.journal(), _ -> new ArrayList<>())
                            .add(node.member());
                }
            }
        }
        // With only two logs, an election waits for every known node, since that may hold the third.
        boolean areAllHeard = nodes.stream()
                .map(node -> node.member().node())
                .toList()
                .containsAll(known.nodes().keySet());
        int logsNeeded = areAllHeard ? JournalRow.MIN_COPIES : JournalRow.COPIES;
        List<JournalRow> rows = new ArrayList<>();
        for (int id = known.journals().size();
                holders.get(id) instanceof List<Member> members && members.size() >= logsNeeded;
                id++) {
            Collections.rotate(members, id); // The first becomes the preferred leader.
            List<Integer> replicas = Stream.concat(members.stream().map(Member::node), known.nodes().keySet().stream())
                    .distinct()
                    .limit(Math.max(JournalRow.COPIES, members.size()))
                    .toList();
            rows.add(new JournalRow(id, 0, 0, JournalRow.NOBODY, replicas, members, JournalRow.NOBODY, era, KIND));
        }
        return rows;
    }
}
