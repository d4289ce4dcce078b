package quire.broker.replica;

import java.util.Comparator;
import java.util.List;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** What the metadata says just now of a journal's other replicas, as one of them needs to know it. */
public record ReplicaSetView(Member self, JournalRow row, Topology topology) {
    public boolean isShortOfCopies() {
        return inSync().size() < JournalRow.MIN_COPIES;
    }

    /** Whether another member could lead, and would keep the journal. */
    public boolean hasSuccessor() {
        return inSync().stream().anyMatch(id -> id != self.node() && topology.takesWork(id));
    }

    /** Whether another member should lead rather than this node. */
    public boolean hasFitterMember() {
        return inSync().stream().anyMatch(id -> topology.isFitter(id, self.node()));
    }

    /** Whether this node still has a part in the journal, which the others can take over. */
    public boolean canRelieveSelf() {
        return row.isLedBy(self)
                ? hasSuccessor()
                : row.inSync().contains(self)
                        && inSync().stream().filter(topology::takesWork).count() >= JournalRow.MIN_COPIES;
    }

    /** The running ones, best first: an in-sync follower has nearly everything, and a third of the leader's traffic. */
    public List<Integer> copySources() {
        List<Integer> inSync = inSync();
        return row.replicas().stream()
                .filter(id -> id != self.node() && topology.node(id) instanceof NodeInfo info && info.isRunning())
                .sorted(Comparator.comparing((Integer id) -> !inSync.contains(id))
                        .thenComparing(topology::conditionOf)
                        .thenComparing(id -> id == row.leader()))
                .toList();
    }

    /** Whether a running replica is outside the in-sync set, and would find this one among the best {@link #copySources}. */
    public boolean isSourceForALaggard() {
        return row.inSync().size() < row.replicas().size()
                && row.inSync().contains(self)
                && row.leader() != self.node()
                && !inSync().containsAll(copySources());
    }

    private List<Integer> inSync() {
        return topology.inSyncNodes(row);
    }
}
