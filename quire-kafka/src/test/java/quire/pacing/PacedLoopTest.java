package quire.pacing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PacedLoopTest {
    private final PacedLoop loop = new PacedLoop("paced", new Pace.Fixed(Duration.ofDays(1)));
    private final Thread thread =
            CompletableFuture.supplyAsync(Thread::currentThread, loop).join();

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 1, SECONDS);
        LockSupport.unpark(thread);
        loop.terminationFuture().syncUninterruptibly();
    }

    @Test
    void aLoneCallerMeetsNoRest() throws Exception {
        for (int i = 0; i < 1000; i++) {
            assertThat(loop.submit(() -> "served").get(60, SECONDS)).isEqualTo("served");
        }
    }

    @Test
    void afterABusyTurnNoTaskWakesTheLoop() throws Exception {
        while (thread.getState() != Thread.State.TIMED_WAITING) {
            if (loop.pendingTasks() == 0) {
                loop.execute(() -> addSlowTasks(500, () -> {}));
            }
            Thread.sleep(1);
        }

        assertThat(loop.submit(() -> {}).await(100)).isFalse();
    }

    @Test
    void aLoopDoesNotRestInFrontOfABacklog() throws Exception {
        var left = new CountDownLatch(2000);
        loop.execute(() -> addSlowTasks(2000, left::countDown));

        assertThat(left.await(60, SECONDS)).isTrue();
    }

    private void addSlowTasks(int count, Runnable task) {
        for (int i = 0; i < count; i++) {
            loop.execute(() -> {
                for (long began = System.nanoTime(); System.nanoTime() - began < 20_000; ) {
                    Thread.onSpinWait();
                }
                task.run();
            });
        }
    }

    @Test
    void aHelperEndsWithItsLoop() throws Exception {
        PacedLoop helper = loop.newHelper("helper");
        helper.submit(() -> {}).get();

        stop();

        assertThat(helper.awaitTermination(60, SECONDS)).isTrue();
    }
}
