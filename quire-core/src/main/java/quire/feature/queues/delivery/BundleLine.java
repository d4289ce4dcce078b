package quire.feature.queues.delivery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import quire.feature.queues.state.Bundle;
import quire.feature.queues.state.Bundles;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.Range;

/** Messages that wait in {@link Bundle}s, first in and first out. In the row they stop being ranges as they join, and are admitted again as they leave. */
final class BundleLine {
    /** So many join or leave at a time, at least. */
    static final int STEP = 32;

    /** Fewer than this keep their own due times, while there is room. */
    private static final int FEW = 256;

    final Bundles bundles = new Bundles();
    private final PendingChanges changes;

    BundleLine(PendingChanges changes) {
        this.changes = changes;
    }

    /** How many loose messages are worth a bundle. */
    int threshold(boolean isShortOfRoom) {
        return isShortOfRoom || !bundles.isEmpty() ? STEP : FEW;
    }

    long dueMillis() {
        return bundles.isEmpty() ? Deliveries.NEVER : bundles.all().getFirst().dueMillis();
    }

    /** They fill up the last bundle, unless that is also the first, which would then never have its turn. */
    void addAll(List<Range> ranges) {
        ranges.forEach(range -> changes.add(Range.finished(range.from(), range.to(), Fate.SKIPPED)));
        Deque<Range> left = new ArrayDeque<>(ranges);
        while (!left.isEmpty()) {
            boolean fillsLast =
                    bundles.all().size() > 1 && bundles.all().getLast().count() < Bundle.MAX_MESSAGES;
            List<Range> joined =
                    new ArrayList<>(fillsLast ? bundles.all().getLast().ranges() : List.of());
            joined.addAll(takeFirst(left, Bundle.MAX_MESSAGES - Range.countOf(joined)));
            joined.sort(Comparator.comparingLong(Range::from));
            put(Bundle.of(fillsLast ? bundles.all().getLast().number() : changes.nextBundleNumber(), joined));
        }
    }

    /** Up to so many messages of the first bundle. */
    List<Range> poll(long most) {
        if (bundles.isEmpty()) {
            return List.of();
        }
        Bundle first = bundles.all().getFirst();
        List<Range> taken = takeFirst(new ArrayDeque<>(first.ranges()), most);
        put(first.within(taken.getLast().to(), Long.MAX_VALUE));
        for (Range range : taken) {
            changes.add(new Range(range.from(), range.to(), Fate.ADMITTED, 0, 0));
            changes.add(range);
        }
        return taken;
    }

    private static List<Range> takeFirst(Deque<Range> ranges, long most) {
        List<Range> taken = new ArrayList<>();
        for (long wanted = most;
                wanted > 0 && !ranges.isEmpty();
                wanted -= taken.getLast().count()) {
            Range range = ranges.removeFirst();
            long end = Math.min(range.to(), range.from() + wanted);
            taken.add(range.between(range.from(), end));
            if (end < range.to()) {
                ranges.addFirst(range.between(end, range.to()));
            }
        }
        return taken;
    }

    private void put(Bundle bundle) {
        bundles.put(bundle);
        changes.add(bundle);
    }
}
