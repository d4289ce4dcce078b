package quire.broker.admission;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import quire.model.Batches;
import quire.model.CommittedBatch;

/**
 * Finds the original of a repeated batch that is older than the five which its producer's history holds.
 *
 * <p>Five are not always enough. A Java producer that learns of a new leader sends it fresh batches while five are still
 * waiting at the old one, and repeats those only later. If they had committed and are then refused, it retries them
 * until its delivery timeout, and writes nothing else to the partition.
 */
final class DuplicateBatchSearch {
    private static final int READ_BYTES = 256 << 10;
    private static final int MAX_SEARCH_BYTES = 64 << 20;
    private static final int FIRST_STEP_BACK = 16;

    private final byte[] repeat;
    private final long startOffset;
    private final Reader reader;
    private long bytesRead;

    /** Committed batches, from the one that holds the offset; none if it isn't retained or committed. */
    interface Reader {
        CompletableFuture<List<CommittedBatch>> read(long offset, int maxBytes);
    }

    DuplicateBatchSearch(byte[] repeat, long startOffset, Reader reader) {
        this.repeat = repeat;
        this.startOffset = startOffset;
        this.reader = reader;
    }

    /** @param latestOffset where the original is if nobody else wrote to the partition; other writers make it earlier */
    CompletableFuture<OptionalLong> backFrom(long latestOffset) {
        return searchBack(latestOffset + 1, FIRST_STEP_BACK);
    }

    long bytesRead() {
        return bytesRead;
    }

    /** The log reads only forwards, so this takes ever longer steps back and reads each stretch. */
    private CompletableFuture<OptionalLong> searchBack(long end, long step) {
        if (end <= startOffset || bytesRead >= MAX_SEARCH_BYTES) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
        }
        long from = Math.max(startOffset, end - step);
        return scan(from, end)
                .thenCompose(found ->
                        found.isPresent() ? CompletableFuture.completedFuture(found) : searchBack(from, 2 * step));
    }

    private CompletableFuture<OptionalLong> scan(long from, long end) {
        return reader.read(from, READ_BYTES).thenCompose(batches -> {
            batches.forEach(batch -> bytesRead += batch.bytes().length);
            for (CommittedBatch batch : batches) {
                if (isOriginal(batch.bytes())) {
                    return CompletableFuture.completedFuture(OptionalLong.of(Batches.baseOffset(batch.bytes())));
                }
            }
            return batches.isEmpty() || batches.getLast().endOffset() >= end || bytesRead >= MAX_SEARCH_BYTES
                    ? CompletableFuture.completedFuture(OptionalLong.empty())
                    : scan(batches.getLast().endOffset(), end);
        });
    }

    private boolean isOriginal(byte[] batch) {
        return Batches.producerId(batch) == Batches.producerId(repeat)
                && Batches.producerEpoch(batch) == Batches.producerEpoch(repeat)
                && Batches.baseSequence(batch) == Batches.baseSequence(repeat)
                && Batches.recordCount(batch) == Batches.recordCount(repeat);
    }
}
