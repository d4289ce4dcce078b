package quire.flow;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The queue on the way to each node: how much longer the latest probe took than the quickest recent one. */
final class PathDelays {
    static final long UNKNOWN = -1;

    /** The delay with no queue is forgotten, since clocks drift and routes change. */
    private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final class Path {
        final RecentMinimum baseDelay = new RecentMinimum(BASE_PERIOD_NANOS);
        long probedNanos;
        long queueNanos;
    }

    private final Map<Integer, Path> paths = new HashMap<>();

    /** Returns the queue that this probe met. */
    long record(int node, long sentNanos, long arrivedNanos) {
        Path path = paths.computeIfAbsent(node, _ -> new Path());
        long delayNanos = arrivedNanos - sentNanos;
        path.baseDelay.add(delayNanos, sentNanos);
        path.probedNanos = sentNanos;
        path.queueNanos = delayNanos - path.baseDelay.get();
        return path.queueNanos;
    }

    /** The shortest queue on the way to any other node at about that time, or {@link #UNKNOWN}. */
    long leastQueueBeside(int node, long sentNanos) {
        long least = Long.MAX_VALUE;
        for (var entry : paths.entrySet()) {
            if (entry.getKey() != node
                    && Math.abs(sentNanos - entry.getValue().probedNanos) < Pacer.RELAXED_PROBE_NANOS) {
                least = Math.min(least, entry.getValue().queueNanos);
            }
        }
        return least == Long.MAX_VALUE ? UNKNOWN : least;
    }

    void forget(int node) {
        paths.remove(node);
    }
}
