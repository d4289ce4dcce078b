package quire.kafka.net.share;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quire.kafka.FrontEndClock;

/**
 * One caller's long tasks. They run in order on the threads beside an event loop, and so take one thread at most. The
 * queue is bounded by the memory charged for their requests. Any thread may call it.
 */
public final class SideQueue implements Executor {
    private static final long RECHECK_MILLIS = 20;

    private record Task(Runnable work, BooleanSupplier mustWait) {}

    private final Executor threads;
    private final FrontEndClock clock;
    private final Queue<Task> tasks = new ArrayDeque<>(2);
    private volatile @Nullable Thread runner;

    SideQueue(Executor threads, FrontEndClock clock) {
        this.clock = clock;
        this.threads = threads;
    }

    @Override
    public void execute(Runnable work) {
        execute(work, () -> false);
    }

    /** @param mustWait while this is true, neither the task nor any behind it starts, and no thread is held */
    public synchronized void execute(Runnable work, BooleanSupplier mustWait) {
        tasks.add(new Task(work, mustWait));
        if (tasks.size() == 1) {
            threads.execute(this::runNext);
        }
    }

    public boolean isRunningOnThisThread() {
        return Thread.currentThread() == runner;
    }

    synchronized boolean isIdle() {
        return tasks.isEmpty();
    }

    private void runNext() {
        Task next = first();
        if (next.mustWait.getAsBoolean()) {
            clock.delayed(RECHECK_MILLIS, TimeUnit.MILLISECONDS, threads).execute(this::runNext);
            return;
        }
        runner = Thread.currentThread();
        try {
            next.work.run();
        } finally {
            runner = null;
            moveOn();
        }
    }

    private synchronized Task first() {
        return tasks.element();
    }

    /** Goes to the back of the threads' own queue, so that callers take turns. */
    private synchronized void moveOn() {
        tasks.remove();
        if (!tasks.isEmpty()) {
            threads.execute(this::runNext);
        }
    }
}
