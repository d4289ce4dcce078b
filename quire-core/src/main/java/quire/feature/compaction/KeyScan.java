package quire.feature.compaction;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.TimeMarks;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.spi.BatchFormat;

/** A pass's first half. It goes through the uncleaned messages to learn their keys, and so decides where the pass ends. */
final class KeyScan {
    /** Into so many steps of time the messages are sorted, before the marks thin them out. */
    private static final int TIME_STEPS = 32;

    private final PieceSnapshot partition;
    private final long limitOffset;
    private final long laggingFromMillis;
    private final BatchFormat format;
    private final LatestOffsets latest;
    private final long stepMillis;

    private long endOffset;
    private long unscannedFrom = Long.MAX_VALUE;
    private TimeMarks written;
    private long lastMillis;
    private long stepStartMillis;

    /** The first batch that was read of the latest piece. */
    private @Nullable CommittedBatch firstOfLatestPiece;

    /** The same for the piece that {@link #stop} is in. */
    private @Nullable CommittedBatch firstOfPiece;

    /** The first batch that reaches beyond {@link #endOffset}, if it has read one. */
    private @Nullable CommittedBatch stop;

    private boolean hasStopped;
    private boolean hasMetYoungBatch;

    KeyScan(PieceSnapshot partition, long limitOffset, long minLagMillis, BatchFormat format, LatestOffsets latest) {
        this.partition = partition;
        this.limitOffset = limitOffset;
        this.laggingFromMillis = partition.nowMillis() - minLagMillis;
        this.format = format;
        this.latest = latest;
        this.endOffset = partition.piece().cleanedEnd();
        this.written = partition.cleaning().written().from(partition.firstOffset());
        this.lastMillis = partition.nowMillis();
        this.stepStartMillis = partition.oldestDirtyMillis();
        this.stepMillis = (partition.nowMillis() - stepStartMillis) / TIME_STEPS;
    }

    boolean hasStopped() {
        return hasStopped;
    }

    boolean hasMetYoungBatch() {
        return hasMetYoungBatch;
    }

    /** Just after a marker, or a message that wasn't aborted. */
    long endOffset() {
        return endOffset;
    }

    /** @param from the first batch may begin earlier */
    void add(List<CommittedBatch> batches, long from, Aborts aborts) {
        for (CommittedBatch batch : batches) {
            if (firstOfLatestPiece == null || firstOfLatestPiece.partitionId() != batch.partitionId()) {
                firstOfLatestPiece = batch;
            }
            long endBefore = endOffset;
            // The limit was found in the local index, which knows nothing of young batches that are only in the bucket.
            hasMetYoungBatch = partition.writtenBy(batch) >= laggingFromMillis;
            hasStopped = unscannedFrom < endOffset
                    || batch.endOffset() > limitOffset
                    || hasMetYoungBatch
                    || (!aborts.cover(batch.bytes()) && !addKeys(batch, from));
            if (endOffset >= batch.endOffset()) {
                stop = null;
            } else if (stop == null || endOffset > endBefore) {
                stop = batch;
                firstOfPiece = firstOfLatestPiece;
            }
            if (hasStopped) {
                return;
            }
        }
    }

    private boolean addKeys(CommittedBatch batch, long from) {
        long millis = partition.writtenBy(batch);
        if (millis - stepStartMillis > stepMillis && endOffset > partition.dirtyOffset()) {
            written = written();
            stepStartMillis = millis;
        }
        lastMillis = millis;
        if (batch.bytes().isMarker()) {
            endOffset = batch.endOffset();
            return true;
        }
        try (BatchFormat.Records records = format.open(batch.bytes())) {
            boolean hasMetHugeOne = false;
            while (records.next()) {
                hasMetHugeOne |= isHuge(records);
                if (records.offset() >= from) {
                    if (records.key() instanceof BatchFormat.KeyDigest key && !latest.put(key, records.offset())) {
                        return tryTakeWhole(batch, records, hasMetHugeOne);
                    }
                    endOffset = records.offset() + 1;
                }
            }
        }
        return true;
    }

    /**
     * For the first key that there is no room for. If its batch may be indivisible, the pass ends after that batch instead. The scan then stops
     * only at the next one, since {@link #trims} needs to know it.
     */
    private boolean tryTakeWhole(CommittedBatch batch, BatchFormat.Records records, boolean hasMetHugeOne) {
        long offset = records.offset();
        boolean takesWhole = offset > batch.bytes().baseOffset() && (hasMetHugeOne || hasHugeOneLeft(records));
        if (takesWhole) {
            unscannedFrom = offset;
            endOffset = batch.endOffset();
        }
        return takesWhole;
    }

    /** It may fit in no batch but the one that its producer compressed. */
    private static boolean isHuge(BatchFormat.Records record) {
        return record.sizeBytes() > BatchBytes.MAX_BYTES - BatchBytes.MAX_BYTES / 8;
    }

    private static boolean hasHugeOneLeft(BatchFormat.Records records) {
        while (records.next()) {
            if (isHuge(records)) {
                return true;
            }
        }
        return false;
    }

    /** There was no room for the keys from here to {@link #endOffset}, but their batch may have to stay whole. Usually the greatest long. */
    long unscannedFrom() {
        return unscannedFrom;
    }

    TimeMarks written() {
        return written.with(endOffset, lastMillis);
    }

    /** Of the open piece, if the pass ends within it. */
    List<Payload.Trim> trims() {
        if (endOffset <= partition.own().startOffset()) {
            return List.of();
        }
        return List.of(
                stop == null
                        ? partition.all()
                        : new Payload.Trim(
                                partition.pieceId(),
                                endOffset,
                                stop.bytesBefore(),
                                stop.timeMillis(),
                                stop.bytes().leaderEpoch()));
    }

    /** Of an earlier piece, if the pass ends within that. */
    List<SealedPiece> remainders() {
        for (SealedPiece row : partition.piece().history()) {
            if (stop != null && firstOfPiece != null && row.startOffset() < endOffset && endOffset < row.endOffset()) {
                if (firstOfPiece.bytes().baseOffset() > row.startOffset()) {
                    throw new CleaningPass.Abandoned("a trim has left the size of its last piece unknown");
                }
                long bytesLeft = row.retainedBytes() - (stop.bytesBefore() - firstOfPiece.bytesBefore());
                return List.of(row.cutAt(
                        endOffset, bytesLeft, row.oldestMillis(), stop.bytes().leaderEpoch()));
            }
        }
        return List.of();
    }
}
