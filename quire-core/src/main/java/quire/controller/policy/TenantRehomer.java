package quire.controller.policy;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.metadata.Catalog;
import quire.model.metadata.Move;
import quire.model.metadata.Route;

/**
 * Gives quiet tenants new homes, after the cluster has grown or when their journals have a node that stays slow. It works in
 * rounds of one pass over the catalog, and between rounds it looks only at counts for each journal.
 */
final class TenantRehomer {
    private static final Logger LOG = LoggerFactory.getLogger(TenantRehomer.class);
    static final int STEPS_PER_SECOND = 2;
    private static final int LEAST_BATCH = 500;
    private static final int BATCH_PER_QUIET_JOURNAL = 10;
    /** Every node is sent every route. */
    private static final int LARGEST_BATCH = 4000;
    /** A round needn't be quicker than so many steps. */
    private static final int STEPS_FOR_ALL_PARTITIONS = 400;

    private static final int SCANNED_PER_MOVE = 10;
    private static final int LEAST_GROUP_LIMIT = 64;

    /** Nodes seldom join at the same moment, and a tenant should move only once. */
    private static final int SETTLING_STEPS = 20 * STEPS_PER_SECOND;

    private static final int RETRY_STEPS = 2 * STEPS_PER_SECOND;
    private static final int GIVE_UP_STEPS = 5 * RETRY_STEPS;

    /** Unless it has seen the cluster grow, only this much {@linkplain HomeCounts#grossImbalance imbalance} counts. */
    private static final int LEAST_IMBALANCE = 100;

    /** How things stood when a round could do no more. Another would be futile unless they have clearly changed. */
    private record Outcome(int targets, double imbalance) {}

    private final Catalog catalog;
    private final LongPredicate isPinned;
    private final List<Move> batch = new ArrayList<>();

    /** The new homes of partitions that were away when their tenants moved, and will follow their {@link Siblings}. */
    private final Map<Long, Integer> toFollow = new HashMap<>();

    /** One of each tenant that the last round had to leave, since a whole topic of its was away. */
    private final List<Long> passedOver = new ArrayList<>();

    private int batchSteps;
    private int journals = -1;
    private boolean hasGrown;
    private int stepsInNeed;
    private @Nullable TenantScan scan;
    private int moved;
    private @Nullable Outcome futile;

    TenantRehomer(Catalog catalog, LongPredicate isPinned) {
        this.isPinned = isPinned;
        this.catalog = catalog;
    }

    /** Gives how many partitions each journal is home to, or will be once they are back. */
    IntUnaryOperator partitionsByHome() {
        var corrections = new Int2IntOpenHashMap();
        toFollow.keySet().removeIf(id -> !isAway(id));
        toFollow.forEach((id, to) -> {
            if (catalog.routeOf(id) instanceof Route route) {
                corrections.addTo(route.home(), -1);
                corrections.addTo(to, 1);
            }
        });
        return journal -> catalog.partitionsWithHome(journal) + corrections.get(journal);
    }

    private boolean isAway(long partitionId) {
        return catalog.routeOf(partitionId) instanceof Route route && route.journal() != route.home();
    }

    /**
     * Returns the moves to ask for. There is one batch at a time in the whole cluster.
     *
     * @param journalCount how many journals there are now
     * @param isSettled whether the last batch's partitions have all been continued, as far as is known
     */
    List<Move> step(HomeCounts homes, int journalCount, boolean isSettled) {
        if (journalCount != journals) {
            hasGrown = journals > 0 && catalog.partitionCount() > 0;
            journals = journalCount;
            stepsInNeed = 0;
            scan = null;
            futile = null;
        }
        batch.removeIf(
                move -> !(catalog.routeOf(move.partitionId()) instanceof Route route && route.piece() == move.piece()));
        if (++batchSteps < GIVE_UP_STEPS && !(batch.isEmpty() && isSettled)) {
            return batchSteps % RETRY_STEPS == 0 ? List.copyOf(batch) : List.of();
        }
        batch.clear();
        if (scan == null) {
            stepsInNeed = isInNeed(homes) ? stepsInNeed + 1 : 0;
            if (stepsInNeed >= SETTLING_STEPS) {
                begin(homes);
            }
        }
        if (scan != null) {
            advance(scan, homes);
        }
        return List.copyOf(batch);
    }

    private boolean isInNeed(HomeCounts homes) {
        if (!homes.isUneven()) {
            // New journals can't receive at once.
            hasGrown &= homes.isAnyUnfit();
            passedOver.clear();
            return false;
        }
        if (!passedOver.isEmpty()
                && 2 * passedOver.stream().filter(this::isAway).count() <= passedOver.size()) {
            return true;
        }
        if (futile != null
                && homes.targetCount() <= futile.targets()
                && homes.grossImbalance() < 2 * futile.imbalance() + LEAST_IMBALANCE) {
            return false;
        }
        return hasGrown || homes.grossImbalance() >= LEAST_IMBALANCE;
    }

    private void begin(HomeCounts homes) {
        LOG.info("Looking for quiet tenants that should have new homes");
        scan = new TenantScan(
                catalog, Math.clamp((int) homes.meanPerJournal() / 2, LEAST_GROUP_LIMIT, LEAST_BATCH / 2));
        moved = 0;
        passedOver.clear();
    }

    private void advance(TenantScan tenants, HomeCounts homes) {
        if (tenants.isOver() || !homes.isUneven()) {
            LOG.info("Asked for {} quiet partitions to be given new homes", moved);
            boolean isDone = moved == 0 || !homes.isUneven();
            futile = isDone ? new Outcome(homes.targetCount(), homes.grossImbalance()) : null;
            hasGrown &= !isDone || homes.isAnyUnfit();
            stepsInNeed = 0;
            scan = null;
            return;
        }
        int wanted = Math.clamp(
                Math.min(catalog.partitionCount() / STEPS_FOR_ALL_PARTITIONS, BATCH_PER_QUIET_JOURNAL * journals),
                LEAST_BATCH,
                LARGEST_BATCH);
        tenants.allow(SCANNED_PER_MOVE * wanted);
        while (batch.size() < wanted && tenants.next() instanceof List<Route> group) {
            rehome(group, homes);
        }
        moved += batch.size();
        if (!batch.isEmpty()) {
            batchSteps = 0;
        }
    }

    private void rehome(List<Route> group, HomeCounts homes) {
        List<Route> members = group.stream()
                .filter(route -> route.journal() == route.home() || !toFollow.containsKey(route.partitionId()))
                .toList();
        for (Route route : members) {
            // It would come back to an empty home.
            if (route.journal() != route.home()
                    && Siblings.homeOf(route, catalog).orElse(-1) != route.home()) {
                if (homes.hasBetterHome(route.home(), members.size())) {
                    passedOver.add(route.partitionId());
                }
                return;
            }
        }
        if (!members.isEmpty() && members.stream().noneMatch(route -> isPinned.test(route.partitionId()))) {
            homes.rehome(members.getFirst().home(), members.size())
                    .ifPresent(to -> members.forEach(route -> {
                        if (route.journal() == route.home()) {
                            batch.add(Move.of(route, to));
                        } else {
                            toFollow.put(route.partitionId(), to);
                        }
                    }));
        }
    }
}
