package quire.feature.transactions.coordinator;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.coordinator.TransactionDesk.Answer;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.feature.transactions.state.Ending;
import quire.feature.transactions.state.TransactionRow;
import quire.feature.transactions.state.TransactionTable;
import quire.feature.transactions.state.TransactionTable.IdOwner;
import quire.model.Outcome;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.ControlLog;
import quire.spi.HeapRoom;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/** A journal's coordinator, for one leadership. It takes each request through the steps that {@link TransactionRules} asks for. */
final class ActiveCoordinator implements TransactionRules.Facts {
    /** One request, as a question to the rules. */
    interface Request {
        NextStep judge(TransactionRules rules, @Nullable TransactionRow row);
    }

    private static final int WAIT_TICKS = 2 * Ticks.PER_SECOND;
    private static final int EXPIRY_TICKS = 10 * Ticks.PER_SECOND;
    private static final int MAX_UPKEEP_ENTRIES = 1000;

    /** Alone, a request takes five at most. More means that others keep changing its row. */
    private static final int MAX_STEPS = 10;

    private record Wait(long untilTick, CompletableFuture<Boolean> result) {}

    private final NodeContext node;
    private final JournalContext journal;
    private final ControlLog log;
    private final long startedNanos;
    private final IdLimits limits;
    private final DecisionSender sender;
    private final TransactionRules rules = new TransactionRules(this);
    private final ArrayDeque<Wait> waits = new ArrayDeque<>();

    /** The ids with an entry of this leader's own on its way. */
    private final Set<String> inUpkeep = new HashSet<>();

    private long tick;
    private long nextExpiryTick = EXPIRY_TICKS;
    private boolean isStopped;
    private boolean mayHaveVoidTransactions = true;

    /** Once the log is open. */
    ActiveCoordinator(NodeContext node, JournalContext journal, ControlLog log) {
        this.node = node;
        this.journal = journal;
        this.log = log;
        this.startedNanos = node.elapsedNanos();
        this.limits = new IdLimits(
                node.cluster().catalog().tenants(),
                this::table,
                () -> JournalCoordinator.allActiveOn(node).map(ActiveCoordinator::table),
                () -> node.service(HeapRoom.class).fullness(HeapRoom.Use.TRANSACTIONAL_IDS, journal.id()));
        this.sender = new DecisionSender(node);
        table().unsettled().forEach(sender::follow);
    }

    private TransactionTable table() {
        return journal.replica().state().machine(TransactionTable.TYPE);
    }

    void onChanged(String transactionalId) {
        if (table().row(transactionalId) instanceof TransactionRow row) {
            sender.follow(row);
        }
    }

    CompletableFuture<Answer> serve(String transactionalId, Route shard, Request request) {
        return new Attempt(transactionalId, shard, request).goOn(true);
    }

    private final class Attempt {
        final String transactionalId;
        final Route shard;
        final Request request;
        int steps;

        /** Whether this node has been shown to lead since the request arrived. */
        boolean hasLed;

        boolean hasCurrentQuotas;

        Attempt(String transactionalId, Route shard, Request request) {
            this.transactionalId = transactionalId;
            this.shard = shard;
            this.request = request;
        }

        CompletableFuture<Answer> goOn(boolean mayGoOn) {
            if (isStopped || !mayGoOn || ++steps > MAX_STEPS) {
                return refuse(isStopped ? Ruling.NOT_COORDINATOR : Ruling.BUSY);
            }
            TransactionRow row = table().row(transactionalId);
            return switch (request.judge(rules, row)) {
                case NextStep.Rule(Ruling ruling) -> rule(ruling, row);
                case NextStep.Append(CoordinatorEntry entry) -> append(entry);
                case NextStep.AppendWithNewId(var entry) ->
                    node.newProducerId(Topic.tenantOf(transactionalId))
                            .thenCompose(id ->
                                    id.isEmpty() || isStopped ? goOn(false) : append(entry.apply(id.getAsLong())));
                case NextStep.Await(Ending ending) -> await(ending).thenCompose(this::goOn);
            };
        }

        private CompletableFuture<Answer> rule(Ruling ruling, @Nullable TransactionRow row) {
            if (!hasLed) {
                return log.confirm().thenCompose(this::goOnIfLeading);
            }
            if (ruling == Ruling.OVER_QUOTA && !hasCurrentQuotas) {
                hasCurrentQuotas = true;
                return node.barrier().sync().thenCompose(this::goOn);
            }
            return ruling == Ruling.GRANTED
                    ? WatchedFuture.completedFuture(granted(Objects.requireNonNull(row)))
                    : refuse(ruling);
        }

        private CompletableFuture<Answer> append(CoordinatorEntry entry) {
            return log.appendForTenant(Topic.tenantOf(transactionalId), shard, () -> List.of(entry))
                    .thenCompose(outcome -> goOnIfLeading(outcome == Outcome.OK));
        }

