package quire.feature.transactions.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.transactions.protocol.ProducerSession;

class OpenBytesTest {
    private final OpenBytes committed = new OpenBytes();
    private final OpenBytes uncommitted = new OpenBytes();
    private double heapFullness;

    /** It takes 1 KiB. */
    private static List<OpenTransaction> oneOf(String tenant) {
        return List.of(new OpenTransaction(tenant, new ProducerSession("x".repeat(975), 1, 0), 1, 0, false, false));
    }

    private int fill(String tenant, IntToLongFunction pieceOf) {
        int count = 0;
        for (; committed.leaveRoomBeside(uncommitted, pieceOf.applyAsLong(count), tenant, heapFullness); count++) {
            (count % 2 == 0 ? committed : uncommitted).add(pieceOf.applyAsLong(count), oneOf(tenant), 1);
        }
        return count;
    }

    @Test
    void aFullPartitionHasRoomAgainOnceATransactionEnds() {
        assertThat(fill("a", _ -> 1)).isEqualTo(256);

        committed.add(1, oneOf("a"), -1);

        assertThat(fill("a", _ -> 1)).isOne();
    }

    @Test
    void fullHeapsLeaveEachTenantALittleRoomAndThenNone() {
        heapFullness = 1;
        assertThat(fill("a", count -> count)).isEqualTo(16);
        heapFullness = 2;
        assertThat(fill("b", count -> count)).isZero();
    }

    @Test
    void tenantsThatFillAJournalLeaveEveryOtherALittleRoom() {
        assertThat(Stream.of("a", "b", "c", "d", "e", "f").map(tenant -> fill(tenant, count -> count)))
                .containsExactly(2048, 2048, 2048, 2048, 16, 16);
    }
}
