package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.model.entry.SealedPiece;

class PieceTest {
    @Test
    void aCopyThatWasTrimmedWhileItWasWrittenStartsInTheEpochOfWhatIsLeft() {
        var first = new SealedPiece(-1, 0, 0, 46, 1132, 0, 0, 1, 4);
        var second = new SealedPiece(-2, 0, 46, 90, 1000, 0, 0, 5, 5);

        Piece swapped = Piece.FIRST.withCopies(List.of(first, second), 11, 3, List.of(), 0);

        assertThat(swapped.history()).extracting(SealedPiece::startEpoch).containsExactly(3, 5);
    }

    @Test
    void aCopyThatProvesSmallerAtTheSameStartIsFreedAgain() {
        var copy = new SealedPiece(-1, 0, 0, 46, 1132, 0, 0, 1, 1);
        Piece swapped = Piece.FIRST.withCopies(List.of(copy), 11, 1, List.of(), 0);
        SealedPiece confirmed = swapped.unfreed().getFirst().freed();

        Piece measured = swapped.trimmedTo(confirmed).trimmedTo(confirmed.cutAt(11, 642, 0, 1));

        assertThat(measured.unfreed()).extracting(SealedPiece::retainedBytes).containsExactly(642L);
        assertThat(measured.trimmedTo(confirmed))
                .as("after a late confirmation")
                .isEqualTo(measured);
        assertThat(measured.trimmedTo(measured.unfreed().getFirst().freed()).unfreed())
                .isEmpty();
    }
}
