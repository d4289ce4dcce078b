package quire.kafka;

import static java.util.Objects.requireNonNull;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.broker.LedJournal;
import quire.model.Outcome;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** One epoch's view of the logs that an {@link InMemoryBroker} keeps. */
record InMemoryJournal(InMemoryBroker broker, int epoch) implements LedJournal {

    /** A partition. Only the engine thread writes it. */
    static final class Log {
        final ConcurrentNavigableMap<Long, CommittedBatch> byEndOffset = new ConcurrentSkipListMap<>();
        volatile long startOffset;
        volatile long nextOffset;
        volatile long cleanedEnd;
        volatile long stableOffset = Long.MAX_VALUE;
        volatile long maxTimestampEver = Long.MIN_VALUE;
        /** Makes its reads take the path that a backlog takes. */
        volatile boolean isOnDisk;
        /** Its reads from disk wait for this, as those of an old piece wait for another node. */
        volatile CompletableFuture<Boolean> turn = CompletableFuture.completedFuture(true);

        /** Its fetches wait for this, as for a download from the bucket. */
        volatile @Nullable CompletableFuture<Boolean> download;

        long append(long partitionId, byte[] bytes, int epoch) {
            long baseOffset = nextOffset;
            new BatchBytes(bytes).stamp(baseOffset, epoch);
            CommittedBatch batch =
                    new CommittedBatch(partitionId, System.currentTimeMillis(), 0, new BatchBytes(bytes));
            byEndOffset.put(batch.endOffset(), batch);
            maxTimestampEver = Math.max(maxTimestampEver, batch.bytes().maxTimestamp());
            nextOffset = batch.endOffset();
            return baseOffset;
        }

        /** Puts a cleaned copy in place of the first offsets, and leaves whole the batch within which it ends. */
        void swapIn(MemoryRecords copy) {
            CommittedBatch cut = byEndOffset.firstEntry().getValue();
            var bytes = new BatchBytes(Utils.toArray(copy.buffer()));
            bytes.stamp(0, cut.bytes().leaderEpoch());
            byEndOffset.put(bytes.endOffset(), new CommittedBatch(cut.partitionId(), cut.timeMillis(), 0, bytes));
            cleanedEnd = bytes.endOffset();
        }

        List<CommittedBatch> from(long offset, int maxBytes) {
            List<CommittedBatch> batches = new ArrayList<>();
            long bytes = 0;
            for (CommittedBatch batch : byEndOffset.tailMap(offset, false).values()) {
                bytes += batch.bytes().length();
                boolean isOfNextPiece = offset < cleanedEnd && batch.endOffset() > cleanedEnd;
                if (offset < startOffset || isOfNextPiece || (bytes > maxBytes && !batches.isEmpty())) {
                    break;
                }
                batches.add(batch);
            }
            return batches;
        }
    }

    @Override
    public boolean serves(Route route) {
        return !broker.unfinishedMoves.contains(route);
    }

    @Override
    public long nowMillis() {
        return broker.journalMillis();
    }

    @Override
    public long startOffset(long partitionId) {
        return broker.log(partitionId).startOffset;
    }

    @Override
    public int startEpoch(long partitionId) {
        var first = broker.log(partitionId).byEndOffset.firstEntry();
        return first == null ? epoch : first.getValue().bytes().leaderEpoch();
    }

    @Override
    public long nextOffset(long partitionId) {
        return broker.log(partitionId).nextOffset;
    }

    @Override
    public long cleanedEnd(long partitionId) {
        return broker.log(partitionId).cleanedEnd;
    }

    @Override
    public long stableOffset(long partitionId) {
        return Math.min(broker.log(partitionId).stableOffset, nextOffset(partitionId));
    }

    @Override
    public long timestampCeiling(long partitionId) {
        return broker.log(partitionId).maxTimestampEver;
    }

    @Override
    public long retainedBytes(long partitionId) {
        boolean isAwaited = broker.unfinishedMoves.stream().anyMatch(route -> route.pieceId() == partitionId);
        return isAwaited
                ? 0
                : sizeOf(List.copyOf(broker.log(partitionId).byEndOffset.values()));
    }

    @Override
    public List<SealedPiece> history(long pieceId) {
        return List.of();
    }

