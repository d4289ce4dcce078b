package quire.http.inventory;

import java.time.Duration;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import quire.model.TokenBucket;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;

/**
 * Inventories for tenants that poll. Each has every node asked, so beyond a few a second they share one of the whole cluster. Any
 * thread may call it.
 */
public final class TenantInventories {
    static final int FRESH_PER_SECOND = 5;

    private static final Duration SHARED_FOR = Duration.ofSeconds(20);

    /** @param inventory has full names, and may have other tenants' rows */
    public record Aged(Inventory inventory, Duration age) {}

    /** @param knownBefore a tenant that came later must not be shown what an earlier one of its name had */
    private record Shared(Set<TenantId> knownBefore, Inventory inventory) {}

    private final Supplier<Tenants> tenants;
    private final Function<String, Inventory> ofTenant;
    private final SharedAnswer<Shared> shared;
    private final LongSupplier nanos;
    private final TokenBucket fresh;

    public TenantInventories(
            Supplier<Tenants> tenants,
            Function<String, Inventory> ofTenant,
            Supplier<Inventory> ofAll,
            LongSupplier nanos) {
        this.nanos = nanos;
        this.fresh = new TokenBucket(nanos.getAsLong());
        this.tenants = tenants;
        this.ofTenant = ofTenant;
        this.shared = new SharedAnswer<>(
                SHARED_FOR,
                () -> new Shared(
                        tenants.get().all().stream().map(Tenant::id).collect(Collectors.toSet()), ofAll.get()));
    }

    /** Blocks. */
    public Aged covering(String tenant) {
        if (!mayAskAfresh()) {
            SharedAnswer.Timed<Shared> answer = shared.get().join();
            if (!(tenants.get().named(tenant) instanceof Tenant row)
                    || answer.value().knownBefore.contains(row.id())) {
                return new Aged(answer.value().inventory, answer.age());
            }
        }
        return new Aged(ofTenant.apply(tenant), Duration.ZERO);
    }

    private synchronized boolean mayAskAfresh() {
        long now = nanos.getAsLong();
        boolean may = fresh.waitMillis(FRESH_PER_SECOND, now) == 0;
        if (may) {
            fresh.spend(1, FRESH_PER_SECOND, now);
        }
        return may;
    }
}
