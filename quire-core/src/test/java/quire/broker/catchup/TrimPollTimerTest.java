package quire.broker.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.model.Ticks;

class TrimPollTimerTest {
    private final TrimPollTimer search = new TrimPollTimer();

    private int questionsIn(int seconds, int stateBytes) {
        int questions = 0;
        for (int tick = 0; tick < seconds * Ticks.PER_SECOND; tick++) {
            if (search.tick(true)) {
                questions++;
                search.answered(stateBytes);
            }
        }
        return questions;
    }

    @Test
    void aSmallStateIsAskedForEveryTwoSeconds() {
        assertThat(questionsIn(600, 20_000)).isEqualTo(300);
    }

    @Test
    void aLargeStateIsAskedForOnceAMinuteButPromptlyWhenTheDiskFillsAgain() {
        assertThat(questionsIn(600, 5_000_000)).isEqualTo(10);

        assertThat(search.tick(false)).isFalse();
        assertThat(questionsIn(1, 5_000_000)).isEqualTo(1);
    }
}
