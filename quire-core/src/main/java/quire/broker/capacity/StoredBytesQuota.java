package quire.broker.capacity;

import java.util.HashMap;
import java.util.Map;
import quire.model.ClusterState;
import quire.model.Quota;
import quire.model.Tenants;
import quire.model.Ticks;

/**
 * Holds each tenant to its {@link Quota#STORED_BYTES} for the whole cluster. A node goes by its last count plus what it
 * has let in since, and counts again when that has grown by a small part of the limit, or reaches it. So a tenant that is
 * idle, or writes little beside its limit, costs nothing.
 */
public final class StoredBytesQuota {
    /** All the nodes together let in at most this part of the limit before they count again. */
    private static final int UNCOUNTED_PARTS = 64;

    private static final int FRESH_TICKS = Ticks.PER_SECOND;
    private static final long NEVER = Long.MIN_VALUE / 2;

    public enum Verdict {
        FITS,
        OVER,
        /** It didn't fit when last counted, but room may have been made since. A count is under way. */
        UNSURE
    }

    private static final class Estimate {
        long countedBytes;
        long admittedSince;
        long countedTick = NEVER;
        int restTicks;
        boolean counting;

        long bytes() {
            return countedBytes + admittedSince;
        }
    }

    private final ClusterState cluster;
    private final Tenants tenants;
    private final TenantBytes local;
    private final StoredBytesCensus census;
    private final Map<String, Estimate> estimates = new HashMap<>();
    private long tick;

    public StoredBytesQuota(ClusterState cluster, TenantBytes local, StoredBytesCensus census) {
        this.cluster = cluster;
        this.tenants = cluster.catalog().tenants();
        this.local = local;
        this.census = census;
    }

    public Verdict check(String tenant, int bytes) {
        long limit = tenants.version() == 0 ? Quota.UNLIMITED : tenants.limit(tenant, Quota.STORED_BYTES);
        if (limit == Quota.UNLIMITED) {
            return Verdict.FITS;
        }
        Estimate estimate = estimates.computeIfAbsent(tenant, _ -> new Estimate());
        if (!estimate.counting && tick - estimate.countedTick >= estimate.restTicks && isDue(estimate, bytes, limit)) {
            recount(tenant, estimate, limit - bytes);
        }
        if (estimate.bytes() + bytes <= limit) {
            return Verdict.FITS;
        }
        boolean isFresh = tick - estimate.countedTick <= estimate.restTicks + FRESH_TICKS;
        return isFresh || bytes > limit ? Verdict.OVER : Verdict.UNSURE;
    }

    public void charge(String tenant, int bytes) {
        if (estimates.get(tenant) instanceof Estimate estimate) {
            estimate.admittedSince += bytes;
        }
    }

    private boolean isDue(Estimate estimate, int bytes, long limit) {
        int nodes = cluster.topology().nodes().size();
        return estimate.countedTick == NEVER
                || estimate.bytes() + bytes > limit
                || estimate.admittedSince + bytes > limit / UNCOUNTED_PARTS / nodes;
    }

    private void recount(String tenant, Estimate estimate, long mostThatFits) {
        TenantBytes.Count here = local.count(tenant);
        long covered = estimate.admittedSince;
        long startTick = tick;
        estimate.restTicks = here.restTicks();
        if (here.bytes() > mostThatFits) {
            // Whatever the other nodes hold, it doesn't fit.
            estimate.countedBytes = here.bytes();
            estimate.admittedSince = 0;
            estimate.countedTick = tick;
            return;
        }
        estimate.counting = true;
        census.count(here.uncounted(), elsewhere -> {
            estimate.countedBytes = here.bytes() + elsewhere;
            estimate.admittedSince -= covered;
            estimate.countedTick = startTick;
            estimate.counting = false;
        });
    }

    public void tick() {
        tick++;
        // Every tenant that writes has a topic, so most of these are of tenants that are gone.
        if (estimates.size() > 2 * cluster.catalog().topics().size()) {
            estimates.clear();
        }
    }
}
