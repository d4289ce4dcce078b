package quire.feature.quotas;

import java.util.HashMap;
import java.util.Map;
import quire.model.metadata.Quota;

/** What a tenant's groups hold on one node, in all and in each journal that has any. */
record HeldByJournal(Held total, Map<Integer, Held> journals) {
    static final HeldByJournal NOTHING = new HeldByJournal(Held.NOTHING, Map.of());

    Held in(int journal) {
        return journals.getOrDefault(journal, Held.NOTHING);
    }

    HeldByJournal plus(int journal, Held more) {
        Map<Integer, Held> changed = new HashMap<>(journals);
        GroupHoldings.put(changed, journal, in(journal).plus(more));
        return new HeldByJournal(total.plus(more), Map.copyOf(changed));
    }

    /** The sum of the journals' differences. A rise in one doesn't cancel a fall in another, since either may fail alone. */
    long distanceFrom(HeldByJournal other, Quota quota) {
        long distance = other.total.of(quota);
        for (var each : journals.entrySet()) {
            long before = other.in(each.getKey()).of(quota);
            distance += Math.abs(each.getValue().of(quota) - before) - before;
        }
        return distance;
    }
}
