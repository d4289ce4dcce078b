package quire.feature.quotas;

import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenants;

/**
 * What each tenant's groups hold on this node, and what other nodes have announced. One thread adds, and any may read.
 *
 * <p>A node announces a tenant's holding once that has changed by more than its part of half the room that is left. So nothing is
 * said of a small tenant, and what all nodes have kept to themselves fits in the room until that is nearly gone.
 */
public final class GroupHoldings {
    /** The room is never taken for less than this part of the limit, so a hundredth of the limit can go unannounced. */
    private static final int LEAST_ROOM_DIVISOR = 50;

    /** The other nodes. Any thread may call it. */
    public interface Peers {
        int nodes();

        void announceSoon();

        /** What they say after this call that the tenant holds, and isn't about to lose. One that doesn't answer counts as empty. */
        CompletableFuture<Held> count(String tenant);
    }

    final Map<String, Held> announced = new ConcurrentHashMap<>();
    final NavigableSet<String> due = new ConcurrentSkipListSet<>();
    private final Tenants tenants;
    private final Map<String, Held> here = new ConcurrentHashMap<>();
    private final Map<String, Held> elsewhere = new ConcurrentHashMap<>();
    private volatile @Nullable Peers peers;

    public GroupHoldings(Tenants tenants) {
        this.tenants = tenants;
    }

    public void connect(Peers others) {
        peers = others;
    }

    public Held here(String tenant) {
        return here.getOrDefault(tenant, Held.NOTHING);
    }

    /** It may be out of date, so a refusal that rests on it is final only after {@link #countElsewhere}. */
    public Held elsewhere(String tenant) {
        return elsewhere.getOrDefault(tenant, Held.NOTHING);
    }

    /** See {@link Peers#count}. */
    public CompletableFuture<Held> countElsewhere(String tenant) {
        return peers instanceof Peers others ? others.count(tenant) : WatchedFuture.completedFuture(Held.NOTHING);
    }

    /** Negative for what goes. */
    public void add(String tenant, Held more) {
        put(here, tenant, here(tenant).plus(more));
        review(tenant);
    }

    public void setElsewhere(String tenant, Held held) {
        put(elsewhere, tenant, held);
        review(tenant);
    }

    /** For whenever the tenant's holdings or limits have changed. */
    void review(String tenant) {
        if (peers instanceof Peers others && hasDrifted(tenant, others.nodes()) && due.add(tenant)) {
            others.announceSoon();
        }
    }

    Iterable<String> tenantsHere() {
        return here.keySet();
    }

    private boolean hasDrifted(String tenant, int nodes) {
        Held now = here(tenant);
        Held told = announced.getOrDefault(tenant, Held.NOTHING);
        Held others = elsewhere(tenant);
        for (Quota quota : Held.QUOTAS) {
            long limit = tenants.limit(tenant, quota);
            long room = Math.max(limit - told.of(quota) - others.of(quota), limit / LEAST_ROOM_DIVISOR);
            if (Math.abs(now.of(quota) - told.of(quota)) > room / (2L * nodes)) {
                return true;
            }
        }
        // So that the others can forget the tenant.
        return now.equals(Held.NOTHING) && !told.equals(now);
    }

    static <K> void put(Map<K, Held> table, K key, Held held) {
        table.compute(key, (_, _) -> held.equals(Held.NOTHING) ? null : held);
    }
}
