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
 * <p>None while it copies what it has missed: that takes all that its links and its cold code can spare, and leading as well
 * would slow every journal that it holds. A few once it is in sync and commits about as quickly as its peers. Otherwise they
 * come one by one, since other nodes carry its share meanwhile.
 */
final class HandoverThrottle {
    private static final int PATIENCE_SECONDS = 5;
    private static final int PER_SECOND = 2;

    /** Some dozens of writes a second. Each of their tenants must find the new leader and log in. */
    private static final long BUSY_COST_PER_SECOND = 64 << 10;

    private final IntPredicate keepsUp;
    private final Int2LongOpenHashMap copiedBytes = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap copiedBytesBefore = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap costByJournal = new Int2LongOpenHashMap();

    private final Int2IntOpenHashMap secondsWaited = new Int2IntOpenHashMap();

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
        secondsWaited.keySet().retainAll(nodes);
        Int2IntOpenHashMap admitted = new Int2IntOpenHashMap();
        for (int node : nodes) {
            admitted.put(node, admit(node, topology));
        }
        copiedBytesBefore.putAll(copiedBytes);
        return admitted;
    }

    private int admit(int node, Topology topology) {
        boolean isBehind = topology.isCatchingUp(node);
        if (isBehind && copiedBytes.get(node) > copiedBytesBefore.get(node)) {
            secondsWaited.remove(node);
            return 0;
        }
        if (isBehind || !keepsUp.test(node)) {
            return (secondsWaited.addTo(node, 1) + 1) % PATIENCE_SECONDS == 0 ? 1 : 0;
        }
        secondsWaited.remove(node);
        // A process's first clients run code that nothing has run before.
        return topology.journals().stream().anyMatch(row -> row.leader() == node) ? PER_SECOND : 1;
    }
}
