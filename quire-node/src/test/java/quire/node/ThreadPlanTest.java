package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.node.config.Settings;

class ThreadPlanTest {
    @Test
    void onlyANodeWithFewCoresOfItsOwnRests() {
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 32, 2).busyTurn()).isPositive();
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 4, 4).busyTurn()).isZero();
    }

    @Test
    void aLargerNodeHasMoreLoops() {
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 4, 4)).isEqualTo(new ThreadPlan(2, 1, Duration.ZERO));
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 8, 8)).isEqualTo(new ThreadPlan(4, 2, Duration.ZERO));
    }

    @Test
    void settingsComeFirst() {
        Settings chosen = Settings.DEFAULTS.with(Map.of("busy.turn.us", "0", "clients.threads", "9"));

        assertThat(ThreadPlan.of(chosen, 1, 1)).isEqualTo(new ThreadPlan(9, 1, Duration.ZERO));
    }
}
