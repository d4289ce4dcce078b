package quire.feature.transactions.coordinator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.coordinator.TransactionRules.Enlistment;
import quire.feature.transactions.protocol.Coordinators;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.protocol.TransactionMessage.AskDecision;
import quire.feature.transactions.protocol.TransactionMessage.DecisionTold;
import quire.feature.transactions.protocol.TransactionMessage.EndOffsets;
import quire.feature.transactions.protocol.TransactionMessage.Enlist;
import quire.feature.transactions.protocol.TransactionMessage.Enlisted;
import quire.feature.transactions.protocol.TransactionMessage.TransactionEnded;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.Inbox;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/** Connects the front end with this node's coordinators, and the groups' shards with those of any node. */
public final class CoordinatorService implements TransactionDesk {
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.repeating(3000, 300);

    private final NodeContext node;
    private final EndingConnections connections = new EndingConnections();

    /** The ends that the host is working on. Repeats are dropped meanwhile, so that they can't pile up. */
    private final Set<EndOffsets> ending = new HashSet<>();

    /** By tenant. They are made at a tick, so that one who asks without pause can't hold the engine. */
    private final Map<Optional<String>, CompletableFuture<Optional<List<Answer>>>> listings = new ConcurrentHashMap<>();

    private volatile @Nullable OffsetHost host;

    public CoordinatorService(NodeContext node) {
        this.node = node;
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new JournalCoordinator(node, journal, connections);
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(EndOffsets.class, this::endOffsets);
    }

    @Override
    public void attach(OffsetHost attached) {
        host = attached;
    }

    private void endOffsets(Member from, EndOffsets request) {
        var withoutId = new EndOffsets(0, request.transactionalId(), request.decision(), request.partitionId());
        if (host instanceof OffsetHost offsets
                && node.cluster().catalog().topicOfPartition(request.partitionId()) instanceof Topic shards
                && ending.add(withoutId)) {
            var _ = offsets.end(shards.indexOf(request.partitionId()), request.transactionalId(), request.decision())
                    .exceptionally(_ -> false)
                    .thenAcceptAsync(
                            hasEnded -> {
                                ending.remove(withoutId);
                                node.network()
                                        .send(
                                                from.node(),
                                                new TransactionEnded(
                                                        request.id(),
                                                        hasEnded ? List.of(request.partitionId()) : List.of()));
                            },
                            node.engine());
        }
    }

    @Override
    public CompletableFuture<Answer> initProducer(ProducerSession producer, int timeoutMillis) {
        return onEngine(() -> {
            long requestId = node.calls().nextId();
            return JournalCoordinator.serve(
                    node,
                    producer.transactionalId(),
                    (rules, row) -> rules.initProducer(row, producer, timeoutMillis, requestId));
        });
    }

    @Override
    public CompletableFuture<Answer> addPartitions(
            ProducerSession producer, List<Long> partitionIds, long connectedNanos) {
        return serve(producer.transactionalId(), (rules, row) -> {
            if (row != null && row.grant().isHeldBy(producer)) {
                connections.noteUse(producer.producerId(), connectedNanos);
            }
            return rules.enlist(row, producer, Enlistment.IN_ADVANCE, partitionIds);
        });
    }

    @Override
    public CompletableFuture<Answer> end(ProducerSession producer, boolean commits, boolean endsEpoch, Origin origin) {
        return serve(producer.transactionalId(), (rules, row) -> {
            if (!endsEpoch && row != null && row.grant().isHeldBy(producer)) {
                if (!connections.mayBeLate(row, origin, rules.facts().coordinatesSinceNanos())) {
                    connections.noteUse(producer.producerId(), origin.connectedNanos());
                } else if (row.isOpen()) {
                    return new NextStep.Rule(Ruling.OVERTAKEN);
                }
            }
            return rules.end(row, producer, commits, endsEpoch);
        });
    }

    @Override
    public CompletableFuture<Answer> describe(String transactionalId) {
        return serve(transactionalId, TransactionRules::describe);
    }

    private CompletableFuture<Answer> serve(String transactionalId, ActiveCoordinator.Request request) {
        return onEngine(() -> JournalCoordinator.serve(node, transactionalId, request));
    }

    @Override
    public CompletableFuture<Optional<List<Answer>>> list(@Nullable String tenant) {
        return node.barrier()
                .sync()
                .thenCompose(isCurrent -> isCurrent
                        ? listings.computeIfAbsent(Optional.ofNullable(tenant), _ -> new WatchedFuture<>())
                        : WatchedFuture.completedFuture(Optional.empty()));
    }

    @Override
    public void tick() {
        for (Optional<String> tenant : List.copyOf(listings.keySet())) {
            var _ = listNow(tenant.orElse(null)).thenAccept(Objects.requireNonNull(listings.remove(tenant))::complete);
        }
    }

    /** A journal that has no leader would be missing from every node's list, so then there is none. */
    private CompletableFuture<Optional<List<Answer>>> listNow(@Nullable String tenant) {
        List<CompletableFuture<Optional<List<Answer>>>> parts = new ArrayList<>();
        for (JournalRow journal : coordinatingJournals()) {
            if (JournalCoordinator.activeIn(journal.id(), node) instanceof ActiveCoordinator coordinator) {
                parts.add(coordinator.list(tenant));
            } else if (!journal.hasLeader()
                    || journal.leader() == node.config().self().node()) {
                return WatchedFuture.completedFuture(Optional.empty());
            }
        }
        return WatchedFuture.allOf(parts.toArray(CompletableFuture[]::new))
                .thenApply(_ -> parts.stream().allMatch(part -> part.join().isPresent())
                        ? Optional.of(parts.stream()
                                .flatMap(part -> part.join().orElseThrow().stream())
                                .toList())
                        : Optional.empty());
    }

    private List<JournalRow> coordinatingJournals() {
        return node.cluster().catalog().topic(Topic.GROUPS) instanceof Topic shards
                ? IntStream.range(0, shards.partitionCount())
                        .map(shards::birthJournal)
                        .distinct()
                        .mapToObj(node.cluster().topology()::journal)
                        .toList()
                : List.of();
    }

    @Override
    public CompletableFuture<Enlisted> enlist(ProducerSession producer, boolean adds, long partitionId) {
        return ask(
                        producer,
                        (journal, id) -> new Enlist(journal, id, producer, adds, List.of(partitionId)),
                        Enlisted.class)
                .thenApply(reply -> reply.orElse(JournalCoordinator.UNANSWERED));
    }

    @Override
    public CompletableFuture<Decision> askDecision(ProducerSession producer, long serial) {
        return ask(producer, (journal, id) -> new AskDecision(journal, id, producer, serial), DecisionTold.class)
                .thenApply(reply -> reply.map(DecisionTold::decision).orElse(Decision.NONE));
    }

    private <R extends PeerReply> CompletableFuture<Optional<R>> ask(
            ProducerSession producer, BiFunction<Integer, Long, Message> request, Class<R> replyType) {
        return onEngine(() ->
                Coordinators.routeOf(node.cluster().catalog(), producer.transactionalId()) instanceof Route shard
                        ? node.calls()
                                .ask(
                                        () -> node.cluster().topology().leaderOf(shard.journal()),
                                        id -> request.apply(shard.journal(), id),
                                        replyType,
                                        PATIENCE)
                        : WatchedFuture.completedFuture(Optional.empty()));
    }

    private <T> CompletableFuture<T> onEngine(Supplier<CompletableFuture<T>> task) {
        return WatchedFuture.supplyAsync(task, node.engine()).thenCompose(result -> result);
    }
}
