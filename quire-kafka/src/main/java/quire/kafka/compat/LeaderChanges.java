package quire.kafka.compat;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import quire.broker.ClusterView;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.spi.ReadBarrier;

/** When this node last saw each journal go to another leader. The engine's thread writes it, and any thread may ask. */
public final class LeaderChanges implements ClusterView.Listener {
    private static final long NEVER = Long.MIN_VALUE;
    private static final int FIRST_EPOCH = 1;

    private static final int SAMPLE_MILLIS = 60_000;

    private final ClusterView cluster;
    private final LongSupplier nanos;
    private final long originNanos;
    private volatile Seen seen;

    /** The metadata's version at some times since the origin. */
    private final NavigableMap<Long, Long> versions = new TreeMap<>();

    /** Its times count from the origin. */
    private static final class Seen {
        final Topology topology;
        final long[] changedNanos;

        /** When a node was last seen to have started. */
        final long startNanos;

        Seen(Topology topology, long[] changedNanos, long startNanos) {
            this.startNanos = startNanos;
            this.topology = topology;
            this.changedNanos = changedNanos;
        }

        /** Nothing tells when a journal that is met for the first time, as after a start, got its leader. So that counts as now. */
        boolean hasOtherLeader(JournalRow row) {
            return row.id() < changedNanos.length
                    ? topology.journal(row.id()).leader() != row.leader()
                    : row.epoch() > FIRST_EPOCH;
        }

        boolean knows(NodeInfo node) {
            return topology.node(node.id()) instanceof NodeInfo known
                    && known.member().equals(node.member());
        }

        long changedNanos(int journal) {
            return journal < changedNanos.length ? changedNanos[journal] : NEVER;
        }
    }

    /** The caller has it listen. */
    public LeaderChanges(ClusterView cluster, LongSupplier nanos) {
        this.cluster = cluster;
        this.nanos = nanos;
        originNanos = nanos.getAsLong();
        seen = new Seen(cluster.cluster().topology(), new long[0], 0);
        topologyChanged();
    }

    /** Notes the metadata's version from now on, so that nodes agree on the age of a move though no client has asked them. */
    public void keepSampling(ReadBarrier.Scheduler scheduler) {
        sample();
        scheduler.after(SAMPLE_MILLIS, () -> keepSampling(scheduler));
    }

    synchronized void sample() {
        long now = elapsedNanos();
        versions.put(now, cluster.cluster().version());
        if (versions.floorKey(now - AliasPlan.LISTED_NANOS) instanceof Long oldestNeeded) {
            versions.headMap(oldestNeeded).clear();
        }
    }

    @Override
    public void topologyChanged() {
        Seen before = seen;
        Topology topology = cluster.cluster().topology();
        long now = elapsedNanos();
        seen = new Seen(
                topology,
                topology.journals().stream()
                        .mapToLong(row -> before.hasOtherLeader(row) ? now : before.changedNanos(row.id()))
                        .toArray(),
                topology.nodes().values().stream().allMatch(before::knows) ? before.startNanos : now);
    }

    /** @param row may be newer than what the listener has been told of */
    boolean hasChanged(JournalRow row, long withinNanos) {
        Seen last = seen;
        return last.hasOtherLeader(row) || last.changedNanos(row.id()) >= elapsedNanos() - withinNanos;
    }

    /** Whether this node or another, having started so lately, may take the journal to have changed its leader. */
    boolean hasChangedForAnyNode(JournalRow row, long withinNanos) {
        return hasChanged(row, withinNanos) || (row.epoch() > FIRST_EPOCH && hasAnyNodeStarted(withinNanos));
    }

    boolean hasAnyNodeStarted(long withinNanos) {
        return seen.startNanos >= elapsedNanos() - withinNanos;
    }

    /** A version of the metadata that this node had at least so long ago, or -1 if it knows of none. */
    synchronized long versionBefore(long ageNanos) {
        var old = versions.floorEntry(elapsedNanos() - ageNanos);
        return old == null ? -1 : old.getValue();
    }

    private long elapsedNanos() {
        return nanos.getAsLong() - originNanos;
    }
}
