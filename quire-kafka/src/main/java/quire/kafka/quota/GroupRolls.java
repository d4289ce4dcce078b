package quire.kafka.quota;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Which groups count against each tenant's quota: those that the coordinator lists, and those let in just now. */
final class GroupRolls {
    /** How long a group that was let in counts, even if the coordinator doesn't list it yet. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LongSupplier nanoClock;
    private final Map<String, Map<String, Long>> admittedNanosByTenant = new HashMap<>();

    GroupRolls(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized boolean has(String tenant, String group) {
        return admittedNanosByTenant.getOrDefault(tenant, Map.of()).containsKey(group);
    }

    /** Goes by the coordinator's list of one tenant's groups. */
    synchronized void correct(String tenant, Set<String> listed) {
        long now = nanoClock.getAsLong();
        Map<String, Long> roll = rollOf(tenant);
        roll.entrySet().removeIf(known -> now - known.getValue() > SETTLING_NANOS && !listed.contains(known.getKey()));
        listed.forEach(group -> roll.putIfAbsent(group, now - SETTLING_NANOS));
        if (roll.isEmpty()) {
            admittedNanosByTenant.remove(tenant);
        }
    }

    synchronized boolean tryEnrol(String tenant, String group, long limit) {
        if (!has(tenant, group)
                && admittedNanosByTenant.getOrDefault(tenant, Map.of()).size() >= limit) {
            return false;
        }
        rollOf(tenant).putIfAbsent(group, nanoClock.getAsLong());
        return true;
    }

    /** Forgets the tenants that no longer have any group here. */
    void keepOnly(Set<String> listedTenants) {
        tenants().stream().filter(tenant -> !listedTenants.contains(tenant)).forEach(gone -> correct(gone, Set.of()));
    }

    synchronized Set<String> tenants() {
        return Set.copyOf(admittedNanosByTenant.keySet());
    }

    private Map<String, Long> rollOf(String tenant) {
        return admittedNanosByTenant.computeIfAbsent(tenant, _ -> new HashMap<>());
    }
}
