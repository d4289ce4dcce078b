package quire.feature.queues.delivery;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.Handout;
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
     * The messages that may be received next, which stay as they are. Those that come again go first every other time. Any that it meets
     * with no delivery left begin to die.
     *
     * @param room how many new messages may be examined
     */
    public LongList next(int most, long room, Window window, OffsetGaps gaps, long nowMillis) {
        LongList offsets = new LongArrayList();
        if (queue.isTurnOfFailing) {
            addFailing(offsets, most, room, window, nowMillis);
        }
        boolean beginsWithFailing = !offsets.isEmpty();
        int before = offsets.size();
        if (before < most && !queue.needsSweeps()) {
            long ready = queue.usual
                    .ready
                    .within(window.from(), window.to())
                    .limit(most)
                    .mapToLong(OffsetMap.Run::count)
                    .sum();
            queue.examine(Math.min(room, most - before - ready), window, gaps);
        }
        queue.usual.ready.within(window.from(), window.to()).limit(most).forEach(run -> add(offsets, most, run));
        boolean beginsWithNew = !beginsWithFailing && !offsets.isEmpty();
        if (!queue.isTurnOfFailing) {
            addFailing(offsets, most, room, window, nowMillis);
        }
        queue.isTurnOfFailing = beginsWithNew;
        return offsets;
    }

    private void addFailing(LongList offsets, int most, long room, Window window, long nowMillis) {
        while (offsets.size() < most) {
            List<OffsetMap.Run<Integer>> runs = queue.failing
                    .inTurn(window, mayOpenBundle(room))
                    .limit(most)
                    .toList();
            List<OffsetMap.Run<Integer>> exhausted = runs.stream()
                    .filter(run -> queue.settings().isLast(run.value()))
                    .toList();
            if (exhausted.isEmpty()) {
                runs.forEach(run -> add(offsets, most, run));
                return;
            }
            exhausted.forEach(
                    run -> replace(new Range(run.from(), run.to(), Fate.EXHAUSTED, run.value(), 0), nowMillis));
        }
    }

    private boolean mayOpenBundle(long room) {
        return room > 0 || hiddenCount() < BundleLine.STEP;
    }

    private static void add(LongList offsets, int most, OffsetMap.Run<Integer> run) {
        LongStream.range(run.from(), run.to()).limit(most - offsets.size()).forEach(offsets::add);
    }

    /** The most that {@link #next} could give. It is 0 only if that would give none. */
    public long availableCount(long room, Window window, OffsetGaps gaps) {
        long ready = queue.usual.ready.firstWithin(window.from(), window.to()) == null ? 0 : queue.usualReadyCount();
        ready += queue.failing.next(window, mayOpenBundle(room)) == null ? 0 : queue.failing.readyCount();
        return queue.needsSweeps() || queue.nextOffset() >= window.to()
                ? ready
                : ready + Math.min(room, gaps.countOutside(queue.nextOffset(), window.to()));
    }

    /** Whether some messages have yet to be examined, or to leave their stretches or bundles, which takes room. */
    public boolean hasMoreBefore(long endOffset) {
        return queue.nextOffset() < endOffset || !queue.delays().isEmpty() || !queue.failing.line.bundles.isEmpty();
    }

    /** Those that wait after a receive, and not for their delays. */
    public long hiddenCount() {
        return queue.failing.backlog.waiting.count();
    }

    /** One that {@link #next} has given may have been deleted since, or have expired. */
    public boolean isReady(long offset) {
        return deliveriesIfReady(offset) != null;
    }

    /** For a ready message. Returns the number of this delivery. */
    public int receive(long offset, long hideMillis, long nowMillis) {
        int deliveries = Objects.requireNonNull(deliveriesIfReady(offset));
        if (deliveries > 0) {
            queue.failing.take(offset);
        }
        int delivery = Math.min(deliveries + 1, QueueSettings.UNLIMITED - 1);
        hide(offset, delivery, hideMillis, nowMillis);
        return delivery;
    }

    private @Nullable Integer deliveriesIfReady(long offset) {
        return queue.usual.ready.get(offset) instanceof Integer none ? none : queue.failing.deliveriesIfReady(offset);
    }

    /** For a ready message whose delay may not be over. False, with nothing changed, if it has been received before. */
    public boolean postpone(long offset, long millis, long nowMillis) {
        boolean isNew = queue.usual.ready.get(offset) != null;
        if (isNew) {
            hide(offset, 0, millis, nowMillis);
        }
        return isNew;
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
        if (isHiddenBy(offset, delivery) || Objects.equals(deliveriesIfReady(offset), delivery)) {
            hide(offset, delivery - 1, 0, nowMillis);
        }
    }

    /** The next update saves it, together with the changes to its messages. */
    public void record(Handout handout) {
        queue.changes.add(handout);
    }

    /** By any of its deliveries' receipts. It does nothing to a message that is finished. */
    public void delete(long offset) {
        if (offset < queue.nextOffset()) {
            queue.accept(offset);
        }
    }

    private boolean isHiddenBy(long offset, int delivery) {
        return queue.failing.backlog.waiting.get(offset) instanceof Backlog.Wait wait && wait.deliveries() == delivery;
    }

    /**
     * Times are rounded up to a tick, so that neighbours share a range, and the waiting ones are gone through once a tick at most.
     * One that is visible at once has a time too, which says whose turn it is when the queue is next loaded.
     */
    private void hide(long offset, int deliveries, long millis, long nowMillis) {
        long ticks = millis == 0 ? nowMillis / Ticks.MILLIS : Math.ceilDiv(nowMillis + 1 + millis, Ticks.MILLIS);
        replace(new Range(offset, offset + 1, Fate.AVAILABLE, deliveries, ticks * Ticks.MILLIS), nowMillis);
    }

    private void replace(Range range, long nowMillis) {
        queue.removeUnlocked(range.from(), range.to());
        queue.change(range, false, nowMillis);
    }
}
