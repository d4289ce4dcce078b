package quire.groups.coordinator;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the removals of deleted topics' offsets and deleted tenants' groups, which take many turns in many shards.
 * Until they end, a tenant seems to hold more than it does.
 * Tenants share a fixed number of counters, which at worst has a refusal retried. For any thread.
 */
final class OffsetRemovals {
    private static final int COUNTERS = 4096;

    private final AtomicLongArray begun = new AtomicLongArray(COUNTERS);
    private final AtomicLongArray ended = new AtomicLongArray(COUNTERS);

    void begin(String tenant) {
        begun.incrementAndGet(counterOf(tenant));
    }

    void end(String tenant, int removals) {
        ended.addAndGet(counterOf(tenant), removals);
    }

    long ended(String tenant) {
        return ended.get(counterOf(tenant));
    }

    /** Whether none has been under way at any time since {@link #ended} gave this. */
    boolean noneSince(String tenant, long endedThen) {
        return begun.get(counterOf(tenant)) == endedThen;
    }

    private static int counterOf(String tenant) {
        return Math.floorMod(tenant.hashCode(), COUNTERS);
    }
}
