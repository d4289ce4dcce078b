package quire.broker.capacity;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import quire.model.Ticks;

/**
 * Shares out the last of the disks' room. While it is scarce, a tenant may write as long as it either stores little or has
 * hardly grown since the scarcity began. Both are measured against the room that is left, so the less there is, the more
 * tenants are refused, those that grow fastest first, and no number of them takes it all.
 */
public final class QuietReserve {
    private static final int GROWTH_PARTS = 16;
    private static final int SMALL_TENANT_PARTS = 2;
    private static final int FORGET_TICKS = Ticks.PER_SECOND;

    /** Over the journals that the tenant has written to here since space became scarce. */
    private static final class Growth {
        final IntSet journals = new IntOpenHashSet(2);
        long bytesAtFirst;
        long bytes;
        long recountTick;

        boolean isModest(long headroom) {
            return bytes < headroom / SMALL_TENANT_PARTS || bytes - bytesAtFirst < headroom / GROWTH_PARTS;
        }
    }

    private final TenantBytes local;
    private final Map<String, DiskOverdraft> overdrafts = new HashMap<>();
    private final Predicate<String> holdsMost;
    private final Map<String, Boolean> fillers = new HashMap<>();
    private Map<String, Growth> byTenant = new HashMap<>();
    private long tick;
    private long scarceTick;

    public QuietReserve(TenantBytes local, Predicate<String> holdsMost) {
        this.holdsMost = holdsMost;
        this.local = local;
    }

    /** @param headroom of the journal's disks; positive */
    public boolean allows(String tenant, int journal, long headroom) {
        noteScarcity();
        Growth growth = byTenant.computeIfAbsent(tenant, _ -> new Growth());
        if (growth.journals.add(journal)) {
            long held = local.countIn(tenant, IntSet.of(journal)).bytes();
            growth.bytesAtFirst += held;
            growth.bytes += held;
        }
        // What has expired since doesn't count against it.
        if (!growth.isModest(headroom) && tick >= growth.recountTick) {
            TenantBytes.Count count = local.countIn(tenant, growth.journals);
            growth.bytes = count.bytes();
            growth.recountTick = tick + count.restTicks();
        }
        return growth.isModest(headroom);
    }

    /** See {@link DiskOverdraft}. A tenant has one for each time of scarcity. */
    public boolean tryOverdraw(String tenant, int bytes, long headroom, long lastBytes) {
        noteScarcity();
        return overdrafts.computeIfAbsent(tenant, _ -> new DiskOverdraft()).tryTake(bytes, headroom, lastBytes);
    }

    /** Whether most of what this node holds is the tenant's. It is counted once in each time of scarcity. */
    public boolean hasFilledTheDisk(String tenant) {
        noteScarcity();
        return fillers.computeIfAbsent(tenant, holdsMost::test);
    }

    public void charge(String tenant, int journal, int bytes) {
        if (byTenant.get(tenant) instanceof Growth growth && growth.journals.contains(journal)) {
            growth.bytes += bytes;
        }
    }

    /** To be called at each tick for as long as a journal that this node leads is short of room. */
    public void noteScarcity() {
        scarceTick = tick;
    }

    public void tick() {
        if (++tick - scarceTick > FORGET_TICKS && !(byTenant.isEmpty() && fillers.isEmpty() && overdrafts.isEmpty())) {
            overdrafts.clear();
            fillers.clear();
            byTenant = new HashMap<>();
        }
    }
}
