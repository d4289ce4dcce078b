package quire.broker;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;

/**
 * One connection's writes as the engine sees them. It keeps batches without sequence numbers from overtaking a refused one.
 *
 * <p>When a batch is refused, later ones may be on their way, and nothing in them says whether they were sent before or
 * after the client read the refusal. So the partition takes only that same batch again. If any other comes first, the
 * connection {@linkplain #mustClose must close}: on its next one, the client begins with its oldest message.
 */
public final class ProducerConnection {
    static final int MAX_REFUSED = 1024;

    /** Stands for refusals of different batches, which no one retry makes up for. */
    private static final long SEVERAL = Long.MIN_VALUE;

    private final long openedNanos;
    private final BooleanSupplier hasHungUp;

    /** By partition, the fingerprint of the batch that its client owes. For the engine's thread only. */
    private final Map<Long, Long> refused = new HashMap<>(0);

    private volatile boolean keepsOrder;
    private volatile boolean mustClose;

    /** @param hasHungUp any thread may ask it */
    public ProducerConnection(long openedNanos, BooleanSupplier hasHungUp) {
        this.openedNanos = openedNanos;
        this.hasHungUp = hasHungUp;
    }

    /** By {@link Host#elapsedNanos}. */
    public long openedNanos() {
        return openedNanos;
    }

    /** None of its batches is appended from now on. */
    public void close() {
        mustClose = true;
    }

    /** For a client that sends without waiting for answers, and puts its retries back in order. Others gain nothing by a close. */
    public void keepOrder() {
        keepsOrder = true;
    }

    /** The front end starts no more of its requests, and closes it once the rest are answered. */
    public boolean mustClose() {
        return mustClose;
    }

    /** Its client sends the unanswered batches again on another connection, so appending one here would store it twice. */
    public boolean isOver() {
        return mustClose || hasHungUp.getAsBoolean();
    }

    /** For a refusal after which the client sends the batch to this node again. */
    public void onRefused(long partitionId, BatchBytes batch, RetryStyle style) {
        if (batch.producerId() >= 0) {
            return;
        }
        if (refused.size() < MAX_REFUSED || refused.containsKey(partitionId)) {
            refused.merge(partitionId, style.fingerprintOf(batch), (was, now) -> was.equals(now) ? was : SEVERAL);
        } else if (keepsOrder) {
            mustClose = true;
        }
    }

    /** To be asked last, of a batch that will be appended if this allows it. */
    public boolean admits(long partitionId, BatchBytes batch, RetryStyle style) {
        if (!refused.isEmpty()
                && batch.producerId() < 0
                && refused.remove(partitionId) instanceof Long owed
                && owed != style.fingerprintOf(batch)
                && keepsOrder) {
            mustClose = true;
        }
        return !isOver();
    }
}
