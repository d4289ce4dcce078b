package quire.feature.queues;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.state.QueueStage;
import quire.feature.queues.state.QueueState;
import quire.feature.usage.UsageService;
import quire.model.OffsetGaps;
import quire.model.Ticks;
import quire.model.TimeOfDay;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;
import quire.spi.Inbox;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/** Takes the front end's requests to the queues that this node leads, and its orders to the leaders of any. */
public final class QueueService implements QueueDesk {
    private static final int ORDERS_PER_MESSAGE = 256;
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.repeating(3000, 500);

    private final NodeContext context;
    final QueueNode node;

    QueueService(NodeContext context) {
        this.context = context;
        this.node =
                new QueueNode(context, new WorkerIsolation(context, (worker, claim) -> serve(worker, claim, false)));
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new JournalQueues(node, journal);
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(QueueMessage.AppendLetters.class, new DeadLetterInbox(context)::receive);
        inbox.on(QueueMessage.HoldWorker.class, node.isolation::onHold);
        inbox.on(QueueMessage.ReleaseWorker.class, node.isolation::onRelease);
    }

    @Override
    public void tick() {
        node.isolation.tick();
        node.localMoves.tick();
        if (node.isStopping) {
            // A log may have been closed when the stop began.
            node.allLedQueues().forEach(LedQueues::saveLocks);
        }
    }

    @Override
    public void onStopping() {
        node.isStopping = true;
        node.allLedQueues().forEach(LedQueues::saveLocks);
    }

    @Override
    public boolean isReadyToExit() {
        return node.allLedQueues().noneMatch(LedQueues::hasUncommittedLocks);
    }

    /** Any thread may call it. */
    public QueueCounters counters() {
        return node.counters;
    }

    /** Every group's queue in those of the partitions that this node serves. Any thread may call it, with a few hundred at a time. */
    public CompletableFuture<List<Map.Entry<String, QueueStatus>>> describeAll(List<Route> routes) {
        return WatchedFuture.completedFuture(routes).thenComposeAsync(this::describeLed, context.engine());
    }

    private CompletableFuture<List<Map.Entry<String, QueueStatus>>> describeLed(List<Route> routes) {
        List<CompletableFuture<Map.Entry<String, QueueStatus>>> queues = new ArrayList<>();
        for (Route route : routes) {
            if (node.ledQueuesOf(route.journal()) instanceof LedQueues led && led.serves(route)) {
                led.committed().of(route.pieceId()).stream()
                        .filter(queue -> queue.stage() == QueueStage.STARTED)
                        .forEach(queue -> queues.add(new QueueDescriber(led, queue.group(), route)
                                .describe(Ticks.MILLIS)
                                .thenApply(status -> Map.entry(queue.group(), status))));
            }
        }
        return WatchedFuture.allOf(queues.toArray(CompletableFuture[]::new))
                .thenApply(_ -> queues.stream().map(CompletableFuture::join).toList());
    }

    @Override
    public void attach(QueueHost host) {
        node.host = host;
    }

    @Override
    public TimeOfDay timeOfDay(long ownMillis) {
        return context.service(UsageService.class).timeOfDay(ownMillis);
    }

    @Override
    public void claim(QueueWorker worker, Claim claim) {
        context.engine().execute(() -> {
            if (worker.hasLeft) {
                claim.withdraw();
            } else {
                follow(worker, claim.partitionIds);
                if (worker.claim == null) {
                    node.isolation.add(worker);
                }
                worker.claim = claim;
                if (claim.isRepeat || !node.isolation.tryContinue(worker, claim)) {
                    serve(worker, claim, !claim.isRepeat);
                }
            }
        });
    }

    /** Lets go of the queues that the worker no longer needs. */
    @SuppressWarnings("ReferenceEquality")
    private static void follow(QueueWorker worker, List<Long> partitionIds) {
        if (worker.partitionIds == partitionIds) {
            return;
        }
        worker.partitionIds = partitionIds;
        Set<Long> kept = new HashSet<>(partitionIds);
        for (ActiveQueue queue : List.copyOf(worker.queues.values())) {
            if (!kept.contains(queue.route.partitionId())) {
                queue.stopServing(worker);
            }
        }
    }

    private void serve(QueueWorker worker, Claim claim, boolean hasJustArrived) {
        List<Claim.Loan> loans = new ArrayList<>(0);
        Map<Long, QueueResult> refusals = new LinkedHashMap<>(0);
        int count = claim.partitionIds.size();
        int first = Math.floorMod(worker.turns++, Math.max(1, count));
        int wanted = claim.maxMessages;
        for (int i = 0; i < count && wanted > 0; i++) {
            Long partitionId = claim.partitionIds.get((first + i) % count);
            ActiveQueue queue = worker.queues.get(partitionId);
            if (queue == null) {
                QueueResult attached = attach(worker, partitionId);
                queue = worker.queues.get(partitionId);
                if (queue == null) {
                    refusals.put(partitionId, attached);
                    continue;
                }
            }
            if (hasJustArrived && loans.isEmpty() && node.isolation.tryBegin(worker, queue, claim)) {
                return;
            }
            if (queue.lend(worker, wanted, loans.isEmpty()) instanceof Claim.Loan loan) {
                loans.add(loan);
                wanted = loan.lease().isAlone() ? 0 : wanted - loan.lease().count();
            } else if (loans.isEmpty()) {
                queue.addToLine(worker);
            }
        }
        boolean waits = claim.mayWait && loans.isEmpty() && refusals.isEmpty();
        if (!waits && !claim.grant().complete(new Claim.Grant(loans, refusals, claim.arrivalMoment))) {
            loans.forEach(loan -> amendNow(worker, loan, List.of(), 0));
        }
    }

