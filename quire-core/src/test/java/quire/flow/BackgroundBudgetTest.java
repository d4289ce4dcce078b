package quire.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.model.Ticks;

class BackgroundBudgetTest {
    private static final int MIB = 1 << 20;
    private static final long MILLI = 1_000_000;
    private static final int PIECE = 64 << 10;

    private long now;
    private final BackgroundBudget budget = new BackgroundBudget(() -> now);
    private Work work = Work.COPY;
    private int growthPerTick;
    private int fastestMillis = 1;
    private int lateTicks;

    @ParameterizedTest
    @EnumSource
    void everyKindKeepsItsFloorAndNoMoreHoweverLongQuietWritesAreLate(Work kind) {
        work = kind;
        mibPerSecond(300, _ -> 60);

        assertThat(mibPerSecond(10, _ -> 60)).isEqualTo(kind.floorBytesPerSecond / MIB);
    }

    @Test
    void workThatChasesWritesOutrunsThemAtItsFloor() {
        growthPerTick = 10 * MIB;
        mibPerSecond(2, _ -> 60);

        assertThat(mibPerSecond(10, _ -> 60)).isBetween(200L, 220L);
    }

    @Test
    void workStartsSlowlyAndThenGetsAllThatQuietWritesDoNotFeel() {
        assertThat(mibPerSecond(1, _ -> 5)).isLessThan(80);
        mibPerSecond(4, _ -> 5);

        assertThat(mibPerSecond(1, _ -> 5)).isGreaterThan(2000);
    }

    @Test
    void workSettlesJustUnderWhatMakesQuietWritesLate() {
        IntUnaryOperator slowedByWork = mibInTick -> 5 + mibInTick;
        mibPerSecond(5, slowedByWork);
        lateTicks = 0;

        assertThat(mibPerSecond(100, slowedByWork)).isBetween(120L, 220L);
        assertThat(lateTicks).isLessThan(20 * Ticks.PER_SECOND);
    }

    @Test
    void aLongPathOrASlowDiskIsNotBlamedOnWork() {
        fastestMillis = 80;
        mibPerSecond(5, _ -> 170);

        assertThat(mibPerSecond(1, _ -> 170)).isGreaterThan(2000);
        assertThat(budget.areQuietWritesLate()).isFalse();
    }

    @Test
    void withNoQuietWritesThereIsSoonNoLimit() {
        mibPerSecond(5, _ -> 60);
        assertThat(budget.bytesPerSecond(work)).isEqualTo(work.floorBytesPerSecond);
        mibPerSecond(2, _ -> -1);

        assertThat(mibPerSecond(1, _ -> -1)).isGreaterThan(2000);
        assertThat(budget.areQuietWritesLate()).isFalse();
    }

    @Test
    void tasksWaitInOrderAndAHugeOneHoldsUpTheNextForASecondAtMost() {
        List<Integer> started = new ArrayList<>();
        budget.inTurn(Work.SCRUB, 1000L * MIB, () -> started.add(1));
        budget.inTurn(Work.SCRUB, 1, () -> started.add(2));
        budget.inTurn(Work.SCRUB, 1, () -> started.add(3));
        budget.inTurn(Work.UPLOAD, MIB, () -> started.add(4));
        assertThat(started).containsExactly(1, 4);

        mibPerSecond(1, _ -> 5);

        assertThat(started).containsExactly(1, 4, 2, 3);
    }

    /** The work takes all that it may, and half of each tick's commits take as long as that makes them. Negative means none. */
    private long mibPerSecond(int seconds, IntUnaryOperator millisGivenMibInTick) {
        long total = 0;
        for (int tick = 0; tick < seconds * Ticks.PER_SECOND; tick++) {
            long taken = 0;
            for (int step = 0; step < 10; step++) {
                now += Ticks.MILLIS * MILLI / 10;
                while (budget.tryTake(work, PIECE)) {
                    taken += PIECE;
                }
            }
            int millis = millisGivenMibInTick.applyAsInt((int) (taken / MIB));
            if (millis >= 0) {
                budget.onQuietCommit(fastestMillis * MILLI);
                budget.onQuietCommit(millis * MILLI);
            }
            budget.noteGrowth(work, growthPerTick);
            budget.tick();
            lateTicks += budget.quietDelay().warning() == QuietDelay.Verdict.LATE ? 1 : 0;
            total += taken;
        }
        return Math.round((double) total / seconds / MIB);
    }
}
