package quire.feature.compaction;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.TimeMarks;
import quire.model.entry.Aborts;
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
            hasStopped = batch.endOffset() > limitOffset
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
            while (records.next()) {
                if (records.offset() >= from) {
                    if (records.key() instanceof BatchFormat.KeyDigest key && !latest.put(key, records.offset())) {
                        return false;
                    }
                    endOffset = records.offset() + 1;
                }
            }
        }
        return true;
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