    @Override
    public boolean isOutOfSpace() {
        return broker.outOfSpace;
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return broker.confirmedByEpoch
                .getOrDefault(epoch, broker.confirmed)
                .thenCompose(answer -> broker.ask(() -> answer));
    }

    @Override
    public @Nullable ByteBuffer readFresh(
            long partitionId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        List<CommittedBatch> batches = broker.log(partitionId).from(offset, maxBytes);
        if (!isFresh(partitionId, offset) || batches.isEmpty()) {
            return null;
        }
        ByteBuffer buffer = allocator.apply(sizeOf(batches));
        batches.forEach(batch -> buffer.put(batch.bytes().array()));
        return buffer.flip();
    }

    @Override
    public boolean isFresh(long partitionId, long offset) {
        return !broker.readsFromDisk && !broker.log(partitionId).isOnDisk;
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(Topic topic, Route route, long offset, int maxBytes) {
        broker.diskReads.incrementAndGet();
        if (broker.damaged) {
            return CompletableFuture.failedFuture(new IllegalStateException("bad checksum"));
        }
        Log log = broker.log(route.pieceId());
        CompletableFuture<List<CommittedBatch>> read = broker.diskTurn
                .thenCompose(_ -> log.turn)
                .thenCompose(_ -> broker.ask(() -> {
                    List<CommittedBatch> batches = log.from(offset, maxBytes);
                    broker.readResults.add(new WeakReference<>(batches));
                    return batches;
                }));
        read.whenComplete((_, _) -> broker.cancelledReads.addAndGet(read.isCancelled() ? 1 : 0));
        return read;
    }

    @Override
    public boolean mayNeedBucket(long partitionId, long offset) {
        return broker.log(partitionId).download != null;
    }

    @Override
    public boolean arePreparedReadsMoving() {
        return broker.arePreparedReadsMoving;
    }

    @Override
    public @Nullable Runnable prepareRead(Topic topic, Route route, long offset, int maxBytes, Runnable onReady) {
        CompletableFuture<Boolean> download = requireNonNull(broker.log(route.pieceId()).download);
        if (download.isDone()) {
            return null;
        }
        var wait = download.thenRun(onReady);
        return () -> wait.cancel(false);
    }

    @Override
    public boolean isReadUrgent(long partitionId, long offset) {
        return broker.urgentReads;
    }

    @Override
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(Topic topic, Route route, long offset, long timestamp) {
        Log log = broker.log(route.pieceId());
        return broker.ask(() -> log.byEndOffset.tailMap(Math.max(offset, log.startOffset), false).values().stream()
                .map(CommittedBatch::bytes)
                .map(BatchBytes::array)
                .filter(bytes -> new BatchBytes(bytes).maxTimestamp() >= timestamp)
                .findFirst()
                .map(bytes -> new BatchInfo(
                        new BatchBytes(bytes).baseOffset(),
                        new BatchBytes(bytes).recordCount(),
                        bytes.length,
                        new BatchBytes(bytes).maxTimestamp(),
                        0,
                        0,
                        new BatchBytes(bytes).leaderEpoch())));
    }

    @Override
    public CompletableFuture<EpochEnd> findEpochEnd(Topic topic, Route route, int asked) {
        Log log = broker.log(route.pieceId());
        return broker.ask(() -> {
            var end = new EpochEnd(asked, log.startOffset);
            for (CommittedBatch batch : log.byEndOffset.values()) {
                int stamped = batch.bytes().leaderEpoch();
                end = stamped <= asked ? new EpochEnd(asked == epoch ? epoch : stamped, batch.endOffset()) : end;
            }
            return end;
        });
    }

    @Override
    public CompletableFuture<Outcome> trim(Topic topic, Route route, long startOffset) {
        return broker.ask(() -> {
            Log log = broker.log(route.pieceId());
            log.startOffset = Math.max(log.startOffset, startOffset);
            log.byEndOffset.headMap(startOffset, true).clear();
            return Outcome.OK;
        });
    }

    private static int sizeOf(List<CommittedBatch> batches) {
        return batches.stream().mapToInt(batch -> batch.bytes().length()).sum();
    }
}
