package quire.feature.transactions.partition;

import java.util.SortedMap;
import java.util.TreeMap;
import quire.model.OffsetRange;
import quire.model.entry.Abort;
import quire.model.entry.Marker;
import quire.model.entry.Placeholder;
import quire.spi.JournalView;

/** Tells what must stand for the markers that damaged batches may have been. */
public final class LostMarkers {
    private LostMarkers() {}

    /**
     * Markers that take up the whole range, each by the offset after it. The listed aborts get theirs back, since a client that misses one
     * drops that producer's later commits. No client needs a commit's. Any thread may ask.
     */
    public static SortedMap<Long, Marker> standingFor(OffsetRange lost, JournalView journal) {
        PieceTransactions row = PartitionTransactions.of(journal).row(lost.partitionId());
        SortedMap<Long, Marker> markers = new TreeMap<>();
        long from = lost.from();
        for (Abort abort : row.aborts().listedIn(lost.from(), lost.to()).reversed()) {
            if (abort.markerOffset() < lost.to()) {
                if (from < abort.markerOffset()) {
                    markers.put(
                            abort.markerOffset(),
                            placeholder(row, from, abort.markerOffset()).toMarker());
                }
                from = abort.markerOffset() + 1;
                // No reader looks at its epoch.
                markers.put(from, new Marker(abort.producerId(), 0, false));
            }
        }
        if (from < lost.to()) {
            markers.put(lost.to(), placeholder(row, from, lost.to()).toMarker());
        }
        return markers;
    }

    /**
     * Whether a committed transaction that is under way at the damage can come to pass for an abort. Among unlisted aborts it does at once.
     * Beside a listed or an open one it does once those are unlisted, if its producer aborts the next. Any thread may ask.
     */
    public static boolean mayHideACommit(OffsetRange lost, JournalView journal) {
        PieceTransactions row = PartitionTransactions.of(journal).row(lost.partitionId());
        return placeholder(row, lost.from(), lost.to()) != Placeholder.AMONG_COMMITS;
    }

    /** Whether the producer's batch at that offset is known to be aborted. */
    public static boolean isListedAbort(long pieceId, long producerId, long offset, JournalView journal) {
        return PartitionTransactions.of(journal).row(pieceId).aborts().listedIn(offset, offset + 1).stream()
                .anyMatch(abort -> abort.producerId() == producerId);
    }

    private static Placeholder placeholder(PieceTransactions row, long from, long to) {
        if (row.aborts().unlisted().overlaps(from, to)) {
            return Placeholder.MAY_HIDE_AN_ABORT;
        }
        return row.firstUnstableOffset() >= to
                        && row.aborts().listedIn(from, to).isEmpty()
                ? Placeholder.AMONG_COMMITS
                : Placeholder.PLAIN;
    }
}
