package quire.feature.usage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.usage.UsageEntry.Report;
import quire.feature.usage.UsageMessage.ReportSaved;
import quire.feature.usage.UsageMessage.SaveReport;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.spi.NodeContext;

/**
 * Gets what this node has counted into a journal, never twice. A report stays with its journal until that has answered,
 * since it may have committed there unheard. Later counts go to another journal if that takes long.
 *
 * <p>A run's first report to a journal is empty. Its answer tells which report the next must follow, and once one has
 * counted, no late report of an earlier run can.
 */
final class ReportSender {
    private static final Logger LOG = LoggerFactory.getLogger(ReportSender.class);
    private static final int SLOW_TICKS = Ticks.PER_SECOND;
    private static final int PATIENCE_TICKS = 3 * Ticks.PER_SECOND;

    /** If so many journals that have leaders don't answer, the fault is likely to be this node's, or all disks are full. */
    private static final int MOST_SLOW_JOURNALS = 4;

    private record Waiter(long untilTick, CompletableFuture<Boolean> saved) {}

    private record Sent(Report report, long tick) {}

    private final NodeContext node;
    private final LeaderCalls leaders;
    private final SequencedMap<Payer, Traffic> unsent = new LinkedHashMap<>();
    private final Map<Integer, Sent> unansweredByJournal = new HashMap<>();
    private final Map<Integer, ReportId> lastByJournal = new HashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private long sequence;
    private long tick;

    ReportSender(NodeContext node, LeaderCalls leaders) {
        this.node = node;
        this.leaders = leaders;
    }

    void add(List<Charge> counts) {
        counts.forEach(count -> unsent.merge(count.payer(), count.traffic(), Traffic::plus));
    }

    /** What no journal has been sent yet. */
    List<Charge> unsent() {
        return unsent.entrySet().stream()
                .map(each -> new Charge(each.getKey(), each.getValue()))
                .toList();
    }

    /** True once all that has been added is committed, or false after a few seconds. */
    CompletableFuture<Boolean> whenSaved() {
        var saved = new WatchedFuture<Boolean>();
        waiters.add(new Waiter(tick + PATIENCE_TICKS, saved));
        advance();
        return saved;
    }

    void tick() {
        tick++;
        advance();
    }

    private void advance() {
        if (!unsent.isEmpty()) {
            sendSome();
        }
        if (waiters.isEmpty()) {
            return;
        }
        boolean isAllSaved = unsent.isEmpty()
                && unansweredByJournal.values().stream()
                        .allMatch(sent -> sent.report().charges().isEmpty());
        List<Waiter> due = waiters.stream()
                .filter(waiter -> isAllSaved || waiter.untilTick() <= tick)
                .toList();
        waiters.removeAll(due);
        due.forEach(waiter -> waiter.saved().complete(isAllSaved));
    }

    private void sendSome() {
        int slow = 0;
        for (var each : unansweredByJournal.entrySet()) {
            if (leaders.leaderOf(each.getKey()) != JournalRow.NOBODY
                    && (tick - each.getValue().tick() < SLOW_TICKS || ++slow == MOST_SLOW_JOURNALS)) {
                return;
            }
        }
        // The same journal whenever it can be, since each that is used gets a row for every tenant of this node.
        int self = node.config().self().node();
        node.cluster().topology().journals().stream()
                .filter(row -> row.hasLeader() && !unansweredByJournal.containsKey(row.id()))
                .min(Comparator.comparing((JournalRow row) -> row.preferredLeader() != self)
                        .thenComparing(row -> !row.replicas().contains(self))
                        .thenComparingInt(JournalRow::id))
                .ifPresent(row -> sendTo(row.id()));
    }

    private void sendTo(int journal) {
        var id = new ReportId(node.config().self().incarnation(), ++sequence);
        ReportId follows = lastByJournal.getOrDefault(journal, ReportId.NONE);
        List<Charge> charges = new ArrayList<>();
        while (follows.incarnation() == id.incarnation()
                && !unsent.isEmpty()
                && charges.size() < Charge.MOST_IN_ONE_ENTRY) {
            var first = unsent.pollFirstEntry();
            charges.add(new Charge(first.getKey(), first.getValue()));
        }
        var report = new Report(node.config().self().node(), follows, id, charges);
        unansweredByJournal.put(journal, new Sent(report, tick));
        var _ = leaders.ask(
                        journal, call -> new SaveReport(journal, call, !waiters.isEmpty(), report), ReportSaved.class)
                .thenAccept(reply -> onAnswer(journal, report, reply.last()));
    }

    private void onAnswer(int journal, Report report, ReportId last) {
        unansweredByJournal.remove(journal);
        lastByJournal.put(journal, last);
        if (!last.equals(report.id()) && !report.charges().isEmpty()) {
            // It may have counted before whatever took its place, so it can't be sent again.
            LOG.warn(
                    "A few seconds of {} tenants' reads and requests may go unbilled. Journal {} has lost entries, or"
                            + " another process has this node's id.",
                    report.charges().size(),
                    journal);
        }
        advance();
    }
}
