package quire.feature.queues;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quire.feature.queues.state.Delays;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueState;
import quire.model.WatchedFuture;
import quire.model.entry.BatchInfo;
import quire.model.entry.Payload;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.HeapRoom;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/** Carries out one message's orders on their journal's leader. */
record OrderExecutor(LedQueues led, String group, long ticket) {
    private static final long COUNTING_MILLIS = 1000;

    /** A deposed leader would describe the past, so every answer waits for a confirmation. */
    CompletableFuture<List<QueueStatus>> execute(List<QueueOrder> orders) {
        CompletableFuture<Boolean> confirmed = led.log().confirm();
        List<CompletableFuture<QueueStatus>> results =
                orders.stream().map(this::execute).toList();
        return WatchedFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenCombine(
                        confirmed,
                        (_, leads) -> results.stream()
                                .map(CompletableFuture::join)
                                .map(status ->
                                        leads ? status : QueueStatus.bare(status.partitionId(), QueueResult.NOT_LEADER))
                                .toList());
    }

    private CompletableFuture<QueueStatus> execute(QueueOrder order) {
        Topic topic = led.node.catalog().topicOfPartition(order.partitionId());
        Route route = led.node.catalog().routeOf(order.partitionId());
        if (topic == null || route == null || !led.serves(route)) {
            return completedFuture(QueueStatus.bare(order.partitionId(), QueueResult.NOT_LEADER));
        }
        // Only Quire's own tools ask for the age, and they show SQS's queues too.
        if (SqsTopics.ownsRow(topic, group) && order.verb() != QueueOrder.Verb.DESCRIBE_WITH_AGE) {
            // A share group that has the name of an SQS queue must not touch that queue's row.
            return completedFuture(QueueStatus.bare(
                    order.partitionId(),
                    switch (order.verb()) {
                        case DROP -> QueueResult.OK;
                        case DESCRIBE, DESCRIBE_WITH_AGE, REDRIVE -> QueueResult.NO_QUEUE;
                        case START, START_AT_TIME, RESET, ENROL -> QueueResult.TOO_MANY;
                    }));
        }
        return switch (order.verb()) {
            case DESCRIBE -> describe(route);
            case DESCRIBE_WITH_AGE ->
                describe(route).thenCompose(status -> new QueueDescriber(led, group, route).withAge(topic, status));
            case START -> start(route, order.argument(), false);
            case START_AT_TIME -> startAtTime(topic, route, order.argument());
            case RESET -> start(route, order.argument(), true);
            case ENROL -> enrol(route, (int) order.argument());
            case REDRIVE -> redrive(route, order.argument());
            case DROP -> append(route, () -> List.of(new QueueEntry.DropQueue(route.pieceId(), group, ticket)));
        };
    }

    private CompletableFuture<QueueStatus> describe(Route route) {
        return new QueueDescriber(led, group, route).describe(COUNTING_MILLIS);
    }

    private CompletableFuture<QueueStatus> redrive(Route route, long kept) {
        if (!(led.committed().find(route.pieceId(), group) instanceof QueueState state)) {
            return completedFuture(QueueStatus.bare(route.partitionId(), QueueResult.NO_QUEUE));
        }
        ActiveQueue queue = led.activate(route, state);
        queue.refresh();
        queue.deliveries.parked().redriveAllBut(kept, queue.deliveries.settings());
        CompletableFuture<QueueResult> saved = new WatchedFuture<>();
        queue.writer.awaitCommit(saved);
        return saved.thenApply(result -> QueueStatus.bare(route.partitionId(), result));
    }

    private CompletableFuture<QueueStatus> startAtTime(Topic topic, Route route, long timestamp) {
        long first = led.piece(route.pieceId()) instanceof PieceView piece ? piece.firstRetainedOffset() : 0;
        long end = led.piece(route.pieceId()) instanceof PieceView piece ? piece.nextOffset() : 0;
        return findTimestamp(topic, route, first, timestamp)
                .thenCompose(
                        found -> start(route, found.map(BatchInfo::baseOffset).orElse(end), false))
                .exceptionally(_ -> QueueStatus.bare(route.partitionId(), QueueResult.UNAVAILABLE));
    }

    private CompletableFuture<Optional<BatchInfo>> findTimestamp(
            Topic topic, Route route, long offset, long timestamp) {
        NodeContext context = led.node.context;
        return context.partitions()
                .findTimestamp(topic, route, offset, timestamp)
                .whenCompleteAsync((_, _) -> {}, context.engine());
    }

    private CompletableFuture<QueueStatus> start(Route route, long offset, boolean resets) {
        boolean isFromBeginning = offset == QueueOrder.BEGINNING && !resets;
        long expired = isFromBeginning
                        && led.node.context.cluster().versions().allows(4)
                        && led.piece(route.pieceId()) instanceof PieceView piece
                ? QueueStatus.expiredBefore(piece.firstRetainedOffset())
                : 0;
        return appendRow(
                route,
                new QueueEntry.StartQueue(
                        route.pieceId(), group, ticket, isFromBeginning ? 0 : offset, resets, expired));
    }

    private CompletableFuture<QueueStatus> enrol(Route route, int partitions) {
        return appendRow(route, new QueueEntry.Enrol(route.pieceId(), group, ticket, partitions))
                .thenApply(status -> {
                    if (status.result() != QueueResult.OK) {
                        return status;
                    }
                    return led.committed().findAtAnyStage(route.pieceId(), group) instanceof QueueState row
                            ? QueueStatus.enrolled(route.partitionId(), row.enrolledPartitions())
                            : QueueStatus.bare(route.partitionId(), QueueResult.UNAVAILABLE);
                });
    }

    /** For an entry that gives the group a row if it has none, which needs room. */
    CompletableFuture<QueueStatus> appendRow(Route route, QueueEntry entry) {
        long pieceId = route.pieceId();
        String tenant = Topic.tenantOf(group);
        long bytes = led.committed().findAtAnyStage(pieceId, group) == null
                ? QueueState.weightOf(group, 0, Delays.NONE, 0)
                : 0;
        if (bytes > 0
                && (bytes > led.budget.spareBytes(tenant)
                        || (led.piece(pieceId) == null
                                && led.node.heapFullness(HeapRoom.Use.PARTITIONS, route.journal()) >= 1)
                        || led.committed().of(pieceId).size() >= QueueBudget.MAX_GROUPS_PER_PARTITION)) {
            return completedFuture(QueueStatus.bare(route.partitionId(), QueueResult.TOO_MANY));
        }
        led.budget.add(tenant, bytes);
        // A row goes when its piece does, so a partition that has never been written is opened for it.
        return append(
                        route,
                        () -> led.piece(pieceId) == null
                                ? List.of(new Payload.OpenPartitions(List.of(pieceId)), entry)
                                : List.of(entry))
                .whenComplete((_, _) -> led.budget.add(tenant, -bytes));
    }

    private CompletableFuture<QueueStatus> append(Route route, Supplier<List<Payload>> entries) {
        return led.log()
                .appendForTenant(Topic.tenantOf(group), route, entries)
                .thenApply(outcome -> QueueStatus.bare(route.partitionId(), QueueResult.of(outcome)));
    }
}
