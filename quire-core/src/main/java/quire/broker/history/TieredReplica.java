package quire.broker.history;

import static quire.broker.history.ReadScheduler.READ_COST;
import static quire.model.WatchedFuture.completedFuture;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.model.entry.BatchInfo;
import quire.model.entry.BatchQuery;
import quire.spi.EvictedBatches;
import quire.storage.Replica;

/** Reads and searches within one of a replica's pieces, on the disk and in the bucket. Any thread may call it, and no call blocks. */
public record TieredReplica(Replica replica, EvictedBatches evicted, ReadScheduler disk) {
    private interface OnDisk {
        @Nullable
        BatchInfo firstFrom(long offset) throws IOException;
    }

    /** The disk has nothing at an offset that was evicted while the read waited, so the bucket is asked then too. */
    public <T> CompletableFuture<T> read(
            long pieceId, long offset, Supplier<CompletableFuture<T>> onDisk, Supplier<CompletableFuture<T>> inBucket) {
        if (evicted.holds(replica, pieceId, offset)) {
            return inBucket.get();
        }
        CompletableFuture<T> asked = onDisk.get();
        CompletableFuture<T> result = asked.thenCompose(
                answer -> evicted.holds(replica, pieceId, offset) ? inBucket.get() : completedFuture(answer));
        result.whenComplete((_, _) -> asked.cancel(false));
        return result;
    }

    /** The first batch that ends after the offset and has a timestamp of at least this. */
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(
            String tenant, long pieceId, long offset, long timestamp) {
        return first(
                tenant,
                pieceId,
                BatchQuery.withTimestamp(offset, timestamp),
                from -> replica.firstBatchWithTimestamp(pieceId, from, timestamp));
    }

    /** A group asks this before it reads, so the bucket is left out whenever the epoch can be shown to end among the local messages. */
    public CompletableFuture<EpochEnd> findEpochEnd(String tenant, long pieceId, int epoch) {
        long localStart = replica.localStart(pieceId);
        if (!evicted.holds(replica, pieceId, 0)) {
            return findEpochEnd(tenant, pieceId, epoch, 0);
        }
        return evicted.knownEpochBefore(replica, pieceId, localStart)
                .thenCompose(last -> last.isPresent() ? completedFuture(last) : epochAt(tenant, pieceId, localStart))
                .thenCompose(bound -> findEpochEnd(
                        tenant, pieceId, epoch, bound.orElse(Integer.MAX_VALUE) <= epoch ? localStart : 0));
    }

    /** @param from no earlier message is of a later epoch */
    private CompletableFuture<EpochEnd> findEpochEnd(String tenant, long pieceId, int epoch, long from) {
        long end = replica.state().nextOffset(pieceId);
        // Epochs only rise, so the disk's first batch of a later one is never before where the search has got to.
        return first(
                        tenant,
                        pieceId,
                        BatchQuery.afterEpoch(epoch).from(from),
                        _ -> replica.firstBatchAfterEpoch(pieceId, epoch))
                .thenCompose(later -> {
                    long offset = Math.max(
                            replica.startOffset(pieceId),
                            later.map(BatchInfo::baseOffset).orElse(end));
                    return epochAt(tenant, pieceId, offset - 1)
                            .thenApply(before -> new EpochEnd(Math.min(epoch, before.orElse(epoch)), offset));
                });
    }

    private CompletableFuture<OptionalInt> epochAt(String tenant, long pieceId, long offset) {
        CompletableFuture<OptionalInt> remembered = evicted.holds(replica, pieceId, offset)
                ? evicted.knownEpochBefore(replica, pieceId, offset + 1)
                : completedFuture(OptionalInt.empty());
        return remembered.thenCompose(known -> known.isPresent()
                ? completedFuture(known)
                : first(
                                tenant,
                                pieceId,
                                BatchQuery.after(offset),
                                from -> replica.firstBatchAfter(pieceId, from, Long.MIN_VALUE, 0))
                        .thenApply(batch ->
                                batch.stream().mapToInt(BatchInfo::epoch).findAny()));
    }

    private CompletableFuture<Optional<BatchInfo>> first(String tenant, long pieceId, BatchQuery query, OnDisk search) {
        return evicted.find(
                tenant,
                replica,
                pieceId,
                query,
                null,
                from -> disk.submit(tenant, READ_COST, () -> {
                    BatchInfo found = search.firstFrom(from);
                    // A full disk evicts ahead of its state, which may not list those batches in the bucket yet.
                    if (replica.localStart(pieceId) > Math.max(from, replica.startOffset(pieceId))
                            && !evicted.holds(replica, pieceId, from)) {
                        throw new IOException("this replica has evicted messages that it can't find in the bucket yet");
                    }
                    return Optional.ofNullable(found);
                }));
    }
}
