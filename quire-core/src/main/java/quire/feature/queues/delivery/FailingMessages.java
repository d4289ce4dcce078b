package quire.feature.queues.delivery;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.state.Bundle;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;

/**
 * The messages that keep failing, and that no worker has. A few take turns by offset. Many go round: from the backlog into bundles, and from there to the front.
 * In an SQS queue they are all that have been received, hidden or not, since no back-off makes way for others there.
 */
final class FailingMessages {
    final Backlog backlog = new Backlog();
    final BundleLine line;

    /** They have left their bundle, and come before any other. */
    private final OffsetMap<Integer> front = new OffsetMap<>();

    private long nextOffset;
    private long nowMillis;

    FailingMessages(PendingChanges changes, long nowMillis) {
        this.line = new BundleLine(changes, Bundle::of);
        this.nowMillis = nowMillis;
    }

    /** A queue is loaded anew whenever it has had no worker, so the row's due times must say whose turn it is. The front has none. */
    void resumeTurns(List<Range> unfinished) {
        List<Range> ready = unfinished.stream()
                .filter(range -> backlog.ready.firstWithin(range.from(), range.to()) != null)
                .sorted(Comparator.comparingLong(Range::dueMillis))
                .toList();
        nextOffset = ready.isEmpty() ? 0 : ready.getFirst().from();
        for (Range range : ready) {
            if (range.dueMillis() == 0 && front.count() + range.count() <= BundleLine.STEP) {
                backlog.remove(range.from(), range.to());
                addToFront(range);
            }
        }
    }

    long count() {
        return backlog.count() + front.count() + line.bundles.count();
    }

    /** All bundles count as the first does. */
    long readyCount() {
        return backlog.ready.count() + front.count() + (isLineDue() ? line.bundles.count() : 0);
    }

    long firstOffset() {
        return Math.min(Math.min(backlog.firstOffset(), firstReadyOffset()), line.bundles.firstOffset());
    }

    /** Outside the bundles. */
    long firstReadyOffset() {
        return Math.min(backlog.firstReadyOffset(), front.firstOffsetOr(Long.MAX_VALUE));
    }

    /** Together with those that workers have. */
    String describe(Locks locked) {
        long count = count();
        long first = firstOffset();
        for (OffsetMap.Run<Locks.Lock> run : locked.runs()) {
            if (run.value().deliveries() > QueueSettings.USUAL_DELIVERIES) {
                count += run.count();
                first = Math.min(first, run.from());
            }
        }
        if (count == 0) {
            return "";
        }
        return count == 1
                ? "the message at offset %d keeps failing".formatted(first)
                : "%d messages keep failing, the first at offset %d".formatted(count, first);
    }

    private boolean isLineDue() {
        return line.dueMillis() <= nowMillis;
    }

    long dueMillis() {
        return Math.min(backlog.dueMillis(), isLineDue() ? Deliveries.NEVER : line.dueMillis());
    }

    void advanceTo(long millis) {
        nowMillis = millis;
        backlog.advanceTo(millis);
    }

    /** It begins with the message whose turn it is. */
    OffsetMap.@Nullable Run<Integer> next(Window window, boolean mayOpenBundle) {
        return inTurn(window, mayOpenBundle).findFirst().orElse(null);
    }

    /** The ready messages outside the bundles, in the order of their turns. */
    Stream<OffsetMap.Run<Integer>> inTurn(Window window, boolean mayOpenBundle) {
        if (mayOpenBundle && front.isEmpty() && isLineDue()) {
            line.takeFrom(line.bundles.firstDue(), BundleLine.STEP).forEach(this::addToFront);
        }
        long turn = Math.min(Math.max(window.from(), nextOffset), window.to());
        return Stream.concat(
                front.within(window.from(), window.to()),
                Stream.concat(backlog.ready.within(turn, window.to()), backlog.ready.within(window.from(), turn)));
    }

    private void addToFront(Range range) {
        front.add(range.from(), range.to(), range.deliveries());
    }

    /** The deliveries that a message outside the bundles has had, or null unless it is ready. */
    @Nullable
    Integer deliveriesIfReady(long offset) {
        return front.get(offset) instanceof Integer deliveries ? deliveries : backlog.ready.get(offset);
    }

    /** Takes a message out of its bundle, if it is in one. */
    void unbundle(long offset) {
        List<Range> wanted = List.of(new Range(offset, offset + 1, Fate.AVAILABLE, 0, 0));
        for (Bundle bundle : List.copyOf(line.bundles.all())) {
            if (bundle.from() <= offset && offset < bundle.to()) {
                line.takeFrom(bundle, wanted).forEach(this::addToFront);
            }
        }
    }

    void take(long offset) {
        nextOffset = offset + 1;
        remove(offset, nextOffset);
    }

    /** Outside the bundles. */
    void remove(long from, long to) {
        backlog.remove(from, to);
        front.remove(from, to);
    }

    /** A bundle has one due time, so SQS's messages join one only once their visibility timeouts have ended. */
    void bundleIfMany(boolean isShortOfRoom, QueueSettings settings, long millis) {
        if (settings.isSqs()
                ? isShortOfRoom && backlog.ready.count() >= BundleLine.STEP
                : backlog.count() >= line.threshold(isShortOfRoom)) {
            nowMillis = millis;
            line.addAll(
                    settings.isSqs() ? backlog.removeReady(millis) : backlog.removeAll(millis),
                    range -> settings.magnitudeOfBackoffAfter(range.deliveries()));
        }
    }
}
