package quire.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.Resends;
import quire.broker.RetryContext;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.Coordinators;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.TransactionRow;
import quire.model.Outcome;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;

/**
 * One instance of a transactional client. Each call is retried for a while, at whichever node some node's metadata names, and gives
 * whether it has succeeded. After a failure a stock client asks for a new epoch, and so must this one's caller.
 */
public final class TransactionalProducer {
    public enum Protocol {
        /** Partitions are added in advance, and transactions share an epoch. */
        OLDER,
        /** A batch adds its partition, and each transaction has an epoch of its own. */
        KIP_890
    }

    private static final long REQUEST_TIMEOUT = 3 * World.SECOND;
    private static final long PATIENCE = 6 * World.SECOND;
    private static final long BACKOFF = 100 * World.MILLI;

    private enum Verdict {
        DONE,
        TRY_AGAIN,
        FAILED
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Protocol protocol;
    private final int timeoutMillis;
    private final Map<SimulatedPartition, Integer> sequences = new HashMap<>();
    private ProducerSession session;
    private SimulatedTransaction transaction;
    private int transactions;
    private double echoChance;

    public TransactionalProducer(
            SimulatedCluster cluster, String transactionalId, Protocol protocol, Duration timeout) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("producers of " + transactionalId);
        this.protocol = protocol;
        this.timeoutMillis = (int) timeout.toMillis();
        this.session = new ProducerSession(transactionalId, -1, -1);
        this.transaction = nextTransaction();
        cluster.coordinators.create();
    }

    /** Has the network deliver some requests a second time, perhaps much later. */
    void echoRequests(double chance) {
        echoChance = chance;
    }

    public SimulatedNode coordinator() {
        return cluster.node(coordinatingJournal().leader());
    }

    public JournalRow coordinatingJournal() {
        return cluster.coordinators.journalOf(session.transactionalId());
    }

    private SimulatedTransaction nextTransaction() {
        return new SimulatedTransaction(
                cluster,
                new RetryContext.Transaction(session.transactionalId(), protocol == Protocol.KIP_890),
                "transaction %d of %s".formatted(transactions++, session));
    }

    /** Aborts whatever is open. The first call fences every earlier instance. */
    public CompletableFuture<Boolean> init() {
        ProducerSession asker = session;
        return askCoordinator((desk, _) -> desk.initProducer(asker, timeoutMillis), false, this::goOnWith);
    }

    public CompletableFuture<Boolean> end(boolean commits) {
        ProducerSession asker = session;
        SimulatedTransaction ending = transaction;
        ending.wasAskedToCommit |= commits;
        // Under the older protocol, an echo would end the next transaction, on Kafka too.
        boolean endsEpoch = protocol == Protocol.KIP_890;
        return askCoordinator(
                (desk, connectedNanos) ->
                        desk.end(asker, commits, endsEpoch, new TransactionDesk.Origin(connectedNanos, true)),
                endsEpoch,
                row -> {
                    ending.onEndConfirmed(commits);
                    goOnWith(row);
                });
    }

    private void goOnWith(TransactionRow row) {
        var granted = new ProducerSession(
                session.transactionalId(), row.grant().producerId(), row.grant().epoch());
        if (!granted.equals(session)) {
            sequences.clear();
        }
        session = granted;
        transaction = nextTransaction();
    }

    public CompletableFuture<Boolean> write(SimulatedPartition partition, String text) {
        return write(partition, text, 1);
    }

    public CompletableFuture<Boolean> write(SimulatedPartition partition, String text, int records) {
        ProducerSession writer = session;
        int sequence = sequences.merge(partition, records, Integer::sum) - records;
        var content = new Attempt.Content(text, records, writer.producerId(), sequence, writer.epoch(), transaction);
        return add(partition)
                .thenCompose(isAdded -> isAdded
                        ? persist(() -> send(partition, content), true)
                        : CompletableFuture.completedFuture(false));
    }

    /** For a story that sends it by itself. */
    public Attempt.Content batch(String text, int sequence) {
        return new Attempt.Content(text, 1, session.producerId(), sequence, session.epoch(), transaction);
    }

