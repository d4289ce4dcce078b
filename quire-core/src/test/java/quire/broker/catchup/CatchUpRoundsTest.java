package quire.broker.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpRoundsTest {
    private boolean isLate = true;
    private final CatchUpRounds rounds = new CatchUpRounds(() -> isLate);

    @Test
    void aFollowerThatGainsNeverGivesWayHoweverManyRoundsItNeeds() {
        copy(1000, 700, 490, 340, 240, 170, 120, 10, 10, 10);

        assertThat(rounds.isGivingWay()).isFalse();
    }

    @Test
    void afterTwoRoundsInVainItCopiesOnlyWhileItsQuietWritesAreOnTime() {
        copy(100, 100);
        assertThat(rounds.isGivingWay()).isFalse();

        copy(150);
        assertThat(rounds.isGivingWay()).isTrue();

        isLate = false;
        assertThat(rounds.isGivingWay()).isFalse();
    }

    @Test
    void itDoesNotGiveWayForEver() {
        copy(100, 100, 100);

        for (int tick = 0; tick < CatchUpRounds.PATIENCE_TICKS; tick++) {
            assertThat(rounds.isGivingWay()).isTrue();
            rounds.tick(true, false);
        }

        assertThat(rounds.isGivingWay()).isFalse();
    }

    @Test
    void joiningWipesTheSlate() {
        copy(100, 100, 100);
        rounds.tick(false, true);
        copy(100);

        assertThat(rounds.isGivingWay()).isFalse();
    }

    private void copy(int... mibByRound) {
        for (int mib : mibByRound) {
            rounds.begin();
            rounds.onCopied(mib << 20);
            rounds.finish();
        }
    }
}
