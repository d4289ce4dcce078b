package quire.quorum;

import java.util.Collections;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The nodes that have called this voter's node, and belong to a cluster already. Empty controllers have no other way to
 * tell a new cluster from one whose metadata they have lost. Immutable.
 *
 * @param hadTime whether a node that is running would have called by now
 */
record Callers(boolean hadTime, SortedMap<Integer, Long> clusterByNode) {
    static final Callers AWAITED = new Callers(false, Collections.emptySortedMap());
    static final Callers NONE = AWAITED.inTime();

    Callers inTime() {
        return new Callers(true, clusterByNode);
    }

    Callers with(int node, long clusterId) {
        SortedMap<Integer, Long> next = new TreeMap<>(clusterByNode);
        next.put(node, clusterId);
        return new Callers(hadTime, next);
    }

    boolean isEmpty() {
        return clusterByNode.isEmpty();
    }

    /** The one that most of them belong to. There must be some. */
    long clusterId() {
        var ids = clusterByNode.values();
        return Collections.max(ids, Comparator.comparingInt(id -> Collections.frequency(ids, id)));
    }
}
