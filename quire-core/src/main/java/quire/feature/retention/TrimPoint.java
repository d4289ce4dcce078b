package quire.feature.retention;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;
import quire.model.entry.BatchInfo;
import quire.model.entry.BatchQuery;
import quire.model.entry.Payload;
import quire.partition.Partition;
import quire.spi.EvictedBatches;
import quire.spi.EvictedBatches.Slack;
import quire.spi.NodeContext;
import quire.spi.ReplicaView;

/**
 * Where a partition should start, before the index has been asked for the exact batch.
 *
 * @param offset keep nothing before this offset,
 * @param timeMillis nor any batch older than this,
 * @param bytesBefore nor any batch that ends within this many bytes of the partition's beginning
 * @param slack how much more may be kept in the bucket, if that spares downloading messages
 * @param everything the trim to make if no batch is to be kept
 */
public record TrimPoint(long offset, long timeMillis, long bytesBefore, Slack slack, Payload.Trim everything) {
    /** Half of what the schedule lets a piece exceed its limits by, so that one which is trimmed with slack isn't due again at once. */
    private static final int AGE_PER_SLACK = 64;

    private static final int BYTES_PER_SLACK = 32;

    /** Blocks on the disk. */
    public interface DiskSearch {
        Optional<BatchInfo> run() throws IOException;
    }

    /** Drops what lies before an offset. */
    public static TrimPoint at(ReplicaView replica, long partitionId, long offset) {
        Partition partition = replica.state().partition(partitionId);
        Payload.Trim everything = partition == null
                ? new Payload.Trim(partitionId, 0, 0, 0, 0)
                : replica.state().trimOfAll(partition);
        return new TrimPoint(offset, Long.MIN_VALUE, 0, new Slack(0, 0), everything);
    }

    /** Drops what lies before an offset, and whatever the limits don't keep of this one piece. */
    static TrimPoint by(ReplicaView replica, Partition piece, long offset, RetentionLimits limits, long nowMillis) {
        long bytesBefore = Math.max(0, piece.bytesEver() - limits.bytes());
        var slack = new Slack(limits.ageMillis() / AGE_PER_SLACK, Math.max(0, limits.bytes()) / BYTES_PER_SLACK);
        return new TrimPoint(
                offset,
                limits.oldestKeptMillis(nowMillis),
                bytesBefore,
                slack,
                replica.state().trimOfAll(piece));
    }

    boolean needsBucket(ReplicaView replica, EvictedBatches evicted) {
        return offset < everything.startOffset() && evicted.holds(replica, everything.partitionId(), offset);
    }

    /** Searches both tiers, and doesn't block. */
    public CompletableFuture<Payload.Trim> locate(
            String tenant,
            ReplicaView replica,
            EvictedBatches evicted,
            Function<DiskSearch, CompletableFuture<Optional<BatchInfo>>> onDisk) {
        var query = new BatchQuery(offset, timeMillis, bytesBefore, BatchQuery.ANY, BatchQuery.ANY);
        return evicted.find(
                        tenant,
                        replica,
                        everything.partitionId(),
                        query,
                        slack,
                        from -> onDisk.apply(() -> Optional.ofNullable(firstOnDisk(replica, from))))
                .thenApply(first -> trimTo(first.orElse(null), replica));
    }

    /** The same, with the disk's part of it on the maintenance thread. */
    CompletableFuture<Payload.Trim> locate(String tenant, ReplicaView replica, NodeContext node) {
        return locate(
                tenant,
                replica,
                node.evicted(),
                search -> WatchedFuture.supplyAsync(
                        () -> {
                            try {
                                return search.run();
                            } catch (IOException damaged) {
                                throw new UncheckedIOException(damaged);
                            }
                        },
                        node.maintenance()));
    }

    /** Blocks on the disk, and fails if the answer may be in the bucket. */
    public Payload.Trim locate(ReplicaView replica) throws IOException {
        BatchInfo first = firstOnDisk(replica, offset);
        // Afterwards, since the search passes silently over whatever is evicted under it.
        if (replica.state().partition(everything.partitionId()) instanceof Partition held
                && held.hasEvicted()
                && offset < Math.min(held.localStart(), everything.startOffset())) {
            throw new IOException("offset " + offset + " has left the disk");
        }
        return trimTo(first, replica);
    }

    private @Nullable BatchInfo firstOnDisk(ReplicaView replica, long from) throws IOException {
        return from >= everything.startOffset()
                ? null
                : replica.firstBatchAfter(everything.partitionId(), from, timeMillis, bytesBefore);
    }

    private Payload.Trim trimTo(@Nullable BatchInfo first, ReplicaView replica) {
        // Finding no batch to keep is not the same as finding no partition.
        if (replica.state().partition(everything.partitionId()) == null) {
            return new Payload.Trim(everything.partitionId(), 0, 0, 0, 0);
        }
        if (first == null || first.baseOffset() >= everything.startOffset()) {
            return everything;
        }
        return new Payload.Trim(
                everything.partitionId(),
                Math.max(offset, first.baseOffset()),
                first.bytesBefore(),
                first.timeMillis(),
                first.epoch(),
                bytesBefore > 0 ? everything.bytesBefore() : 0,
                everything.bytesBefore() - bytesBefore);
    }
}
