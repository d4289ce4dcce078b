package quire.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Time, timers and random numbers for the code that serves requests, so that the simulator can run it. Code on a loop has it from
 * {@link quire.kafka.net.Loop#clock}, and sets its timers there. Any thread may call it.
 */
public interface FrontEndClock {
    FrontEndClock SYSTEM = new SystemClock();

    /** Only differences mean anything. */
    long nanos();

    long wallMillis();

    /** How long the calling thread has run. */
    long threadCpuNanos();

    /** For the calling thread. */
    RandomGenerator random();

    /** For short tasks that belong to no loop. */
    Executor spareThreads();

    /** Hands each task to the executor that long after it was given. */
    Executor delayed(long delay, TimeUnit unit, Executor executor);

    /** As {@link CompletableFuture#completeOnTimeout}. */
    <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, @Nullable T value, long limit, TimeUnit unit);

    /** As {@link CompletableFuture#orTimeout}. */
    <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long limit, TimeUnit unit);
}
