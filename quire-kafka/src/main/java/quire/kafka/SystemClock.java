package quire.kafka;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The JDK's. A node loads no other {@link FrontEndClock}, so the compiler inlines these calls. */
final class SystemClock implements FrontEndClock {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long threadCpuNanos() {
        return threads.getCurrentThreadCpuTime();
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public Executor spareThreads() {
        return ForkJoinPool.commonPool();
    }

    @Override
    public Executor delayed(long delay, TimeUnit unit, Executor executor) {
        return CompletableFuture.delayedExecutor(delay, unit, executor);
    }

    @Override
    public <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, @Nullable T value, long limit, TimeUnit unit) {
        return future.completeOnTimeout(value, limit, unit);
    }

    @Override
    public <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long limit, TimeUnit unit) {
        return future.orTimeout(limit, unit);
    }
}
