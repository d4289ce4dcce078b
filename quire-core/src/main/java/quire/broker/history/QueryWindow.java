package quire.broker.history;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the bytes that this node has asked for and not yet received, so that the answers never overflow a link. Part of it
 * is kept for the tenants that have nothing under way, so that none waits behind the backlogs of a few others.
 */
final class QueryWindow {
    private static final int MAX_BYTES = 24 << 20;
    private static final int MAX_BYTES_FOR_BUSY_TENANTS = 16 << 20;
    private static final int MAX_BYTES_PER_TENANT = 8 << 20;

    /** A read returns a whole batch, of up to twice this, however little it asks for. */
    private static final int LEAST_BYTES_PER_QUERY = 512 << 10;

    private final Map<String, Integer> byTenant = new HashMap<>();
    private int bytes;

    boolean isFull() {
        return bytes >= MAX_BYTES;
    }

    /** Unless it {@linkplain #isFull is full}. */
    boolean admits(String tenant) {
        return !(byTenant.get(tenant) instanceof Integer own)
                || (own < MAX_BYTES_PER_TENANT && bytes < MAX_BYTES_FOR_BUSY_TENANTS);
    }

    void enter(String tenant, int cost) {
        add(tenant, Math.max(cost, LEAST_BYTES_PER_QUERY));
    }

    void leave(String tenant, int cost) {
        add(tenant, -Math.max(cost, LEAST_BYTES_PER_QUERY));
    }

    private void add(String tenant, int cost) {
        bytes += cost;
        byTenant.merge(tenant, cost, (own, more) -> own + more == 0 ? null : own + more);
    }
}
