package quire.broker.metadata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.ClusterState;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.Network;
import quire.model.NodeInfo;
import quire.protocol.ControlMessage.Knock;

/**
 * Finds out, for a node that doesn't register because it can't read all of its store, whether its journals can do without it.
 *
 * <p>They can if each has a leader elsewhere, in metadata from after this process began, and that very incarnation has answered
 * since. It then has all that was committed with this disk's help. The row alone won't do, since it outlasts an outage.
 */
final class OtherCopies {
    private final int self;
    private final ClusterState cluster;
    private final Network network;
    private final Map<Integer, Member> answered = new HashMap<>();
    private long freshVersion = Long.MAX_VALUE;

    OtherCopies(int self, ClusterState cluster, Network network) {
        this.self = self;
        this.cluster = cluster;
        this.network = network;
    }

    void onPing(long controllersVersion) {
        freshVersion = controllersVersion;
    }

    void onAnswer(Member from) {
        answered.put(from.node(), from);
    }

    /** Asks the leaders that have yet to answer. */
    boolean areConfirmed() {
        // While its last incarnation counts as running, a leader may yet resign in its favour, and leave the in-sync
        // set.
        boolean mayBeElected = cluster.topology().node(self) instanceof NodeInfo own && own.isRunning();
        if (cluster.version() < Math.max(1, freshVersion) || mayBeElected) {
            return false;
        }
        List<JournalRow> unconfirmed = cluster.topology().journals().stream()
                .filter(row -> row.replicas().contains(self))
                .filter(row -> !(answered.get(row.leader()) instanceof Member leader && row.isLedBy(leader)))
                .toList();
        unconfirmed.stream()
                .filter(row -> row.hasLeader() && row.leader() != self)
                .map(JournalRow::leader)
                .distinct()
                .forEach(leader -> network.send(leader, new Knock(false)));
        return unconfirmed.isEmpty();
    }
}
