package quire.kafka.net;

import java.util.concurrent.TimeUnit;

/**
 * How long ago a connection's next request may have been sent. Nothing in a request tells, so it is taken to have queued
 * in the sockets for as long as those ahead of it have been waiting for debts.
 */
final class QueueAge {
    /** After so long without a wait, the requests that had queued have all been read. */
    private static final long CALM_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** More than the sockets of a client, a front door and a node hold together. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private boolean isWaiting;
    private boolean hasQueue;
    private long waitBeganNanos;
    private long waitEndedNanos;
    private long sentAfterNanos;

    /** Once a queue's worth of bytes has come since this moment, the rest were sent after it. */
    private long markNanos;

    private long bytesSinceMark;

    /** The next request has to wait, or still has to. */
    void beginWait() {
        if (isWaiting) {
            return;
        }
        long nowNanos = System.nanoTime();
        isWaiting = true;
        waitBeganNanos = nowNanos;
        if (!hasQueue || nowNanos - waitEndedNanos > CALM_NANOS) {
            hasQueue = true;
            sentAfterNanos = nowNanos;
            mark(nowNanos);
        }
    }

    void endWait() {
        if (isWaiting) {
            isWaiting = false;
            waitEndedNanos = System.nanoTime();
        }
    }

    /** @param hadAnsweredAll whether every earlier request had been read and answered, so that there was no queue */
    void arrived(int bytes, boolean hadAnsweredAll) {
        hasQueue &= !hadAnsweredAll;
        bytesSinceMark += bytes;
        if (hasQueue && bytesSinceMark >= MAX_QUEUED_BYTES) {
            sentAfterNanos = markNanos;
            mark(System.nanoTime());
        }
    }

    private void mark(long nowNanos) {
        markNanos = nowNanos;
        bytesSinceMark = 0;
    }

    /** Whether the next request is waiting, or one ahead of it has just been. */
    boolean hasQueue() {
        return hasQueue && (isWaiting || System.nanoTime() - waitEndedNanos <= CALM_NANOS);
    }

    /** Only while it {@link #hasQueue}. */
    long mostMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentAfterNanos);
    }

    /** Of the next request's own wait. */
    long waitedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - waitBeganNanos);
    }
}
