package quire.controller.policy;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;

/**
 * Chooses preferred leaders among the journals of one kind, by count alone, so that nobody's traffic moves a journal.
 * {@code PreferredLeaderRestorer} makes the handovers.
 */
final class PreferredLeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(PreferredLeaderBalancer.class);

    private final PendingCommit pending;
    private final JournalKind kind;
    private final Predicate<JournalRow> isPinned;
    private final Predicate<JournalRow> mustStay;
    private final IntPredicate mayLead;
    private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap();

    PreferredLeaderBalancer(
            PendingCommit pending,
            JournalKind kind,
            Predicate<JournalRow> isPinned,
            Predicate<JournalRow> mustStay,
            IntPredicate mayLead) {
        this.mustStay = mustStay;
        this.pending = pending;
        this.kind = kind;
        this.isPinned = isPinned;
        this.mayLead = mayLead;
        journals().forEach(row -> counts.addTo(row.preferredLeader(), 1));
    }

    /** As after growth or a long absence. A journal that is pinned changes leader only if no other will do. */
    void evenOut(boolean mayMovePinned) {
        int most = counts.values().intStream().max().orElse(0);
        List<Integer> takers = pending.topology().nodes().keySet().stream()
                .filter(node -> ledBy(node) + 2 <= most && mayLead.test(node))
                .sorted(Comparator.comparingInt(this::ledBy))
                .toList();
        for (int node : takers) {
            while (takeOne(node, false) || (mayMovePinned && takeOne(node, true))) {}
        }
    }

    /** A node shares journals with few others, so the one that leads too many may be several handovers away. */
    private boolean takeOne(int taker, boolean mayMovePinned) {
        record Step(JournalRow row, int to) {}
        List<JournalRow> journals = journals();
        // Replicas that are on their way may bring the same for one handover.
        boolean mayChain = journals.stream().noneMatch(JournalRow::isMoving);
        Map<Integer, Step> steps = new HashMap<>();
        ArrayDeque<Integer> reached = new ArrayDeque<>(List.of(taker));
        Comparator<JournalRow> fullestFirst = Comparator.<JournalRow>comparingInt(
                        row -> -counts.get(row.preferredLeader()))
                .thenComparing(isPinned::test);
        while (!reached.isEmpty()) {
            int to = reached.remove();
            List<JournalRow> offers = journals.stream()
                    .filter(row ->
                            row.replicas().contains(to) && successors(row).contains(to))
                    .filter(row -> mayMovePinned || !isPinned.test(row))
                    .sorted(fullestFirst)
                    .toList();
            for (JournalRow row : offers) {
                int from = row.preferredLeader();
                if (from == taker || !mayLead.test(from) || steps.putIfAbsent(from, new Step(row, to)) != null) {
                    continue;
                }
                if (counts.get(from) >= counts.get(taker) + 2) {
                    for (Step step = steps.get(from); step != null; step = steps.get(step.to())) {
                        give(step.row(), step.to());
                    }
                    return true;
                }
                if (mayChain) {
                    reached.add(from);
                }
            }
        }
        return false;
    }

    private int ledBy(int node) {
        return counts.get(node);
    }

    private List<JournalRow> journals() {
        return pending.topology().journals().stream()
                .filter(row -> row.kind() == kind)
                .toList();
    }

    private List<Integer> successors(JournalRow row) {
        return pending.topology().inSyncNodes(row).stream()
                .filter(node ->
                        !row.isMoving() && !mustStay.test(row) && node != row.preferredLeader() && mayLead.test(node))
                .toList();
    }

    private void give(JournalRow row, int to) {
        LOG.info(
                "Node {} is to lead journal {}, since node {} leads more than its share",
                to,
                row.id(),
                row.preferredLeader());
        counts.addTo(row.preferredLeader(), -1);
        counts.addTo(to, 1);
        pending.put(row.withPreferredLeader(to));
    }
}
