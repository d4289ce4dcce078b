package quire.model.metadata;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog's tenants. One thread writes; any may read. */
public final class Tenants {
    private final Map<String, Tenant> byName = new ConcurrentHashMap<>();
    private final Map<String, TenantAcls> aclsByName = new ConcurrentHashMap<>();
    private final ShelfRevisions shelves;
    private volatile long version;
    private volatile long weight;

    /** Spares every write a look-up in clusters that have never had a cap. */
    private volatile boolean hasHadRetentionCap;

    Tenants(ShelfRevisions shelves) {
        this.shelves = shelves;
    }

    /** Those of a backup, which belong to no catalog. */
    public static Tenants of(List<Tenant> rows) {
        var tenants = new Tenants(new ShelfRevisions());
        rows.forEach(row -> tenants.put(row, ClusterState.Observer.NONE));
        return tenants;
    }

    private void noteChange(String name) {
        shelves.raise(name);
        version++;
    }

    /** Rises after each change, so that readers may keep what they have worked out. 0 if there has been none. */
    public long version() {
        return version;
    }

    long weight() {
        return weight;
    }

    public @Nullable Tenant named(String name) {
        Tenant tenant = byName.get(name);
        return tenant == null || tenant.deleted() ? null : tenant;
    }

    /** Also that of a deleted tenant. */
    public @Nullable Tenant row(String name) {
        return byName.get(name);
    }

    /** Every name has one, whether or not it has a row. */
    public TenantId idOf(String name) {
        Tenant tenant = byName.get(name);
        return tenant == null ? TenantId.FIRST : tenant.id();
    }

    /** Whether the stamp is that of a tenant whose name another has had since, even one that has been deleted too. */
    public boolean isSuperseded(String name, long stamp) {
        return byName.get(name) instanceof Tenant last && !last.billsFor(stamp);
    }

    /** In no particular order. It may include the row of {@link Tenant#DEFAULTS}. */
    public List<Tenant> all() {
        return byName.values().stream().filter(tenant -> !tenant.deleted()).toList();
    }

    /** A live view that also has the rows of deleted tenants. */
    public Collection<Tenant> rows() {
        return Collections.unmodifiableCollection(byName.values());
    }

    public @Nullable Login login(String name) {
        Tenant tenant = byName.get(Login.tenantOf(name));
        return tenant == null ? null : tenant.login(name);
    }

    /** The same object until they change. */
    public TenantAcls acls(String name, long tenantId) {
        return aclsByName.get(name) instanceof TenantAcls row && row.tenantId() == tenantId ? row : TenantAcls.NONE;
    }

    public @Nullable TenantAcls aclRow(String name) {
        return aclsByName.get(name);
    }

    /** A live view. A tenant without ACLs has no row. */
    public Collection<TenantAcls> aclRows() {
        return Collections.unmodifiableCollection(aclsByName.values());
    }

    /** The tenant's own limit, else the operator's default, else the built-in one if the tenant has ever had a login. */
    public long limit(String name, Quota quota) {
        if (name.equals(Topic.GROUPS) || name.equals(Tenant.OPERATOR)) {
            return Quota.UNLIMITED;
        }
        Tenant tenant = byName.get(name);
        Tenant defaults = byName.get(Tenant.DEFAULTS);
        long fallback = tenant == null || !tenant.hasHadLogin() ? Quota.UNLIMITED : quota.builtIn();
        if (defaults != null) {
            fallback = defaults.quotas().getOrDefault(quota, fallback);
        }
        return tenant == null ? fallback : tenant.quotas().getOrDefault(quota, fallback);
    }

    public boolean isSuspended(String name) {
        return byName.get(name) instanceof Tenant tenant && tenant.suspended();
    }

    /** The topic's own setting, or its tenant's cap if that is shorter. Negative means for ever. */
    public long retentionMillis(Topic topic) {
        long own = topic.retentionMillis();
        long cap = retentionCapMillis(topic);
        return cap != Quota.UNLIMITED && (own < 0 || own > cap) ? cap : own;
    }

    /** How long its messages are really kept, or a negative number for no limit. Its own retention counts only if its policy deletes. */
    public long keptMillis(Topic topic) {
        return topic.cleanup().deletes() ? retentionMillis(topic) : retentionCapMillis(topic);
    }

    /** A topic that is only compacted has none, since a key's last value is wanted however old it is. */
    public long retentionCapMillis(Topic topic) {
        boolean isTable = topic.cleanup().compacts() && !topic.cleanup().deletes();
        return hasHadRetentionCap && !isTable ? limit(topic.tenant(), Quota.RETENTION_MS) : Quota.UNLIMITED;
    }

    void put(Tenant tenant, ClusterState.Observer observer) {
        Long cap = tenant.quotas().get(Quota.RETENTION_MS);
        if (cap != null) {
            hasHadRetentionCap = true;
        }
        Tenant before = byName.put(tenant.name(), tenant);
        weight += CatalogWeight.of(tenant) - CatalogWeight.of(before);
        noteChange(tenant.name());
        if (!tenant.equals(before)) {
            observer.tenantChanged(tenant.name());
        }
        if (!Objects.equals(cap, before == null ? null : before.quotas().get(Quota.RETENTION_MS))) {
            observer.retentionCapChanged(tenant.name());
        }
    }

    void put(TenantAcls row, ClusterState.Observer observer) {
        TenantAcls kept = row.acls().isEmpty() ? null : row;
        if (!Objects.equals(kept, aclsByName.get(row.tenant()))) {
            weight += CatalogWeight.of(kept) - CatalogWeight.of(aclsByName.get(row.tenant()));
            aclsByName.compute(row.tenant(), (_, _) -> kept);
            noteChange(row.tenant());
            observer.tenantChanged(row.tenant());
        }
    }

    void remove(String name, ClusterState.Observer observer) {
        put(byName.getOrDefault(name, Tenant.unlisted(name)).afterDeletion(), observer);
        removeAcls(name, observer);
    }

    private void removeAcls(String name, ClusterState.Observer observer) {
        put(new TenantAcls(name, TenantId.NONE, List.of()), observer);
    }

    /** Catches up with a later copy in place, so that no login is ever missing by mistake. */
    void advanceTo(List<Tenant> later, List<TenantAcls> laterAcls, ClusterState.Observer observer) {
        Set<String> withAcls = laterAcls.stream().map(TenantAcls::tenant).collect(Collectors.toSet());
        aclsByName.keySet().stream()
                .filter(name -> !withAcls.contains(name))
                .sorted()
                .forEach(name -> removeAcls(name, observer));
        laterAcls.forEach(row -> put(row, observer));
        Set<String> kept = later.stream().map(Tenant::name).collect(Collectors.toSet());
        for (String name : byName.keySet()) {
            if (!kept.contains(name)) {
                weight -= CatalogWeight.of(byName.remove(name));
                noteChange(name);
            }
        }
        later.forEach(tenant -> put(tenant, observer));
    }
}
