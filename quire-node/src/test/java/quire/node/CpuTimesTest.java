package quire.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class CpuTimesTest {
    @Test
    void oneThreadSeesHowBusyAnotherHasBeen() throws Exception {
        assumeTrue(CpuTimes.ofThisThread().isPresent());
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            LongSupplier busyNanos = CpuTimes.busyNanosOf(thread);

            CpuTimes before = thread.submit(CpuTimesTest::onceCounted).get();
            long seen = busyNanos.getAsLong();
            CpuTimes after = thread.submit(CpuTimesTest::onceCounted).get();

            assertThat(seen)
                    .isBetween(before.ranNanos() + before.waitedNanos(), after.ranNanos() + after.waitedNanos());
        }
    }

    /** A new thread's time is counted only at the scheduler's next turn. */
    private static CpuTimes onceCounted() {
        while (CpuTimes.ofThisThread().isEmpty()) {
            Thread.yield();
        }
        return CpuTimes.ofThisThread().orElseThrow();
    }
}
