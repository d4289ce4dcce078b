package quire.feature.queues;

import quire.model.metadata.Topic;

/**
 * Tries the bucket for a queue that has a few old messages there, and its new ones on the disks. The old ones are served only just after
 * a try has succeeded, so that neither a worker nor the queue's own reads wait for a bucket that is down.
 */
final class BucketProbe {
    private static final long TRUST_MILLIS = 2000;
    private static final long REST_MILLIS = 1000;

    private final ActiveQueue queue;
    private boolean isTrying;
    private boolean hasFailed;
    private long trustedUntilMillis;
    private long restsUntilMillis;

    BucketProbe(ActiveQueue queue) {
        this.queue = queue;
    }

    /** The queue is stirred when it is worth asking again. */
    boolean answersAt(long offset) {
        QueueNode node = queue.led.node;
        long nowMillis = queue.led.nowMillis();
        if (!isTrying
                && nowMillis >= restsUntilMillis
                && node.catalog().topicOfPartition(queue.route.partitionId()) instanceof Topic topic) {
            isTrying = true;
            restsUntilMillis = nowMillis + REST_MILLIS;
            node.bucketReads.add(
                    queue.tenant,
                    () -> node.onEngine(node.context.partitions().read(topic, queue.route, offset, 1))
                            .whenComplete((_, failure) -> finish(failure == null)));
        }
        if (!isTrying || nowMillis < restsUntilMillis) {
            queue.wakeIn(Math.max(0, restsUntilMillis - nowMillis));
        }
        return nowMillis < trustedUntilMillis;
    }

    /** Whether a try has just begun, with no sign of trouble, so that its answer is worth waiting for. */
    boolean isAboutToTell() {
        return isTrying && !hasFailed && queue.led.nowMillis() < restsUntilMillis;
    }

    /** Whether old messages are being kept back. */
    boolean isSilent() {
        long nowMillis = queue.led.nowMillis();
        return isTrying
                ? nowMillis > restsUntilMillis
                : trustedUntilMillis == 0 && nowMillis < restsUntilMillis + REST_MILLIS;
    }

    private void finish(boolean hasAnswered) {
        isTrying = false;
        hasFailed = !hasAnswered;
        restsUntilMillis = queue.led.nowMillis() + REST_MILLIS;
        trustedUntilMillis = hasAnswered ? queue.led.nowMillis() + TRUST_MILLIS : 0;
        queue.stir();
    }
}
