package quire.kafka.net;

import java.util.concurrent.TimeUnit;
import quire.kafka.FrontEndClock;

/**
 * How long ago a connection's next request may have been sent. Nothing in a request tells, so it is taken to have queued
 * in the sockets for as long as those ahead of it have been waiting for debts. Time that its client doesn't count is left out.
 */
final class QueueAge {
    /** After so long without a wait, the requests that had queued have all been read. */
    private static final long CALM_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** More than the sockets of a client, a front door and a node hold together. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private final FrontEndClock clock;
    private boolean isWaiting;
    private boolean hasQueue;
    private long waitBeganNanos;
    private long waitEndedNanos;
    private long sentAfterNanos;

    /** Once a queue's worth of bytes has come since this moment, the rest were sent after it. */
    private long markNanos;

    private long bytesSinceMark;

    /** The client counts no time before this against any request that is still to be answered. */
    private long countedFromNanos;

    QueueAge(FrontEndClock clock) {
        this.clock = clock;
        countedFromNanos = clock.nanos();
    }

    /** The next request has to wait, or still has to. */
    void beginWait() {
        if (isWaiting) {
            return;
        }
        long nowNanos = clock.nanos();
        isWaiting = true;
        waitBeganNanos = nowNanos;
        if (!hasQueue || nowNanos - waitEndedNanos > CALM_NANOS) {
            hasQueue = true;
            sentAfterNanos = countedFromNanos - nowNanos > 0 ? countedFromNanos : nowNanos;
            mark(nowNanos);
        }
    }

    /** The client is about to add a throttle time to the timeouts of all that it has sent, and to send nothing for so long. */
    void leaveOut(int throttleMillis) {
        long nowNanos = clock.nanos();
        long nanos = TimeUnit.MILLISECONDS.toNanos(throttleMillis);
        countedFromNanos = nowNanos + nanos;
        sentAfterNanos = (sentAfterNanos - nowNanos < 0 ? sentAfterNanos : nowNanos) + nanos;
    }

    void endWait() {
        if (isWaiting) {
            isWaiting = false;
            waitEndedNanos = clock.nanos();
        }
    }

    /** @param hadAnsweredAll whether every earlier request had been read and answered, so that there was no queue */
    void arrived(int bytes, boolean hadAnsweredAll) {
        hasQueue &= !hadAnsweredAll;
        bytesSinceMark += bytes;
        if (hasQueue && bytesSinceMark >= MAX_QUEUED_BYTES) {
            sentAfterNanos = markNanos - sentAfterNanos > 0 ? markNanos : sentAfterNanos;
            mark(clock.nanos());
        }
    }

    private void mark(long nowNanos) {
        markNanos = nowNanos;
        bytesSinceMark = 0;
    }

    /** Whether the next request is waiting, or one ahead of it has just been. */
    boolean hasQueue() {
        return hasQueue && (isWaiting || clock.nanos() - waitEndedNanos <= CALM_NANOS);
    }

    /** Only while it {@link #hasQueue}. */
    long mostMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanos() - sentAfterNanos);
    }

    /** Of the next request's own wait. */
    long waitedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanos() - waitBeganNanos);
    }
}
