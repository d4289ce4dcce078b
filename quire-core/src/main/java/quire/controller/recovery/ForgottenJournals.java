package quire.controller.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;
import quire.protocol.NodeHistory;

/**
 * Gives rows back to the journals that only lost metadata knew. Known topics may have moved there, and a cleaning takes all of a table's
 * keys along. A journal is known to have existed if a node holds a log of it, or a log that counts it.
 *
 * <p>Nobody knows which of its disks were in sync, so it goes on only from the longer of two logs, or once an operator accepts its loss.
 */
final class ForgottenJournals {
    /** A log doesn't say its journal's kind. No topic is born in a hot journal, and partitions that carry little leave it. */
    private static final JournalKind KIND = JournalKind.HOT;

    private ForgottenJournals() {}

    /**
     * The rows that the topology lacks, whether or not anybody holds their logs.
     *
     * @param keptEra that of the metadata which is kept
     * @param newEra the one that follows the loss
     */
    static List<JournalRow> heldBy(Collection<NodeHello> nodes, Topology known, int keptEra, int newEra) {
        int lostEra = nodes.stream()
                .mapToInt(ForgottenJournals::eraOf)
                .filter(era -> era < newEra)
                .reduce(keptEra, Math::max);
        Map<Integer, List<Integer>> holders = new HashMap<>();
        int count = 0;
        for (NodeHello node : nodes) {
            for (NodeHistory.HeldLog log : node.hello().history().logs()) {
                // An earlier loss has given up the older logs of a node that was away through it.
                if (log.lastEpoch() >= (eraOf(node) < lostEra ? lostEra : keptEra)) {
                    holders.computeIfAbsent(log.journal(), _ -> new ArrayList<>())
                            .add(node.member().node());
                    count = Math.max(count, Math.max(log.journal() + 1, log.journalCount()));
                }
            }
        }
        Set<Integer> heard = nodes.stream().map(node -> node.member().node()).collect(Collectors.toSet());
        List<JournalRow> rows = new ArrayList<>();
        for (int id = known.journals().size(); id < count; id++) {
            List<Integer> holding = new ArrayList<>(holders.getOrDefault(id, List.of()));
            Collections.rotate(holding, id); // The first becomes the preferred leader.
            // A known journal's nodes are waited for anyway.
            Stream<Integer> others = known.journal(id % known.journals().size()).replicas().stream()
                    .sorted(Comparator.comparing(node -> !heard.contains(node)));
            List<Integer> replicas = Stream.concat(holding.stream(), others)
                    .distinct()
                    .limit(Math.max(JournalRow.COPIES, holding.size()))
                    .toList();
            List<Member> members =
                    replicas.stream().map(Member::withUnknownDisk).toList();
            rows.add(new JournalRow(id, 0, 0, JournalRow.NOBODY, replicas, members, JournalRow.NOBODY, keptEra, KIND)
                    .unverified(newEra));
        }
        return rows;
    }

    private static int eraOf(NodeHello node) {
        NodeHistory history = node.hello().history();
        return Math.max(history.onDisk().era(), history.inMemory().era());
    }
}
