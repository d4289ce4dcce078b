package quire.model.metadata;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The catalog's rows for the groups that have settings of their own. One thread writes; any may read. */
public final class ConfiguredGroups {
    private final Map<String, Map<String, GroupSettings>> byTenant = new ConcurrentHashMap<>();
    private final ShelfRevisions shelves;
    private volatile long version;
    private volatile long weight;

    ConfiguredGroups(ShelfRevisions shelves) {
        this.shelves = shelves;
    }

    /** Rises after each change, so that readers may keep what they have worked out. */
    public long version() {
        return version;
    }

    long weight() {
        return weight;
    }

    /** It has no values if the group has no row. */
    public GroupSettings of(String group) {
        GroupSettings row =
                byTenant.getOrDefault(Topic.tenantOf(group), Map.of()).get(group);
        return row == null ? new GroupSettings(group, Map.of()) : row;
    }

    /** A live view. */
    public Collection<GroupSettings> ofTenant(String tenant) {
        return Collections.unmodifiableCollection(
                byTenant.getOrDefault(tenant, Map.of()).values());
    }

    /** By name. */
    public List<GroupSettings> rows() {
        return byTenant.values().stream()
                .flatMap(rows -> rows.values().stream())
                .sorted(Comparator.comparing(GroupSettings::group))
                .toList();
    }

    void put(GroupSettings row) {
        if (of(row.group()).equals(row)) {
            return;
        }
        weight += CatalogWeight.of(row) - CatalogWeight.of(of(row.group()));
        String tenant = Topic.tenantOf(row.group());
        Map<String, GroupSettings> rows = byTenant.computeIfAbsent(tenant, _ -> new ConcurrentHashMap<>(2));
        rows.compute(row.group(), (_, _) -> row.values().isEmpty() ? null : row);
        if (rows.isEmpty()) {
            byTenant.remove(tenant);
        }
        shelves.raise(row.group());
        version++;
    }

    void removeTenant(String tenant) {
        if (byTenant.remove(tenant) instanceof Map<String, GroupSettings> rows) {
            rows.keySet().forEach(shelves::raise);
            weight -= rows.values().stream().mapToLong(CatalogWeight::of).sum();
            version++;
        }
    }

    void advanceTo(List<GroupSettings> later) {
        Set<String> kept = later.stream().map(GroupSettings::group).collect(Collectors.toSet());
        rows().stream()
                .filter(row -> !kept.contains(row.group()))
                .forEach(row -> put(new GroupSettings(row.group(), Map.of())));
        later.forEach(this::put);
    }
}
