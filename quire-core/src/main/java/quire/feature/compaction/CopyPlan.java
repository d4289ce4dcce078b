package quire.feature.compaction;

import java.util.List;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.spi.BatchFormat;

/**
 * Finds how far a copy can reach on disks that are short of space, before any of it is written. A pass that ends there still knows the later
 * keys. So it removes all that they supersede, and the next pass has that much more room.
 */
final class CopyPlan {
    private final Survivors survivors;
    private final BatchFormat format;
    private final long maxBytes;
    private final long limitOffset;
    private double bytes;
    private double allBytes;
    private double bytesIfEnded;
    private long farthestOffset;
    private long endOffset;
    private boolean removesBeyondEnd;

    CopyPlan(Survivors survivors, BatchFormat format, long allowedBytes, long limitOffset) {
        this.limitOffset = limitOffset;
        this.survivors = survivors;
        this.format = format;
        // It only estimates.
        this.maxBytes = allowedBytes - allowedBytes / 8;
    }

    boolean isFull() {
        return bytes > maxBytes;
    }

    /** The earliest end that removes as much as there is room for. Copying further would take room, and free none. */
    long endOffset() {
        return endOffset;
    }

    /** The latest end that there is room for. */
    long farthestOffset() {
        return farthestOffset;
    }

    long maxBytes() {
        return maxBytes;
    }

    /** Of the records that it has been given. */
    long allBytes() {
        return (long) allBytes;
    }

    /** Of a copy that ends with the last of those. */
    long keptBytes() {
        return (long) bytesIfEnded;
    }

    /** @param from the first batch may begin earlier */
    void add(List<CommittedBatch> batches, long from, Aborts aborts) {
        for (CommittedBatch batch : batches) {
            if (batch.bytes().baseOffset() >= limitOffset) {
                return;
            }
            if (aborts.cover(batch.bytes())) {
                removesBeyondEnd = true;
            } else if (!isFull() && !batch.bytes().isMarker()) {
                add(batch.bytes(), from);
            }
        }
    }

    /** Each record is taken to be compressed as well as its batch. */
    private void add(BatchBytes batch, long from) {
        long all = 1;
        long kept = 0;
        long keptIfLast = 0;
        try (BatchFormat.Records records = format.open(batch)) {
            while (records.next()) {
                all += records.sizeBytes();
                keptIfLast = kept + records.sizeBytes();
                if (records.offset() >= from && survivors.isLikelyToInclude(records)) {
                    kept = keptIfLast;
                } else {
                    removesBeyondEnd = true;
                }
            }
        }
        double ratio = (double) (batch.length() - BatchBytes.HEADER_BYTES) / all;
        bytesIfEnded = bytes + keptIfLast * ratio;
        if (bytesIfEnded <= maxBytes) {
            farthestOffset = Math.min(limitOffset, batch.endOffset());
            endOffset = removesBeyondEnd ? batch.endOffset() : endOffset;
            removesBeyondEnd = false;
        }
        allBytes += all * ratio;
        bytes += kept * ratio;
    }
}
