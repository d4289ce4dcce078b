package quire.feature.tiering.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.partition.JournalState;

class PieceListingTest {
    private final JournalState state = new JournalState();

    @Test
    void eachStepTakesOnlyItsShareAndThePiecesThatHaveChanged() {
        LongStream.range(0, 100).forEach(this::write);
        int[] visits = {0};
        var listing = new PieceListing(state, new Catalog(), _ -> visits[0]++);

        assertThat(listing.step(10, 0)).isFalse();
        assertThat(visits[0]).isEqualTo(10);
        List<Long> early =
                listing.pieces().stream().map(piece -> piece.whole().id()).toList();
        write(early.getFirst());
        write(100);
        apply(new Payload.DeletePartitions(List.of(early.getLast())));
        assertThat(listing.step(10, 0)).isFalse();
        assertThat(visits[0]).isEqualTo(22);

        assertThat(listing.step(80, 0)).isTrue();
        assertThat(listing.pieces())
                .hasSize(state.partitionCount())
                .allMatch(piece -> piece.whole().extent().endOffset()
                        == state.nextOffset(piece.whole().id()));
    }

    private void write(long pieceId) {
        BatchBytes batch = BatchBytes.around(new byte[0], 1, 0);
        batch.stamp(state.nextOffset(pieceId), 1);
        apply(new Payload.Batch(pieceId, batch));
    }

    private void apply(Payload payload) {
        state.apply(new Entry(state.position(), 1, 1, payload));
    }
}
