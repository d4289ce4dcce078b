package quire.kafka.quota;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StoredBytesTest {
    private static final long LIMIT = 1000;

    private final Queue<Runnable> background = new ArrayDeque<>();
    private StoredBytes.Count onDisk = new StoredBytes.Count(0, 0);
    private long nanos;
    private final StoredBytes stored = new StoredBytes(() -> onDisk, background::add, () -> nanos);

    private void fillAndThenEmpty(int partitions) {
        onDisk = new StoredBytes.Count(900, partitions);
        assertThat(stored.tryAdd(200, LIMIT)).isFalse();
        onDisk = new StoredBytes.Count(0, partitions);
        nanos += TimeUnit.SECONDS.toNanos(1);
    }

    @Test
    void aSmallTenantIsCountedOnTheSpot() {
        fillAndThenEmpty(5);

        assertThat(stored.tryAdd(200, LIMIT)).isTrue();
        assertThat(background).isEmpty();
    }

    @Test
    void aLargeTenantIsCountedInTheBackgroundAndWhatItWritesMeanwhileIsNotForgotten() {
        fillAndThenEmpty(50_000);

        assertThat(stored.tryAdd(200, LIMIT)).isFalse();
        assertThat(stored.tryAdd(100, LIMIT)).isTrue();
        background.remove().run();

        assertThat(background).isEmpty();
        assertThat(stored.tryAdd(901, LIMIT)).isFalse();
        assertThat(stored.tryAdd(900, LIMIT)).isTrue();
    }
}
