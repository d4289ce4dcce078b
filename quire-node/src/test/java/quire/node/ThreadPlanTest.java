package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.node.SchedulerHints.Cores;
import quire.node.config.Settings;
import quire.pacing.Pace;

class ThreadPlanTest {
    @Test
    void onlyANodeWithFewCoresOfItsOwnAlwaysRests() {
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 32, 2).cores()).isEqualTo(Cores.SHARED);
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 4, 4).cores()).isEqualTo(Cores.OWN);
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 4, 4).pace()).isInstanceOf(LoadPace.class);
    }

    @Test
    void aLargerNodeHasMoreLoops() {
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 4, 4))
                .returns(2, ThreadPlan::clientLoops)
                .returns(1, ThreadPlan::hotLoops);
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 8, 8))
                .returns(4, ThreadPlan::clientLoops)
                .returns(2, ThreadPlan::hotLoops);
    }

    @Test
    void aNodeOnACrowdedMachineHasOneLoopForClientsAndRestsLonger() {
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 32, 1))
                .returns(1, ThreadPlan::clientLoops)
                .returns(Cores.CROWDED, ThreadPlan::cores)
                .returns(new Pace.Fixed(Duration.ofMillis(4)), ThreadPlan::pace);
        assertThat(ThreadPlan.of(Settings.DEFAULTS, 32, 10).clientLoops()).isEqualTo(4);
    }

    @Test
    void settingsComeFirst() {
        Settings chosen = Settings.DEFAULTS.with(Map.of("busy.turn.us", "0", "clients.threads", "9"));

        assertThat(ThreadPlan.of(chosen, 1, 1)).isEqualTo(new ThreadPlan(9, 1, Pace.NO_RESTS, false));
    }
}
