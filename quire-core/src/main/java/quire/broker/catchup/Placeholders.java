package quire.broker.catchup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Marker;
import quire.spi.ReplicaView;

/**
 * Batches without messages, to take the place of damaged ones. Each is a marker of no producer, which every reader passes over.
 *
 * @param mayReplaceAMarker whether one of the damaged batches may have ended a transaction
 */
record Placeholders(List<CommittedBatch> batches, boolean mayReplaceAMarker) {
    private static final Marker OF_NOBODY = new Marker(-1, -1, true);
    private static final int MARKER_BYTES = OF_NOBODY.toBatch().length();

    /**
     * The index prefers a newer batch only to one with the same end, so each batch that it knows gets its own. Blocks on the disk.
     *
     * @param afterLast stands for the batch that would follow the piece's last
     */
    static Placeholders of(ReplicaView replica, OffsetRange damaged, BatchInfo afterLast) throws IOException {
        long id = damaged.partitionId();
        List<CommittedBatch> batches = new ArrayList<>();
        boolean mayReplaceAMarker = false;
        for (long offset = damaged.from(); offset < damaged.to(); ) {
            BatchInfo known = indexed(replica, id, offset);
            BatchInfo lost =
                    known != null ? known : hole(replica, new OffsetRange(id, offset, damaged.to()), afterLast);
            mayReplaceAMarker |= known == null || (lost.recordCount() == 1 && lost.sizeBytes() == MARKER_BYTES);
            BatchBytes bytes = OF_NOBODY.toBatchAfter(lost.recordCount() - 1);
            bytes.stamp(lost.baseOffset(), lost.epoch());
            // It ends at the same count of bytes, from which the next batch and the next upload go on.
            long bytesBefore = lost.bytesBefore() + lost.sizeBytes() - bytes.length();
            batches.add(new CommittedBatch(id, lost.timeMillis(), bytesBefore, bytes));
            offset = bytes.endOffset();
        }
        return new Placeholders(batches, mayReplaceAMarker);
    }

    /** Offsets that the index has lost too, as one batch, by their neighbours. It fails unless they are a whole hole. */
    private static BatchInfo hole(ReplicaView replica, OffsetRange range, BatchInfo afterLast) throws IOException {
        long id = range.partitionId();
        BatchInfo next = range.to() == afterLast.baseOffset() ? afterLast : indexed(replica, id, range.to());
        BatchInfo like = range.from() == replica.localStart(id) ? next : indexed(replica, id, range.from() - 1);
        if (next == null || like == null) {
            throw new IOException(range + " is only a part of a hole");
        }
        int offsets = (int) Math.min(range.to() - range.from(), Integer.MAX_VALUE);
        return new BatchInfo(range.from(), offsets, 0, -1, like.timeMillis(), next.bytesBefore(), like.epoch());
    }

    private static @Nullable BatchInfo indexed(ReplicaView replica, long pieceId, long offset) {
        try {
            return replica.firstBatchAfter(pieceId, offset, Long.MIN_VALUE, 0);
        } catch (IOException hole) {
            return null;
        }
    }
}
