package quire.model;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The small half of the cluster's metadata, which changes at failover: nodes and journals. Immutable.
 *
 * @param journals indexed by id; journals are numbered from 0 and never removed
 */
public record Topology(SortedMap<Integer, NodeInfo> nodes, List<JournalRow> journals) {
    public static final Topology EMPTY = new Topology(Collections.emptySortedMap(), List.of());

    public @Nullable NodeInfo node(int id) {
        return nodes.get(id);
    }

    public JournalRow journal(int id) {
        return journals.get(id);
    }

    /** Whether this very incarnation is still running, as far as the controller knows. */
    public boolean isRunning(Member member) {
        NodeInfo node = nodes.get(member.node());
        return node != null && node.isRunning() && node.member().equals(member);
    }

    /** The nodes that are truly in sync now, leaving out members that have stopped but can't be removed yet. */
    public List<Integer> inSyncNodes(JournalRow row) {
        return row.inSync().stream().filter(this::isRunning).map(Member::node).toList();
    }
}
