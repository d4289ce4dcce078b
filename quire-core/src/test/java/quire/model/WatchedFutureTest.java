package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WatchedFutureTest {
    private final List<Throwable> reported = new ArrayList<>();

    @BeforeEach
    void listen() {
        Thread.currentThread().setUncaughtExceptionHandler((_, thrown) -> reported.add(thrown.getCause()));
    }

    @AfterEach
    void stopListening() {
        Thread.currentThread().setUncaughtExceptionHandler(null);
    }

    @Test
    void aBugIsReportedOnceThoughALaterStepHidesIt() {
        var source = new WatchedFuture<String>();
        CompletableFuture<Integer> result = WatchedFuture.allOf(source)
                .thenApply(_ -> source.join())
                .thenApplyAsync(Integer::parseInt, Runnable::run)
                .thenApply(number -> number + 1)
                .exceptionally(_ -> -1);

        source.complete("one");

        assertThat(result).isCompletedWithValue(-1);
        assertThat(reported).singleElement().isInstanceOf(NumberFormatException.class);
    }

    @Test
    void aBugInTheFirstStepIsReportedAndFailsTheFuture() {
        var result = WatchedFuture.supplyAsync(() -> Integer.parseInt("one"), Runnable::run);

        assertThat(reported).containsExactly(result.exceptionNow());
    }

    @Test
    void aForeseenFailureIsPassedOnAndNotReported() {
        var result = WatchedFuture.completedFuture(1).thenRun(() -> {
            throw new StepFailedException("the leader is changing");
        });

        assertThat(result.exceptionNow()).hasMessage("the leader is changing");
        assertThat(reported).isEmpty();
    }
}
