package quire.feature.queues;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.DelaySweep;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Timestamps;
import quire.feature.queues.delivery.Window;
import quire.feature.queues.state.OffsetMap;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;
import quire.spi.PieceView;

/** Reads for one queue's {@link DelaySweep}, while it has workers or somebody wants its messages counted. */
final class DelayReader {
    private static final int READ_BYTES = 256 << 10;

    /** With so many ready, the workers have enough until the next read is done. */
    private static final int AMPLE_MESSAGES = 1024;

    /** With less room than this, most of a read would be wasted, so reads come only once a tick. */
    private static final int WORTHWHILE_ROOM = 256;

    /** The wall clock may be set meanwhile. */
    private static final long MAX_REST_MILLIS = 60_000;

    private static final long FAILURE_REST_MILLIS = 500;

    private record Waiter(long untilMillis, CompletableFuture<Void> done) {}

    private final ActiveQueue queue;
    private final QueueNode node;
    private final DelaySweep sweep;
    private final List<Waiter> waiters = new ArrayList<>(0);
    private @Nullable DelayCensus census;
    private boolean isCounting;
    /** Where the partition ended when it was last asked to count. */
    private long countEnd;

    private boolean isReading;

    /** Whether a stretch that is due was last left out, for want of the bucket. */
    private boolean keepsSomeBack;

    private long restsUntilMillis;
    private String problem = "";

    DelayReader(ActiveQueue queue) {
        this.queue = queue;
        this.node = queue.led.node;
        this.sweep = new DelaySweep(queue.deliveries);
    }

    /**
     * How many messages a queue without workers may admit. That is only to count those behind them, so it must leave its tenant's other
     * queues their room. One that is ready is enough to show that workers are needed.
     */
    static long roomForCounting(QueueBudget budget, String tenant, Deliveries queue) {
        return Math.min(
                QueueBudget.roomFor(queue, budget.spareMessages(tenant, queue)),
                (budget.isShortOfRoom(tenant) ? 1 : AMPLE_MESSAGES) - queue.usualReadyCount());
    }

    /** Reads on until it can tell no more, with or without workers. The result completes then, or when the patience ends. */
    CompletableFuture<Void> count(long patienceMillis) {
        isCounting = true;
        countEnd = queue.refresh() instanceof PieceView piece ? piece.nextOffset() : 0;
        var waiter = new Waiter(queue.led.nowMillis() + patienceMillis, new WatchedFuture<>());
        waiters.add(waiter);
        queue.stir();
        return waiter.done();
    }

    /**
     * As {@link #count}. The result is false if the patience ended, or a read failed, before it had seen all that is visible now. Later
     * messages may keep it reading for ever, and don't matter.
     */
    CompletableFuture<Boolean> catchUp(PieceView piece, long patienceMillis) {
        long end = piece.piece().gaps().skipBack(queue.visibleEnd(piece));
        long wallMillis = node.host instanceof QueueHost host ? host.wallMillis() : Long.MAX_VALUE;
        return count(patienceMillis).thenApply(_ -> {
            boolean hasJustFailed = !problem.isEmpty() && queue.led.nowMillis() < restsUntilMillis;
            return (!isCounting && !hasJustFailed && !keepsSomeBack) || hasPassed(end, wallMillis);
        });
    }

    private boolean hasPassed(long end, long wallMillis) {
        return queue.deliveries.nextOffset() >= end
                && queue.deliveries.delays().stretches().stream().allMatch(each -> each.earliest() > wallMillis);
    }

    boolean isCounting() {
        return isCounting;
    }

    void endCount() {
        isCounting = false;
        answerWaiters(Long.MAX_VALUE);
    }

    private void answerWaiters(long dueMillis) {
        for (Waiter waiter : List.copyOf(waiters)) {
            if (waiter.untilMillis() <= dueMillis) {
                waiters.remove(waiter);
                waiter.done().complete(null);
            } else {
                queue.led.wakeBy(queue, waiter.untilMillis());
            }
        }
    }

    private long room() {
        return queue.hasWorkers() ? queue.room() : roomForCounting(queue.led.budget, queue.tenant, queue.deliveries);
    }

    void readIfDue(PieceView piece) {
        boolean hasRoom = queue.deliveries.usualReadyCount() < AMPLE_MESSAGES && room() > 0;
        boolean isResting = queue.led.nowMillis() < restsUntilMillis;
        keepsSomeBack &= hasRoom && queue.deliveries.needsSweeps();
        if (hasRoom && !isReading && queue.deliveries.needsSweeps()) {
            read(piece);
        }
        if (isCounting && !hasRoom && !isReading) {
            takeCensus(piece);
        }
        boolean readsSoon = (hasRoom && isResting && problem.isEmpty()) || (keepsSomeBack && queue.awaitsBucket());
        if (isCounting && !isReading && !readsSoon) {
            endCount();
        } else if (!waiters.isEmpty()) {
            answerWaiters(queue.led.nowMillis());
        }
    }

