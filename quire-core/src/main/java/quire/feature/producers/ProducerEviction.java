package quire.feature.producers;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import quire.spi.JournalView;
import quire.spi.PieceView;

/**
 * Chooses the producers that a journal forgets. A forgotten producer's retry takes a search of an archive, so no tenant may
 * push out another's. When the table is full, each of these steps gives only what the ones before it could not:
 *
 * <ol>
 *   <li>producers of deleted topics, and of pieces that their partitions have left behind;
 *   <li>what any tenant holds beyond a quarter of the table;
 *   <li>producers that have been silent for longer than clients go on retrying;
 *   <li>the oldest of the tenants that hold most, down to a common level.
 * </ol>
 */
final class ProducerEviction {
    /** Three times the longest default delivery timeout among stock clients, which is librdkafka's. */
    static final long RETRY_MILLIS = Duration.ofMinutes(15).toMillis();

    /** After this much silence a producer is forgotten, however much room there is. */
    static final long LIFETIME_MILLIS = Duration.ofDays(1).toMillis();

    private record Row(ProducerCutoff cutoff, long timeMillis, Share share) {}

    /** One tenant's rows. Those that go are always its oldest. */
    private static final class Share {
        int kept;
        int evicted;
        /** How many of them a walk through the rows has met so far. */
        int passed;
    }

    /** Longest silent first. The table has those from a handoff where they arrived. */
    private final List<Row> rows = new ArrayList<>();

    private final Long2ObjectMap<Share> byPartition;
    private final Map<String, Share> byTenant = new HashMap<>();
    private final Share deleted = new Share();
    private int excess;

    private ProducerEviction(ProducerTable table, LongFunction<@Nullable String> tenantOf, int excess) {
        this.excess = excess;
        this.byPartition = new Long2ObjectOpenHashMap<>(table.size());
        table.visitOldestFirst((row, timeMillis) -> {
            Share share = byPartition.computeIfAbsent(row.partitionId(), id -> shareOf(tenantOf.apply(id)));
            share.kept++;
            return rows.add(new Row(row, timeMillis, share));
        });
        rows.sort(Comparator.comparingLong(Row::timeMillis));
    }

    /** The producers that were last heard from before this journal time. It looks at no others. */
    static List<ProducerCutoff> ofSilent(ProducerTable table, long beforeMillis) {
        Map<Long, ProducerCutoff> cutoffs = new LinkedHashMap<>();
        table.visitOldestFirst((row, timeMillis) -> {
            if (timeMillis < beforeMillis) {
                cutoffs.put(row.partitionId(), row);
            }
            return timeMillis < beforeMillis;
        });
        return List.copyOf(cutoffs.values());
    }

    /** The oldest producers of the sealed pieces that have more than a handoff can carry. */
    static List<ProducerCutoff> toFitHandoffs(JournalView state) {
        ProducerTable table = Producers.of(state).table();
        if (table.size() <= Producers.MAX_PER_HANDOFF) {
            return List.of();
        }
        Map<Long, List<ProducerCutoff>> bySealedPiece = new LinkedHashMap<>();
        table.visitOldestFirst((row, _) -> {
            if (state.partition(row.partitionId()) instanceof PieceView held
                    && held.piece().sealed()) {
                bySealedPiece.computeIfAbsent(held.id(), _ -> new ArrayList<>()).add(row);
            }
            return true;
        });
        return bySealedPiece.values().stream()
                .filter(rows -> rows.size() > Producers.MAX_PER_HANDOFF)
                .map(rows -> rows.get(rows.size() - Producers.MAX_PER_HANDOFF - 1))
                .toList();
    }

    /**
     * Makes room for an eighth of the limit, so that each new producer pays for looking at only a few others.
     *
     * @param tenantOf gives a partition's tenant, or null if its producers are no longer needed
     */
    static List<ProducerCutoff> toFit(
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
        int[] kept = shares.stream()
                .mapToInt(share -> share.kept)
                .filter(count -> count > floor)
                .toArray();
        int low = floor;
        int high = rows.size();
        while (low < high) {
            int level = (low + high + 1) >>> 1;
            if (Arrays.stream(kept).map(count -> Math.max(0, count - level)).sum() >= excess) {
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
        for (Row row : rows) {
            if (row.share().passed++ >= row.share().evicted && excess > 0 && row.timeMillis() < beforeMillis) {
                evict(row.share(), 1);
            }
        }
    }

    private List<ProducerCutoff> cutoffs() {
        byPartition.values().forEach(share -> share.passed = 0);
        Map<Long, ProducerCutoff> cutoffs = new LinkedHashMap<>();
        for (Row row : rows) {
            if (row.share().passed++ < row.share().evicted) {
                cutoffs.put(row.cutoff().partitionId(), row.cutoff());
            }
        }
        return List.copyOf(cutoffs.values());
    }
}
