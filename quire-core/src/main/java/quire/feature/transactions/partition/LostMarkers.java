package quire.feature.transactions.partition;

import quire.spi.JournalView;

/** Tells where readers can do without a piece's markers. */
public final class LostMarkers {
    private LostMarkers() {}

    /** Without a marker, a producer's transactions on both sides of it pass for one. That does no harm if they have all committed. */
    public static boolean areHarmlessFrom(JournalView journal, long pieceId, long offset) {
        PieceTransactions row = PartitionTransactions.of(journal).row(pieceId);
        return row.open().isEmpty()
                && row.aborts().listedIn(offset, Long.MAX_VALUE).isEmpty()
                && !row.aborts().unlisted().overlaps(offset, Long.MAX_VALUE);
    }
}
