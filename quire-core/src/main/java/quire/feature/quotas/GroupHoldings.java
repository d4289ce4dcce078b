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

    /** What this node held when it last announced the tenant. */
    final Map<String, HeldByJournal> announced = new ConcurrentHashMap<>();

    final NavigableSet<String> due = new ConcurrentSkipListSet<>();
    private final Tenants tenants;
    private final Map<String, HeldByJournal> here = new ConcurrentHashMap<>();
    private final Map<String, Held> elsewhere = new ConcurrentHashMap<>();
    private volatile @Nullable Peers peers;

    /** How many nodes have given up a journal that no other has loaded yet. */
    volatile int silentLeaders;

    public GroupHoldings(Tenants tenants) {
        this.tenants = tenants;
    }

    public void connect(Peers others) {
        peers = others;
    }

    public Held here(String tenant) {
        return hereByJournal(tenant).total();
    }

    HeldByJournal hereByJournal(String tenant) {
        return here.getOrDefault(tenant, HeldByJournal.NOTHING);
    }

    HeldByJournal announced(String tenant) {
        return announced.getOrDefault(tenant, HeldByJournal.NOTHING);
    }

    /** It may be out of date, so a refusal that rests on it is final only after {@link #countElsewhere}. */
    public Held elsewhere(String tenant) {
        return elsewhere.getOrDefault(tenant, Held.NOTHING);
    }

    /**
     * The part of a limit that must stay free, since journals that nobody has loaded may hold so much unannounced. A refusal that
     * rests on it is never final.
     */
    public long reservedOf(long limit) {
        return peers instanceof Peers others
                ? limit / (2L * others.nodes()) * Math.min(silentLeaders, others.nodes())
                : 0;
    }

    /** See {@link Peers#count}. */
    public CompletableFuture<Held> countElsewhere(String tenant) {
        return peers instanceof Peers others ? others.count(tenant) : WatchedFuture.completedFuture(Held.NOTHING);
    }

    /** Negative for what goes. */
    public void add(String tenant, int journal, Held more) {
        put(here, tenant, hereByJournal(tenant).plus(journal, more));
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
        HeldByJournal now = hereByJournal(tenant);
        HeldByJournal told = announced(tenant);
        Held others = elsewhere(tenant);
        for (Quota quota : Held.QUOTAS) {
            long limit = tenants.limit(tenant, quota);
            long room = Math.max(limit - told.total().of(quota) - others.of(quota), limit / LEAST_ROOM_DIVISOR);
            if (now.distanceFrom(told, quota) > room / (2L * nodes)) {
                return true;
            }
        }
        // So that the others can forget the tenant there.
        return !now.journals().keySet().containsAll(told.journals().keySet());
    }

    static void put(Map<String, HeldByJournal> table, String tenant, HeldByJournal held) {
        table.compute(tenant, (_, _) -> held.journals().isEmpty() ? null : held);
    }

    static <K> void put(Map<K, Held> table, K key, Held held) {
        table.compute(key, (_, _) -> held.equals(Held.NOTHING) ? null : held);
    }
}
