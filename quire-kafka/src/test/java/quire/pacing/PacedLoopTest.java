package quire.pacing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PacedLoopTest {
    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private final PacedLoop loop = new PacedLoop("paced", new Pace.Fixed(Duration.ofDays(1)), failures::add);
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

    @Test
    void whatAnyKindOfTaskThrowsIsReportedByTheLoopAndByItsHelpers() throws InterruptedException {
        var owner = new PacedLoop("owner", Pace.NO_RESTS, failures::add);
        var failure = new OutOfMemoryError("Direct buffer memory");
        Runnable failing = () -> {
            throw failure;
        };
        try {
            for (PacedLoop each : List.of(owner, owner.newHelper("helper"))) {
                each.execute(failing);
                var _ = each.schedule(failing, 1, TimeUnit.MILLISECONDS);
                var _ = each.scheduleWithFixedDelay(failing, 0, 1, TimeUnit.DAYS);
                for (int task = 0; task < 3; task++) {
                    assertThat(failures.poll(30, TimeUnit.SECONDS)).isSameAs(failure);
                }
            }
        } finally {
            owner.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
