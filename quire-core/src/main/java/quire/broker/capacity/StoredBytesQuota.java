package quire.broker.capacity;

import java.util.HashMap;
import java.util.Map;
import quire.model.ClusterState;
import quire.model.JournalRow;
import quire.model.Quota;
import quire.model.Tenants;
import quire.model.Ticks;
import quire.model.Topology;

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
        long limit;
        long countedBytes;
        long admittedSince;
        long countedTick = NEVER;
        long countedLineup;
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
    private Topology topology = Topology.EMPTY;
    private long lineup;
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
        if (estimate.limit != limit) {
            // Only an operator can end a rest like this.
            estimate.limit = limit;
            estimate.restTicks = 0;
        }
        if (!estimate.counting && tick - estimate.countedTick >= estimate.restTicks && isDue(estimate, bytes, limit)) {
            recount(tenant, estimate, limit - bytes);
        }
        if (estimate.bytes() + bytes <= limit) {
            return Verdict.FITS;
        }
        boolean isFresh =
                tick - estimate.countedTick <= estimate.restTicks + FRESH_TICKS && estimate.countedLineup == lineup();
        return isFresh || bytes > limit ? Verdict.OVER : Verdict.UNSURE;
    }

    /** Rises when a leader or an in-sync set changes. A count from before may have come from a replica that was left behind. */
    private long lineup() {
        Topology before = topology;
        topology = cluster.topology();
        if (!topology.equals(before) && before.journals().stream().anyMatch(this::hasOtherMembersNow)) {
            lineup++;
        }
        return lineup;
    }

    private boolean hasOtherMembersNow(JournalRow before) {
        JournalRow now = topology.journal(before.id());
        return now.epoch() != before.epoch() || !now.inSync().equals(before.inSync());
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
        long startLineup = lineup();
        estimate.restTicks = here.restTicks();
        if (here.bytes() > mostThatFits) {
            // Whatever the other nodes hold, it doesn't fit.
            estimate.countedBytes = here.bytes();
            estimate.admittedSince = 0;
            estimate.countedTick = tick;
            estimate.countedLineup = startLineup;
            return;
        }
        estimate.counting = true;
        census.count(here.uncounted(), elsewhere -> {
            estimate.countedBytes = here.bytes() + elsewhere;
            estimate.admittedSince -= covered;
            estimate.countedTick = startTick;
            estimate.countedLineup = startLineup;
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
