package quire.controller;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.Change;
import quire.model.ClusterState;

/**
 * Says when a deleted topic's name may be given to a new one. Clients write and commit offsets by name, and a leader
 * trusts its own catalog for a name that it finds there. So every journal's leader must have heard of the deletion, and
 * of its own election, since until then its predecessor can still commit.
 */
final class NameReuse {
    private final ClusterState state;
    private final Map<Integer, Long> versionsHeard = new HashMap<>();
    private long versionNeeded;

    NameReuse(ClusterState state) {
        this.state = state;
        this.versionNeeded = state.version();
    }

    void nodeHas(int node, long version) {
        versionsHeard.merge(node, version, Math::max);
    }

    void committed(List<Change> changes) {
        if (changes.stream()
                .anyMatch(change -> change instanceof Change.RemoveTopic || change instanceof Change.PutJournal)) {
            versionNeeded = state.version();
        }
    }

    boolean isSafe() {
        return state.topology().journals().stream()
                .allMatch(row -> row.hasLeader() && versionsHeard.getOrDefault(row.leader(), 0L) >= versionNeeded);
    }
}
