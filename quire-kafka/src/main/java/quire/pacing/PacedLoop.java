package quire.pacing;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that can rest between turns, where no socket wakes it. Waking a thread costs more than serving a small
 * request, and the sender pays too. After a rest, one turn serves all that came meanwhile.
 */
abstract class PacedLoop extends SingleThreadIoEventLoop {
    /** Other loops may add tasks as fast as they are run, and the sockets must still be read. */
    private static final long TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A rest ends about this late even if a core is free. */
    private static final long WAKING_NANOS = 100_000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final IoHandlerContext WITHOUT_WAITING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private volatile @Nullable Thread thread;
    private long restedNanos;

    PacedLoop(@Nullable IoEventLoopGroup group, Executor threads) {
        super(group, threads, Transport.BEST.io());
    }

    /** Called on the loop's own thread, again and again. */
    abstract void turn();

    @Override
    protected final void run() {
        thread = Thread.currentThread();
        ioHandler().initialize();
        while (!isShuttingDown()) {
            turn();
        }
        beforeShutdown();
        do {
            pollSockets();
            ioHandler().prepareToDestroy();
            runTasks();
        } while (!confirmShutdown());
    }

    void beforeShutdown() {}

    final void wake() {
        LockSupport.unpark(thread);
    }

    /** Returns how many were ready. */
    final int pollSockets() {
        return ioHandler().run(WITHOUT_WAITING);
    }

    final void runTasks() {

        runAllTasks(TASK_NANOS);
    }

    final void restUntil(long endNanos) {
        restUntil(endNanos, () -> true);
    }

    /** Whoever makes the condition false must {@link #wake} the loop. */
    final void restUntil(long endNanos, BooleanSupplier onlyWhile) {
        long beganNanos = System.nanoTime();
        long nowNanos = beganNanos;
        for (; endNanos - nowNanos > 0 && onlyWhile.getAsBoolean(); nowNanos = System.nanoTime()) {
            LockSupport.parkNanos(endNanos - nowNanos);
        }
        restedNanos += Math.clamp(endNanos + WAKING_NANOS - beganNanos, 0, nowNanos - beganNanos);
    }

    /** Since the last call, without what it overslept. */
    final long takeRestedNanos() {
        long taken = restedNanos;
        restedNanos = 0;
        return taken;
    }

    /** That its own thread has used. Any thread may ask. */
    final long cpuNanos() {
        return thread instanceof Thread own ? THREADS.getThreadCpuTime(own.threadId()) : 0;
    }
}
