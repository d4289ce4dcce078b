package quire.controller.election;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;

/** Sums over the journals of one pending commit. They follow its rows as they change, so no election visits them all. */
final class LeadershipTally {
    /** Weights are summed as whole numbers, so that equal loads tie whatever was added and taken away. */
    private static final double UNITS = 1 << 20;

    private record Following(int leader, int replica) {}

    private record Led(int leader, JournalKind kind) {}

    private final PendingCommit pending;
    private final LeadershipLoad load;
    private final List<JournalRow> counted = new ArrayList<>();
    private final Map<Led, Long> ledUnits = new HashMap<>();
    private final Map<Integer, Integer> journalsBehind = new HashMap<>();
    private final Map<Following, Integer> shared = new HashMap<>();
    private int editsSeen;

    /** The commit's nodes must be settled. */
    LeadershipTally(PendingCommit pending, LeadershipLoad load) {
        this.pending = pending;
        this.load = load;
        counted.addAll(pending.journals());
        counted.forEach(row -> count(row, 1));
        editsSeen = pending.journalEdits().size();
    }

    boolean isOf(PendingCommit commit) {
        return pending == commit;
    }

    /** Takes in the rows that have been put since. */
    void update() {
        for (; editsSeen < pending.journalEdits().size(); editsSeen++) {
            JournalRow row = pending.journalEdits().get(editsSeen);
            if (row.id() == counted.size()) {
                counted.add(row);
            } else {
                count(counted.set(row.id(), row), -1);
            }
            count(row, 1);
        }
    }

    private void count(JournalRow row, int sign) {
        ledUnits.merge(new Led(row.leader(), row.kind()), sign * Math.round(UNITS * load.weightOf(row)), Long::sum);
        for (int node : row.replicas()) {
            shared.merge(new Following(row.leader(), node), sign, Integer::sum);
            if (pending.topology().goesOnWithout(row, node)) {
                journalsBehind.merge(node, sign, Integer::sum);
            }
        }
    }

    /** Kinds are summed apart. A hot journal outweighs many quiet ones, which would all go to the nodes that got no hot one, with all their tenants' logins. */
    double weightLedBy(int node, JournalKind kind) {
        return ledUnits.getOrDefault(new Led(node, kind), 0L) / UNITS;
    }

    boolean isCatchingUp(int node) {
        return journalsBehind.getOrDefault(node, 0) > 0;
    }

    /** How many of this leader's journals the node holds. */
    int heldOf(int leader, int node) {
        return shared.getOrDefault(new Following(leader, node), 0);
    }
}
