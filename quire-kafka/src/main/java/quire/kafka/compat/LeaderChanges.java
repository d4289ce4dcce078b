package quire.kafka.compat;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import quire.broker.ClusterView;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** When this node last saw each journal go to another leader. The engine's thread writes it, and any thread may ask. */
public final class LeaderChanges implements ClusterView.Listener {
    private static final long NEVER = Long.MIN_VALUE;

    /** kafkajs is through its retries sooner. */
    private static final long AFTERMATH_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long SAMPLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ClusterView cluster;
    private final LongSupplier nanos;
    private final long originNanos;
    private volatile Seen seen;

    /** The metadata's version at some times since the origin, taken as clients ask. */
    private final NavigableMap<Long, Long> versions = new TreeMap<>();

    /** Its times count from the origin. */
    private static final class Seen {
        final Topology topology;
        final long[] changedNanos;
        final long lastNanos;
        final boolean isAnyNodeDown;

        Seen(Topology topology, long[] changedNanos) {
            this.topology = topology;
            this.changedNanos = changedNanos;
            lastNanos = Arrays.stream(changedNanos).max().orElse(NEVER);
            isAnyNodeDown = !topology.nodes().values().stream().allMatch(NodeInfo::isRunning);
        }

        boolean hasOtherLeader(JournalRow row) {
            return row.id() < topology.journals().size()
                    && topology.journal(row.id()).leader() != row.leader();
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
        seen = new Seen(cluster.cluster().topology(), new long[0]);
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
                        .toArray());
    }

    /** @param row may be newer than what the listener has been told of */
    boolean hasChanged(JournalRow row, long withinNanos) {
        Seen last = seen;
        return last.hasOtherLeader(row) || last.changedNanos(row.id()) >= elapsedNanos() - withinNanos;
    }

    /** A version of the metadata that this node had at least so long ago, or -1 if it knows of none. Every caller gives the same age. */
    synchronized long versionBefore(long ageNanos) {
        long now = elapsedNanos();
        if (versions.isEmpty() || now - versions.lastKey() >= SAMPLE_NANOS) {
            versions.put(now, cluster.cluster().version());
        }
        var old = versions.floorEntry(now - ageNanos);
        if (old == null) {
            return -1;
        }
        versions.headMap(old.getKey()).clear();
        return old.getValue();
    }

    /** Whether a client may be retrying because of a change, anywhere in the cluster. */
    boolean areUnderWay() {
        Seen last = seen;
        return last.isAnyNodeDown || last.lastNanos >= elapsedNanos() - AFTERMATH_NANOS;
    }

    long nanosSince(long thenNanos) {
        return nanos.getAsLong() - thenNanos;
    }

    private long elapsedNanos() {
        return nanosSince(originNanos);
    }
}
