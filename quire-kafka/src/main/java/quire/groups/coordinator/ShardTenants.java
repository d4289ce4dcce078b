package quire.groups.coordinator;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import quire.kafka.Caller;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/**
 * Whose groups one loading of a shard holds. The library knows only names, so a name's next tenant waits until the
 * last one's groups have been evicted. Each record is stamped with its tenant's id, so that no loading brings them back.
 *
 * <p>It relies on a coordinator's catalog being no older than any of its predecessors'.
 */
final class ShardTenants {
    private final Tenants tenants;
    private final Map<String, Long> idsByName = new ConcurrentHashMap<>();
    private final Set<String> evicting = new HashSet<>();
    private final Function<String, CompletableFuture<Void>> eviction;
    private final Executor housekeeping;

    /** @param eviction removes all the groups under a name */
    ShardTenants(Tenants tenants, Function<String, CompletableFuture<Void>> eviction, Executor housekeeping) {
        this.housekeeping = housekeeping;
        this.tenants = tenants;
        this.eviction = eviction;
    }

    /** For each record that is loaded. False if its tenant has been deleted. */
    boolean accepts(String groupId, long stamp) {
        String name = Topic.tenantOf(groupId);
        TenantId current = tenants.idOf(name);
        if (!current.owns(stamp)) {
            return false;
        }
        idsByName.putIfAbsent(name, current.value());
        return true;
    }

    /** For each record that is written. */
    long stampFor(String groupId) {
        return Objects.requireNonNull(idsByName.get(Topic.tenantOf(groupId)));
    }

    /** False if the request would meet the groups of another tenant of the same name. */
    boolean admit(Caller caller, String groupId) {
        String name = Topic.tenantOf(groupId);
        TenantId current = tenants.idOf(name);
        // In this order: if the caller's tenant still exists, then the id that was read is that tenant's.
        if (!caller.isCurrent()) {
            return false;
        }
        Long held = idsByName.get(name);
        if (held != null && !current.owns(held)) {
            evict(name);
            return false;
        }
        idsByName.put(name, current.value());
        return true;
    }

    /** Any thread. */
    boolean holds(String name) {
        return idsByName.containsKey(name);
    }

    /** Whether the groups under this name are still those of a tenant that has been deleted. Any thread. */
    boolean holdsDeleted(String name) {
        return idsByName.get(name) instanceof Long held && !tenants.idOf(name).owns(held);
    }

    void evictDeleted() {
        idsByName.keySet().stream().filter(this::holdsDeleted).forEach(this::evict);
    }

    private void evict(String name) {
        if (evicting.add(name)) {
            eviction.apply(name)
                    .thenRunAsync(
                            () -> {
                                idsByName.remove(name);
                                evicting.remove(name);
                            },
                            housekeeping);
        }
    }
}
