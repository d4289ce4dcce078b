package quire.simulator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quire.kafka.FrontEndClock;

/** One process's. Its timers ring on the spare threads, so they stand still and end with the process. */
record SimulatedClock(SimulatedCluster cluster, NodeProcess process, RandomGenerator random, Executor spareThreads)
        implements FrontEndClock {
    @Override
    public long nanos() {
        return process.elapsedNanos();
    }

    @Override
    public long wallMillis() {
        return cluster.wallMillis() + process.node.clockAheadMillis;
    }

    /** No task takes any time. */
    @Override
    public long threadCpuNanos() {
        return 0;
    }

    @Override
    public Executor delayed(long delay, TimeUnit unit, Executor executor) {
        long micros = Math.max(0, Math.ceilDiv(unit.toNanos(delay), 1000));
        return task -> cluster.world.after(micros, () -> spareThreads.execute(() -> executor.execute(task)));
    }

    @Override
    public <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, @Nullable T value, long limit, TimeUnit unit) {
        delayed(limit, unit, Runnable::run).execute(() -> future.complete(value));
        return future;
    }

    @Override
    public <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long limit, TimeUnit unit) {
        delayed(limit, unit, Runnable::run).execute(() -> future.completeExceptionally(new TimeoutException()));
        return future;
    }
}
