package quire.feature.compaction;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.PieceIds;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Marker;
import quire.model.entry.Payload;
import quire.spi.BatchFormat;
import quire.spi.BatchFormat.Records;

/**
 * A pass's second half. It packs the surviving records into the entries of cleaned copies.
 *
 * <pre>
 * written   [0 1 2] [3 4 5] [6 7 8] [9 10 11]
 * cleaned   [0 ..... 3 ....... 7]   [8 ...... 11]     only 3, 7 and 11 are present
 * </pre>
 *
 * <p>Each batch starts where the one before ended, so storage sees no gap. Each ends on a record, since clients stall on a reply
 * that has none at or after their offset. Where survivors lie further apart than a batch can span, another copy begins.
 */
final class CopyWriter {
    private final long partitionId;

    /** The record just before it always survives, so that the copies reach the uncleaned messages. */
    private final long endOffset;

    private final Survivors survivors;
    private final BatchFormat format;
    private final int batchBytes;
    private final Iterator<Integer> freeNumbers;
    private final List<Payload.CopyRange> copies = new ArrayList<>();

    /** Where the batch that is being built starts, or the next one would. */
    private long baseOffset;

    private BatchFormat.@Nullable Builder building;

    CopyWriter(
            long partitionId,
            long startOffset,
            long endOffset,
            Survivors survivors,
            BatchFormat format,
            int batchBytes,
            List<Integer> freeNumbers) {
        this.partitionId = partitionId;
        this.baseOffset = startOffset;
        this.endOffset = endOffset;
        this.survivors = survivors;
        this.format = format;
        this.batchBytes = batchBytes;
        this.freeNumbers = freeNumbers.iterator();
    }

    List<Payload.CopyRange> copies() {
        return List.copyOf(copies);
    }

    /** The entries for the next batches' survivors from an offset on. */
    List<Payload> pack(List<CommittedBatch> batches, long from, Aborts aborts) {
        List<Payload> entries = new ArrayList<>();
        try {
            for (CommittedBatch batch : batches) {
                BatchBytes bytes = batch.bytes();
                if (bytes.isMarker() && bytes.endOffset() == endOffset) {
                    endWith(bytes, entries);
                } else if (!bytes.isMarker() && !aborts.cover(bytes)) {
                    addSurvivors(bytes, from, entries);
                }
            }
            finishBatch(entries);
            return entries;
        } finally {
            if (building != null) {
                building.close();
            }
        }
    }

    private void addSurvivors(BatchBytes batch, long from, List<Payload> entries) {
        try (Records records = format.open(batch)) {
            while (records.next() && records.offset() < endOffset) {
                if (records.offset() >= from && (records.offset() == endOffset - 1 || survivors.include(records))) {
                    add(records, entries);
                }
            }
        }
    }

    /** No other marker survives. */
    private void endWith(BatchBytes marker, List<Payload> entries) {
        finishBatch(entries);
        long offset = marker.endOffset() - 1;
        openCopyIfNeeded(offset, entries);
        BatchBytes batch = Marker.in(marker).toBatchAfter((int) (offset - baseOffset));
        batch.stamp(baseOffset, marker.leaderEpoch());
        append(batch, entries);
    }

    private void add(Records record, List<Payload> entries) {
        if (building != null
                && (building.sizeBytes() + record.sizeBytes() > batchBytes
                        || !building.accepts(record)
                        || isOutOfReach(record.offset()))) {
            finishBatch(entries);
        }
        if (building == null) {
            openCopyIfNeeded(record.offset(), entries);
            building = record.beginBatch(baseOffset);
        }
        building.add(record);
    }

    private void openCopyIfNeeded(long offset, List<Payload> entries) {
        if (copies.isEmpty() || isOutOfReach(offset)) {
            openCopy(isOutOfReach(offset) ? offset : baseOffset, entries);
        }
    }

    private boolean isOutOfReach(long offset) {
        return offset - baseOffset >= Integer.MAX_VALUE;
    }

    private void openCopy(long startOffset, List<Payload> entries) {
        if (!freeNumbers.hasNext()) {
            throw new IllegalStateException(
                    "its messages lie in too many stretches that are billions of offsets apart");
        }
        int number = freeNumbers.next();
        baseOffset = startOffset;
        copies.add(new Payload.CopyRange(number, startOffset, startOffset));
        entries.add(new Payload.OpenCopy(partitionId, number, startOffset));
    }

    private void finishBatch(List<Payload> entries) {
        if (building instanceof BatchFormat.Builder full) {
            building = null;
            try (full) {
                append(full.build(), entries);
            }
        }
    }

    private void append(BatchBytes batch, List<Payload> entries) {
        Payload.CopyRange copy = copies.removeLast();
        baseOffset += batch.recordCount();
        copies.add(new Payload.CopyRange(copy.number(), copy.startOffset(), baseOffset));
        entries.add(new Payload.Batch(PieceIds.of(partitionId, copy.number()), batch));
    }
}
