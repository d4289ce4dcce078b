package quire.pacing;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop with a thread of its own. One turn serves all that came during the last, so batches grow with the load.
 *
 * <p>Waking a thread costs more than serving a small request, and the sender pays too. So where cores are scarce, a busy turn is
 * followed by a rest, from which nothing wakes the loop.
 */
public final class PacedLoop extends SingleThreadIoEventLoop {
    /** Other loops may add tasks as fast as they are run, and the sockets must still be read. */
    private static final long TASK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Ready sockets and tasks. A lone client that waits for each reply makes fewer, so it meets no rests. */
    static final int EVENTS_OF_A_BUSY_TURN = 4;

    private final long busyTurnNanos;

    /** @param busyTurn how long a busy turn lasts at least, with its rest. Zero never rests. */
    public PacedLoop(String threadName, Duration busyTurn) {
        this(null, new ThreadPerTaskExecutor(new DefaultThreadFactory(threadName, true)), busyTurn);
    }

    public PacedLoop(@Nullable IoEventLoopGroup group, Executor threads, Duration busyTurn) {
        super(group, threads, Transport.BEST.io());
        this.busyTurnNanos = busyTurn.toNanos();
    }

    /** Another loop at the same pace, which ends with this one. */
    public PacedLoop newHelper(String threadName) {
        var helper = new PacedLoop(threadName, Duration.ofNanos(busyTurnNanos));
        terminationFuture().addListener(_ -> helper.shutdownGracefully(0, 0, TimeUnit.SECONDS));
        return helper;
    }

    @Override
    protected void run() {
        ioHandler().initialize();
        do {
            int events = runIo() + pendingTasks();
            long beganNanos = System.nanoTime();
            if (isShuttingDown()) {
                ioHandler().prepareToDestroy();
            }
            runAllTasks(TASK_NANOS);
            if (events >= EVENTS_OF_A_BUSY_TURN) {
                LockSupport.parkNanos(beganNanos + busyTurnNanos - System.nanoTime());
            }
        } while (!confirmShutdown());
    }
}
