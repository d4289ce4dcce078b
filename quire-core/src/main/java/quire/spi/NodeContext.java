package quire.spi;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.model.Network;
import quire.model.ToController;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRequest;

/** What a feature may know of its node, and do through it. It belongs to the engine thread unless a method says otherwise. */
public interface NodeContext {
    EngineConfig config();

    /** This node's copy, which can lag. Any thread may read it. */
    ClusterState cluster();

    ReadBarrier barrier();

    BatchSource batches();

    EvictedBatches evicted();

    Partitions partitions();

    /** For a message that needs no reply, or whose reply can be judged by itself. */
    Network network();

    PeerCalls calls();

    /** It is lost if no controller is known. */
    void tellController(ToController message);

    /** The same, for a journal that this node leads. */
    void requestOfController(JournalRequest request);

    boolean hearsController();

    /** One that was never given out, or empty if none can be had just now. It completes on the engine thread. */
    CompletableFuture<OptionalLong> newProducerId(String tenant);

    /** Whether its disk is so full that an operator is warned, which is a while before any write is refused. */
    boolean isShortOfSpace();

    /** On its disk. */
    long freeBytes();

    /** Any thread may hand it a task. Whoever does so bounds how many are waiting. */
    Executor engine();

    /** A thread that may block on the disk. Whoever hands it tasks bounds how many are waiting. */
    Executor maintenance();

    /** Null unless a bucket is set. Features call the bucket through its service, which adds deadlines and retries. */
    @Nullable
    BucketHost bucketHost();

    CleanerHost cleanerHost();

    /** Elapsed time from any origin. Any thread may call it. */
    long elapsedNanos();

    /** Null if this node has no replica of the journal, or that has no such part. */
    <P extends JournalPart> @Nullable P part(int journal, Class<P> type);

    /** Those of all the replicas on this node. */
    <P extends JournalPart> List<P> parts(Class<P> type);

    /** Another feature's service, which must be listed before the one that asks. */
    <S extends NodeService> S service(Class<S> type);

    /** A partition has left a journal led here or arrived in one, so the writes and fetches that wait for that may go on. */
    void announceMove(long partitionId);
}
