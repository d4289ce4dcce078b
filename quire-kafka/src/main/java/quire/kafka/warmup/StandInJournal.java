package quire.kafka.warmup;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.broker.LedJournal;
import quire.model.Outcome;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Keeps only each partition's latest batch, which is all that a consumer who keeps up asks for. */
final class StandInJournal implements LedJournal {
    private final Map<Long, BatchBytes> latest = new ConcurrentHashMap<>();

    /** Returns the batch's base offset. */
    long append(long partitionId, BatchBytes batch) {
        long baseOffset = nextOffset(partitionId);
        batch.stamp(baseOffset, epoch());
        latest.put(partitionId, batch);
        return baseOffset;
    }

    void clear() {
        latest.clear();
    }

    @Override
    public int epoch() {
        return 1;
    }

    @Override
    public boolean serves(Route route) {
        return true;
    }

    @Override
    public long nowMillis() {
        return 0;
    }

    @Override
    public long startOffset(long partitionId) {
        return latest.get(partitionId) instanceof BatchBytes batch ? batch.baseOffset() : 0;
    }

    @Override
    public int startEpoch(long partitionId) {
        return epoch();
    }

    @Override
    public long nextOffset(long partitionId) {
        return latest.get(partitionId) instanceof BatchBytes batch ? batch.baseOffset() + batch.recordCount() : 0;
    }

    @Override
    public long timestampCeiling(long partitionId) {
        return Long.MAX_VALUE;
    }

    @Override
    public long retainedBytes(long partitionId) {
        return latest.get(partitionId) instanceof BatchBytes batch ? batch.length() : 0;
    }

    @Override
    public @Nullable ByteBuffer readFresh(
            long partitionId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        return latest.get(partitionId) instanceof BatchBytes batch
                ? allocator.apply(batch.length()).put(batch.array()).flip()
                : null;
    }

    @Override
    public boolean isFresh(long partitionId, long offset) {
        return latest.containsKey(partitionId);
    }

    @Override
    public List<SealedPiece> history(long pieceId) {
        return List.of();
    }

    @Override
    public boolean isOutOfSpace() {
        return false;
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return WatchedFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(Topic topic, Route route, long offset, int maxBytes) {
        return WatchedFuture.completedFuture(List.of());
    }

    @Override
    public boolean isReadUrgent(long partitionId, long offset) {
        return false;
    }

    @Override
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(Topic topic, Route route, long offset, long timestamp) {
        return WatchedFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<EpochEnd> findEpochEnd(Topic topic, Route route, int epoch) {
        return WatchedFuture.completedFuture(new EpochEnd(epoch, nextOffset(route.pieceId())));
    }

    @Override
    public CompletableFuture<Outcome> trim(Topic topic, Route route, long startOffset) {
        return WatchedFuture.completedFuture(Outcome.UNAVAILABLE);
    }
}
