package quire.partition;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.model.OffsetGaps;
import quire.model.TimeMarks;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;

class SizeLimitAcrossSwapsTest {
    private static final long ORDERS = 1L << 20;
    private static final int MESSAGES = 4;
    private static final long LIMIT = 100;

    private final JournalState journal = new JournalState();

    SizeLimitAcrossSwapsTest() {
        fill(ORDERS);
    }

    @Test
    void aTrimOfTheListedCopyIsNotRepeated() {
        trim(clean(Integer.MIN_VALUE));

        assertThat(orders().isWorthTrimmingTo(LIMIT)).isFalse();
    }

    @Test
    void aTrimOfACopyThatHasJustBeenReplacedLeavesTheNewOneToBeTrimmed() {
        SealedPiece replaced = clean(Integer.MIN_VALUE);
        clean(Integer.MIN_VALUE + 1);

        trim(replaced);

        assertThat(orders().firstRetainedOffset()).isZero();
        assertThat(orders().isWorthTrimmingTo(LIMIT)).isTrue();
    }

    private SealedPiece clean(int number) {
        var copy = new Payload.OpenCopy(ORDERS, number, 0);
        apply(copy);
        fill(copy.copyId());
        apply(new Payload.SwapInCopies(
                0,
                ORDERS,
                List.of(new Payload.CopyRange(number, 0, MESSAGES)),
                OffsetGaps.NONE,
                List.of(new Payload.Trim(ORDERS, MESSAGES, orders().bytesEver(), 0, 0)),
                List.of(),
                TimeMarks.NONE,
                0,
                -1,
                0,
                0,
                0,
                0,
                0));
        return requireNonNull(orders().piece().oldestRetained());
    }

    private void trim(SealedPiece row) {
        SealedPiece half = row.cutAt(MESSAGES / 2, row.retainedBytes() / 2, 0, 0);
        apply(new Payload.TrimHistory(List.of(new Payload.HistoryTrim(ORDERS, half, orders().bytesEver(), LIMIT))));
    }

    private Partition orders() {
        return requireNonNull(journal.partition(ORDERS));
    }

    private void fill(long pieceId) {
        for (int offset = 0; offset < MESSAGES; offset++) {
            BatchBytes batch = BatchBytes.around(new byte[0], 1, 0);
            batch.stamp(offset, 0);
            apply(new Payload.Batch(pieceId, batch));
        }
    }

    private void apply(Payload payload) {
        journal.apply(new Entry(journal.position(), 0, 0, payload));
    }
}
