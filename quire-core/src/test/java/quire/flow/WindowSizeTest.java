package quire.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.model.metadata.JournalKind;

/** Tenants flood hot journals, whose batches commit in order at the rate of one path. */
class WindowSizeTest {
    private static final int MIB = 1 << 20;
    private static final int BATCH = 64 << 10;
    private static final int STEPS_PER_TICK = 10;
    private static final IntToDoubleFunction NO_QUIET_WRITES = _ -> -1;

    private final BackgroundBudget budget = new BackgroundBudget(() -> 0);
    private final InFlightWindow window = InFlightWindow.forHotJournals(16 * MIB, budget.quietDelay());
    private final ArrayDeque<String> path = new ArrayDeque<>();
    private final Map<String, Integer> committed = new HashMap<>();

    @Test
    void opensFullyForAWidePathWhileQuietWritesAreNoSlower() {
        flood(30, List.of("hot"), 200 * MIB, _ -> 12);

        for (int second = 0; second < 60; second++) {
            assertThat(flood(10, List.of("hot"), 200 * MIB, _ -> 12)).isEqualTo(8 * MIB);
        }
    }

    @Test
    void opensFullyWithNobodyToDisturb() {
        assertThat(flood(40, List.of("hot"), 200 * MIB, NO_QUIET_WRITES)).isEqualTo(8 * MIB);
    }

    @Test
    void holdsOnlyAFractionOfASecondForANarrowPath() {
        assertThat(flood(100, List.of("hot"), 7 * MIB, _ -> 12)).isBetween(MIB, 2 * MIB);
    }

    @Test
    void closesWhenWhatItHoldsDelaysQuietWrites() {
        flood(40, List.of("hot"), 50 * MIB, _ -> 2);

        assertThat(flood(20, List.of("hot"), 50 * MIB, bytes -> 2 + bytes / 50e3))
                .as("35 ms of that disk")
                .isLessThan(1_750_000);
    }

    @Test
    void aLatecomerGetsAnEqualShareOfThePath() {
        flood(100, List.of("first"), 20 * MIB, _ -> 12);
        flood(10, List.of("first", "second"), 20 * MIB, _ -> 12);
        committed.clear();

        flood(50, List.of("first", "second"), 20 * MIB, _ -> 12);

        assertThat(committed.get("second")).isGreaterThan(committed.getOrDefault("first", 0) * 8 / 10);
    }

    @Test
    void aStalledJournalsTenantLeavesRoomForOthers() {
        window.take("stalled", 8 * MIB);

        flood(50, List.of("hot"), 50 * MIB, _ -> 12);

        assertThat(committed.get("hot")).isGreaterThan(150 * MIB);
    }

    @Test
    void journalsThatHaveStalledLeaveOthersRoomForLargeBatchesUpToTheLimit() {
        window.take("stalled", 8 * MIB);
        assertThat(window.hasRoomForLarge(_ -> true, MIB)).isTrue();

        window.take("stalled too", 8 * MIB);
        assertThat(window.hasRoomForLarge(_ -> true, MIB)).isFalse();
    }

    @Test
    void lateQuietWritesLeaveRoomForFewerLargeBatchesThanThereAreTenantsOrJournals() {
        flood(10, List.of("hot"), 50 * MIB, _ -> 2);
        flood(15, List.of("hot"), 50 * MIB, _ -> 60);

        window.take("first", MIB / 2);

        assertThat(window.hasRoomForLarge(_ -> true, MIB / 8)).isFalse();
        assertThat(budget.isOverloaded()).isTrue();
    }

    @Test
    void tenantsThatAreNotWhatMakesQuietWritesLateGetNearlyAllOfAWidePath() {
        flood(10, List.of("hot"), 200 * MIB, _ -> 2);

        var held = IntStream.range(0, 900).map(_ -> flood(1, List.of("hot"), 200 * MIB, _ -> 63));

        assertThat(held.filter(bytes -> bytes == 8 * MIB).count()).isGreaterThan(750);
        assertThat(budget.overloadedSeconds()).isLessThan(6);
    }

    @Test
    void whatIsExcusedStillLeavesAFloodOnlyTheAimToAdd() {
        flood(10, List.of("hot"), 50 * MIB, _ -> 2);
        IntToDoubleFunction slowDiskFarAway = bytes -> 60 + bytes / 50e3;
        flood(30, List.of("hot"), 50 * MIB, slowDiskFarAway);

        var held = IntStream.range(0, 3000).map(_ -> flood(1, List.of("hot"), 50 * MIB, slowDiskFarAway));

        assertThat(held.max().orElseThrow()).isLessThanOrEqualTo(2 * MIB);
    }

    @Test
    void aNodeIsNotOverloadedByAMinorityOfSlowCommits() {
        var commits = new AtomicInteger();

        flood(100, List.of("hot"), 200 * MIB, _ -> commits.incrementAndGet() % 5 == 0 ? 400 : 8);

        assertThat(budget.overloadedSeconds()).isZero();
        assertThat(budget.lateSeconds()).isZero();
    }

    @Test
    void aNodeIsOverloadedWhileTenantsWaitForAFullLinkThoughQuietWritesAreOnTime() {
        flood(20, List.of("hot"), 10 * MIB, _ -> 8);
        assertThat(budget.isOverloaded()).isFalse();

        budget.waits().note(WriteWaits.Cause.LINK, JournalKind.HOT);
        flood(1, List.of("hot"), 10 * MIB, _ -> 8);

        assertThat(budget.isOverloaded()).isTrue();
    }

    /** Returns what the window held last. The quiet writes' delay depends on that. */
    private int flood(int ticks, List<String> tenants, int bytesPerSecond, IntToDoubleFunction quietMillis) {
        int held = 0;
        for (int step = 1; step <= ticks * STEPS_PER_TICK; step++) {
            for (String tenant : tenants) {
                while (window.hasRoomFor(tenant)) {
                    window.take(tenant, BATCH);
                    path.add(tenant);
                }
            }
            held = path.size() * BATCH;
            for (int i = 0; i < bytesPerSecond / 100 / BATCH && !path.isEmpty(); i++) {
                committed.merge(path.element(), BATCH, Integer::sum);
                window.release(path.remove(), BATCH);
            }
            double millis = quietMillis.applyAsDouble(held);
            if (millis > 0) {
                budget.onQuietCommit((long) (millis * 1e6));
            }
            if (step % STEPS_PER_TICK == 0) {
                budget.tick();
                window.tick();
            }
        }
        return held;
    }
}
