package quire.broker;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds what a node has appended but not committed, and shares that between tenants. Since replication and the disk
 * hold no more than this, a quiet tenant's write waits behind one window at most, however long a hot tenant's backlog.
 */
final class Window {
    /** What a batch costs besides its bytes, so that tiny requests aren't free. */
    private static final int BATCH_COST = 1024;

    private final int sizeBytes;
    private final Map<String, int[]> costByTenant = new HashMap<>();

    Window(int sizeBytes) {
        this.sizeBytes = sizeBytes;
    }

    static int costOf(byte[] batch) {
        return BATCH_COST + batch.length;
    }

    /** The most that one journal may take, so that a stalled one leaves room for the rest. */
    int journalShare() {
        return sizeBytes / 2;
    }

    /** A tenant with nothing in the window always has room for one batch. */
    boolean hasRoomFor(String tenant) {
        int[] cost = costByTenant.get(tenant);
        return cost == null || cost[0] < sizeBytes / costByTenant.size();
    }

    void take(String tenant, int cost) {
        costByTenant.computeIfAbsent(tenant, _ -> new int[1])[0] += cost;
    }

    void release(String tenant, int cost) {
        costByTenant.computeIfPresent(tenant, (_, held) -> (held[0] -= cost) == 0 ? null : held);
    }
}
