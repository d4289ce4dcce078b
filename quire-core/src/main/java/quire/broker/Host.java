package quire.broker;

import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.model.Network;
import quire.model.metadata.Build;
import quire.model.metadata.Controllers;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.Topology;
import quire.protocol.Vitals;
import quire.spi.BucketHost;
import quire.spi.CleanerHost;

/** What the engine needs from the process, or the simulator, that runs it. */
public interface Host extends Network {
    /** The engine's one thread. Tasks run in order. */
    Executor engine();

    /** Threads that may block on the disk, for consumers' backlogs. */
    Executor readers();

    /** A thread that may block on the disk, for catching other replicas up and for retention. */
    Executor maintenance();

    /** Null unless a bucket is set. */
    @Nullable
    BucketHost bucketHost();

    CleanerHost cleanerHost();

    /** Elapsed time from any origin. The engine never reads a wall clock. */
    long elapsedNanos();

    /** Called after each change, so that the host knows where nodes are. */
    void topologyChanged(Topology topology);

    /** What {@link #saveCatalog} was last given, or any other bytes, or none. Called once, at the start. */
    byte[] savedCatalog();

    /** Called on the maintenance thread. Returns whether it is flushed; if not, the earlier one may be left. */
    boolean saveCatalog(byte[] image);

    /** As {@link #savedCatalog}, for the rows that have changed since. */
    byte[] savedAmendments();

    /** As {@link #saveCatalog}. */
    boolean saveAmendments(byte[] rows);

    /** What {@link #saveBookmark} was given for this cluster, last or earlier, or none. Called once, at the start. */
    MetadataPosition savedBookmark(long clusterId);

    /** Doesn't block. It needn't be durable, or even succeed. */
    void saveBookmark(long clusterId, MetadataPosition position);

    /** What is wrong with the node that only the process can see. Asked several times a second. */
    List<NodeCondition> faults();

    /** Whether the process is so new that much of its code has yet to be compiled. */
    boolean isWarmingUp();

    /** The longest that want of CPU has lately held up the engine between two ticks; 0 if it isn't known. */
    long cpuWaitMicros();

    Vitals.CpuUse cpuUse();

    /** How long the log's latest flushes took; 0 if it isn't known. */
    long flushMicros();

    /** Rises by what the front end sends. */
    long bytesSentToClients();

    Build build();

    /** The highest that {@link #saveClusterVersion} was given on this disk, or 0. */
    int savedClusterVersion();

    /** Doesn't block. Once it is saved, a build that doesn't support it must not open the disk. */
    void saveClusterVersion(int version);

    /** The nodes that others have called controllers, or that were when this node last ran. */
    Set<Integer> rumouredControllers();

    /** Whether the disk is known to be a copy of the one on which that incarnation ran. Not every copy shows. */
    boolean wasDiskCopiedSince(long incarnation);

    /** The node can't safely go on. The reason is one line for the operator. */
    void fail(String reason);

    /** For {@link #rumouredControllers} after a restart. It is told of them with all new metadata. */
    default void saveControllers(List<Controllers.Seat> controllers) {}
}
