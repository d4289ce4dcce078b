package quire.feature.queues.delivery;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.LongStream;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;
import quire.model.OffsetGaps;
import quire.model.Ticks;

/**
 * Serves a queue in SQS's way. A received message isn't locked, but waits in the queue's row until its visibility timeout ends. So once
 * the change has committed it stays hidden under any leader, and its offset and its count of deliveries are all that a receipt needs.
 */
public record Visibility(Deliveries queue) {

    /**
     * The oldest messages that may be received, which stay as they are. Those that it meets with no delivery left begin to die.
     *
     * @param room how many new messages may be examined
     */
    public LongList next(int most, long room, Window window, OffsetGaps gaps, long nowMillis) {
        LongList offsets = new LongArrayList();
        long from = collect(offsets, most, window.from(), window.to(), nowMillis);
        if (offsets.size() < most && !queue.needsSweeps()) {
            queue.examine(Math.min(room, most - offsets.size()), window, gaps);
            collect(offsets, most, from, window.to(), nowMillis);
        }
        return offsets;
    }

    /** Returns the offset that it got to. */
    private long collect(LongList offsets, int most, long from, long to, long nowMillis) {
        long reached = from;
        while (offsets.size() < most
                && queue.usual.ready.firstWithin(reached, to) instanceof OffsetMap.Run<Integer> run) {
            if (queue.settings().isLast(run.value())) {
                replace(new Range(run.from(), run.to(), Fate.EXHAUSTED, run.value(), 0), nowMillis);
            } else {
                reached = Math.min(run.to(), run.from() + most - offsets.size());
                LongStream.range(run.from(), reached).forEach(offsets::add);
            }
        }
        return reached;
    }

    /** The most that {@link #next} could give. It is 0 only if that would give none. */
    public long availableCount(long room, Window window, OffsetGaps gaps) {
        long ready = queue.usual.ready.firstWithin(window.from(), window.to()) == null ? 0 : queue.usualReadyCount();
        return queue.needsSweeps() || queue.nextOffset() >= window.to()
                ? ready
                : ready + Math.min(room, gaps.countOutside(queue.nextOffset(), window.to()));
    }

    /** Those that wait after a receive, and not for their delays. */
    public long hiddenCount() {
        return queue.usual.waiting.runs().stream()
                .filter(run -> run.value().deliveries() > 0)
                .mapToLong(OffsetMap.Run::count)
                .sum();
    }

    /** Returns the number of this delivery, or 0 if the message is no longer ready. */
    public int receive(long offset, long hideMillis, long nowMillis) {
        if (!(queue.usual.ready.firstWithin(offset, offset + 1) instanceof OffsetMap.Run<Integer> run)) {
            return 0;
        }
        int delivery = Math.min(run.value() + 1, QueueSettings.UNLIMITED - 1);
        hide(offset, delivery, hideMillis, nowMillis);
        return delivery;
    }

    /** For a ready message whose delay turns out not to be over. */
    public void postpone(long offset, long millis, long nowMillis) {
        if (queue.usual.ready.firstWithin(offset, offset + 1) instanceof OffsetMap.Run<Integer> run) {
            hide(offset, run.value(), millis, nowMillis);
        }
    }

    /** False, with nothing changed, unless the message is still hidden by that delivery. */
    public boolean change(long offset, int delivery, long hideMillis, long nowMillis) {
        boolean isHidden = isHiddenBy(offset, delivery);
        if (isHidden) {
            hide(offset, delivery, hideMillis, nowMillis);
        }
        return isHidden;
    }

    /** For a delivery that reached no client. The next one gets its number, so this must never be repeated. */
    public void giveBack(long offset, int delivery, long nowMillis) {
        if (isHiddenBy(offset, delivery)) {
            hide(offset, delivery - 1, 0, nowMillis);
        }
    }

    /** By any of its deliveries' receipts. It does nothing to a message that is finished. */
    public void delete(long offset) {
        if (offset < queue.nextOffset()) {
            queue.accept(offset, offset + 1);
        }
    }

    private boolean isHiddenBy(long offset, int delivery) {
        return delivery > 0
                && queue.usual.waiting.firstWithin(offset, offset + 1) instanceof OffsetMap.Run<Backlog.Wait> run
                && run.value().deliveries() == delivery;
    }

    /** Times are rounded up to a tick, so that neighbours share a range, and the waiting ones are gone through once a tick at most. */
    private void hide(long offset, int deliveries, long millis, long nowMillis) {
        long dueMillis = millis == 0 ? 0 : Math.ceilDiv(nowMillis + 1 + millis, Ticks.MILLIS) * Ticks.MILLIS;
        replace(new Range(offset, offset + 1, Fate.AVAILABLE, deliveries, dueMillis), nowMillis);
    }

    private void replace(Range range, long nowMillis) {
        queue.usual.remove(range.from(), range.to());
        queue.change(range, false, nowMillis);
    }
}
