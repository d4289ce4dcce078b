package quire.kafka.quota;

import java.util.concurrent.TimeUnit;

/** When one connection will have paid for the writes that it has had in advance. Any thread may call it. */
final class Repayment {
    private volatile long endNanos;

    Repayment(long nowNanos) {
        endNanos = nowNanos;
    }

    /** @param mostMillis from now, beyond which it isn't extended */
    synchronized void extend(double millis, int mostMillis, long nowNanos) {
        long leftMillis = millisLeft(nowNanos);
        long extendedMillis = (long) Math.ceil(Math.min(leftMillis + millis, mostMillis));
        if (extendedMillis > leftMillis) {
            endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(extendedMillis);
        }
    }

    int millisLeft(long nowNanos) {
        return (int) Math.max(0, Math.ceilDiv(endNanos - nowNanos, 1_000_000));
    }
}
