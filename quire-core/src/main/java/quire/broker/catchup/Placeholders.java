package quire.broker.catchup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.partition.LostMarkers;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Marker;
import quire.model.entry.Placeholder;
import quire.spi.ReplicaView;

/** Makes batches without messages, to take the place of damaged ones. */
final class Placeholders {
    private static final int MARKER_BYTES =
            Placeholder.PLAIN.toMarker().toBatch().length();

    private Placeholders() {}

    /**
     * The index prefers a newer batch only to one with the same end, so each batch that it knows gets its own. Blocks on the disk.
     *
     * @param afterLast stands for the batch that would follow the piece's last
     */
    static List<CommittedBatch> of(ReplicaView replica, OffsetRange damaged, BatchInfo afterLast) throws IOException {
        long id = damaged.partitionId();
        List<CommittedBatch> batches = new ArrayList<>();
        for (long offset = damaged.from();
                offset < damaged.to();
                offset = batches.getLast().endOffset()) {
            BatchInfo known = indexed(replica, id, offset);
            BatchInfo lost =
                    known != null ? known : hole(replica, new OffsetRange(id, offset, damaged.to()), afterLast);
            var range = new OffsetRange(id, lost.baseOffset(), lost.baseOffset() + lost.recordCount());
            boolean mayHoldAMarker = known == null || (lost.recordCount() == 1 && lost.sizeBytes() == MARKER_BYTES);
            batches.addAll(inPlaceOf(
                    id,
                    lost,
                    mayHoldAMarker
                            ? LostMarkers.standingFor(range, replica.state())
                            : Map.of(range.to(), Placeholder.PLAIN.toMarker())));
        }
        return batches;
    }

    private static List<CommittedBatch> inPlaceOf(long pieceId, BatchInfo lost, Map<Long, Marker> markersByEnd) {
        List<BatchBytes> markers = new ArrayList<>();
        markersByEnd.forEach((end, marker) -> {
            long offset =
                    markers.isEmpty() ? lost.baseOffset() : markers.getLast().endOffset();
            markers.add(marker.toBatchAfter((int) (end - offset - 1)));
            markers.getLast().stamp(offset, lost.epoch());
        });
        // They end at the same count of bytes, from which the next batch and the next upload go on.
        long bytesBefore = lost.bytesBefore() + lost.sizeBytes();
        List<CommittedBatch> lastFirst = new ArrayList<>();
        for (BatchBytes marker : markers.reversed()) {
            bytesBefore -= marker.length();
            lastFirst.add(new CommittedBatch(pieceId, lost.timeMillis(), bytesBefore, marker));
        }
        return lastFirst.reversed();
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
