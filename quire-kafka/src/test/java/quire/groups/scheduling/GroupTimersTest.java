package quire.groups.scheduling;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorServices;
import org.apache.kafka.server.util.timer.Timer;
import org.apache.kafka.server.util.timer.TimerTask;
import org.junit.jupiter.api.Test;

class GroupTimersTest {
    private static final class Wheel implements Timer {
        final List<Long> delays = new ArrayList<>();

        @Override
        public void add(TimerTask task) {
            delays.add(task.delayMs);
        }

        @Override
        public boolean advanceClock(long timeoutMillis) {
            return false;
        }

        @Override
        public int size() {
            return delays.size();
        }

        @Override
        public void close() {}
    }

    @Test
    @SuppressWarnings("NullAway")
    void aNewCoordinatorLooksForExpiredOffsetsWhenTheJournalsPeriodEnds() {
        var wheel = new Wheel();
        var timers = new GroupTimers(wheel, () -> MINUTES.toMillis(27), (_, _) -> {}, null, _ -> null);

        timers.schedule(
                GroupCoordinatorServices.EXPIRY_TIMER, 10, MINUTES, true, () -> new CoordinatorResult<>(List.of()));
        timers.schedule("session-timeout-group-member", 10, MINUTES, true, () -> new CoordinatorResult<>(List.of()));

        assertThat(wheel.delays).containsExactly(MINUTES.toMillis(3), MINUTES.toMillis(10));
    }
}
