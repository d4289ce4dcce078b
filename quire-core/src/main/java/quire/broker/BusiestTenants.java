package quire.broker;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongMaps;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import quire.broker.BrokerStatus.TenantLoad;
import quire.model.metadata.Topic;

/**
 * Counts bytes, or any other amount, by tenant, and keeps the last period's rates. It knows only the tenants that were active then. One
 * thread counts, and any may look.
 */
public final class BusiestTenants {
    public static final int KEPT = 10;
    private static final long SHORTEST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final Comparator<TenantLoad> BY_RATE =
            Comparator.comparingLong(TenantLoad::bytesPerSecond).thenComparing(TenantLoad::tenant);

    private record Period(Object2LongMap<String> bytesByTenant, long nanos, List<TenantLoad> busiest) {}

    /** Made anew for each period, so that its size follows the tenants that are active now. */
    private Object2LongOpenHashMap<String> bytesByTenant = new Object2LongOpenHashMap<>();

    private boolean hasBegun;
    private long periodStartNanos;
    private volatile Period last = new Period(Object2LongMaps.emptyMap(), 1, List.of());

    /** Groups' state is written under a name that is no tenant's, and isn't counted. */
    public void add(String tenant, long bytes) {
        if (bytes > 0 && !tenant.equals(Topic.GROUPS)) {
            bytesByTenant.addTo(tenant, bytes);
        }
    }

    /** Ends the period if it has lasted long enough. All that has been added so far counts for it. */
    public void advanceTo(long nowNanos) {
        long nanos = nowNanos - periodStartNanos;
        if (hasBegun && nanos < SHORTEST_PERIOD_NANOS) {
            return;
        }
        if (hasBegun) {
            last = new Period(bytesByTenant, nanos, largestOver(nanos));
        }
        bytesByTenant = new Object2LongOpenHashMap<>();
        periodStartNanos = nowNanos;
        hasBegun = true;
    }

    private List<TenantLoad> largestOver(long nanos) {
        var largest = new PriorityQueue<>(BY_RATE);
        for (var each : bytesByTenant.object2LongEntrySet()) {
            largest.add(new TenantLoad(each.getKey(), perSecond(each.getLongValue(), nanos)));
            if (largest.size() > KEPT) {
                largest.remove();
            }
        }
        return largest.stream().sorted(BY_RATE.reversed()).toList();
    }

    /** The busiest first. */
    public List<TenantLoad> rates() {
        return last.busiest;
    }

    /** Of any tenant, however small. */
    public long rateOf(String tenant) {
        Period period = last;
        return perSecond(period.bytesByTenant.getLong(tenant), period.nanos);
    }

    private static long perSecond(long bytes, long nanos) {
        return (long) Math.ceil(bytes * 1e9 / nanos);
    }
}
