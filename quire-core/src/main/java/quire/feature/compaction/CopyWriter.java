package quire.feature.compaction;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.PieceIds;
import quire.model.StepFailedException;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Marker;
import quire.model.entry.Payload;
import quire.spi.BatchFormat;
import quire.spi.BatchFormat.Records;
import quire.spi.CleanerHost;

/**
 * A pass's second half. It packs the surviving records into the entries of cleaned copies.
 *
 * <pre>
 * written   [0 1 2] [3 4 5] [6 7 8] [9 10 11]
 * cleaned   [0 ..... 3 ....... 7]   [8 ...... 11]     only 3, 7 and 11 are present
 * </pre>
 *
 * <p>Each batch starts where the one before ended, so storage sees no gap. Each ends on a record, since clients stall on a reply
 * that has none at or after their offset. Where survivors lie further apart than a batch can span, another copy begins, as it does once one is large. A batch with a
 * survivor that is too large to be encoded anew is kept as it is, and a marker of no producer spans the offsets before it.
 */
final class CopyWriter {
    /** The most that a record takes besides its key, value and headers. */
    private static final int RECORD_OVERHEAD_BYTES = 21;

    private static final int NUMBERS_KEPT_FOR_LEAPS = 48;

    private static final Marker FILLER = new Marker(-1, -1, true);

    private final long partitionId;

    /** The record just before it always survives, so that the copies reach the uncleaned messages. */
    private final long endOffset;

    private final Survivors survivors;
    private final BatchFormat format;
    private final int maxBytes;

    /** Several sources' survivors share a batch up to this size before compression, which may also make them a little larger. */
    private final int sharedBytes;

    private final Queue<Integer> freeNumbers;
    private final long bytesPerCopy;
    private final List<Payload.CopyRange> copies = new ArrayList<>();

    /** Where the batch that is being built starts, or the next one would. */
    private long baseOffset;

    private long bytesInLastCopy;

    private BatchFormat.@Nullable Builder building;

