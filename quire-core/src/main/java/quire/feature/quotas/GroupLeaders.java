package quire.feature.quotas;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.feature.quotas.QuotaMessage.JournalEpoch;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/** Who leads the journals that hold groups, and which of those leaders this node has yet to hear from. */
final class GroupLeaders {
    private final SortedMap<Integer, JournalRow> rows = new TreeMap<>();

    /** By journal that may not be loaded yet, the nodes that may have loaded it last. Nobody is among them if this node can't tell. */
    private final SortedMap<Integer, Set<Integer>> formerLeaders = new TreeMap<>();

    private @Nullable Topic shards;
    private int[] journals = {};

    /** Returns whether any of them has begun an epoch. */
    boolean follow(ClusterState cluster) {
        if (cluster.catalog().topic(Topic.GROUPS) instanceof Topic topic && !topic.equals(shards)) {
            shards = topic;
            journals = IntStream.range(0, topic.partitionCount())
                    .map(topic::birthJournal)
                    .distinct()
                    .toArray();
        }
        boolean hasChanged = false;
        for (int journal : journals) {
            if (journal >= cluster.topology().journals().size()) {
                // A saved catalog comes before the topology.
                continue;
            }
            JournalRow row = cluster.topology().journal(journal);
            JournalRow before = rows.put(journal, row);
            if (before == null || before.epoch() != row.epoch()) {
                noteFormerLeader(journal, before == null ? JournalRow.NOBODY : before.leader());
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /** A leader may have loaded the journal and told of its groups, though it never came to say that it had told of all. */
    private void noteFormerLeader(int journal, int node) {
        Set<Integer> known = formerLeaders.computeIfAbsent(journal, _ -> new TreeSet<>());
        if (known.isEmpty() || node != JournalRow.NOBODY) {
            known.add(node);
        }
    }

    /** Nobody if that epoch has ended, has no leader, or hasn't begun as far as this node knows. */
    int leaderOf(JournalEpoch epoch) {
        return rows.get(epoch.journal()) instanceof JournalRow row && row.epoch() == epoch.epoch()
                ? row.leader()
                : JournalRow.NOBODY;
    }

    boolean hasEnded(JournalEpoch epoch) {
        return rows.get(epoch.journal()) instanceof JournalRow row && row.epoch() > epoch.epoch();
    }

    List<JournalEpoch> ledBy(int node) {
        return rows.values().stream()
                .filter(row -> row.leader() == node)
                .map(GroupLeaders::epochOf)
                .toList();
    }

    /** The present epochs of the journals that may not be loaded yet. */
    List<JournalEpoch> awaited() {
        return formerLeaders.keySet().stream()
                .map(journal -> epochOf(Objects.requireNonNull(rows.get(journal))))
                .toList();
    }

    /** The nodes that last spoke for those journals. */
    Set<Integer> formerLeaders() {
        return formerLeaders.values().stream().flatMap(Set::stream).collect(Collectors.toCollection(TreeSet::new));
    }

    void noteLoaded(int journal) {
        formerLeaders.remove(journal);
    }

    private static JournalEpoch epochOf(JournalRow row) {
        return new JournalEpoch(row.id(), row.epoch());
    }
}
