package quire.feature.quotas;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import quire.model.Ticks;

/** What nodes held when they failed, or gave up a journal of groups. That goes on counting until other nodes have loaded it. */
final class GroupsInTransit {
    /** The least time, within which most journals are loaded. */
    private static final int LOADING_TICKS = 3 * Ticks.PER_SECOND;

    /** A node's other groups count twice meanwhile, so a journal that stays down must not hold their tenants back for good. */
    private static final int MOST_TICKS = 30 * Ticks.PER_SECOND;

    private record Departure(Map<String, Held> byTenant, Set<Integer> unloadedJournals, long sinceTick) {}

    private final Map<Integer, Departure> byNode = new LinkedHashMap<>();
    private long tick;

    void noteDeparture(int node, Map<String, Held> holdings) {
        Map<String, Held> byTenant = new HashMap<>(holdings);
        Set<Integer> unloaded = new TreeSet<>();
        if (byNode.get(node) instanceof Departure earlier) {
            unloaded.addAll(earlier.unloadedJournals());
            earlier.byTenant()
                    .forEach((tenant, held) -> byTenant.merge(tenant, held, (now, then) -> now.plus(then.beyond(now))));
        }
        byNode.put(node, new Departure(byTenant, unloaded, tick));
    }

    /** After the departure of the node that led it. */
    void noteUnloaded(int journal, int node) {
        if (byNode.get(node) instanceof Departure departure
                && !departure.byTenant().isEmpty()) {
            departure.unloadedJournals().add(journal);
        }
    }

    void noteLoaded(int journal) {
        byNode.values().forEach(departure -> departure.unloadedJournals().remove(journal));
    }

    /** Those that some departure is only waiting for. */
    Set<Integer> awaitedJournals() {
        Set<Integer> awaited = new TreeSet<>();
        byNode.values().stream()
                .filter(departure -> tick - departure.sinceTick() >= LOADING_TICKS)
                .forEach(departure -> awaited.addAll(departure.unloadedJournals()));
        return awaited;
    }

    /** @param counted by node, what counts for it anyway */
    Held of(String tenant, IntFunction<Held> counted) {
        return byNode.entrySet().stream()
                .map(each -> each.getValue()
                        .byTenant()
                        .getOrDefault(tenant, Held.NOTHING)
                        .beyond(counted.apply(each.getKey())))
                .reduce(Held.NOTHING, Held::plus);
    }

    /** Returns the tenants whose groups have arrived. */
    Set<String> tick() {
        tick++;
        Set<String> arrived = new TreeSet<>();
        for (var each = byNode.values().iterator(); each.hasNext(); ) {
            Departure departure = each.next();
            if (tick - departure.sinceTick() >= (departure.unloadedJournals().isEmpty() ? LOADING_TICKS : MOST_TICKS)) {
                arrived.addAll(departure.byTenant().keySet());
                each.remove();
            }
        }
        return arrived;
    }
}
