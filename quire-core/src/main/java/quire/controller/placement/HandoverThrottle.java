package quire.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Set;
import java.util.function.IntPredicate;
import quire.model.metadata.Topology;

/**
 * How many journals a node can start to lead in one second without its clients feeling it.
 *
 * <p>None while it is catching up: copying takes all that its links and its cold code can spare, and leading as well
 * would slow every journal that it holds. Then a few, for as long as it commits about as quickly as its peers. Neither
 * wait is endless, since other nodes carry its share meanwhile.
 */
final class HandoverThrottle {
    static final int CATCH_UP_PATIENCE_SECONDS = 60;
    static final int LATE_PATIENCE_SECONDS = 5;
    private static final int PER_SECOND = 2;

    private final IntPredicate keepsUp;
    private final Int2IntOpenHashMap secondsBehind = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap secondsLate = new Int2IntOpenHashMap();

    HandoverThrottle(IntPredicate keepsUp) {
        this.keepsUp = keepsUp;
    }

    /** Called once a second, with the nodes that have journals to come. Returns how many each may take now. */
    Int2IntOpenHashMap admit(Set<Integer> nodes, Topology topology) {
        secondsBehind.keySet().retainAll(nodes);
        secondsLate.keySet().retainAll(nodes);
        Int2IntOpenHashMap admitted = new Int2IntOpenHashMap();
        for (int node : nodes) {
            admitted.put(node, admit(node, topology));
        }
        return admitted;
    }

    private int admit(int node, Topology topology) {
        if (topology.isCatchingUp(node) && secondsBehind.addTo(node, 1) < CATCH_UP_PATIENCE_SECONDS) {
            return 0;
        }
        if (keepsUp.test(node)) {
            secondsLate.remove(node);
            // A process's first clients run code that nothing has run before.
            return topology.journals().stream().anyMatch(row -> row.leader() == node) ? PER_SECOND : 1;
        }
        return (secondsLate.addTo(node, 1) + 1) % LATE_PATIENCE_SECONDS == 0 ? 1 : 0;
    }
}
