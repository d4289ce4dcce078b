package quire.broker;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.Histogram;
import quire.model.metadata.CommitFloor;
import quire.storage.Store;

/**
 * How one node's engine stands, for operators. Its size follows the number of journals, never of partitions.
 *
 * @param notReady why the node isn't in sync on all its journals; empty if it is
 * @param warnings what an operator should know though the node works, each to follow the node's name
 * @param busiestTenants a bounded list, over the last few seconds
 * @param events the latest moves, and changes of leader and liveness, in the whole cluster, and this node's own, oldest first
 * @param hasLogs whether its disk has any journal's entries, though the controller may no longer count them as a replica
 * @param ledWrites null from release 0.3.0
 * @param traffic likewise
 */
public record BrokerStatus(
        ServingState standing,
        List<String> notReady,
        List<String> warnings,
        Store.Space space,
        List<ReplicaStatus> replicas,
        Counters counters,
        Moves moves,
        List<TenantLoad> busiestTenants,
        List<Event> events,
        boolean hasLogs,
        @Nullable LedWrites ledWrites,
        @Nullable Traffic traffic) {
    public enum Role {
        LEADER,
        /** Elected, but the start of its epoch isn't committed yet. */
        STARTING_LEADER,
        FOLLOWER,
        CATCHING_UP,
        /** Too far behind for the journal's tail, so copying partitions. */
        COPYING,
        LEADERLESS,
        /** A committed entry can't be applied, so this replica takes no part in its journal. */
        OUT_OF_SERVICE
    }

    /** Whether a replica is known to lack batches that it should hold. It stays in sync all the same. */
    public enum Damage {
        NONE,
        BEING_MENDED,
        /** No other replica has been able to help for some time. It keeps asking. */
        UNMENDED
    }

    /**
     * @param waitingFor why the journal takes no writes, and for whom; empty if it takes them
     * @param lagEntries on a leader, how far its slowest follower is behind
     * @param partitions those that have ever been written to, and their archives of forgotten producers
     * @param bytesPerSecond on a leader, the batches that it has committed in the last few seconds
     * @param retainedBytes the size of the batches that its partitions retain, and of uncommitted ones while the journal lacks a
     *     leader or a second copy
     */
    public record ReplicaStatus(
            int journal,
            Role role,
            int epoch,
            long committedEnd,
            long end,
            long lagEntries,
            int partitions,
            int producers,
            long bytesPerSecond,
            long retainedBytes,
            Damage damage,
            String waitingFor,
            Reach reach) {
        /** For a replica of whose log no more is known. */
        public ReplicaStatus(
                int journal,
                Role role,
                int epoch,
                long committedEnd,
                long end,
                long lagEntries,
                int partitions,
                int producers,
                long bytesPerSecond,
                long retainedBytes,
                Damage damage,
                String waitingFor) {
            this(
                    journal,
                    role,
                    epoch,
                    committedEnd,
                    end,
                    lagEntries,
                    partitions,
                    producers,
                    bytesPerSecond,
                    retainedBytes,
                    damage,
                    waitingFor,
                    new Reach(CommitFloor.NONE, CommitFloor.NONE, CommitFloor.NONE));
        }
    }

    /**
     * What an accepted loss would go by. It keeps the log with the highest {@code rank}, and of those the highest {@code end}.
     *
     * @param floor how far the controllers know the journal to have committed
     */
    public record Reach(CommitFloor rank, CommitFloor end, CommitFloor floor) {
        public boolean beats(Reach other) {
            return rank.equals(other.rank) ? end.isAbove(other.end) : rank.isAbove(other.rank);
        }
    }

    /**
     * Totals since the node started.
     *
     * @param takeovers how often this node became a journal's leader, for whatever reason
     * @param replicationMessages sent to other nodes
     * @param ackLatency from each batch's arrival to its commit
     * @param failovers for each journal taken over from a lost leader, from that one's last sign of life to serving
     */
    public record Counters(
            long batches,
            long messages,
            long bytes,
            long refusals,
            long takeovers,
            long inSyncChanges,
            long replicationMessages,
            long copiedBytes,
            long metadataCommits,
            long metadataBytes,
            Histogram ackLatency,
            Histogram failovers) {}

    /**
     * The moves of partitions into the journals that this node leads.
     *
     * @param received since the node started
     * @param unfinished routed here, and not served yet
     * @param stuck those of the unfinished that have been so for some seconds
     * @param someStuck the first few of those
     */
    public record Moves(long received, int unfinished, int stuck, List<StuckMove> someStuck) {}

    /** @param partition as TOPIC-INDEX */
    public record StuckMove(String partition, int fromJournal, int toJournal) {}

    public record TenantLoad(String tenant, long bytesPerSecond) {}

    /** @param costPerSecond of its writes, as balancing measures them: their bytes, and 1 KiB for each batch */
    public record PartitionLoad(String topic, int partition, long costPerSecond) {}

    /** From a batch's arrival to its commit, in the quiet journals and in the hot ones. */
    public record Latencies(Histogram quiet, Histogram hot) {
        public Latencies plus(Latencies other) {
            return new Latencies(quiet.plus(other.quiet), hot.plus(other.hot));
        }
    }

    /**
     * The writes to the journals that this node leads.
     *
     * @param latency since the node started
     * @param recentLatency in the last 10 to 20 seconds
     * @param busiestPartitions a bounded list, the busiest first
     */
    public record Traffic(Latencies latency, Latencies recentLatency, List<PartitionLoad> busiestPartitions) {}

    /**
     * @param agoMillis how long before this status it happened
     * @param own whether it is about this node, so that no other node has noted it
     */
    public record Event(long agoMillis, String text, boolean own) {}
}
