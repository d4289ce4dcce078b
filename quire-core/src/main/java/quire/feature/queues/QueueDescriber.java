package quire.feature.queues;

import static quire.model.WatchedFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.delivery.Visibility;
import quire.feature.queues.state.QueueState;
import quire.feature.queues.state.Stretch;
import quire.model.entry.BatchInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.PieceView;

/** Counts one queue's messages on its leader, whether or not it is active. */
record QueueDescriber(LedQueues led, String group, Route route) {
    /**
     * Only a read tells which new messages of a queue with delayed delivery are due. What it finds is saved, so asking again costs
     * nothing until more are written or fall due.
     *
     * @param patienceMillis for such reads. They go on afterwards.
     */
    CompletableFuture<QueueStatus> describe(long patienceMillis) {
        if (!(led.piece(route.pieceId()) instanceof PieceView piece)) {
            return completedFuture(QueueStatus.bare(route.partitionId(), QueueResult.NO_QUEUE));
        }
        if (!(led.committed().find(route.pieceId(), group) instanceof QueueState state)) {
            long start = piece.firstRetainedOffset();
            long messages = piece.piece().gaps().countOutside(start, piece.nextOffset());
            boolean mayBeDelayed = led.node.context.cluster().versions().allows(3)
                    && QueueSettings.of(led.node.catalog().groups().of(group).values())
                            .delaysDelivery();
            return completedFuture(QueueStatus.unstarted(route.partitionId(), start, messages, mayBeDelayed));
        }
        Deliveries queue = deliveriesOf(state, piece);
        // Any update would tell compaction that the queue has a worker again.
        if (unexamined(queue, piece) == 0
                || state.isUnattended()
                || (DelayReader.roomForCounting(led.budget, Topic.tenantOf(group), queue) <= 0 && !isSqsInUse())) {
            return completedFuture(statusOf(state, queue, piece));
        }
        ActiveQueue reader = led.activate(route, state);
        return reader.delayReader().count(patienceMillis).thenApply(_ -> statusOf(state, reader.deliveries, piece));
    }

    /** Only such a queue stays in memory for long enough to be worth a {@link DelayCensus}. */
    private boolean isSqsInUse() {
        return active() instanceof ActiveQueue active && active.sqs != null && active.hasWorkers();
    }

    private @Nullable ActiveQueue active() {
        return led.find(route.pieceId(), group);
    }

    private Deliveries deliveriesOf(QueueState state, PieceView piece) {
        if (active() instanceof ActiveQueue active) {
            active.refresh();
            return active.deliveries;
        }
        var idle = new Deliveries(state.row(), led.settingsOf(piece.id(), state), led.nowMillis());
        idle.expireBefore(piece.firstRetainedOffset());
        return idle;
    }

    private QueueStatus statusOf(QueueState state, Deliveries queue, PieceView piece) {
        long unread = unread(queue, piece);
        long hidden = queue.settings().isSqs() ? new Visibility(queue).hiddenCount() : 0;
        long delayed = queue.waitingCount() - hidden + queue.delays().count() - dueInStretches(queue);
        long unexamined = unexamined(queue, piece);
        if (unexamined > 0
                && active() instanceof ActiveQueue active
                && active.delayReader().census() instanceof DelayCensus census
                && led.node.host instanceof QueueHost host) {
            long more = Math.clamp(census.delayedCount(piece, host.wallMillis()) - delayed, 0, unread);
            unread -= more;
            delayed += more;
            unexamined = Math.clamp(piece.nextOffset() - census.readEnd(piece, host.wallMillis()), 0, unread);
        }
        return new QueueStatus(
                route.partitionId(),
                QueueResult.OK,
                queue.startOffset(),
                queue.readyCount() + queue.parked().revivedCount(queue.settings()) + unread,
                queue.lockedCount() + hidden,
                delayed,
                queue.dying().count(),
                state.totals(),
                0,
                problemOf(queue),
                0,
                queue.parked().count(queue.settings()),
                led.node.context.cluster().versions().allows(3) ? unexamined : 0);
    }

    /** The same, with the age of the oldest unfinished message that isn't waiting for its timestamp. */
    CompletableFuture<QueueStatus> withAge(Topic topic, QueueStatus status) {
        if (status.unfinished() == 0 || !(led.piece(route.pieceId()) instanceof PieceView piece)) {
            return completedFuture(status);
        }
        long offset = led.committed().find(route.pieceId(), group) instanceof QueueState state
                ? firstUndelayedOffset(deliveriesOf(state, piece))
                : status.startOffset();
        return offset >= piece.nextOffset()
                ? completedFuture(status)
                : led.node
                        .onEngine(led.node.context.partitions().findTimestamp(topic, route, offset, 0))
                        .thenApply(found -> found.map(batch -> status.withOldest(timestampOf(batch, piece)))
                                .orElse(status))
                        .exceptionally(_ -> status);
    }

    private long firstUndelayedOffset(Deliveries queue) {
        return dueStretches(queue).mapToLong(Stretch::from).reduce(queue.firstAdmittedOffset(), Math::min);
    }

    /** A message is at least as old as its arrival, whatever timestamp it or a neighbour in its batch has. */
    private long timestampOf(BatchInfo batch, PieceView piece) {
        // An earlier piece's times are another journal's.
        long arrivedBy = batch.baseOffset() >= piece.startOffset() ? batch.timeMillis() : piece.bornMillis();
        return led.node.host instanceof QueueHost host
                ? Math.min(batch.maxTimestamp(), host.wallMillis() - (led.nowMillis() - arrivedBy))
                : batch.maxTimestamp();
    }

    private long unexamined(Deliveries queue, PieceView piece) {
        return queue.settings().delaysDelivery() ? unread(queue, piece) : 0;
    }

    private long unread(Deliveries queue, PieceView piece) {
        return piece.piece().gaps().countOutside(queue.nextOffset(), piece.nextOffset()) + dueInStretches(queue);
    }

    /** Of a stretch that has fallen due, it is known only that some messages are. */
    private long dueInStretches(Deliveries queue) {
        return dueStretches(queue).mapToLong(Stretch::count).sum();
    }

    private Stream<Stretch> dueStretches(Deliveries queue) {
        long wallMillis = queue.settings().delaysDelivery() && led.node.host instanceof QueueHost host
                ? host.wallMillis()
                : Long.MAX_VALUE;
        return queue.delays().stretches().stream().filter(stretch -> stretch.earliest() <= wallMillis);
    }

    private String problemOf(Deliveries queue) {
        Stream<String> ofActive = active() instanceof ActiveQueue active ? active.problems() : Stream.empty();
        return Stream.concat(ofActive, Stream.of(lackOfRoom(queue), queue.failures()))
                .filter(reason -> !reason.isEmpty())
                .collect(Collectors.joining("; "));
    }

    private String lackOfRoom(Deliveries queue) {
        if (queue.usualReadyCount() > 0
                || QueueBudget.roomFor(queue, led.budget.spareMessages(Topic.tenantOf(group), queue)) > 0) {
            return "";
        }
        return queue.unfinishedCount() == 0
                ? "new messages wait until its parked ones are redriven or expire"
                : "new messages wait until some of its %d unfinished ones are done".formatted(queue.unfinishedCount());
    }
}
