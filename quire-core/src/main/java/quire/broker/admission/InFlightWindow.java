package quire.broker.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds what a node has appended but not committed, and shares that between tenants. Since replication and the disk
 * hold no more than this, and a batch of each other tenant, a quiet tenant's write waits behind one window at most,
 * however long a hot tenant's backlog. Its size follows the {@link AdaptiveTenantLimit}.
 */
public final class InFlightWindow {
    /** What a batch costs besides its bytes, so that tiny requests aren't free. */
    private static final int BATCH_COST = 1024;

    private static final int LEAST_TENANT_LIMIT = 256 << 10;

    private final int maxBytes;
    private final AdaptiveTenantLimit tenantLimit;
    private final Map<String, int[]> costByTenant = new HashMap<>();
    private long totalCost;

    public InFlightWindow(int maxBytes) {
        this.maxBytes = maxBytes;
        this.tenantLimit = new AdaptiveTenantLimit(Math.min(LEAST_TENANT_LIMIT, maxBytes / 4), maxBytes / 2);
    }

    static int costOf(byte[] batch) {
        return BATCH_COST + batch.length;
    }

    /** The most that one journal may take, so that a stalled one leaves room for the rest. */
    int journalShare() {
        return maxBytes / 2;
    }

    /**
     * A tenant with nothing in the window always has room for one batch. Others may use their limit while the
     * window has room, and an equal share of it once it is full. A refusal tells the limit that more is wanted.
     */
    boolean hasRoomFor(String tenant) {
        int[] cost = costByTenant.get(tenant);
        if (cost == null) {
            return true;
        }
        int size = Math.max(maxBytes / 4, 2 * tenantLimit.bytes());
        if (cost[0] < tenantLimit.bytes() && (totalCost < size || cost[0] < size / costByTenant.size())) {
            return true;
        }
        tenantLimit.onHeldBack();
        return false;
    }

    public void take(String tenant, int cost) {
        costByTenant.computeIfAbsent(tenant, _ -> new int[1])[0] += cost;
        totalCost += cost;
    }

    void release(String tenant, int cost) {
        costByTenant.computeIfPresent(tenant, (_, held) -> (held[0] -= cost) == 0 ? null : held);
        totalCost -= cost;
    }

    /** @param delayNanos how long a batch took from its admission to its commit */
    public void onCommit(long delayNanos) {
        tenantLimit.onCommit(delayNanos);
    }

    public void tick() {
        tenantLimit.tick();
    }
}
