package quire.kafka.net.share;

import java.util.HashMap;
import java.util.Map;

/**
 * What tenants' departed clients have left waiting for memory, or for a debt, on one event loop. Nothing else would bound it, since
 * they no longer count as connections. A tenant may keep half of what the others leave.
 */
public final class Leftovers {
    /** Half of it holds all that a socket's buffer can. */
    private static final long LIMIT_BYTES = 32 << 20;

    private final Map<String, Long> byTenant = new HashMap<>();
    private long total;

    public boolean tryKeep(String tenant, long bytes) {
        long held = byTenant.getOrDefault(tenant, 0L);
        if (held + bytes > (LIMIT_BYTES - (total - held)) / 2) {
            return false;
        }
        byTenant.put(tenant, held + bytes);
        total += bytes;
        return true;
    }

    public void release(String tenant, long bytes) {
        byTenant.computeIfPresent(tenant, (_, held) -> held == bytes ? null : held - bytes);
        total -= bytes;
    }
}