    /** Null until an SQS queue has been counted while no sweep had room. */
    @Nullable
    DelayCensus census() {
        return census;
    }

    /** It reads nothing while its tenant is over its quota, which is for the workers. */
    private void takeCensus(PieceView piece) {
        if (queue.sqs != null
                && queue.hasWorkers()
                && queue.deliveries.needsSweeps()
                && node.host instanceof QueueHost host
                && node.sqsHost instanceof SqsHost parser
                && host.readDebtMillis(queue.tenant) == 0
                && node.catalog().topicOfPartition(queue.route.partitionId()) instanceof Topic topic) {
            DelayCensus taker = Objects.requireNonNullElseGet(census, () -> new DelayCensus(queue));
            census = taker;
            long end = Math.min(countEnd, queue.visibleEnd(piece));
            if (taker.readEnd(piece, host.wallMillis()) < end) {
                isReading = true;
                node.sweeps.add(
                        queue.tenant,
                        () -> taker.readOn(end, topic, host, parser).whenComplete((_, failure) -> {
                            isReading = false;
                            countEnd = failure == null ? countEnd : 0;
                            queue.stir();
                        }));
            }
        }
    }

    private void read(PieceView piece) {
        long nowMillis = queue.led.nowMillis();
        long end = queue.visibleEnd(piece);
        QueueHost host = node.host;
        Topic topic = node.catalog().topicOfPartition(queue.route.partitionId());
        if (host == null
                || (queue.sqs != null && node.sqsHost == null)
                || topic == null
                || nowMillis < restsUntilMillis) {
            queue.wakeIn(Math.max(0, restsUntilMillis - nowMillis));
            return;
        }
        long wallMillis = host.wallMillis();
        var window = new Window(
                queue.readableFrom(piece, sweep.firstWantedOffset(wallMillis)),
                piece.piece().gaps().skipBack(end));
        keepsSomeBack = window.from() > 0;
        if (sweep.nextStep(window, wallMillis, nowMillis) instanceof DelaySweep.Step step) {
            isReading = true;
            (node.isInBucket(piece, step.offset()) ? node.bucketReads : node.sweeps)
                    .add(queue.tenant, () -> readFor(step, end, topic, host));
        } else if (!queue.deliveries.delays().isEmpty()) {
            queue.wakeIn(Math.clamp(sweep.restMillis(wallMillis), 0, MAX_REST_MILLIS));
        }
    }

    private CompletableFuture<?> readFor(DelaySweep.Step step, long end, Topic topic, QueueHost host) {
        var read = node.read(topic, queue.route, step.offset(), READ_BYTES);
        return read.thenCompose(batches -> node.parse(host, () -> timestampsOf(host, batches, step.offset(), end)))
                .whenComplete((timestamps, failure) -> {
                    problem = failure == null ? "" : "delayed messages can't be read: " + QueueNode.wordsFor(failure);
                    finish(host, step, read.isCompletedExceptionally() ? List.of() : read.join(), timestamps);
                });
    }

    /** Why the last read failed, or empty. */
    String problem() {
        return problem;
    }

    private Timestamps timestampsOf(QueueHost host, List<BatchBytes> batches, long from, long end) {
        List<BatchBytes> visible = ActiveQueue.before(end, batches);
        Timestamps timestamps = queue.sqs == null
                ? host.timestampsOf(queue.tenant, queue.route.partitionId(), visible, from)
                : Objects.requireNonNull(node.sqsHost).dueTimesOf(queue.tenant, visible, from);
        if (visible.isEmpty()) {
            timestamps.reach(end);
        }
        return timestamps;
    }

    private void finish(
            QueueHost host, DelaySweep.Step step, List<BatchBytes> batches, @Nullable Timestamps timestamps) {
        isReading = false;
        if (queue.refresh() == null) {
            return;
        }
        long nowMillis = queue.led.nowMillis();
        long restMillis = FAILURE_REST_MILLIS;
        var admitted = new OffsetMap<Boolean>();
        if (timestamps != null) {
            long room = Math.max(0, room());
            sweep.take(step, timestamps, room, host.wallMillis(), nowMillis)
                    .forEach(range -> admitted.add(range.from(), range.to(), true));
            restMillis = room < WORTHWHILE_ROOM ? Ticks.MILLIS : 0;
        }
        // Workers pay for the messages that it has admitted. If it paid too, it would take their whole quota while it
        // reads ahead.
        long paidLater = queue.hasWorkers() ? ReadCost.shareOf(batches, admitted) : 0;
        host.charge(queue.tenant, ReadCost.of(batches) - paidLater, 0);
        restsUntilMillis = nowMillis + Math.max(restMillis, host.readDebtMillis(queue.tenant));
        queue.stir();
    }
}
