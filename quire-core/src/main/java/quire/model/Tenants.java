package quire.model;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog's tenants. One thread writes; any may read. */
public final class Tenants {
    private final Map<String, Tenant> byName = new ConcurrentHashMap<>();
    private volatile long version;

    /** Rises after each change, so that readers may keep what they have worked out. 0 if there has been none. */
    public long version() {
        return version;
    }

    public @Nullable Tenant named(String name) {
        return byName.get(name);
    }

    /** A live view, in no particular order. It may include the row of {@link Tenant#DEFAULTS}. */
    public Collection<Tenant> all() {
        return Collections.unmodifiableCollection(byName.values());
    }

    public @Nullable Login login(String name) {
        Tenant tenant = byName.get(Login.tenantOf(name));
        return tenant == null ? null : tenant.login(name);
    }

    /** The tenant's own limit, else the operator's default, else the built-in one if the tenant can log in. */
    public long limit(String name, Quota quota) {
        if (name.equals(Topic.GROUPS)) {
            return Quota.UNLIMITED;
        }
        Tenant tenant = byName.get(name);
        Tenant defaults = byName.get(Tenant.DEFAULTS);
        long fallback = tenant == null || tenant.logins().isEmpty() ? Quota.UNLIMITED : quota.builtIn();
        if (defaults != null) {
            fallback = defaults.quotas().getOrDefault(quota, fallback);
        }
        return tenant == null ? fallback : tenant.quotas().getOrDefault(quota, fallback);
    }

    void put(Tenant tenant) {
        byName.put(tenant.name(), tenant);
        version++;
    }

    void remove(String name) {
        byName.remove(name);
        version++;
    }

    void write(ByteWriter out) {
        out.list(byName.values(), Tenant::write);
    }

    /** Catches up with a later copy in place, so that no login is ever missing by mistake. */
    void advanceTo(List<Tenant> later) {
        Set<String> kept = later.stream().map(Tenant::name).collect(Collectors.toSet());
        List.copyOf(byName.keySet()).stream()
                .filter(name -> !kept.contains(name))
                .forEach(this::remove);
        later.forEach(this::put);
    }
}
