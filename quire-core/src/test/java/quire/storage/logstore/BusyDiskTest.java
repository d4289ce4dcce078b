package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import quire.model.Ticks;

/** A store that says it has stalled costs its journals a failover, or a follower. */
class BusyDiskTest {
    private final Workload workload = new Workload(3);
    private final RunningStore running = workload.running();

    BusyDiskTest() throws IOException {
        running.runFor(1_000);
        running.tick();
        while (!workload.store().isBacklogged()) {
            workload.journals.getFirst().produce(0, 440);
            running.drainForeground();
        }
    }

    @Test
    void aCheckpointThatTakesSecondsIsNoStallWhileItGetsSomewhere() {
        int ticks = 0;
        while (workload.store().isBacklogged()) {
            running.tick();
            if (++ticks % Ticks.ofMillis(1_000) == 0) {
                running.stepBackground();
            }
            running.drainForeground();
            assertThat(workload.store().isStalled()).as("at tick %d", ticks).isFalse();
        }
        assertThat(ticks).isGreaterThan(3 * Ticks.PER_SECOND);
    }

    @Test
    void aThreadThatWaitsSecondsForACoreIsNoStall() {
        for (int tick = 0; tick < 5 * Ticks.PER_SECOND; tick++) {
            running.backgroundCpuNanos += Ticks.MILLIS * 900_000L;
            running.tick();
            running.drainForeground();
        }

        assertThat(workload.store().isBacklogged()).isTrue();
        assertThat(workload.store().isStalled()).isFalse();
    }

    @Test
    void aThreadThatNeverGetsACoreStallsInTimeForWritesToResumeAndTheDiskIsNotBlamed() {
        DiskStallDetector watch = new DiskStallDetector(() -> running.backgroundCpuNanos);
        for (int tick = 0; tick < 6 * Ticks.PER_SECOND; tick++) {
            running.backgroundCpuNanos += Ticks.MILLIS * 900_000L;
            watch.tick(true, 100, 0);
        }

        assertThat(watch.isStalled()).isTrue();
        assertThat(watch.isShortOfCpu()).isTrue();
    }

    @Test
    void aThreadThatKeepsMovingButFinishesNoCheckpointStallsInTimeForWritesToResume() {
        DiskStallDetector watch = new DiskStallDetector(() -> 0);
        for (int tick = 0; tick < 6 * Ticks.PER_SECOND; tick++) {
            watch.tick(true, 100, tick);
        }
        assertThat(watch.isStalled()).isTrue();
        assertThat(watch.isShortOfCpu()).isFalse();

        watch.tick(true, 99, 0);
        assertThat(watch.isStalled()).isFalse();
    }
}
