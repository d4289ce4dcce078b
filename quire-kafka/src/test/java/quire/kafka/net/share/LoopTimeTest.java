package quire.kafka.net.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LoopTimeTest {
    private static final long MICRO = 1000;

    private final Queue<Runnable> afterOthers = new ArrayDeque<>();
    private final LoopTime time = new LoopTime(afterOthers::add);
    private final List<Integer> served = new ArrayList<>();
    private long now = System.nanoTime();

    /** It always has another request. */
    private final class Greedy implements Runnable {
        private final int id;

        Greedy(int id) {
            this.id = id;
        }

        @Override
        public void run() {
            while (!time.mustWait(this)) {
                served.add(id);
                time.worked(now, now += 600 * MICRO);
            }
        }
    }

    @Test
    void aTenantThatTakesUnderHalfOfTheLoopNeverWaits() {
        for (int i = 0; i < 1000; i++) {
            assertThat(time.mustWait(() -> {})).isFalse();
            time.worked(now, now += 400 * MICRO);
            now += 600 * MICRO;
        }
    }

    @Test
    void allItsConnectionsShareOneSliceAtATurnAndEachGetsItsGo() {
        for (int id = 0; id < 100; id++) {
            new Greedy(id).run();
        }
        assertThat(served).hasSize(2);

        for (int turn = 1; turn <= 100; turn++) {
            assertThat(afterOthers).hasSize(1);
            afterOthers.remove().run();
            assertThat(served).hasSize(2 + 2 * turn);
        }
        assertThat(served.stream().distinct()).hasSize(100);
    }
}
