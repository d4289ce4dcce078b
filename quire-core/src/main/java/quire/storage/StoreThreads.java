package quire.storage;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Where a store's work runs. Each executor runs its tasks one at a time, in order. No task waits for another, so one
 * thread may serve all three.
 *
 * @param engine the thread that calls the store; never blocked
 * @param flusher writes and flushes the log
 * @param background writes checkpoints, merges the index, rewrites and scrubs, all in short steps
 * @param backgroundCpuNanos how long that thread has run or waited for a core, in all. It stays the same if that is unknown
 */
public record StoreThreads(Executor engine, Executor flusher, Executor background, LongSupplier backgroundCpuNanos) {
    public StoreThreads(Executor engine, Executor flusher, Executor background) {
        this(engine, flusher, background, () -> 0);
    }
}