        private CompletableFuture<Answer> goOnIfLeading(boolean leads) {
            hasLed = leads;
            return leads ? goOn(true) : refuse(Ruling.NOT_COORDINATOR);
        }
    }

    static CompletableFuture<Answer> refuse(Ruling why) {
        return WatchedFuture.completedFuture(Answer.refused(why));
    }

    private Answer granted(TransactionRow row) {
        return new Answer(Ruling.GRANTED, row, journal.nowMillis() - row.changedMillis());
    }

    private CompletableFuture<Boolean> await(Ending ending) {
        var wait = new Wait(tick + WAIT_TICKS, new WatchedFuture<>());
        waits.add(wait);
        sender.whenConfirmed(ending, wait.result());
        return wait.result();
    }

    /** A decision never changes, so only the lack of one needs a proof of leadership. */
    CompletableFuture<Decision> decisionOf(ProducerSession producer, long serial) {
        Supplier<Optional<Decision>> recalled = () -> Optional.ofNullable(
                TransactionRules.recall(table().row(producer.transactionalId()), producer.producerId(), serial));
        var abort = new Decision(producer.producerId(), producer.epoch(), serial, false);
        return recalled.get()
                .map(WatchedFuture::completedFuture)
                .orElseGet(() ->
                        log.confirm().thenApply(leads -> leads ? recalled.get().orElse(abort) : Decision.NONE));
    }

    /** @param tenant null for every tenant's */
    CompletableFuture<Optional<List<Answer>>> list(@Nullable String tenant) {
        return log.confirm().thenApply(leads -> {
            Stream<IdOwner> owners = tenant == null
                    ? table().owners().filter(owner -> !limits.isDeleted(owner))
                    : limits.ownersNamed(tenant);
            return leads
                    ? Optional.of(owners.flatMap(owner -> table().rowsOf(owner).stream())
                            .filter(row -> !predatesLoss(row))
                            .map(this::granted)
                            .toList())
                    : Optional.empty();
        });
    }

    void tick() {
        tick++;
        while (!waits.isEmpty() && waits.getFirst().untilTick() <= tick) {
            waits.remove().result().complete(false);
        }
        if (table().weight() == 0) {
            return;
        }
        keepUp(table().overdueAt(journal.nowMillis()), TransactionRules::timeOut);
        abortVoidTransactions();
        keepUp(
                sender.tick(table()).stream(),
                row -> new CoordinatorEntry.Settle(
                        row.transactionalId(), row.latest().decision().serial()));
        if (tick >= nextExpiryTick) {
            keepUp(
                    limits.expiredAt(journal.nowMillis()),
                    row -> new CoordinatorEntry.ForgetId(row.transactionalId(), row.revision()));
            nextExpiryTick = tick + (inUpkeep.size() < MAX_UPKEEP_ENTRIES ? EXPIRY_TICKS : 1);
        }
    }

    /** They can never commit, and their producers may never come back to hear that. */
    private void abortVoidTransactions() {
        mayHaveVoidTransactions = mayHaveVoidTransactions && table().open().anyMatch(this::predatesLoss);
        if (mayHaveVoidTransactions) {
            keepUp(table().open().filter(this::predatesLoss), TransactionRules::timeOut);
        }
    }

    /** What doesn't fit, or fails, is found again at a later tick. */
    private void keepUp(Stream<TransactionRow> rows, Function<TransactionRow, CoordinatorEntry> change) {
        for (TransactionRow row : rows.filter(row -> !inUpkeep.contains(row.transactionalId()))
                .limit(MAX_UPKEEP_ENTRIES - inUpkeep.size())
                .toList()) {
            inUpkeep.add(row.transactionalId());
            var _ = log.appendControl(change.apply(row)).thenRun(() -> inUpkeep.remove(row.transactionalId()));
        }
    }

    Stream<TransactionRow> openTransactions() {
        return table().open();
    }

    void stop() {
        isStopped = true;
        waits.forEach(wait -> wait.result().complete(false));
    }

    @Override
    public boolean isVoid(TransactionRow row) {
        return predatesLoss(row) || limits.isDeleted(IdOwner.of(row));
    }

    private boolean predatesLoss(TransactionRow row) {
        return row.grant().journalEpoch() < journal.row().lossEpoch();
    }

    @Override
    public boolean isConfirmed(Ending ending) {
        return sender.isConfirmed(ending);
    }

    @Override
    public boolean hasRoomForId(String transactionalId) {
        return limits.hasRoomForId(Topic.tenantOf(transactionalId));
    }

    @Override
    public boolean hasRoomForPartitions(TransactionRow row, int more) {
        return limits.hasRoomForPartitions(row, more);
    }

    @Override
    public long tenantStampOf(String transactionalId) {
        return node.cluster()
                .catalog()
                .tenants()
                .idOf(Topic.tenantOf(transactionalId))
                .value();
    }

    @Override
    public int journalEpoch() {
        return journal.row().epoch();
    }

    @Override
    public long coordinatesSinceNanos() {
        return startedNanos;
    }
}
