package quire.kafka.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    @Test
    void aPausedHeartbeatStillComesWithinTheShortestSession() {
        int interval = (int) Objects.requireNonNull(
                ConsumerConfig.configDef().defaultValues().get(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG));

        assertThat(interval + Throttle.MEMBERS_PAUSE_MILLIS)
                .isLessThan(GroupCoordinatorConfig.GROUP_MIN_SESSION_TIMEOUT_MS_DEFAULT);
    }
}
