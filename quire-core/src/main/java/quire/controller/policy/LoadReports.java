package quire.controller.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import quire.model.Ticks;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Route;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;
import quire.protocol.NodeReport.CooledPartition;
import quire.protocol.NodeReport.HotPartition;
import quire.protocol.NodeReport.Load;

/** The leaders' latest word on each journal, corrected for the moves that they can't have measured yet. */
final class LoadReports {
    /** A request that has changed no route for this long is taken to be lost. */
    private static final int LOST_TICKS = Ticks.PER_SECOND;

    /** By then a partition's new leader has reported it, unless it has fallen silent. */
    private static final int MEASURED_TICKS = 3 * Ticks.PER_SECOND;

    private static final int REST_TICKS = 10 * Ticks.PER_SECOND;

    /**
     * A hot partition, and the journal that it is in or on its way to.
     *
     * @param arriving whether a move is under way, or too fresh to have been measured
     * @param rested whether it has stayed put for a while
     * @param pinned whether it must keep its leader
     */
    record Located(HotPartition partition, long cost, int journal, boolean arriving, boolean rested, boolean pinned) {
        Located(HotPartition partition, int journal, boolean arriving, boolean rested, boolean pinned) {
            this(partition, partition.costPerSecond(), journal, arriving, rested, pinned);
        }

        Located costingAtLeast(long least) {
            return new Located(partition, Math.max(cost, least), journal, arriving, rested, pinned);
        }
    }

    private record Requested(HotPartition partition, long cost, int to, long tick) {}

    private final Catalog catalog;
    private final LongPredicate isPinned;
    private final Map<Integer, Load> byJournal = new TreeMap<>();
    private final Map<Long, Requested> requested = new HashMap<>();
    private long tick;

    LoadReports(Catalog catalog, LongPredicate isPinned) {
        this.isPinned = isPinned;
        this.catalog = catalog;
    }

    void report(int node, NodeReport report, Topology topology) {
        for (Load load : report.loads()) {
            if (load.journal() < topology.journals().size()
                    && topology.journal(load.journal()).leader() == node) {
                byJournal.put(load.journal(), load);
            }
        }
    }

    void tick() {
        tick++;
        requested.values().removeIf(move -> tick - move.tick() > REST_TICKS);
    }

    void requested(Located moved, int to) {
        requested.put(moved.partition().partitionId(), new Requested(moved.partition(), moved.cost(), to, tick));
    }

    boolean hasHotPartitionInQuietJournal(Topology topology) {
        return byJournal.values().stream()
                .anyMatch(load -> !load.hot().isEmpty()
                        && topology.journal(load.journal()).kind() == JournalKind.QUIET);
    }

    /** What the journal's writes cost a second, leaving out its {@linkplain #hotPartitions hot partitions}. */
    long otherCost(int journal) {
        return byJournal.get(journal) instanceof Load load ? load.otherCostPerSecond() : 0;
    }

    /** As reported, with no corrections. */
    long totalCost(int journal) {
        return byJournal.get(journal) instanceof Load load ? load.costPerSecond() : 0;
    }

    List<Located> hotPartitions() {
        List<Located> located = new ArrayList<>();
        Set<Long> measured = new HashSet<>();
        for (Load load : byJournal.values()) {
            for (HotPartition partition : load.hot()) {
                Requested move = requested.get(partition.partitionId());
                boolean awaited = move != null
                        && move.partition().piece() == partition.piece()
                        && tick - move.tick() < LOST_TICKS;
                if (!awaited && currentRoute(partition.partitionId(), partition.piece()) != null) {
                    measured.add(partition.partitionId());
                    located.add(new Located(
                            partition, load.journal(), false, move == null, isPinned.test(partition.partitionId())));
                }
            }
        }
        for (Requested move : requested.values()) {
            long id = move.partition().partitionId();
            if (!measured.contains(id)
                    && tick - move.tick() < MEASURED_TICKS
                    && catalog.routeOf(id) instanceof Route route) {
                int journal = route.piece() == move.partition().piece() ? move.to() : route.journal();
                located.add(new Located(move.partition(), move.cost(), journal, true, false, isPinned.test(id)));
            }
        }
        return located;
    }

    /** The routes of the partitions that are ready to go home. */
    List<Route> cooledPartitions() {
        List<Route> cooled = new ArrayList<>();
        for (Load load : byJournal.values()) {
            for (CooledPartition partition : load.cooled()) {
                if (currentRoute(partition.partitionId(), partition.piece()) instanceof Route route) {
                    cooled.add(route);
                }
            }
        }
        return cooled;
    }

    /** Null if a report of this piece has been overtaken. */
    private @Nullable Route currentRoute(long partitionId, int piece) {
        return catalog.routeOf(partitionId) instanceof Route route && route.piece() == piece ? route : null;
    }
}
