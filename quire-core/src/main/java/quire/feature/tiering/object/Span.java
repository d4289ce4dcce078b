package quire.feature.tiering.object;

import quire.model.entry.BatchInfo;
import quire.model.entry.BatchView;
import quire.model.entry.CommittedBatch;

/**
 * All that can be asked about consecutive batches of one piece without reading them. Every field but the last rises along a piece.
 *
 * @param bytesBefore all the bytes that the partition ever held before them
 * @param firstMillis journal time
 * @param firstEpoch the leader epoch that is stamped on the first
 * @param maxTimestamp the highest that a producer gave any message
 */
public record Span(
        long baseOffset,
        long endOffset,
        long bytesBefore,
        long bytesAfter,
        long firstMillis,
        long lastMillis,
        int firstEpoch,
        int lastEpoch,
        long maxTimestamp) {

    public static Span of(CommittedBatch batch) {
        return of(BatchView.of(batch).info());
    }

    public static Span of(BatchInfo batch) {
        return new Span(
                batch.baseOffset(),
                batch.baseOffset() + batch.recordCount(),
                batch.bytesBefore(),
                batch.bytesBefore() + batch.sizeBytes(),
                batch.timeMillis(),
                batch.timeMillis(),
                batch.epoch(),
                batch.epoch(),
                batch.maxTimestamp());
    }

    public long sizeBytes() {
        return bytesAfter - bytesBefore;
    }

    public boolean isFollowedBy(Span next) {
        return next.baseOffset == endOffset && next.bytesBefore == bytesAfter;
    }

    /** From the start of this one to the end of a later one. */
    public Span through(Span last) {
        return new Span(
                baseOffset,
                last.endOffset,
                bytesBefore,
                last.bytesAfter,
                firstMillis,
                last.lastMillis,
                firstEpoch,
                last.lastEpoch,
                Math.max(maxTimestamp, last.maxTimestamp));
    }
}
