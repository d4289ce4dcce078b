package quire.feature.usage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.feature.usage.UsageEntry.BillPiece;
import quire.feature.usage.UsageEntry.Report;
import quire.feature.usage.UsageMessage.CarriedSaved;
import quire.feature.usage.UsageMessage.ReportSaved;
import quire.feature.usage.UsageMessage.SaveCarried;
import quire.feature.usage.UsageMessage.SaveReport;
import quire.model.Headroom;
import quire.model.JournalMessage;
import quire.model.Message;
import quire.model.Outcome;
import quire.model.PieceIds;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.Member;
import quire.model.metadata.Topic;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/** A leader's work for its journal's {@link UsageLedger}: it names the payers of pieces, keeps its hours, and appends what nodes send. */
final class JournalUsage implements JournalPart {
    private static final int SEARCH_TICKS = 10 * Ticks.PER_SECOND;

    private final NodeContext node;
    private final JournalContext journal;
    private final UsageService service;
    private @Nullable ControlLog led;
    private @Nullable HourKeeper hours;
    private int ticksUntilSearch;

    JournalUsage(NodeContext node, JournalContext journal, UsageService service) {
        this.service = service;
        this.node = node;
        this.journal = journal;
    }

    @Override
    public void onLeadershipStarted(ControlLog log) {
        led = log;
        hours = new HourKeeper(journal.id(), log, node.cluster());
    }

    @Override
    public void onLeadershipEnded() {
        led = null;
        hours = null;
    }

    /** It goes by the committed state, so batches that follow the first within one commit repeat the entry. */
    @Override
    public void beforeBatch(Topic topic, long pieceId, ControlLog log) {
        Payer payer = payerOf(topic);
        if (!payer.equals(ledger().payerOf(pieceId))) {
            var _ = log.appendControl(new BillPiece(pieceId, payer));
        }
    }

    private Payer payerOf(Topic topic) {
        return topic.name().equals(Topic.GROUPS) || topic.name().equals(Topic.USAGE)
                ? Payer.NOBODY
                : new Payer(
                        topic.tenant(),
                        node.cluster().catalog().tenants().idOf(topic.tenant()).value());
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        if (log == null || hours == null || !mayKeepBooks(log)) {
            return;
        }
        service.keepHours(hours, ledger().balances);
        if (hasUnnamedPieces() && --ticksUntilSearch < 0) {
            ticksUntilSearch = SEARCH_TICKS;
            var _ = namePayers(log);
        }
    }

    /** During a restore, the ledger and the catalog are only partly there. */
    private boolean mayKeepBooks(ControlLog log) {
        return log.isOpen()
                && log.headroom() > Headroom.EXHAUSTED
                && !node.cluster().restoration().isUnderWay();
    }

    private boolean isFormer(Payer payer) {
        return node.cluster().catalog().tenants().isSuperseded(payer.tenant(), payer.tenantId());
    }

    private boolean hasUnnamedPieces() {
        return ledger().bytesInRows() != journal.replica().state().retainedBytes();
    }

    /** It visits all the journal's pieces, which is needed once after an upgrade, a restore or an adoption of topics. */
    private CompletableFuture<?> namePayers(ControlLog log) {
        CompletableFuture<?> last = WatchedFuture.completedFuture(null);
        for (PieceView piece : journal.replica().state().partitions()) {
            if (piece.retainedBytes() == 0
                    || (ledger().payerOf(piece.id()) instanceof Payer payer && !isFormer(payer))) {
                continue;
            }
            if (PieceIds.isArchive(piece.id())) {
                last = log.appendControl(new BillPiece(piece.id(), Payer.NOBODY));
            } else if (node.cluster().catalog().topicOfPartition(PieceIds.partitionOf(piece.id()))
                    instanceof Topic topic) {
                last = log.appendControl(new BillPiece(piece.id(), payerOf(topic)));
            }
        }
        return last;
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        if (log == null) {
            return;
        }
        switch (message) {
            case SaveReport(int _, long id, boolean isAwaited, Report report)
            when log.headroom() > (isAwaited ? Headroom.EXHAUSTED : Headroom.FULL) ->
                save(log, report, from, () -> new ReportSaved(id, ledger().lastReportOf(report.node())));
            case SaveCarried request
            when log.headroom() > Headroom.FULL ->
                save(log, request.carried(), from, () -> new CarriedSaved(request.id()));
            default -> {}
        }
    }

    /** Even a report that won't count is appended, since only a commit shows that this node's state is the latest. */
    private void save(ControlLog log, UsageEntry entry, Member sender, Supplier<Message> reply) {
        var _ = log.appendControl(entry).thenAccept(outcome -> {
            if (outcome == Outcome.OK) {
                node.network().reply(sender, reply.get());
            }
        });
    }

    /** Empty unless this node still led at some time after the call, so that it has all that was committed before. */
    CompletableFuture<UsageStatement> statement(Predicate<String> isTenantWanted) {
        ControlLog log = led;
        if (log == null) {
            return WatchedFuture.completedFuture(UsageStatement.EMPTY);
        }
        return confirmedStatement(log, isTenantWanted).thenCompose(statement -> {
            boolean lacksPayers = hasUnnamedPieces()
                    || statement.balances().stream().anyMatch(each -> each.storedBytes() > 0 && isFormer(each.payer()));
            return lacksPayers && log.equals(led) && mayKeepBooks(log)
                    ? namePayers(log).thenCompose(_ -> confirmedStatement(log, isTenantWanted))
                    : WatchedFuture.completedFuture(statement);
        });
    }

    private CompletableFuture<UsageStatement> confirmedStatement(ControlLog log, Predicate<String> isTenantWanted) {
        if (!log.equals(led) || !log.isOpen()) {
            return WatchedFuture.completedFuture(UsageStatement.EMPTY);
        }
        return log.confirm()
                .thenApply(leads -> leads
                        ? new UsageStatement(List.of(ledger().extract(journal.id(), isTenantWanted)))
                        : UsageStatement.EMPTY);
    }

    private UsageLedger ledger() {
        return journal.replica().state().machine(UsageLedger.TYPE);
    }
}
