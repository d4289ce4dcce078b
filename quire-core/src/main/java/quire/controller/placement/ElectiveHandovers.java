package quire.controller.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;

/**
 * The journals that are to change leader, and had no pinned topic when that was chosen. A handover waits for its turn, or for a replica to be
 * copied, and a fragile client may come meanwhile.
 */
final class ElectiveHandovers {
    private final Predicate<JournalRow> isPinned;
    private final Map<Integer, Integer> leaderByJournal = new HashMap<>();

    ElectiveHandovers(Predicate<JournalRow> isPinned) {
        this.isPinned = isPinned;
    }

    void noteChoices(List<JournalRow> before, Topology after) {
        for (JournalRow was : before) {
            JournalRow row = after.journal(was.id());
            if (was.keepsLeaderOf(was) && isDue(row, was.leader()) && !isPinned.test(row)) {
                leaderByJournal.put(row.id(), was.leader());
            }
        }
    }

    /** Leaves those that have since been pinned with their leaders. */
    void callOffPinned(PendingCommit pending, ReplicaMover mover) {
        leaderByJournal
                .entrySet()
                .removeIf(chosen -> !isDue(pending.topology().journal(chosen.getKey()), chosen.getValue()));
        for (int journal : List.copyOf(leaderByJournal.keySet())) {
            JournalRow row = pending.topology().journal(journal);
            if (!isPinned.test(row)) {
                continue;
            }
            if (row.leaving() == row.leader()) {
                mover.callOffUnlessNeeded(row, pending);
            } else {
                pending.put(row.withPreferredLeader(row.leader()));
                // It may be chosen again in this commit, pinned as it is, if no other will do.
                leaderByJournal.remove(journal);
            }
        }
    }

    private static boolean isDue(JournalRow row, int leader) {
        return row.leader() == leader && !row.keepsLeaderOf(row);
    }
}
