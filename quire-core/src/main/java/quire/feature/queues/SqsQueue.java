package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Visibility;
import quire.feature.queues.delivery.Window;
import quire.model.Headroom;
import quire.model.WatchedFuture;
import quire.spi.PieceView;

/**
 * The part of an {@link ActiveQueue} that serves SQS's requests. It works in rounds: one read finds messages for all the receives that
 * wait, and one commit hides them. Only then are they sent.
 */
final class SqsQueue {
    /** Starting again goes through every range of its row. It is longer than a watch, which ends with the queue. */
    private static final long KEPT_MILLIS = 30_000;

    /** Outlasts the longest poll. */
    private static final long WATCH_MILLIS = 25_000;

    /** Shorter than the silence after which its node asks again. */
    private static final long RECEIVE_PATIENCE_MILLIS = 3000;

    private static final long SWEEP_PATIENCE_MILLIS = 1000;
    private static final int MESSAGES_PER_ROUND = 256;
    private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

    private enum Sweep {
        NOT_AWAITED,
        UNFINISHED,
        FINISHED
    }

    private record Receive(SqsMessage.Receive request, Consumer<SqsAnswer> reply, long sinceMillis, Sweep sweep) {}

    private final ActiveQueue queue;
    private final Visibility visibility;
    private final ArrayDeque<Receive> waiting = new ArrayDeque<>(0);

    /** By node, when its watch ends. */
    private final Map<Integer, Long> watches = new TreeMap<>();

    private long keptUntilMillis;
    private int uncommittedBytes;
    private boolean isReading;

    SqsQueue(ActiveQueue queue, Deliveries deliveries) {
        this.queue = queue;
        this.visibility = new Visibility(deliveries);
    }

    void noteUse() {
        keptUntilMillis = nowMillis() + KEPT_MILLIS;
        queue.deliveries.advanceTo(nowMillis());
        queue.stir();
    }

    boolean isInUse() {
        return nowMillis() < keptUntilMillis;
    }

    void receive(int from, SqsMessage.Receive request, Consumer<SqsAnswer> reply) {
        if (queue.led.node.sqsHost instanceof SqsHost host && host.isOverReadQuota(queue.tenant)) {
            reply.accept(SqsAnswer.of(SqsResult.THROTTLED));
            return;
        }
        waiting.add(new Receive(request, reply, nowMillis(), Sweep.NOT_AWAITED));
        if (request.watches()) {
            watches.put(from, nowMillis() + WATCH_MILLIS);
        }
    }

    /** It waits for a commit even if nothing changes, since what it has found may itself be uncommitted. */
    void settle(List<Settlement> settlements, Consumer<SqsAnswer> reply) {
        List<Integer> notInFlight = new ArrayList<>(0);
        for (int place = 0; place < settlements.size(); place++) {
            Settlement each = settlements.get(place);
            if (each.hideMillis() == Settlement.DELETE) {
                visibility.delete(each.offset());
            } else if (each.hideMillis() == Settlement.GIVE_BACK) {
                visibility.giveBack(each.offset(), each.delivery(), nowMillis());
            } else if (!visibility.change(each.offset(), each.delivery(), each.hideMillis(), nowMillis())) {
                notInFlight.add(place);
            }
        }
        afterCommit(result -> reply.accept(new SqsAnswer(result, List.of(), notInFlight, SqsAnswer.Counts.NONE)));
    }

    private void afterCommit(Consumer<SqsResult> next) {
        CompletableFuture<QueueResult> saved = new WatchedFuture<>();
        var _ = saved.thenAccept(result -> next.accept(SqsResult.of(result)));
        queue.writer.awaitCommit(saved);
    }

    /** Acts on whatever has happened since the last call. */
    void serve(PieceView piece) {
        while (!waiting.isEmpty() && nowMillis() - waiting.getFirst().sinceMillis >= RECEIVE_PATIENCE_MILLIS) {
            waiting.remove().reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
        }
        if (!waiting.isEmpty() && !isReading && uncommittedBytes < MAX_UNCOMMITTED_BYTES) {
            beginRound(piece);
        }
        if (!watches.isEmpty()
                && visibility.availableCount(
                                queue.room(), queue.window(piece), piece.piece().gaps())
                        > demand()) {
            wakeWatchers();
        }
        if (!waiting.isEmpty()) {
            queue.wakeIn(RECEIVE_PATIENCE_MILLIS);
        } else if (isInUse()) {
            queue.led.wakeBy(queue, keptUntilMillis);
        }
    }

    private int demand() {
        int messages = 0;
        for (Receive receive : waiting) {
            messages += receive.request.most();
        }
        return messages;
    }

    private void beginRound(PieceView piece) {
        Window window = queue.window(piece);
        boolean keepsSomeBack = window.from() > 0;
        if (keepsSomeBack && queue.awaitsBucket()) {
            return;
        }
        LongList offsets = visibility.next(
                Math.min(demand(), MESSAGES_PER_ROUND),
                queue.room(),
                window,
                piece.piece().gaps(),
                nowMillis());
        if (offsets.isEmpty()) {
            takeWaiting().forEach(receive -> answerEmpty(receive, piece, keepsSomeBack));
        } else if (queue.led.log().headroom() == Headroom.EXHAUSTED) {
            refuseWaiting(SqsResult.NO_ROOM);
        } else {
            isReading = true;
            ReceiveRead.start(queue, piece, offsets, this::endRound);
        }
    }

