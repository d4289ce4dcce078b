package quire.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Ticks;

class InFlightWindowTest {
    private static final int MIB = 1 << 20;
    private static final int BATCH = 16 << 10;

    /** What a disk of 50 MB a second writes in 35 ms: the aim, twice the fastest commit, and a step. */
    private static final int AIM_OF_SLOW_DISK = 1_750_000;

    private final BackgroundBudget budget = new BackgroundBudget(() -> 0);
    private final InFlightWindow window = InFlightWindow.forQuietJournals(16 * MIB, budget.quietDelay());

    @Test
    void quietTenantsDoNotReserveRoomThatTheyDoNotUse() {
        int alone = flood(20, _ -> 2);

        IntStream.range(0, 100).forEach(quiet -> window.take("quiet" + quiet, 2048));

        assertThat(fill("hot")).isEqualTo(alone).isEqualTo(8 * MIB);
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
        for (; admitted < 100 && window.hasRoomForLarge(first, 8 * MIB); admitted++) {
            window.take("tenant" + admitted, MIB);
        }
        assertThat(admitted).isEqualTo(16);
        assertThat(window.hasRoomForLarge(second, 8 * MIB)).isFalse();
        assertThat(window.hasRoomFor("quiet")).isTrue();

        window.release("tenant0", MIB);
        assertThat(window.hasRoomForLarge(first, 8 * MIB)).isTrue();
        window.take("tenant0", MIB);
        assertThat(window.hasRoomForLarge(first, 8 * MIB)).isFalse();
        window.release("tenant1", MIB);

        assertThat(window.hasRoomForLarge(first, 8 * MIB)).isFalse();
        assertThat(window.hasRoomForLarge(second, 8 * MIB)).isTrue();
    }

    @Test
    void aQuietTenantsLargeBatchDoesNotWaitForAFloodThatIsHeldBack() {
        flood(10, _ -> 2);
        flood(15, _ -> 60);

        window.take("flood", 8 * MIB);

        assertThat(window.hasRoomFor("flood")).isFalse();
        assertThat(window.hasRoomFor("quiet")).isTrue();
        assertThat(window.hasRoomForLarge(_ -> true, MIB)).isTrue();
    }

    @Test
    void busyTenantsThatAreNotWhatMakesQuietWritesLateHaveTheUsualRoomForMostOfTheTime() {
        flood(10, _ -> 2);

        var held = IntStream.range(0, 400).map(_ -> flood(1, _ -> 60));

        assertThat(held.filter(bytes -> bytes >= 2 * MIB).count()).isBetween(350L, 390L);
    }

    @Test
    void thatHoldsThoughSomeTicksAreOnTime() {
        flood(10, _ -> 2);

        var held = IntStream.range(0, 400).map(tick -> flood(1, _ -> tick % 10 == 0 ? 2 : 60));

        assertThat(held.filter(bytes -> bytes >= 2 * MIB).count()).isBetween(350L, 390L);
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
    void keepsTheQueueOfAFloodOnASlowDiskNearTheAimHoweverLongItLasts() {
        IntToDoubleFunction slowDisk = bytes -> 2 + bytes / 50e3;

        flood(1, _ -> 2);

        for (int minute = 0; minute < 10; minute++) {
            var millis = IntStream.range(0, 600).mapToDouble(_ -> slowDisk.applyAsDouble(flood(1, slowDisk)));
            assertThat(millis.max().orElseThrow()).isLessThan(50);
        }
    }

    /** It has seen no calm commit, so it takes part of the queue for the path. */
    @Test
    void aNodeThatStartsInThatFloodKeepsALongerQueueButNoGrowingOne() {
        IntToDoubleFunction slowDisk = bytes -> 2 + bytes / 50e3;

        var millis = IntStream.range(0, 6000).mapToDouble(_ -> slowDisk.applyAsDouble(flood(1, slowDisk)));

        assertThat(millis.max().orElseThrow()).isLessThan(80);
    }

    @Test
    void closesWithinASecondWhenTheDiskSlowsDown() {
        flood(30, bytes -> 1 + bytes / 2e6);

        assertThat(flood(10, bytes -> 2 + bytes / 50e3)).isLessThan(AIM_OF_SLOW_DISK);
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
    void staysOpenWhereTheNetworkMakesAThirdOfCommitsLateInMostTicks() {
        var held = IntStream.range(0, 600).map(tick -> {
            budget.onQuietCommit(4_000_000);
            budget.onQuietCommit(tick % 10 == 0 ? 19_000_000 : 400_000_000);
            return flood(1, _ -> 19);
        });

        assertThat(held.skip(100).min().orElseThrow()).isGreaterThan(4 * MIB);
    }

    /** As on virtual machines whose hosts are busy. Hot commits take twice as long as quiet ones, whatever the load. */
    @ParameterizedTest
    @ValueSource(ints = {26, 35, 63})
    void aSteadyTenantSeldomFallsBehindWhereDelaysWanderAroundTheAim(int usualMillis) {
        var random = new Random(usualMillis);
        double bytesPerTick = 2.5e6;
        double weather = 0;
        double backlog = 0;
        int ticksASecondBehind = 0;

        for (int tick = 0; tick < 20_000; tick++) {
            weather = 0.8 * weather + 0.6 * random.nextGaussian();
            double millis = usualMillis * Math.exp(0.4 * weather);
            double tripsPerTick = Ticks.MILLIS / (2 * millis);
            int batches = 0;
            for (backlog += bytesPerTick; backlog > 0 && window.hasRoomFor("steady"); batches++) {
                window.take("steady", BATCH);
                backlog -= BATCH * tripsPerTick;
            }
            IntStream.range(0, batches).forEach(_ -> window.release("steady", BATCH));
            DoubleStream.of(4, millis, millis).forEach(each -> budget.onQuietCommit((long) (each * 1e6)));
            budget.tick();
            window.tick();
            ticksASecondBehind += backlog > Ticks.PER_SECOND * bytesPerTick ? 1 : 0;
        }

        assertThat(ticksASecondBehind).isLessThan(2000);
    }

    @Test
    void aStallIsNotTakenForTheNorm() {
        flood(1, _ -> 2);
        flood(4, _ -> 200);

        assertThat(flood(20, bytes -> 2 + bytes / 50e3)).isLessThan(AIM_OF_SLOW_DISK);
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
            budget.onQuietCommit((long) (commitMillis.applyAsDouble(held) * 1e6));
            IntStream.range(0, held / BATCH).forEach(_ -> window.release("flood", BATCH));
            budget.tick();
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
