package quire.groups;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import quire.kafka.Caller;
import quire.model.TenantId;
import quire.model.Tenants;
import quire.model.Topic;

/**
 * Whose groups one loading of a shard holds. The library knows only names, so one loading never serves two tenants of the
 * same name. Each record is stamped with its tenant's id, and a shard that holds a deleted tenant's groups is loaded again
 * without them.
 *
 * <p>It relies on a coordinator's catalog being no older than any of its predecessors'.
 */
final class ShardTenants {
    private final Tenants tenants;
    private final Map<String, Long> idsByName = new ConcurrentHashMap<>();
    private final Runnable reload;
    private boolean closed;

    ShardTenants(Tenants tenants, Runnable reload) {
        this.tenants = tenants;
        this.reload = reload;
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

    /**
     * Hands a request to the library, unless it would meet the groups of another tenant of the same name. It does so under
     * the lock, so that the request is in the library's queue before the order to unload can be.
     */
    synchronized <T> Optional<T> admit(Caller caller, String groupId, Supplier<T> request) {
        String name = Topic.tenantOf(groupId);
        TenantId current = tenants.idOf(name);
        // In this order: if the caller's tenant still exists, then the id that was read is that tenant's.
        if (closed || !caller.isCurrent()) {
            return Optional.empty();
        }
        Long held = idsByName.get(name);
        if (held != null && !current.owns(held)) {
            reload.run();
            return Optional.empty();
        }
        idsByName.put(name, current.value());
        return Optional.of(request.get());
    }

    /** True if it did. */
    boolean reloadIfAnyIsDeleted() {
        boolean found = idsByName.entrySet().stream()
                .anyMatch(held -> !tenants.idOf(held.getKey()).owns(held.getValue()));
        if (found) {
            reload.run();
        }
        return found;
    }

    /** To be called before the library is told to unload the shard. */
    synchronized void close() {
        closed = true;
    }
}
