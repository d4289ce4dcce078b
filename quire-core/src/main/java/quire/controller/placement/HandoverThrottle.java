package quire.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;

/**
 * How many journals a node can start to lead in one second without its clients feeling it.
 *
 * <p>None while it is catching up: copying takes all that its links and its cold code can spare, and leading as well
 * would slow every journal that it holds. Then a few, for as long as it commits about as quickly as its peers. Neither
 * wait is endless, since other nodes carry its share meanwhile, but the first is long while the copying goes on apace.
 */
final class HandoverThrottle {
    static final int CATCH_UP_PATIENCE_SECONDS = 60;
    static final int LATE_PATIENCE_SECONDS = 5;
    private static final int PER_SECOND = 2;

    /** Of the seconds in which a node copies this much, only one in so many tries the patience. That makes an hour. */
    private static final long COPYING_BYTES_PER_SECOND = 4 << 20;

    private static final int COPYING_SECONDS_PER_SECOND = 60;

    /** Some dozens of writes a second. Each of their tenants must find the new leader and log in. */
    private static final long BUSY_COST_PER_SECOND = 64 << 10;

    private final IntPredicate keepsUp;
    private final Int2LongOpenHashMap copiedBytes = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap copiedBytesBefore = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap costByJournal = new Int2LongOpenHashMap();

    /** In units of which a second of copying uses one. */
    private final Int2IntOpenHashMap patienceUsed = new Int2IntOpenHashMap();

    private final Int2IntOpenHashMap secondsLate = new Int2IntOpenHashMap();

    HandoverThrottle(IntPredicate keepsUp) {
        this.keepsUp = keepsUp;
    }

    void report(int node, long copiedBytesEver, List<NodeReport.Load> loads) {
        copiedBytes.put(node, copiedBytesEver);
        loads.forEach(load -> costByJournal.put(load.journal(), load.costPerSecond()));
    }

    /** How much of what {@link #admit} allows the journal takes. A quiet one with many tenants at work has a second to itself. */
    int placesOf(JournalRow row) {
        return row.kind() == JournalKind.QUIET && costByJournal.get(row.id()) >= BUSY_COST_PER_SECOND ? PER_SECOND : 1;
    }

    /** Called once a second, with the nodes that have journals to come. Returns how many each may take now. */
    Int2IntOpenHashMap admit(Set<Integer> nodes, Topology topology) {
        patienceUsed.keySet().retainAll(nodes);
        secondsLate.keySet().retainAll(nodes);
        Int2IntOpenHashMap admitted = new Int2IntOpenHashMap();
        for (int node : nodes) {
            admitted.put(node, admit(node, topology));
        }
        copiedBytesBefore.putAll(copiedBytes);
        return admitted;
    }

    private int admit(int node, Topology topology) {
        if (topology.isCatchingUp(node) && hasPatienceWith(node)) {
            return 0;
        }
        if (keepsUp.test(node)) {
            secondsLate.remove(node);
            // A process's first clients run code that nothing has run before.
            return topology.journals().stream().anyMatch(row -> row.leader() == node) ? PER_SECOND : 1;
        }
        return (secondsLate.addTo(node, 1) + 1) % LATE_PATIENCE_SECONDS == 0 ? 1 : 0;
    }

    private boolean hasPatienceWith(int node) {
        boolean isCopying = copiedBytes.get(node) - copiedBytesBefore.get(node) >= COPYING_BYTES_PER_SECOND;
        return patienceUsed.addTo(node, isCopying ? 1 : COPYING_SECONDS_PER_SECOND)
                < CATCH_UP_PATIENCE_SECONDS * COPYING_SECONDS_PER_SECOND;
    }
}
