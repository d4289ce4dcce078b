package quire.cli.queue;

import java.time.Duration;

/**
 * A worker's lock on a message, by the worker's own clock.
 *
 * @param sinceNanos a time before the request that took or renewed it was sent
 */
record Lock(long sinceNanos, Duration length) {
    private static final Duration MOST_GRACE = Duration.ofSeconds(5);

    Duration untilRenewal() {
        return left().minus(length.multipliedBy(2).dividedBy(3));
    }

    /** Until its command must be asked to end. */
    Duration untilStop() {
        return left().minus(grace());
    }

    Duration untilKill() {
        return left().minus(grace().dividedBy(5));
    }

    private Duration grace() {
        Duration sixth = length.dividedBy(6);
        return sixth.compareTo(MOST_GRACE) < 0 ? sixth : MOST_GRACE;
    }

    private Duration left() {
        return length.minusNanos(System.nanoTime() - sinceNanos);
    }
}
