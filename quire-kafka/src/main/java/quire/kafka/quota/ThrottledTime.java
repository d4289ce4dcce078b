package quire.kafka.quota;

import java.util.concurrent.TimeUnit;

/** For how long a tenant has been made to wait. Waits that overlap count once, and each only as it passes. Not safe for threads. */
final class ThrottledTime {
    private long countedUntilNanos;
    private long endNanos;
    private long untakenNanos;

    ThrottledTime(long nowNanos) {
        countedUntilNanos = nowNanos;
        endNanos = nowNanos;
    }

    void onWait(int millis, long nowNanos) {
        countUntil(nowNanos);
        endNanos = nowNanos + Math.max(endNanos - nowNanos, TimeUnit.MILLISECONDS.toNanos(millis));
    }

    /** What has passed since the last call. */
    long takeMillis(long nowNanos) {
        countUntil(nowNanos);
        long millis = TimeUnit.NANOSECONDS.toMillis(untakenNanos);
        untakenNanos -= TimeUnit.MILLISECONDS.toNanos(millis);
        return millis;
    }

    boolean goesOnAfter(long nowNanos) {
        return endNanos - nowNanos > 0;
    }

    private void countUntil(long nowNanos) {
        untakenNanos += Math.clamp(endNanos - countedUntilNanos, 0, Math.max(0, nowNanos - countedUntilNanos));
        countedUntilNanos = nowNanos;
    }
}
