package quire.pacing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PacedLoopTest {
    private final PacedLoop loop = new PacedLoop("paced", Duration.ofDays(1));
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
        loop.execute(() -> {
            for (int i = 0; i < PacedLoop.EVENTS_OF_A_BUSY_TURN; i++) {
                loop.execute(this::keepBusy);
            }
        });
        while (thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }

        assertThat(loop.submit(() -> {}).await(100)).isFalse();
    }

    private void keepBusy() {
        if (!loop.isShuttingDown()) {
            loop.execute(this::keepBusy);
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
