package quire.feature.quotas;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import quire.model.Ticks;

/** What nodes held when they failed, or gave up a journal of groups. That goes on counting while other nodes load it. */
final class GroupsInTransit {
    private static final int LOADING_TICKS = 3 * Ticks.PER_SECOND;

    private record Departure(Map<String, Held> byTenant, long untilTick) {}

    private final Map<Integer, Departure> byNode = new LinkedHashMap<>();
    private long tick;

    void noteDeparture(int node, Map<String, Held> holdings) {
        Map<String, Held> byTenant = new HashMap<>(holdings);
        if (byNode.get(node) instanceof Departure earlier) {
            earlier.byTenant()
                    .forEach((tenant, held) -> byTenant.merge(tenant, held, (now, then) -> now.plus(then.beyond(now))));
        }
        byNode.put(node, new Departure(byTenant, tick + LOADING_TICKS));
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

    /** Returns the tenants whose groups have had their time. */
    Set<String> tick() {
        tick++;
        Set<String> arrived = new TreeSet<>();
        for (var each = byNode.values().iterator(); each.hasNext(); ) {
            Departure departure = each.next();
            if (departure.untilTick() <= tick) {
                arrived.addAll(departure.byTenant().keySet());
                each.remove();
            }
        }
        return arrived;
    }
}
