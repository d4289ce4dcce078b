package quire.kafka.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A thread beside an event loop, for long tasks. Its queue is bounded by the memory charged for their requests. */
public final class SideThread implements Executor {
    private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ThreadPoolExecutor executor;
    private final BooleanSupplier mustWait;
    private volatile @Nullable Thread thread;

    /** @param mustWait no task starts while this is true */
    SideThread(String name, BooleanSupplier mustWait) {
        this.mustWait = mustWait;
        executor = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.prestartCoreThread();
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> {
            thread = Thread.currentThread();
            while (mustWait.getAsBoolean() && !executor.isShutdown()) {
                LockSupport.parkNanos(RECHECK_NANOS);
            }
            task.run();
        });
    }

    /** Lets a task's last step follow it at once, so that half-finished replies don't pile up in the queue. */
    void continueWith(Runnable task) {
        if (Thread.currentThread() == thread) {
            task.run();
        } else {
            execute(task);
        }
    }

    void stop() {
        executor.shutdownNow();
    }
}
