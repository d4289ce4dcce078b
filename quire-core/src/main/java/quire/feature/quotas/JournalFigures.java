package quire.feature.quotas;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quire.feature.quotas.QuotaMessage.JournalEpoch;
import quire.feature.quotas.QuotaMessage.JournalFigure;

/**
 * What the leaders of the groups' journals, this node among them, have said that each tenant holds there. A leader's last figure
 * stands until a later one has loaded the journal. Meanwhile the larger of their figures counts, so no group counts twice.
 */
final class JournalFigures {
    private final Map<String, Map<JournalEpoch, Held>> byTenant = new HashMap<>();

    /** By journal. Figures of earlier epochs are out of date. */
    private final Map<Integer, Integer> loadedEpochs = new HashMap<>();

    void put(String tenant, JournalFigure figure) {
        if (figure.source().epoch() >= loadedEpochs.getOrDefault(figure.source().journal(), 0)) {
            Map<JournalEpoch, Held> figures = byTenant.computeIfAbsent(tenant, _ -> new HashMap<>(2));
            GroupHoldings.put(figures, figure.source(), figure.held());
            if (figures.isEmpty()) {
                byTenant.remove(tenant);
            }
        }
    }

    /** For a figure that may leave something out. */
    void raise(String tenant, JournalFigure figure) {
        Held known = of(tenant).getOrDefault(figure.source(), Held.NOTHING);
        put(tenant, new JournalFigure(figure.source(), known.max(figure.held())));
    }

    Map<JournalEpoch, Held> of(String tenant) {
        return byTenant.getOrDefault(tenant, Map.of());
    }

    Set<String> tenants() {
        return byTenant.keySet();
    }

    /** What the tenant holds in all journals, beyond what this node counts by itself. */
    Held beyond(String tenant, HeldByJournal own) {
        Map<Integer, Held> largest = new HashMap<>();
        of(tenant).forEach((source, held) -> largest.merge(source.journal(), held, Held::max));
        return largest.entrySet().stream()
                .map(each -> each.getValue().beyond(own.in(each.getKey())))
                .reduce(Held.NOTHING, Held::plus);
    }

    /** Drops what the journal's earlier leaders said, and returns the tenants that it was about. */
    List<String> noteLoaded(JournalEpoch loaded) {
        loadedEpochs.put(loaded.journal(), loaded.epoch());
        List<String> changed = new ArrayList<>();
        byTenant.forEach((tenant, figures) -> {
            if (figures.keySet()
                    .removeIf(source -> source.journal() == loaded.journal() && source.epoch() < loaded.epoch())) {
                changed.add(tenant);
            }
        });
        byTenant.values().removeIf(Map::isEmpty);
        return changed;
    }
}