    /** One that won't wait must find every message whose send was confirmed. So it needs the bucket if any is there, a sweep if any is due, and a leader that is sure to lead. */
    private void answerEmpty(Receive receive, PieceView piece, boolean keepsSomeBack) {
        if (receive.request.watches()) {
            receive.reply.accept(SqsAnswer.of(SqsResult.OK));
        } else if (lacksRoomForMore(piece)) {
            receive.reply.accept(SqsAnswer.of(SqsResult.TOO_MANY_IN_FLIGHT));
        } else if (keepsSomeBack || receive.sweep == Sweep.UNFINISHED) {
            receive.reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
        } else if (queue.deliveries.needsSweeps() && receive.sweep == Sweep.NOT_AWAITED) {
            var _ = queue.delayReader().catchUp(piece, SWEEP_PATIENCE_MILLIS).thenAccept(hasCaughtUp -> {
                if (queue.hasEnded()) {
                    receive.reply.accept(SqsAnswer.of(SqsResult.UNAVAILABLE));
                } else {
                    Sweep sweep = hasCaughtUp ? Sweep.FINISHED : Sweep.UNFINISHED;
                    waiting.add(new Receive(receive.request, receive.reply, receive.sinceMillis, sweep));
                    queue.stir();
                }
            });
        } else {
            var _ = queue.led
                    .log()
                    .confirm()
                    .thenAccept(
                            leads -> receive.reply.accept(SqsAnswer.of(leads ? SqsResult.OK : SqsResult.UNAVAILABLE)));
        }
    }

    private boolean lacksRoomForMore(PieceView piece) {
        return queue.room() == 0 && visibility.hasMoreBefore(queue.visibleEnd(piece));
    }

    private void endRound(ReceiveRead read) {
        isReading = false;
        if (queue.refresh() == null) {
            return;
        }
        if (!read.hasFoundAnything()) {
            refuseWaiting(SqsResult.UNAVAILABLE);
        }
        read.gaps.forEach(gap -> queue.deliveries.skip(gap.from(), gap.to()));
        ArrayDeque<SqsHost.Stored> due = new ArrayDeque<>(read.messages.size());
        for (SqsHost.Stored message : read.messages) {
            long delayMillis = message.isDelayed() ? Math.max(message.timestamp(), 0) - read.wallMillis : 0;
            if (delayMillis <= 0 || !visibility.postpone(message.offset(), delayMillis, nowMillis())) {
                due.add(message);
            }
        }
        while (!waiting.isEmpty() && !due.isEmpty()) {
            List<SqsAnswer.Delivery> deliveries = hideSome(due, waiting.getFirst().request);
            if (!deliveries.isEmpty()) {
                sendOnceHidden(
                        new SqsAnswer(SqsResult.OK, deliveries, List.of(), SqsAnswer.Counts.NONE), waiting.remove());
            }
        }
        queue.stir();
    }

    /** It passes over those that have been deleted, or have expired, while they were read. */
    private List<SqsAnswer.Delivery> hideSome(ArrayDeque<SqsHost.Stored> messages, SqsMessage.Receive request) {
        List<SqsAnswer.Delivery> deliveries = new ArrayList<>();
        int bytes = 0;
        while (deliveries.size() < request.most()
                && messages.peek() instanceof SqsHost.Stored next
                && (deliveries.isEmpty() || bytes + next.content().length <= request.maxBytes())) {
            int number = visibility.receive(messages.remove().offset(), request.hideMillis(), nowMillis());
            if (number > 0) {
                deliveries.add(new SqsAnswer.Delivery(next.offset(), number, next.timestamp(), next.content()));
                bytes += next.content().length;
            }
        }
        return deliveries;
    }

    private void sendOnceHidden(SqsAnswer answer, Receive receive) {
        uncommittedBytes += answer.sizeBytes();
        afterCommit(result -> {
            uncommittedBytes -= answer.sizeBytes();
            if (result != SqsResult.OK && !queue.hasEnded()) {
                answer.deliveries().forEach(each -> visibility.giveBack(each.offset(), each.number(), nowMillis()));
            }
            receive.reply.accept(result == SqsResult.OK ? answer : SqsAnswer.of(result));
        });
    }

    private void wakeWatchers() {
        watches.forEach((node, untilMillis) -> {
            if (nowMillis() < untilMillis) {
                queue.led.node.context.network().send(node, new SqsMessage.Wake(queue.route.partitionId()));
            }
        });
        watches.clear();
    }

    private List<Receive> takeWaiting() {
        List<Receive> all = List.copyOf(waiting);
        waiting.clear();
        return all;
    }

    private void refuseWaiting(SqsResult result) {
        takeWaiting().forEach(receive -> receive.reply.accept(SqsAnswer.of(result)));
    }

    /** Its watchers ask again, and so find whoever serves the queue next. */
    void end() {
        refuseWaiting(SqsResult.UNAVAILABLE);
        wakeWatchers();
    }

    private long nowMillis() {
        return queue.led.nowMillis();
    }
}
