package quire.flow;

import java.util.HashMap;
import java.util.Map;
import quire.model.entry.BatchBytes;

/**
 * Bounds what a node has appended but not committed, and shares that between tenants. Since replication and the disk
 * hold no more than this, and a small batch of each other tenant, a quiet tenant's write waits behind one window at most,
 * however long a hot tenant's backlog. A node has one for its hot journals and one for the rest.
 */
public final class InFlightWindow {
    /** What a batch costs besides its bytes, so that tiny requests aren't free. */
    private static final int BATCH_COST = 1024;

    /** One batch of each tenant would otherwise be seconds' worth for a link. So those that cost more share one bound. */
    private static final int LARGE_COST = 64 << 10;

    private static final String ANY_TENANT = "";

    private final int maxBytes;
    private final WindowSize size;
    private final boolean areAllBusy;
    private final Map<String, int[]> costByTenant = new HashMap<>();
    private final WindowTurns turns = new WindowTurns();
    private final WindowTurns largeTurns = new WindowTurns();
    private long totalCost;
    private long largeCost;

    private InFlightWindow(int maxBytes, QuietDelay quietDelay, boolean areAllBusy) {
        this.maxBytes = maxBytes;
        this.size = new WindowSize(maxBytes, quietDelay);
        this.areAllBusy = areAllBusy;
    }

    public static InFlightWindow forQuietJournals(int maxBytes, QuietDelay quietDelay) {
        return new InFlightWindow(maxBytes, quietDelay, false);
    }

    public static InFlightWindow forHotJournals(int maxBytes, QuietDelay quietDelay) {
        return new InFlightWindow(maxBytes, quietDelay, true);
    }

    public static int costOf(BatchBytes batch) {
        return BATCH_COST + batch.length();
    }

    /** The most that one journal may take, so that a stalled one leaves room for the rest. */
    public int journalShare() {
        return maxBytes / 2;
    }

    /**
     * A tenant with nothing in the window always has room for one batch. Others may use their limit while the
     * window has room, and an equal share of it once it is full.
     */
    public boolean hasRoomFor(String tenant) {
        int[] cost = costByTenant.get(tenant);
        if (cost == null) {
            return true;
        }
        int total = size.sharedBytes();
        if (cost[0] < size.bytes() / 2 && (totalCost < total || cost[0] < total / costByTenant.size())) {
            return true;
        }
        size.onHeldBack();
        return false;
    }

    /** Like {@link #hasRoomFor}, but only in that journal's turn. */
    public boolean hasRoomFor(String tenant, WindowTurns.Journal journal) {
        return turns.mayTake(tenant, journal, hasRoomFor(tenant));
    }

    public static boolean isLarge(int cost) {
        return cost > LARGE_COST;
    }

    /**
     * A large batch needs this besides its tenant's room. Journals take turns at it. In hot journals it closes with the window, which
     * one batch of each tenant would otherwise keep open. In the others it doesn't, since a quiet tenant's batch may be large too.
     *
     * @param journalCost what its journal would then have in the window
     */
    public boolean hasRoomForLarge(WindowTurns.Journal journal, int journalCost) {
        if (areAllBusy && journalCost <= size.journalBytes() && largeCost < maxBytes) {
            return true;
        }
        boolean hasRoom = largeCost < (areAllBusy ? size.bytes() : maxBytes);
        if (!hasRoom) {
            size.onHeldBack();
        }
        return largeTurns.mayTake(ANY_TENANT, journal, hasRoom);
    }

    public void take(String tenant, int cost) {
        costByTenant.computeIfAbsent(tenant, _ -> new int[1])[0] += cost;
        totalCost += cost;
        largeCost += isLarge(cost) ? cost : 0;
    }

    public void release(String tenant, int cost) {
        costByTenant.computeIfPresent(tenant, (_, held) -> (held[0] -= cost) == 0 ? null : held);
        totalCost -= cost;
        largeCost -= isLarge(cost) ? cost : 0;
        size.onRelease(cost);
    }

    public void tick() {
        size.tick();
        turns.tick();
        largeTurns.tick();
    }
}
