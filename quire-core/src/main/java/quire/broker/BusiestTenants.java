package quire.broker;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import quire.broker.BrokerStatus.TenantLoad;

/** Counts every byte by tenant, and keeps the rates of the last period's busiest. One thread counts, and any may look. */
public final class BusiestTenants {
    private static final int KEPT = 10;
    private static final long SHORTEST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final Comparator<TenantLoad> BY_RATE =
            Comparator.comparingLong(TenantLoad::bytesPerSecond).thenComparing(TenantLoad::tenant);

    /** Made anew for each period, so that its size follows the tenants that are active now. */
    private Object2LongOpenHashMap<String> bytesByTenant = new Object2LongOpenHashMap<>();

    private boolean hasBegun;
    private long periodStartNanos;
    private volatile List<TenantLoad> busiest = List.of();

    public void add(String tenant, long bytes) {
        if (bytes > 0) {
            bytesByTenant.addTo(tenant, bytes);
        }
    }

    /** Ends the period if it has lasted long enough. All that has been added so far counts for it. */
    public void advanceTo(long nowNanos) {
        long nanos = nowNanos - periodStartNanos;
        if (hasBegun && nanos < SHORTEST_PERIOD_NANOS) {
            return;
        }
        busiest = hasBegun ? largestOver(nanos) : List.of();
        bytesByTenant = new Object2LongOpenHashMap<>();
        periodStartNanos = nowNanos;
        hasBegun = true;
    }

    private List<TenantLoad> largestOver(long nanos) {
        var largest = new PriorityQueue<>(BY_RATE);
        for (var each : bytesByTenant.object2LongEntrySet()) {
            largest.add(new TenantLoad(each.getKey(), (long) Math.ceil(each.getLongValue() * 1e9 / nanos)));
            if (largest.size() > KEPT) {
                largest.remove();
            }
        }
        return largest.stream().sorted(BY_RATE.reversed()).toList();
    }

    /** The busiest first. */
    public List<TenantLoad> rates() {
        return busiest;
    }
}
