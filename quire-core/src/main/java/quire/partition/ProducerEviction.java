package quire.partition;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import quire.model.Payload.ProducerCutoff;

/**
 * Chooses the producers that a journal forgets. A forgotten producer's retry is a duplicate, so no tenant may push out
 * another's. When the table is full, each of these steps gives only what the ones before it could not:
 *
 * <ol>
 *   <li>producers of deleted topics, and of pieces that their partitions have left behind;
 *   <li>what any tenant holds beyond a quarter of the table;
 *   <li>producers that have been silent for longer than clients go on retrying;
 *   <li>the oldest of the tenants that hold most, down to a common level.
 * </ol>
 */
public final class ProducerEviction {
    /** Three times the longest default delivery timeout among stock clients, which is librdkafka's. */
    private static final long RETRY_MILLIS = Duration.ofMinutes(15).toMillis();

    /** One tenant's rows. Those that go are always its oldest. */
    private static final class Share {
        int kept;
        int evicted;
        /** How many of them a walk through the table has met so far. */
        int passed;
    }

    private final ProducerTable table;
    private final Map<Long, Share> byPartition = new HashMap<>();
    private final Map<String, Share> byTenant = new HashMap<>();
    private final Share deleted = new Share();
    private int excess;

    private ProducerEviction(ProducerTable table, LongFunction<@Nullable String> tenantOf, int excess) {
        this.table = table;
        this.excess = excess;
        table.visitOldestFirst((row, _) -> {
            byPartition.computeIfAbsent(row.partitionId(), id -> shareOf(tenantOf.apply(id))).kept++;
            return true;
        });
    }

    /** The producers that were last heard from before this journal time. It looks at no others. */
    public static List<ProducerCutoff> ofSilent(ProducerTable table, long beforeMillis) {
        Map<Long, ProducerCutoff> cutoffs = new LinkedHashMap<>();
        table.visitOldestFirst((row, timeMillis) -> {
            if (timeMillis < beforeMillis) {
                cutoffs.put(row.partitionId(), row);
            }
            return timeMillis < beforeMillis;
        });
        return List.copyOf(cutoffs.values());
    }

    /**
     * Makes room for an eighth of the limit, so that each new producer pays for looking at only a few others.
     *
     * @param tenantOf gives a partition's tenant, or null if its producers are no longer needed
     */
    public static List<ProducerCutoff> toFit(
            ProducerTable table, int limit, long nowMillis, LongFunction<@Nullable String> tenantOf) {
        var eviction = new ProducerEviction(table, tenantOf, table.size() - (limit - limit / 8));
        eviction.evict(eviction.deleted, eviction.deleted.kept);
        eviction.levelDownTo(limit / 4);
        eviction.evictSilent(nowMillis - RETRY_MILLIS);
        eviction.levelDownTo(0);
        return eviction.cutoffs();
    }

    private Share shareOf(@Nullable String tenant) {
        return tenant == null ? deleted : byTenant.computeIfAbsent(tenant, _ -> new Share());
    }

    private void evict(Share share, int count) {
        share.kept -= count;
        share.evicted += count;
        excess -= count;
    }

    /** Cuts every tenant to the highest level that removes the excess, but not below the floor. */
    private void levelDownTo(int floor) {
        Collection<Share> shares = byTenant.values();
        int low = floor;
        int high = table.size();
        while (low < high) {
            int level = (low + high + 1) >>> 1;
            if (shares.stream()
                            .mapToInt(share -> Math.max(0, share.kept - level))
                            .sum()
                    >= excess) {
                low = level;
            } else {
                high = level - 1;
            }
        }
        for (Share share : shares) {
            evict(share, Math.max(0, share.kept - low));
        }
    }

    private void evictSilent(long beforeMillis) {
        byPartition.values().forEach(share -> share.passed = 0);
        table.visitOldestFirst((row, timeMillis) -> {
            if (excess <= 0 || timeMillis >= beforeMillis) {
                return false;
            }
            Share share = shareIn(row.partitionId());
            if (share.passed++ >= share.evicted) {
                evict(share, 1);
            }
            return true;
        });
    }

    private List<ProducerCutoff> cutoffs() {
        Map<Long, ProducerCutoff> cutoffs = new LinkedHashMap<>();
        byPartition.values().forEach(share -> share.passed = 0);
        table.visitOldestFirst((row, _) -> {
            Share share = shareIn(row.partitionId());
            if (share.passed++ < share.evicted) {
                cutoffs.put(row.partitionId(), row);
            }
            return true;
        });
        return List.copyOf(cutoffs.values());
    }

    private Share shareIn(long partitionId) {
        return Objects.requireNonNull(byPartition.get(partitionId));
    }
}
