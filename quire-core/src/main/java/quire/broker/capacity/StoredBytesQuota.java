package quire.broker.capacity;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quire.model.Ticks;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * Holds each tenant to its {@link Quota#STORED_BYTES} for the whole cluster. A node goes by its last count plus what it
 * has let in since, and counts again when that reaches the limit, or its {@link Allowance} runs low. So a tenant that is
 * idle, or writes little beside its limit, costs nothing.
 */
public final class StoredBytesQuota {
    /** The nodes' slices add up to this part of the limit. */
    private static final int UNDECLARED_PARTS = 64;

    private static final int FRESH_TICKS = Ticks.PER_SECOND;
    private static final long NEVER = Long.MIN_VALUE / 2;

    public enum Verdict {
        FITS,
        OVER,
        /** Only another count can tell, and one is under way or soon will be. Room may have been made, or taken, since the last. */
        UNSURE
    }

    private static final class Estimate {
        final Allowance allowance = new Allowance();
        final WaitingBatches waiting = new WaitingBatches();
        long limit = Quota.UNLIMITED;
        long countedBytes;
        long admittedSince;
        long countedTick = NEVER;
        long countedLineup;
        int restTicks;
        boolean counting;

        long bytes() {
            return countedBytes + admittedSince;
        }

        boolean hasRoomFor(int batchBytes) {
            return bytes() + batchBytes <= limit;
        }
    }

    private final int self;
    private final ClusterState cluster;
    private final Tenants tenants;
    private final TenantBytes local;
    private final StoredBytesCensus census;
    private final Map<String, Estimate> estimates = new HashMap<>();
    private Topology topology = Topology.EMPTY;
    private long lineup;
    private long tick;

    public StoredBytesQuota(int self, ClusterState cluster, TenantBytes local, StoredBytesCensus census) {
        this.self = self;
        this.cluster = cluster;
        this.tenants = cluster.catalog().tenants();
        this.local = local;
        this.census = census;
    }

    public Verdict check(String tenant, long partitionId, int bytes) {
        long limit = tenants.version() == 0 ? Quota.UNLIMITED : tenants.limit(tenant, Quota.STORED_BYTES);
        if (limit == Quota.UNLIMITED) {
            return Verdict.FITS;
        }
        Estimate estimate = estimates.computeIfAbsent(tenant, _ -> new Estimate());
        if (estimate.limit != limit) {
            estimate.limit = limit;
            estimate.allowance.revoke();
            // Only an operator can end a rest like this.
            estimate.restTicks = 0;
        }
        int reserved = estimate.waiting.reservedAgainst(partitionId, tick);
        int needed = reserved > 0 ? reserved : bytes;
        if (!estimate.counting && isDue(estimate, estimate.hasRoomFor(bytes) ? needed : bytes)) {
            recount(tenant, estimate, needed);
        }
        Verdict verdict = judge(estimate, bytes, reserved);
        if (!estimate.hasRoomFor(bytes)) {
            estimate.waiting.remove(partitionId);
        } else if (verdict == Verdict.UNSURE) {
            estimate.waiting.note(partitionId, bytes, tick);
        }
        if (verdict == Verdict.UNSURE && estimate.counting) {
            census.hurry();
        }
        return verdict;
    }

    /** For a tenant that has just been found {@link Verdict#OVER}: whether it stores less than twice its limit. */
    public boolean allowsOverdraft(String tenant) {
        return estimates.get(tenant) instanceof Estimate estimate && estimate.bytes() / 2 < estimate.limit;
    }

    private Verdict judge(Estimate estimate, int bytes, int reserved) {
        if (estimate.hasRoomFor(bytes)) {
            return bytes <= estimate.allowance.left(tick) - reserved ? Verdict.FITS : Verdict.UNSURE;
        }
        boolean isFresh =
                tick - estimate.countedTick <= estimate.restTicks + FRESH_TICKS && estimate.countedLineup == lineup();
        return isFresh || bytes > estimate.limit ? Verdict.OVER : Verdict.UNSURE;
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

    /** Returns what to run once the batch has been answered, or null if nothing is counted for the tenant. */
    public @Nullable Runnable charge(String tenant, long partitionId, int bytes) {
        if (!(estimates.get(tenant) instanceof Estimate estimate)) {
            return null;
        }
        estimate.waiting.remove(partitionId);
        estimate.admittedSince += bytes;
        estimate.allowance.spend(bytes, tick);
        return () -> estimate.allowance.onAnswered(bytes);
    }

    /** For another node's count. */
    public long declared(long pieceId) {
        return cluster.catalog().topicOfPartition(pieceId) instanceof Topic topic
                        && estimates.get(topic.tenant()) instanceof Estimate estimate
                ? estimate.allowance.declared(tick)
                : 0;
    }

    private int nodes() {
        return cluster.topology().nodes().size();
    }

    /** It counts before the allowance is used up, so that a steady writer seldom waits. */
    private boolean isDue(Estimate estimate, int bytes) {
        long rested = tick - estimate.countedTick;
        if (estimate.countedTick == NEVER || !estimate.hasRoomFor(bytes)) {
            return rested >= estimate.restTicks;
        }
        long spare = estimate.allowance.left(tick) - bytes;
        return spare < 0
                ? rested >= Math.min(estimate.restTicks, Allowance.LIFE_TICKS)
                : rested >= estimate.restTicks && spare < estimate.allowance.slice() / 2;
    }

    private void recount(String tenant, Estimate estimate, int bytes) {
        TenantBytes.Census here = local.count(tenant);
        long covered = estimate.admittedSince;
        long startTick = tick;
        long startLineup = lineup();
        estimate.restTicks = here.restTicks();
        if (here.bytesHeld() + bytes > estimate.limit) {
            // Whatever the other nodes hold, it doesn't fit.
            estimate.countedBytes = here.bytesHeld();
            estimate.admittedSince = 0;
            estimate.countedTick = tick;
            estimate.countedLineup = startLineup;
            return;
        }
        Allowance allowance = estimate.allowance;
        long uncommitted = allowance.uncommitted();
        allowance.setSlice(estimate.limit / UNDECLARED_PARTS / nodes());
        // All the nodes together claim about half of the room. A part of a batch would only be in the others' way.
        long share = (estimate.limit - Math.max(here.bytesHeld(), estimate.bytes())) / 2 / nodes();
        allowance.claimUpTo(allowance.slice() + Math.max(1, share / bytes) * bytes, bytes, tick);
        estimate.counting = true;
        census.count(here.ledElsewhere(), (elsewhere, declaredByNode) -> {
            estimate.countedBytes = here.bytesLed() + elsewhere;
            estimate.admittedSince -= covered;
            estimate.countedTick = startTick;
            estimate.countedLineup = startLineup;
            estimate.counting = false;
            long declared = declaredByNode.values().longStream().sum();
            long declaredLater = declaredByNode.int2LongEntrySet().stream()
                    .filter(node -> isTurnLater(node.getIntKey(), node.getLongValue(), bytes))
                    .mapToLong(Int2LongMap.Entry::getLongValue)
                    .sum();
            allowance.settleClaim(
                    estimate.limit - estimate.bytes() - uncommitted - declared, declaredLater, bytes, tick);
        });
    }

    /** A batch of a larger power of four goes first, or small ones that keep coming would never leave it room. */
    private boolean isTurnLater(int node, long declared, int ownBytes) {
        return sizeClass(declared) == sizeClass(ownBytes) ? node > self : declared < ownBytes;
    }

    private static int sizeClass(long bytes) {
        return Long.numberOfLeadingZeros(bytes) / 2;
    }

    public void tick() {
        tick++;
        // Every tenant that writes has a topic, so most of these are of tenants that are gone.
        if (estimates.size() > 2 * cluster.catalog().topics().size()) {
            estimates.clear();
        }
    }
}
