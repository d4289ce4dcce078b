package quire.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.bench.load.LookupQueue.Lane.READERS;
import static quire.bench.load.LookupQueue.Lane.WRITERS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LookupQueueTest {
    private static final long MILLIS = 1_000_000;

    private final LookupQueue<String> queue = new LookupQueue<>(Duration.ofMillis(100));

    @Test
    void answersWithoutNewsAreSoughtLessAndLessOftenAsByTheJavaClient() {
        List<Integer> askedAt = new ArrayList<>();
        for (int millis = 0; millis < 3000; millis++) {
            queue.add("orders", WRITERS);
            if (!queue.take(WRITERS, millis * MILLIS).isEmpty()) {
                askedAt.add(millis);
                queue.answered("orders", false, millis * MILLIS);
            }
        }

        assertThat(askedAt).containsExactly(0, 100, 300, 700, 1500, 2500);
    }

    @Test
    void aWriterDoesNotQueueBehindOtherTenantsReaders() {
        IntStream.range(0, 5000).forEach(tenant -> queue.add("idle" + tenant, READERS));
        queue.take(READERS, 0);
        queue.add("orders", WRITERS);

        assertThat(queue.take(WRITERS, 0)).containsExactly("orders");
    }

    @Test
    void aTopicWaitsForTheNodeThatWasAskedUntilItsConnectionFails() {
        queue.add("orders", READERS);
        queue.take(READERS, 0);
        queue.add("orders", WRITERS);

        assertThat(queue.take(WRITERS, 2000 * MILLIS)).isEmpty();
        queue.unanswered("orders");
        assertThat(queue.take(WRITERS, 3000 * MILLIS)).containsExactly("orders");
    }
}