    public CompletableFuture<Boolean> add(SimulatedPartition partition) {
        ProducerSession asker = session;
        return protocol == Protocol.KIP_890
                ? CompletableFuture.completedFuture(true)
                : askCoordinator(
                        (desk, connectedNanos) -> desk.addPartitions(asker, List.of(partition.id()), connectedNanos),
                        true,
                        _ -> {});
    }

    private CompletableFuture<Verdict> send(SimulatedPartition partition, Attempt.Content content) {
        var verdict = new CompletableFuture<Verdict>();
        if (leaderBy(catalog -> catalog.routeOf(partition.id())) instanceof SimulatedNode leader) {
            partition.send(leader, new Resends<>(() -> 0), null, 0, false, content, answered -> {
                Outcome outcome = Objects.requireNonNull(answered.result).outcome();
                verdict.complete(
                        verdictOf(outcome.isStored(), outcome.isRetriedHere() || outcome == Outcome.NOT_LEADER));
            });
        } else {
            verdict.complete(verdictOf(false, partition.exists()));
        }
        return verdict;
    }

    /** Each try has a connection of its own. */
    private CompletableFuture<Boolean> askCoordinator(
            BiFunction<TransactionDesk, Long, CompletableFuture<TransactionDesk.Answer>> request,
            boolean mayEcho,
            Consumer<TransactionRow> onGranted) {
        List<TransactionRow> grants = new ArrayList<>();
        Supplier<CompletableFuture<Verdict>> attempt =
                () -> leaderBy(catalog -> Coordinators.routeOf(catalog, session.transactionalId()))
                                instanceof SimulatedNode node
                        ? request.apply(node.broker().service(TransactionDesk.class), node.elapsedNanos())
                                .thenApply(answer -> {
                                    world.note(() -> Trace.DETAIL + node + " answers " + answer);
                                    Optional.ofNullable(answer.row()).ifPresent(grants::add);
                                    return verdictOf(
                                            answer.ruling() == Ruling.GRANTED,
                                            answer.ruling().isWorthRetrying() || answer.ruling() == Ruling.OVERTAKEN);
                                })
                        : CompletableFuture.completedFuture(Verdict.TRY_AGAIN);
        return persist(attempt, mayEcho).thenApply(isGranted -> {
            if (isGranted) {
                onGranted.accept(grants.getLast());
            }
            return isGranted;
        });
    }

    private static Verdict verdictOf(boolean isDone, boolean isWorthRetrying) {
        return isDone ? Verdict.DONE : isWorthRetrying ? Verdict.TRY_AGAIN : Verdict.FAILED;
    }

    /** Any node's metadata may be stale. */
    private @Nullable SimulatedNode leaderBy(Function<Catalog, @Nullable Route> lookUp) {
        if (!(random.oneOf(cluster.nodes()).process() instanceof NodeProcess asked
                && lookUp.apply(asked.broker.cluster().catalog()) instanceof Route route)) {
            return null;
        }
        JournalRow row = asked.broker.cluster().topology().journal(route.journal());
        return row.hasLeader()
                        && cluster.node(row.leader()).process() instanceof NodeProcess leader
                        && leader.broker.servingState().admitsClients()
                ? leader.node
                : null;
    }

    private CompletableFuture<Boolean> persist(Supplier<CompletableFuture<Verdict>> attempt, boolean mayEcho) {
        if (mayEcho && random.chance(echoChance)) {
            world.after(random.between(World.MILLI, 3 * World.SECOND), () -> {
                var _ = attempt.get();
            });
        }
        var result = new CompletableFuture<Boolean>();
        tryUntil(world.now() + PATIENCE, attempt, result);
        return result;
    }

    private void tryUntil(
            long deadline, Supplier<CompletableFuture<Verdict>> attempt, CompletableFuture<Boolean> result) {
        CompletableFuture<Verdict> answer = attempt.get();
        world.after(REQUEST_TIMEOUT, () -> answer.complete(Verdict.TRY_AGAIN));
        var _ = answer.thenAccept(verdict -> {
            if (verdict == Verdict.TRY_AGAIN && world.now() < deadline) {
                world.after(BACKOFF, () -> tryUntil(deadline, attempt, result));
            } else {
                world.after(0, () -> result.complete(verdict == Verdict.DONE));
            }
        });
    }
}
