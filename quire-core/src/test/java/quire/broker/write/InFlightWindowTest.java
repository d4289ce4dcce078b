package quire.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InFlightWindowTest {
    private static final int MIB = 1 << 20;
    private static final int BATCH = 16 << 10;

    private final InFlightWindow window = InFlightWindow.forQuietJournals(16 * MIB);

    @Test
    void quietTenantsDoNotReserveRoomThatTheyDoNotUse() {
        int alone = fill("hot");
        window.release("hot", alone);

        IntStream.range(0, 100).forEach(quiet -> window.take("quiet" + quiet, 2048));

        assertThat(fill("hot")).isEqualTo(alone);
    }

    @Test
    void manyBusyTenantsTogetherAreBoundedButANewcomerGetsIn() {
        int total = IntStream.range(0, 100).map(hot -> fill("hot" + hot)).sum();

        assertThat(total).isLessThan(16 * MIB);
        assertThat(window.hasRoomFor("quiet")).isTrue();
    }

    @Test
    void largeBatchesOfManyTenantsShareOneWindowAndTheirJournalsTakeTurns() {
        WindowTurns.Journal first = _ -> true;
        WindowTurns.Journal second = _ -> true;
        int admitted = 0;
        for (; admitted < 100 && window.hasRoomForLarge(first); admitted++) {
            window.take("tenant" + admitted, MIB);
        }
        assertThat(admitted).isEqualTo(16);
        assertThat(window.hasRoomForLarge(second)).isFalse();
        assertThat(window.hasRoomFor("quiet")).isTrue();

        window.release("tenant0", MIB);
        assertThat(window.hasRoomForLarge(first)).isTrue();
        window.take("tenant0", MIB);
        assertThat(window.hasRoomForLarge(first)).isFalse();
        window.release("tenant1", MIB);

        assertThat(window.hasRoomForLarge(first)).isFalse();
        assertThat(window.hasRoomForLarge(second)).isTrue();
    }

    @Test
    void opensFullyWhereCommitsAreSlowWhateverItAdmits() {
        assertThat(flood(30, _ -> 50)).isGreaterThanOrEqualTo(8 * MIB);
    }

    @Test
    void opensFullyOnAFastDisk() {
        assertThat(flood(30, bytes -> 1 + bytes / 2e6)).isGreaterThanOrEqualTo(8 * MIB);
    }

    @Test
    void keepsAFloodFromQueueingOnASlowDisk() {
        IntToDoubleFunction slowDisk = bytes -> 2 + bytes / 50e3;

        for (int second = 0; second < 60; second++) {
            assertThat(slowDisk.applyAsDouble(flood(10, slowDisk))).isLessThan(20);
        }
    }

    @Test
    void closesWithinASecondWhenTheDiskSlowsDown() {
        flood(30, bytes -> 1 + bytes / 2e6);

        assertThat(flood(10, bytes -> 2 + bytes / 50e3)).isLessThan(MIB);
    }

    @Test
    void opensWhereCommitsAreSlowAndUneven() {
        var random = new Random(1);

        var held = IntStream.range(0, 600).map(_ -> flood(1, _ -> random.nextDouble(30, 60)));

        assertThat(held.average().orElseThrow()).isGreaterThan(2 * MIB);
    }

    @Test
    void staysOpenWhereAMachineStallsTwoTicksInThree() {
        var held = IntStream.range(0, 600).map(tick -> flood(1, _ -> tick % 3 == 0 ? 5 : 60));

        assertThat(held.skip(100).min().orElseThrow()).isGreaterThan(4 * MIB);
    }

    @Test
    void aStallIsNotTakenForTheNorm() {
        flood(4, _ -> 200);

        assertThat(flood(20, bytes -> 2 + bytes / 50e3)).isLessThan(MIB);
    }

    @Test
    void staysFullyOpenWhileThatDelaysNobody() {
        flood(30, _ -> 50);

        var held = IntStream.range(0, 600).map(_ -> flood(1, _ -> 50));

        assertThat(held.min().orElseThrow()).isGreaterThanOrEqualTo(8 * MIB);
    }

    /** Returns what the flooding tenant held in the last tick. */
    private int flood(int ticks, IntToDoubleFunction commitMillis) {
        int held = 0;
        for (int i = 0; i < ticks; i++) {
            held = fill("flood");
            window.onCommit((long) (commitMillis.applyAsDouble(held) * 1e6));
            window.release("flood", held);
            window.tick();
        }
        return held;
    }

    private int fill(String tenant) {
        int held = 0;
        for (; window.hasRoomFor(tenant); held += BATCH) {
            window.take(tenant, BATCH);
        }
        return held;
    }
}
