package quire.pacing;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop with a thread of its own. One turn serves all that came during the last, so batches grow with the load.
 *
 * <p>Waking a thread costs more than serving a small request, and the sender pays too. So where cores are scarce, a turn is
 * followed by a rest, from which nothing wakes the loop. Its {@link Pace} says how long.
 */
public final class PacedLoop extends SingleThreadIoEventLoop {
    /** Other loops may add tasks as fast as they are run, and the sockets must still be read. */
    private static final long TASK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private final Pace pace;
    private final Consumer<Throwable> onFailure;
    private boolean wasPaced;
    private long endedNanos;

    /** @param onFailure gets whatever a task throws. Netty would only log that, and for a scheduled task not even so */
    public PacedLoop(String threadName, Pace pace, Consumer<Throwable> onFailure) {
        this(null, new ThreadPerTaskExecutor(new DefaultThreadFactory(threadName, true)), pace, onFailure);
    }

    public PacedLoop(@Nullable IoEventLoopGroup group, Executor threads, Pace pace, Consumer<Throwable> onFailure) {
        super(group, threads, Transport.BEST.io());
        this.pace = pace;
        this.onFailure = onFailure;
    }

    @Override
    public void execute(Runnable task) {
        super.execute(guarded(task));
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return super.schedule(guarded(task), delay, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(Runnable task, long delay, long period, TimeUnit unit) {
        return super.scheduleAtFixedRate(guarded(task), delay, period, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long delay, long pause, TimeUnit unit) {
        return super.scheduleWithFixedDelay(guarded(task), delay, pause, unit);
    }

    private Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                onFailure.accept(e);
            }
        };
    }

    /** Another loop at the same pace, which ends with this one. */
    public PacedLoop newHelper(String threadName) {
        var helper = new PacedLoop(threadName, pace, onFailure);
        terminationFuture().addListener(_ -> helper.shutdownGracefully(0, 0, TimeUnit.SECONDS));
        return helper;
    }

    @Override
    protected void run() {
        ioHandler().initialize();
        do {
            takeTurn();
        } while (!confirmShutdown());
    }

    /** It lasts until no task is left, so a loop never rests in front of a backlog. */
    private void takeTurn() {
        int events = runIo() + pendingTasks();
        // After a paced turn there is seldom a wait for the sockets, and reading them is part of this one.
        long beganNanos = wasPaced ? endedNanos : System.nanoTime();
        runTasks();
        while (hasTasks() && !isShuttingDown()) {
            events = Math.max(events, runIo() + pendingTasks());
            runTasks();
        }
        long turnNanos = isShuttingDown() ? 0 : pace.turnNanos(events);
        wasPaced = turnNanos > 0;
        if (wasPaced) {
            LockSupport.parkNanos(beganNanos + turnNanos - System.nanoTime());
            endedNanos = System.nanoTime();
        }
    }

    private void runTasks() {
        if (isShuttingDown()) {
            ioHandler().prepareToDestroy();
        }
        runAllTasks(TASK_NANOS);
    }
}
