package quire.broker.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.model.Headroom;

class DiskOverdraftTest {
    private static final int MIB = 1 << 20;

    private final DiskOverdraft overdraft = new DiskOverdraft();

    @Test
    void aTenantsLettersTakeTwoMebibytesOfAFullDisk() {
        assertThat(IntStream.range(0, 100).filter(_ -> overdraft.tryTake(512 << 10, Headroom.FULL, 0)))
                .hasSize(4);
    }

    @Test
    void noneAreAssuredOnceTheReserveIsGone() {
        assertThat(overdraft.tryTake(1, Headroom.EXHAUSTED, 0)).isFalse();
    }

    @Test
    void lettersThatFreeNothingLeaveTwoThirdsOfTheRoomThoughItWavers() {
        int room = 90;
        for (int i = 0; i < 1000; i++) {
            room -= overdraft.tryTake(MIB, Headroom.EXHAUSTED, (long) (room - i % 2 * 10) * MIB) ? 1 : 0;
        }

        assertThat(room).isEqualTo(60);
    }

    /** Each file of 64 MiB is freed once its 16 MiB of letters have been written. */
    @Test
    void lettersThatFreeMoreThanTheyTakeGoOn() {
        int room = 60;
        for (int written = 1; written <= 1000; written++) {
            assertThat(overdraft.tryTake(MIB, Headroom.EXHAUSTED, (long) room * MIB))
                    .isTrue();
            room += written % 16 == 0 ? 63 : -1;
        }
    }
}
