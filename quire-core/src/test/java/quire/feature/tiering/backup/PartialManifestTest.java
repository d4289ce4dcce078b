package quire.feature.tiering.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.model.Piece;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;

class PartialManifestTest {
    private static final PieceKey KEY = new PieceKey(1 << 20, 7);

    private static Extent extent(long from, long to) {
        return new Extent(
                KEY,
                new Span(from, to, from, to, 8, 9, 3, 3, 9),
                new Place(new ObjectName(1, 0, 3, 5, from), 80, 950),
                0);
    }

    private static boolean coverTwoToNine(Extent... extents) {
        var saved = new SavedPiece(
                KEY.pieceId(),
                KEY.bornMillis(),
                Piece.FIRST,
                new SealedPiece(0, 0, 2, 9, 900, 8, 9, 3, 3),
                900,
                List.of());
        return PartialManifest.isCovered(saved, null, List.of(extents));
    }

    @Test
    void aLatePieceStaysAsItWasOnlyIfTheMapAndTheCopiesHaveEachOffsetOnce() {
        assertThat(coverTwoToNine(extent(0, 5), extent(5, 9), extent(9, 12))).isTrue();
        assertThat(coverTwoToNine(extent(0, 4), extent(5, 9))).isFalse();
        assertThat(coverTwoToNine(extent(0, 5), extent(5, 9), extent(5, 9))).isFalse();
        assertThat(coverTwoToNine(extent(0, 5), extent(5, 9), extent(5, 12))).isFalse();
    }
}
