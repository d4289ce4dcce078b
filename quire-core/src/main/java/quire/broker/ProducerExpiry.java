package quire.broker;

import java.time.Duration;
import quire.model.Payload;
import quire.partition.ProducerTable;
import quire.storage.Replica;

/**
 * Has a journal forget the idempotent producers that are stale, and the oldest when there are too many. A forgotten
 * producer may go on from any sequence, so that costs it only the recognition of a late retry.
 */
final class ProducerExpiry {
    private static final long LIFETIME_MILLIS = Duration.ofDays(1).toMillis();
    private static final long STEP_MILLIS = Duration.ofHours(1).toMillis();
    private static final long SPARE_NONE = Long.MAX_VALUE;

    private final Replica replica;
    private final NodeContext node;
    private boolean awaitsCommit;

    ProducerExpiry(Replica replica, NodeContext node) {
        this.replica = replica;
        this.node = node;
    }

    /** @param nowMillis the journal's time */
    void expire(Leadership leadership, long nowMillis) {
        if (awaitsCommit) {
            return;
        }
        ProducerTable producers = replica.state().producers();
        int limit = node.maxProducersPerJournal();
        long staleBefore = nowMillis - nowMillis % STEP_MILLIS - LIFETIME_MILLIS;
        long position = producers.size() > limit
                ? producers.expiryPosition(limit - limit / 8, SPARE_NONE)
                : producers.expiryPosition(0, staleBefore);
        if (position > 0) {
            awaitsCommit = true;
            leadership.appendControl(new Payload.ExpireProducers(position)).thenRun(() -> awaitsCommit = false);
        }
    }
}
