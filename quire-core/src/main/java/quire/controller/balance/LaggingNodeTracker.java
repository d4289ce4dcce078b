package quire.controller.balance;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashSet;
import java.util.Set;
import quire.controller.membership.FailureDetector;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/** The nodes that are running, and yet keep falling out of in-sync sets. {@link SlowNodeDetector} measures only those within. */
final class LaggingNodeTracker {
    private static final int LASTING_SECONDS = 10;

    /** After a restart a node is behind for a better reason. */
    private static final int CATCHING_UP_SECONDS = 120;

    private final FailureDetector detector;
    private final Int2IntOpenHashMap secondsBehind = new Int2IntOpenHashMap();

    LaggingNodeTracker(FailureDetector detector) {
        this.detector = detector;
    }

    /** Called once a second. */
    void observe(Topology topology) {
        Set<Integer> behind = new HashSet<>();
        for (JournalRow row : topology.journals()) {
            row.replicas().stream()
                    .limit(JournalRow.COPIES)
                    .filter(node -> row.memberOn(node) == null)
                    .forEach(behind::add);
        }
        for (NodeInfo node : topology.nodes().values()) {
            boolean excused = !node.takesWork() || detector.startedWithin(node.id(), CATCHING_UP_SECONDS);
            int seconds = secondsBehind.get(node.id()) + (behind.contains(node.id()) ? 1 : -1);
            secondsBehind.put(node.id(), excused ? 0 : Math.clamp(seconds, 0, 2 * LASTING_SECONDS));
        }
    }

    boolean contains(int node) {
        return secondsBehind.get(node) >= LASTING_SECONDS;
    }
}
