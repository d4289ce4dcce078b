package quire.broker.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.model.Ticks;

class CatchUpBudgetTest {
    private static final int MIB = 1 << 20;

    private final CatchUpBudget budget = new CatchUpBudget(100 * MIB, MIB, _ -> 1);

    @Test
    void onlyAnOverfullHeapCatchesUpOneJournalAtATime() {
        var overfull = new CatchUpBudget(100 * MIB, MIB, _ -> 2.7);

        assertThat(IntStream.range(0, 45).filter(budget::tryHoldSecondState)).hasSize(45);
        assertThat(IntStream.range(0, 45).filter(overfull::tryHoldSecondState)).containsExactly(0);
        overfull.finish(0);
        assertThat(IntStream.range(1, 45).filter(overfull::tryHoldSecondState)).containsExactly(1);
    }

    @Test
    void catchUpsThatGetNowhereDoNotFillAnOverfullHeap() {
        var overfull = new CatchUpBudget(100 * MIB, MIB, _ -> 2.7);

        for (int journal = 0; journal < 3; journal++) {
            assertThat(overfull.tryHoldSecondState(journal)).isTrue();
            overfull.giveUpTurn(journal, true);
        }

        assertThat(overfull.tryHoldSecondState(3)).isFalse();
        overfull.finish(1);
        assertThat(overfull.tryHoldSecondState(3)).isTrue();
    }

    @Test
    void itSaysWhenItsLimitMayBeWhatSlowsTheCopies() {
        copyForAMinute(10 * MIB);
        assertThat(budget.isHoldingBack()).isFalse();

        copyForAMinute(40 * MIB);
        assertThat(budget.isHoldingBack()).isTrue();

        copyForAMinute(0);
        assertThat(budget.isHoldingBack()).isFalse();
    }

    @Test
    void aNewRateHoldsFromTheNextTick() {
        budget.setRate(10 * MIB);
        budget.tick();

        budget.spend(10 * MIB / Ticks.PER_SECOND);

        assertThat(budget.hasBytes()).isFalse();
    }

    private void copyForAMinute(int bytesPerSecond) {
        for (int tick = 0; tick < 60 * Ticks.PER_SECOND; tick++) {
            budget.spend(bytesPerSecond / Ticks.PER_SECOND);
            budget.tick();
        }
    }

    @Test
    void journalsThatCopyTogetherAskForOneTicksBytesBetweenThem() {
        budget.tryStart(1);
        assertThat(budget.grantReplies(1, true)).isEqualTo(8);

        budget.tryStart(2);
        budget.tryStart(3);
        assertThat(IntStream.of(1, 2, 3).map(journal -> budget.grantReplies(journal, true)))
                .containsExactly(3, 3, 3);
    }
}
