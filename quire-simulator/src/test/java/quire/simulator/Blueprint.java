package quire.simulator;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.controller.placement.PoolLayout;
import quire.model.metadata.Build;
import quire.model.metadata.Versions;
import quire.spi.BucketSettings;
import quire.storage.StoreConfig;

/** What kind of cluster to simulate. Unless told otherwise: three controllers, a fast network and fast disks. */
public final class Blueprint {
    final int nodes;
    int voters = 3;
    int racks;
    int journalsPerNode = 1;
    long seed = 1;
    long clusterId = 0x9017E;
    long networkMicros = 300;
    long flushMicros = 1000;
    long graceMillis = Duration.ofMinutes(10).toMillis();
    long replaceMillis;
    int windowBytes = 64 << 10;
    long catchUpBytesPerSecond = 1 << 20;
    int copyReplyBytes = 1 << 20;
    int maxProducers = 100_000;
    int partitionsPerTurn = 100_000;
    IntFunction<StoreConfig> stores = StoreConfig::tiny;

    @Nullable
    Consumer<String> trace;

    @Nullable
    BucketSettings bucket;

    private @Nullable PoolLayout pool;

    Build build = Build.THIS;
    Extras extras = Extras.NONE;

    Blueprint(int nodes) {
        this.nodes = nodes;
    }

    /** @param byNode in place of the tiny ones */
    public Blueprint stores(IntFunction<StoreConfig> byNode) {
        stores = byNode;
        return this;
    }

    /** Gives every node the cluster's {@linkplain SimulatedCluster#bucket bucket}. */
    public Blueprint bucket(BucketSettings settings) {
        bucket = settings;
        return this;
    }

    public Blueprint seed(long value) {
        seed = value;
        return this;
    }

    /** The first nodes are the controllers. */
    public Blueprint controllers(int count) {
        voters = count;
        return this;
    }

    /** Nodes are dealt out to the racks in turn. */
    public Blueprint racks(int count) {
        racks = count;
        return this;
    }

    public Blueprint journalsPerNode(int count) {
        journalsPerNode = count;
        return this;
    }

    /** Journals as real clusters have them, with two for groups. Otherwise there is a {@link JournalPerPartition}. */
    public Blueprint pool(int quietPerNode, int hotPerNode) {
        return pool(new PoolLayout.PerNode(quietPerNode, hotPerNode, 2, 4));
    }

    public Blueprint pool(PoolLayout layout) {
        pool = layout;
        return this;
    }

    PoolLayout layout() {
        return pool != null ? pool : new JournalPerPartition(journalsPerNode);
    }

    /** How long a node may be gone before its replicas are rebuilt elsewhere. */
    public Blueprint grace(Duration grace) {
        graceMillis = grace.toMillis();
        return this;
    }

    /** How long a controller may be gone before another node takes its place. Otherwise only an operator changes them. */
    public Blueprint replaceControllersAfter(Duration absence) {
        replaceMillis = absence.toMillis();
        return this;
    }

    public Blueprint windowBytes(int bytes) {
        windowBytes = bytes;
        return this;
    }

    public Blueprint oneWay(Duration delay) {
        networkMicros = World.micros(delay);
        return this;
    }

    public Blueprint catchUpBytesPerSecond(long bytes) {
        catchUpBytesPerSecond = bytes;
        return this;
    }

    public Blueprint copyReplyBytes(int bytes) {
        copyReplyBytes = bytes;
        return this;
    }

    public Blueprint partitionsPerTurn(int count) {
        partitionsPerTurn = count;
        return this;
    }

    public Blueprint maxProducers(int count) {
        maxProducers = count;
        return this;
    }

    /** Tells of each fault, each metadata commit and each message but the heartbeats, as it happens. */
    public Blueprint trace(@Nullable Consumer<String> lines) {
        trace = lines;
        return this;
    }

    /** Its nodes run an earlier release, and so it stays at that release's cluster version. */
    public Blueprint unfinalisedAt(int version) {
        build = new Build("last", Build.THIS.oldest(), version);
        return this;
    }

    /** Only the number is that of 0.2.0: its nodes write what this build does. */
    public Blueprint atFirstVersion() {
        build = new Build("first", Versions.FIRST, Versions.FIRST);
        return this;
    }

    /** Returns once every node is serving. */
    public SimulatedCluster start() {
        SimulatedCluster cluster = new SimulatedCluster(this);
        cluster.healAndSettle();
        return cluster;
    }
}
