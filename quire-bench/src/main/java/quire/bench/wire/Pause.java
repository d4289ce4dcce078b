package quire.bench.wire;

import java.util.concurrent.locks.LockSupport;

/** Sleeps, on either kind of thread. */
public final class Pause {
    private Pause() {}

    /** @throws BenchException if the thread is interrupted */
    public static void until(long nanos) {
        for (long left; (left = nanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
            if (Thread.currentThread().isInterrupted()) {
                throw new BenchException("interrupted");
            }
        }
    }
}
