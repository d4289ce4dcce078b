package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Visibility;
import quire.feature.queues.delivery.Window;
import quire.feature.queues.state.Handout;
import quire.feature.queues.state.Handouts;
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

    /** Shorter than the silence after which its node may give it up. */
    private static final long RECEIVE_PATIENCE_MILLIS = 3000;

    private static final long SWEEP_PATIENCE_MILLIS = 1000;
    private static final int MESSAGES_PER_ROUND = 256;
    private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

    private enum Sweep {
        NOT_AWAITED,
        UNFINISHED,
        FINISHED
    }

    private record Receive(SqsMessage.Receive request, ServedCall call, long sinceMillis, Sweep sweep) {}

    private final ActiveQueue queue;
    private final Visibility visibility;
    private final ArrayDeque<Receive> waiting = new ArrayDeque<>(0);

    /** Those whose replies their links have no room for yet. Nothing is read or hidden for them meanwhile. */
    private final ArrayDeque<Receive> awaitingRoom = new ArrayDeque<>(0);

    /** With those that are on their way into the journal. */
    private final Handouts handouts;

    private final Map<Integer, Wakes.Watch> watchesByNode = new TreeMap<>();

    private long keptUntilMillis;
    private int uncommittedBytes;
    private boolean isReading;

    SqsQueue(ActiveQueue queue, Deliveries deliveries) {
        this.queue = queue;
        this.visibility = new Visibility(deliveries);
        this.handouts = queue.committed.copyOfHandouts();
    }

    void noteUse() {
        keptUntilMillis = nowMillis() + KEPT_MILLIS;
        queue.deliveries.advanceTo(nowMillis());
        queue.stir();
    }

    boolean isInUse() {
        return nowMillis() < keptUntilMillis;
    }

    void receive(SqsMessage.Receive request, ServedCall call, Supplier<Wakes.Watch> watch) {
        if (queue.led.node.sqsHost instanceof SqsHost host && host.isOverReadQuota(queue.tenant)) {
            call.answer(SqsResult.THROTTLED);
            return;
        }
        waiting.add(new Receive(request, call, nowMillis(), Sweep.NOT_AWAITED));
        if (request.watches()) {
            watchesByNode.put(call.from, watch.get());
        }
    }

    /** It waits for a commit even if nothing changes, since what it has found may itself be uncommitted. */
    void settle(List<Settlement> settlements, ServedCall call) {
        call.beginEffect();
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
        afterCommit(result -> call.answer(new SqsAnswer(result, List.of(), notInFlight, SqsAnswer.Counts.NONE)));
    }

    /** Gives back what these receives have hidden, under this leader or an earlier one. */
    void withdraw(List<Long> ids, ServedCall call) {
        for (long id : ids) {
            if (handouts.find(call.from, id) instanceof Handout handout) {
                giveBack(handout);
            }
        }
        afterCommit(call::answer);
    }

    private void giveBack(Handout handout) {
        handout.messages().forEach(each -> visibility.giveBack(each.offset(), each.delivery(), nowMillis()));
        record(handout.ended());
    }

    private void record(Handout handout) {
        if (handout.isWithdrawable()) {
            handouts.put(handout);
            visibility.record(handout);
        }
    }

    private void afterCommit(Consumer<SqsResult> next) {
        CompletableFuture<QueueResult> saved = new WatchedFuture<>();
        var _ = saved.thenAccept(result -> next.accept(SqsResult.of(result)));
        queue.writer.awaitCommit(saved);
    }

    /** Acts on whatever has happened since the last call. */
    void serve(PieceView piece) {
        waiting.removeIf(receive -> receive.call.isAnswered());
        refuseOverdue(awaitingRoom);
        refuseOverdue(waiting);
        if (!waiting.isEmpty() && !isReading && uncommittedBytes < MAX_UNCOMMITTED_BYTES) {
            beginRound(piece);
        }
        if (!watchesByNode.isEmpty()
                && visibility.availableCount(
                                queue.room(), queue.window(piece), piece.piece().gaps())
                        > demand()) {
            wakeWatchers();
        }
        if (!waiting.isEmpty() || !awaitingRoom.isEmpty()) {
            queue.wakeIn(RECEIVE_PATIENCE_MILLIS);
        } else if (isInUse()) {
            queue.led.wakeBy(queue, keptUntilMillis);
        }
    }

    private void refuseOverdue(ArrayDeque<Receive> line) {
        while (!line.isEmpty() && nowMillis() - line.getFirst().sinceMillis >= RECEIVE_PATIENCE_MILLIS) {
            line.remove().call.answer(SqsResult.UNAVAILABLE);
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
            receive.call.answer(SqsResult.OK);
        } else if (lacksRoomForMore(piece)) {
            receive.call.answer(SqsResult.TOO_MANY_IN_FLIGHT);
        } else if (keepsSomeBack || receive.sweep == Sweep.UNFINISHED) {
            receive.call.answer(SqsResult.UNAVAILABLE);
        } else if (queue.deliveries.needsSweeps() && receive.sweep == Sweep.NOT_AWAITED) {
            var _ = queue.delayReader().catchUp(piece, SWEEP_PATIENCE_MILLIS).thenAccept(hasCaughtUp -> {
                if (queue.hasEnded()) {
                    receive.call.answer(SqsResult.UNAVAILABLE);
                } else {
                    Sweep sweep = hasCaughtUp ? Sweep.FINISHED : Sweep.UNFINISHED;
                    waiting.add(new Receive(receive.request, receive.call, receive.sinceMillis, sweep));
                    queue.stir();
                }
            });
        } else {
            var _ = queue.led
                    .log()
                    .confirm()
                    .thenAccept(leads -> receive.call.answer(leads ? SqsResult.OK : SqsResult.UNAVAILABLE));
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
        due.removeIf(message -> !visibility.isReady(message.offset()));
        while (!waiting.isEmpty() && !due.isEmpty()) {
            offer(due, waiting.remove());
        }
        queue.stir();
    }

    /** The receive takes the first of the messages, unless it has been withdrawn or must wait for room on its link. */
    private void offer(ArrayDeque<SqsHost.Stored> messages, Receive receive) {
        int count = 0;
        int bytes = 0;
        for (SqsHost.Stored next : messages) {
            if (count == receive.request.most()
                    || (count > 0 && bytes + next.content().length > receive.request.maxBytes())) {
                break;
            }
            count++;
            bytes += next.content().length;
        }
        if (receive.call.isAnswered()) {
            return;
        }
        if (!receive.call.bookRoom(queue.tenant, bytes, () -> resume(receive))) {
            awaitingRoom.add(receive);
            return;
        }
        List<SqsAnswer.Delivery> deliveries = new ArrayList<>(count);
        while (deliveries.size() < count) {
            SqsHost.Stored next = messages.remove();
            int number = visibility.receive(next.offset(), receive.request.hideMillis(), nowMillis());
            deliveries.add(new SqsAnswer.Delivery(next.offset(), number, next.timestamp(), next.content()));
        }
        sendOnceHidden(new SqsAnswer(SqsResult.OK, deliveries, List.of(), SqsAnswer.Counts.NONE), receive.call);
    }

    /** It goes first, since the room that is kept for it is lost to others. */
    private void resume(Receive receive) {
        if (awaitingRoom.remove(receive)) {
            waiting.addFirst(receive);
            queue.stir();
        }
    }

    private void sendOnceHidden(SqsAnswer answer, ServedCall call) {
        var handout = new Handout(
                call.from,
                call.envelope.id(),
                call.envelope.oldestOpenId(),
                answer.deliveries().stream()
                        .map(each -> new Handout.Item(each.offset(), each.number()))
                        .toList());
        call.beginEffect();
        record(handout);
        uncommittedBytes += answer.sizeBytes();
        afterCommit(result -> {
            uncommittedBytes -= answer.sizeBytes();
            if (result != SqsResult.OK && !queue.hasEnded() && !call.isWithdrawn()) {
                giveBack(handout);
            }
            call.answer(result == SqsResult.OK ? answer : SqsAnswer.of(result));
        });
    }

    private void wakeWatchers() {
        watchesByNode.values().forEach(Wakes.Watch::wake);
        watchesByNode.clear();
    }

    private List<Receive> takeWaiting() {
        List<Receive> all = List.copyOf(waiting);
        waiting.clear();
        return all;
    }

    private void refuseWaiting(SqsResult result) {
        takeWaiting().forEach(receive -> receive.call.answer(result));
    }

    /** Its watchers ask again, and so find whoever serves the queue next. */
    void end() {
        waiting.addAll(awaitingRoom);
        awaitingRoom.clear();
        refuseWaiting(SqsResult.UNAVAILABLE);
        wakeWatchers();
    }

    private long nowMillis() {
        return queue.led.nowMillis();
    }
}
