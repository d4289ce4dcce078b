package quire.feature.usage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.feature.usage.UsageEntry.Carried;
import quire.model.PassBudget;
import quire.model.Ticks;
import quire.model.TimeOfDay;
import quire.model.WatchedFuture;
import quire.spi.Inbox;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** What a node offers for bills. It belongs to the engine thread, and its results complete there. */
public final class UsageService implements NodeService {
    /** A crash can leave so long unbilled. */
    private static final int REPORT_TICKS = 3 * Ticks.PER_SECOND;

    private record Hourly(UsageHost host, ClusterClock clock, UsageArchive archive) {}

    /** The end of an hour changes every active payer's row, on three replicas and in their next checkpoints. */
    private static final int PAYERS_PER_TICK = 5000;

    private final PassBudget hourStarts = new PassBudget(PAYERS_PER_TICK);
    private final NodeContext node;
    private final LeaderCalls leaders;
    private final ReportSender sender;
    private Supplier<List<Charge>> meter = List::of;
    private @Nullable CarryOver carryOver;
    private volatile @Nullable Hourly hourly;
    private long tick;

    UsageService(NodeContext node) {
        this.node = node;
        this.leaders = new LeaderCalls(node);
        this.sender = new ReportSender(node, leaders);
    }

    /** Until this is called, the node's journals start no new hour. */
    public void keepHoursWith(UsageHost host) {
        hourly = new Hourly(host, new ClusterClock(node, host::wallMillis), new UsageArchive(node, host));
    }

    /** Any thread may call it. Until {@link #keepHoursWith} has been called, it gives the time that it is given. */
    public TimeOfDay timeOfDay(long ownMillis) {
        return hourly instanceof Hourly kept ? kept.clock.read() : TimeOfDay.of(ownMillis);
    }

    void keepHours(HourKeeper keeper, Balances balances) {
        if (hourly != null) {
            keeper.tick(balances, hourly.clock.hour(), hourly.archive, hourStarts);
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(UsageMessage.AskTime.class, (from, question) -> {
            if (hourly != null) {
                node.network().reply(from, new UsageMessage.WallTime(question.id(), hourly.host.wallMillis()));
            }
        });
        inbox.on(UsageMessage.ArchiveHours.class, (from, request) -> {
            if (hourly != null) {
                hourly.archive.receive(from, request);
            }
        });
    }

    /** @param counts gives the reads and requests that have been served since it was last called */
    public void meterWith(Supplier<List<Charge>> counts) {
        meter = counts;
    }

    /** Completes once these copies from an earlier release's files are committed. Giving any again changes nothing. */
    public CompletableFuture<Void> carryOver(List<Carried> copies) {
        carryOver = new CarryOver(node, leaders, copies);
        return carryOver.done;
    }

    /** True once all that has been served so far is in a journal or the cluster has none, or false after a few seconds. */
    public CompletableFuture<Boolean> save() {
        sender.add(meter.get());
        if (hasJournals() || sender.unsent().isEmpty()) {
            return sender.whenSaved();
        }
        return node.barrier()
                .sync()
                .thenCompose(
                        isCurrent -> hasJournals() ? sender.whenSaved() : WatchedFuture.completedFuture(isCurrent));
    }

    /**
     * Of the journals that this node turns out to lead. A cluster has none before its first topic, and each node then gives
     * what it has counted itself.
     *
     * @param isTenantWanted is given a name, whoever has had it
     */
    public CompletableFuture<UsageStatement> statement(Predicate<String> isTenantWanted) {
        if (!hasJournals()) {
            var own = new Balances();
            sender.unsent().forEach(charge -> own.of(charge.payer()).add(charge.traffic(), 0));
            return WatchedFuture.completedFuture(
                    new UsageStatement(List.of(own.extract(LedgerExtract.NO_JOURNAL, isTenantWanted))));
        }
        List<CompletableFuture<UsageStatement>> parts = node.parts(JournalUsage.class).stream()
                .map(journal -> journal.statement(isTenantWanted))
                .toList();
        return WatchedFuture.allOf(parts.toArray(CompletableFuture[]::new))
                .thenApply(_ -> UsageStatement.of(
                        parts.stream().map(CompletableFuture::join).toList()));
    }

    private boolean hasJournals() {
        return !node.cluster().topology().journals().isEmpty();
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new JournalUsage(node, journal, this);
    }

    @Override
    public void tick() {
        hourStarts.tick();
        if (++tick % REPORT_TICKS == 0) {
            sender.add(meter.get());
        }
        sender.tick();
        if (hourly != null) {
            hourly.clock.tick();
        }
        if (carryOver != null) {
            carryOver.tick();
        }
    }
}
