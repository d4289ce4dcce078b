package quire.spi;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchInfo;
import quire.model.entry.BatchQuery;
import quire.model.entry.CommittedBatch;

/**
 * Reads and searches the batches that a replica retains only in the bucket. Any thread may call it, no call blocks, and tenants take
 * turns. A result fails if the bucket can't give the right bytes just now, which never means that the batches are gone.
 */
public interface EvictedBatches {
    /** How far before the exact batch a search may stop, if that spares a download. */
    record Slack(long millis, long bytes) {}

    /** Whether the piece's first retained batch that ends after the offset has left the disk. */
    boolean holds(ReplicaView replica, long pieceId, long offset);

    /** The leader epoch of the message before the offset, if evictions end there and that is known without the bucket. */
    CompletableFuture<OptionalInt> knownEpochBefore(ReplicaView replica, long pieceId, long offset);

    /** As {@link ReplicaView#read}, for an offset that it {@link #holds}. Downloads go on if the result is cancelled. */
    CompletableFuture<List<CommittedBatch>> read(
            String tenant, ReplicaView replica, long pieceId, long offset, int maxBytes);

    /** Whether the bucket has been asked for seconds, and has given nothing. For the engine thread. */
    boolean isStalled();

    /**
     * A piece's first retained batch that the query selects, in either tier.
     *
     * @param slack if given, the result may describe several batches as if they were one
     * @param onDisk does the same search from an offset on, among the batches that are on the disk
     */
    CompletableFuture<Optional<BatchInfo>> find(
            String tenant,
            ReplicaView replica,
            long pieceId,
            BatchQuery query,
            @Nullable Slack slack,
            LongFunction<CompletableFuture<Optional<BatchInfo>>> onDisk);
}
