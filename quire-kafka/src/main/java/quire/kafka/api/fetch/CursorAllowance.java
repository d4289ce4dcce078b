package quire.kafka.api.fetch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory for cursors that a node's sessions share. A fetch that doesn't fit is still served, and overdraws it until
 * it is answered. That can take a second, so the overdraft is bounded too. Any thread may call it.
 */
public final class CursorAllowance {
    private static final Logger LOG = LoggerFactory.getLogger(CursorAllowance.class);

    /** With its name, its watch and their table entries. */
    private static final int CURSOR_BYTES = 400;

    /** A fetch this small is served however full the allowance is, unless it is a tenant's that has plenty already. */
    private static final int MODEST_CURSORS = 1000;

    /** A hundred thousand a second take about a quarter of a core. */
    private static final long NANOS_PER_RELISTED_CURSOR = 10_000;

    /** So that a short list is not held up by other tenants' long ones. */
    private static final int MOST_TURNS_AWAITED = 50;

    /** Well within clients' timeouts. */
    private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(5);

    private final long total;
    private final Object2LongMap<String> byTenant = new Object2LongOpenHashMap<>();
    private long spare;
    private long relistedNanos;
    private boolean hasWarned;

    CursorAllowance(long memoryBytes, long nowNanos) {
        relistedNanos = nowNanos;
        total = memoryBytes / CURSOR_BYTES;
        spare = total;
    }

    /** Always takes them, but returns false if that leaves it overdrawn, or the tenant with more than is left. */
    public synchronized boolean borrow(@Nullable String tenant, int cursors) {
        boolean fits = take(tenant, cursors) <= spare;
        if (spare < 0 && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "Consumers follow more than the {} partitions that this node's heap has room for. Some now repeat their whole"
                            + " lists in every fetch, which is slow. Give the node more heap, or add nodes.",
                    total);
        }
        return fits;
    }

    /**
     * Takes any number, unless as much as the whole allowance is overdrawn already, or the tenant would have over two
     * thirds of what the others leave.
     */
    synchronized boolean tryOverdraw(@Nullable String tenant, int cursors) {
        long held = tenant == null ? 0 : byTenant.getLong(tenant) + cursors;
        boolean granted = (cursors <= MODEST_CURSORS && held <= 4 * MODEST_CURSORS)
                || (spare > -total && (tenant == null || held <= 2 * (spare - cursors)));
        if (granted) {
            take(tenant, cursors);
        }
        return granted;
    }

    /**
     * For how many milliseconds a client must wait before it lists again so many cursors that weren't kept. All such clients take turns, or
     * their lists would take all of the node's cores.
     */
    synchronized long reserveRelisting(int cursors, long nowNanos) {
        long ownNanos = cursors * NANOS_PER_RELISTED_CURSOR;
        long waitNanos = Math.min(Math.max(0, relistedNanos - nowNanos) + ownNanos, LONGEST_WAIT_NANOS);
        relistedNanos = nowNanos + waitNanos;
        return NANOSECONDS.toMillis(Math.min(waitNanos, MOST_TURNS_AWAITED * ownNanos));
    }

    public synchronized void giveBack(@Nullable String tenant, int cursors) {
        take(tenant, -cursors);
    }

    /** Returns what the tenant then has. */
    private long take(@Nullable String tenant, int cursors) {
        spare -= cursors;
        long held = tenant == null ? 0 : byTenant.getLong(tenant) + cursors;
        if (held == 0) {
            byTenant.removeLong(tenant);
        } else {
            byTenant.put(tenant, held);
        }
        return held;
    }
}
