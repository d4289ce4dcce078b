package quire.kafka.compat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import quire.kafka.InMemoryBroker;

class LeaderChangesTest {
    private static final long AGE_NANOS = TimeUnit.MINUTES.toNanos(6);

    @Test
    void aVersionCountsAsOldOnlyOnceItHasBeenSeenThatLongAgo() {
        try (var broker = new InMemoryBroker(9092)) {
            var nanos = new AtomicLong();
            var changes = new LeaderChanges(broker, nanos::get);
            long first = broker.cluster().version();
            changes.sample();
            assertThat(changes.versionBefore(AGE_NANOS)).isEqualTo(-1);

            broker.createTopic("acme.orders", 1);
            nanos.addAndGet(AGE_NANOS);
            changes.sample();
            assertThat(changes.versionBefore(AGE_NANOS)).isEqualTo(first);

            nanos.addAndGet(AGE_NANOS);
            assertThat(changes.versionBefore(AGE_NANOS))
                    .isEqualTo(broker.cluster().version())
                    .isGreaterThan(first);
        }
    }
}
