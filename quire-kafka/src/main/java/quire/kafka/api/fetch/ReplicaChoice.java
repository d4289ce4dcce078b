package quire.kafka.api.fetch;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import quire.broker.ClusterView;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Topology;

/**
 * Chooses, at a leader, the follower in one consumer's rack from which it should read a hot partition (KIP-392). A consumer that
 * comes back early couldn't be served there, so it is served here for a while, and never just sent to and fro.
 */
final class ReplicaChoice {
    static final long STAY_NANOS = SECONDS.toNanos(30);

    /** Clients come back by themselves after five minutes. */
    static final long SUCCESS_NANOS = MINUTES.toNanos(4);

    private static final int MAX_REFERRALS = 1024;

    private record Referral(int leaderEpoch, boolean hasReturned, long endsNanos) {}

    final String rack;
    private final boolean leavesADeadFollower;
    private final ClusterView broker;
    private final LongSupplier nanos;
    private final Map<Long, Referral> byPartition = new HashMap<>(2);

    ReplicaChoice(String rack, boolean leavesADeadFollower, ClusterView broker, LongSupplier nanos) {
        this.rack = rack;
        this.leavesADeadFollower = leavesADeadFollower;
        this.broker = broker;
        this.nanos = nanos;
    }

    boolean isInThisNodesRack() {
        return broker.cluster().topology().node(broker.nodeId()) instanceof NodeInfo self
                && self.rack().equals(rack);
    }

    /** The node to send the consumer to now, or {@link JournalRow#NOBODY} if it is to be served here. */
    int refer(Route route) {
        Topology topology = broker.cluster().topology();
        if (!leavesADeadFollower || !topology.isHot(route.journal()) || isInThisNodesRack()) {
            return JournalRow.NOBODY;
        }
        JournalRow row = topology.journal(route.journal());
        for (int id : topology.inSyncNodes(row)) {
            if (topology.node(id) instanceof NodeInfo follower
                    && follower.rack().equals(rack)
                    && follower.mayLead()
                    && !broker.suspects().containsKey(id)) {
                return tryRefer(route.partitionId(), route.clientEpoch(row.epoch())) ? id : JournalRow.NOBODY;
            }
        }
        return JournalRow.NOBODY;
    }

    private boolean tryRefer(long partitionId, int leaderEpoch) {
        long now = nanos.getAsLong();
        if (byPartition.get(partitionId) instanceof Referral last
                && last.leaderEpoch() == leaderEpoch
                && now - last.endsNanos() < 0) {
            if (!last.hasReturned()) {
                byPartition.put(partitionId, new Referral(leaderEpoch, true, now + STAY_NANOS));
            }
            return false;
        }
        byPartition.remove(partitionId);
        if (byPartition.size() >= MAX_REFERRALS && !byPartition.values().removeIf(old -> now - old.endsNanos() >= 0)) {
            return false;
        }
        byPartition.put(partitionId, new Referral(leaderEpoch, false, now + SUCCESS_NANOS));
        return true;
    }
}