    CopyWriter(
            long partitionId,
            long startOffset,
            long endOffset,
            Survivors survivors,
            CleanerHost host,
            int maxBytes,
            List<Integer> freeNumbers,
            long bytesPerCopy) {
        this.bytesPerCopy = bytesPerCopy;
        this.partitionId = partitionId;
        this.baseOffset = startOffset;
        this.endOffset = endOffset;
        this.survivors = survivors;
        this.format = host.format();
        this.maxBytes = maxBytes;
        this.sharedBytes = Math.min(host.stepBytes(), maxBytes - maxBytes / 32 - 2 * BatchBytes.HEADER_BYTES);
        this.freeNumbers = new ArrayDeque<>(freeNumbers);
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
                    // No other marker survives.
                    addMarker(Marker.in(bytes), endOffset - 1, bytes.leaderEpoch(), entries);
                } else if (!bytes.isMarker() && !aborts.cover(bytes)) {
                    addSurvivors(bytes, from, entries);
                } else if (!bytes.isMarker()) {
                    survivors.noteAborted(Math.max(from, bytes.baseOffset()), Math.min(endOffset, bytes.endOffset()));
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

    private void addSurvivors(BatchBytes source, long from, List<Payload> entries) {
        // By place in the batch, since a cleaned one may span billions of offsets.
        var kept = new BitSet();
        long bytes = 0;
        long firstOffset = -1;
        long lastOffset = -1;
        try (Records records = format.open(source)) {
            for (int index = 0; records.next() && records.offset() < endOffset; index++) {
                if (records.offset() >= from
                        && (records.offset() == endOffset - 1
                                ? survivors.includeLast(records)
                                : survivors.include(records))) {
                    firstOffset = kept.isEmpty() ? records.offset() : firstOffset;
                    lastOffset = records.offset();
                    bytes += RECORD_OVERHEAD_BYTES + records.sizeBytes();
                    kept.set(index);
                }
            }
        }
        if (kept.isEmpty()) {
            return;
        }
        if (building != null && (building.sizeBytes() + bytes > sharedBytes || isOutOfReach(lastOffset))) {
            finishBatch(entries);
        }
        leapIfOutOfReach(firstOffset, lastOffset);
        if (bytes <= sharedBytes) {
            addToShared(source, kept, entries);
        } else if (encodeApart(source, kept, 0, kept.length(), baseOffset) instanceof List<BatchBytes> parts) {
            parts.forEach(part -> append(part, entries));
        } else {
            addWhole(source, kept, entries);
        }
    }

    private void addToShared(BatchBytes source, BitSet kept, List<Payload> entries) {
        try (Records records = format.open(source)) {
            if (building != null && !building.accepts(records)) {
                finishBatch(entries);
            }
            for (int index = 0; index < kept.length() && records.next(); index++) {
                if (kept.get(index)) {
                    building = building == null ? records.beginBatch(baseOffset) : building;
                    building.add(records);
                }
            }
        }
    }

    /** They are divided only as far as they must be, since records that were compressed together may be far larger apart. Null if one is too large alone. */
    private @Nullable List<BatchBytes> encodeApart(BatchBytes source, BitSet kept, int from, int to, long base) {
        int first = kept.nextSetBit(from);
        int last = kept.previousSetBit(to - 1);
        IntPredicate wanted = index -> index >= first && index <= last && kept.get(index);
        BatchBytes batch = format.select(source, wanted, base, Math.max(maxBytes, source.length()));
        if (batch == null && first == last) {
            batch = format.select(source, wanted, base, BatchBytes.MAX_BYTES);
        }
        if (batch != null) {
            return List.of(batch);
        }
        int middle = first + (last - first + 1) / 2;
        return first < last
                        && encodeApart(source, kept, first, middle, base) instanceof List<BatchBytes> head
                        && encodeApart(source, kept, middle, to, head.getLast().endOffset())
                                instanceof List<BatchBytes> tail
                ? Stream.concat(head.stream(), tail.stream()).toList()
                : null;
    }

    /** Unchanged, it takes no more room than it did. */
    private void addWhole(BatchBytes source, BitSet kept, List<Payload> entries) {
        boolean overlaps = source.endOffset() > endOffset
                || (!copies.isEmpty() && source.baseOffset() < copies.getLast().endOffset());
        if (overlaps) {
            throw new StepFailedException("compressed anew, a message of the batch at offset %d is too large to store"
                    .formatted(source.baseOffset()));
        }
        leaveOthersOver(source, kept);
        if (source.baseOffset() > baseOffset) {
            addMarker(FILLER, source.baseOffset() - 1, source.leaderEpoch(), entries);
        }
        baseOffset = source.baseOffset();
        append(
                Objects.requireNonNull(
                        format.select(source, _ -> true, baseOffset, Math.max(BatchBytes.MAX_BYTES, source.length()))),
                entries);
    }

    private void leaveOthersOver(BatchBytes source, BitSet kept) {
        try (Records records = format.open(source)) {
            for (int index = 0; records.next(); index++) {
                if (!kept.get(index)) {
                    survivors.leaveOver(records);
                }
            }
        }
    }

    private void addMarker(Marker marker, long offset, int leaderEpoch, List<Payload> entries) {
        finishBatch(entries);
        leapIfOutOfReach(offset, offset);
        BatchBytes batch = marker.toBatchAfter((int) (offset - baseOffset));
        batch.stamp(baseOffset, leaderEpoch);
        append(batch, entries);
    }

    private void leapIfOutOfReach(long firstOffset, long lastOffset) {
        if (isOutOfReach(lastOffset)) {
            baseOffset = firstOffset;
        }
    }

    private boolean isOutOfReach(long offset) {
        return offset - baseOffset >= Integer.MAX_VALUE;
    }

    private void openCopy(long startOffset, List<Payload> entries) {
        if (freeNumbers.isEmpty()) {
            throw new StepFailedException("its messages lie in too many stretches that are billions of offsets apart");
        }
        int number = freeNumbers.remove();
        bytesInLastCopy = 0;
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
        if (copies.isEmpty()
                || copies.getLast().endOffset() < baseOffset
                || (bytesInLastCopy >= bytesPerCopy && freeNumbers.size() > NUMBERS_KEPT_FOR_LEAPS)) {
            openCopy(baseOffset, entries);
        }
        bytesInLastCopy += batch.length();
        Payload.CopyRange copy = copies.removeLast();
        baseOffset += batch.recordCount();
        copies.add(new Payload.CopyRange(copy.number(), copy.startOffset(), baseOffset));
        entries.add(new Payload.Batch(PieceIds.of(partitionId, copy.number()), batch));
    }
}