    private QueueResult attach(QueueWorker worker, long partitionId) {
        return node.catalog().routeOf(partitionId) instanceof Route route
                        && node.ledQueuesOf(route.journal()) instanceof LedQueues led
                ? led.attach(worker, route)
                : QueueResult.NOT_LEADER;
    }

    @Override
    public void amend(QueueWorker worker, Claim.Loan loan, List<OffsetGaps.Gap> empty, long unsentOffset) {
        whenSettled(loan.route().partitionId(), () -> amendNow(worker, loan, empty, unsentOffset));
    }

    private void whenSettled(long partitionId, Runnable action) {
        context.engine().execute(() -> node.localMoves.whenSettled(partitionId, action));
    }

    private static void amendNow(QueueWorker worker, Claim.Loan loan, List<OffsetGaps.Gap> empty, long unsentOffset) {
        if (worker.queues.get(loan.route().partitionId()) instanceof ActiveQueue queue) {
            empty.forEach(gap -> queue.deliveries.skip(gap.from(), gap.to()));
            queue.deliveries.giveBack(loan.lease(), unsentOffset);
            queue.stir();
        }
    }

    @Override
    public CompletableFuture<QueueResult> acknowledge(
            QueueWorker worker, long partitionId, List<Acknowledgement> acknowledgements) {
        CompletableFuture<QueueResult> result = new WatchedFuture<>();
        whenSettled(partitionId, () -> {
            if (worker.queues.get(partitionId) instanceof ActiveQueue queue) {
                node.isolation.noteVerdictOf(worker);
                queue.verdicts.take(worker, acknowledgements, result);
            } else {
                result.complete(refusalOfStranger(worker, partitionId, acknowledgements));
            }
        });
        return result;
    }

    private QueueResult refusalOfStranger(
            QueueWorker worker, long partitionId, List<Acknowledgement> acknowledgements) {
        if (!(node.catalog().routeOf(partitionId) instanceof Route route
                && node.ledQueuesOf(route.journal()) instanceof LedQueues led
                && led.serves(route))) {
            return QueueResult.NOT_LEADER;
        }
        return led.committed().find(route.pieceId(), worker.group) instanceof QueueState committed
                ? Verdicts.refusalOf(acknowledgements, committed, Long.MAX_VALUE)
                : QueueResult.NOT_LOCKED;
    }

    @Override
    public void leave(QueueWorker worker) {
        context.engine().execute(() -> {
            worker.hasLeft = true;
            node.isolation.remove(worker);
            if (worker.claim != null) {
                worker.claim.withdraw();
            }
            List.copyOf(worker.queues.values()).forEach(queue -> queue.detach(worker));
        });
    }

    @Override
    public CompletableFuture<Map<Long, QueueStatus>> order(String group, long ticket, List<QueueOrder> orders) {
        return WatchedFuture.completedFuture(orders)
                .thenComposeAsync(_ -> send(group, ticket, orders), context.engine());
    }

    /** One journal's messages go one after another, so that a wide topic can't hold its leaders' engines for long. */
    private CompletableFuture<Map<Long, QueueStatus>> send(String group, long ticket, List<QueueOrder> orders) {
        Map<Long, QueueStatus> statuses = new LinkedHashMap<>();
        Map<Integer, List<QueueOrder>> byJournal = new TreeMap<>();
        for (QueueOrder order : orders) {
            statuses.put(order.partitionId(), QueueStatus.bare(order.partitionId(), QueueResult.UNAVAILABLE));
            if (node.catalog().routeOf(order.partitionId()) instanceof Route route) {
                byJournal
                        .computeIfAbsent(route.journal(), _ -> new ArrayList<>())
                        .add(order);
            }
        }
        return WatchedFuture.allOf(byJournal.entrySet().stream()
                        .map(each -> sendTo(each.getKey(), group, ticket, each.getValue(), statuses))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> statuses);
    }

    private CompletableFuture<Void> sendTo(
            int journal, String group, long ticket, List<QueueOrder> orders, Map<Long, QueueStatus> statuses) {
        List<QueueOrder> first = orders.subList(0, Math.min(ORDERS_PER_MESSAGE, orders.size()));
        return context.calls()
                .ask(
                        () -> node.leaderOf(journal),
                        id -> new QueueMessage.OrderQueues(journal, id, group, ticket, first),
                        QueueMessage.QueuesOrdered.class,
                        PATIENCE)
                .thenCompose(reply -> {
                    reply.ifPresent(
                            answer -> answer.statuses().forEach(status -> statuses.put(status.partitionId(), status)));
                    return reply.isEmpty() || first.size() == orders.size()
                            ? WatchedFuture.completedFuture(null)
                            : sendTo(journal, group, ticket, orders.subList(first.size(), orders.size()), statuses);
                });
    }
}
