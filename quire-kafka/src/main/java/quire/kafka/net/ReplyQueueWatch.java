package quire.kafka.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * Tells whether clients fill the node's link, by the queue that their replies meet. A link that only loses packets has none, and
 * nor has the way to a client that is slow to read.
 */
final class ReplyQueueWatch {
    /** A link that isn't full holds nothing up for so long. */
    private static final long QUEUE_MICROS = 10_000;

    private static final long LOOK_NANOS = MILLISECONDS.toNanos(300);

    /** A connection that was made while the queue stood takes it for distance, so a look can miss it. */
    private static final long LATELY_NANOS = SECONDS.toNanos(8);

    private final List<ReplySamples> loops;
    private long lookedNanos;
    private long seenNanos;

    ReplyQueueWatch(List<ReplySamples> loops, long nowNanos) {
        this.loops = loops;
        lookedNanos = nowNanos - LATELY_NANOS;
        seenNanos = lookedNanos;
    }

    synchronized boolean hasLatelySeenQueue(long nowNanos) {
        if (nowNanos - lookedNanos >= LOOK_NANOS) {
            lookedNanos = nowNanos;
            long[] queues = loops.stream()
                    .flatMapToLong(loop -> loop.queues(nowNanos))
                    .sorted()
                    .toArray();
            if (queues.length >= ReplySamples.SAMPLES && queues[queues.length / 2] > QUEUE_MICROS) {
                seenNanos = nowNanos;
            }
        }
        return nowNanos - seenNanos < LATELY_NANOS;
    }
}
