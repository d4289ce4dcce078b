package quire.feature.queues.delivery;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import quire.feature.queues.state.Bundle;
import quire.feature.queues.state.Bundles;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;

/** Messages that wait in {@link Bundle}s. In the row they stop being ranges as they join, and are admitted again as they leave. */
final class BundleLine {
    /** So many join or leave at a time, at least. */
    static final int STEP = 32;

    /** Fewer than this keep their own due times, while there is room. */
    private static final int FEW = 256;

    private static final int MAX_SEARCHED_BUNDLES = 32;

    final Bundles bundles = new Bundles();
    private final PendingChanges changes;
    private final BiFunction<Long, List<Range>, Bundle> bundler;

    BundleLine(PendingChanges changes, BiFunction<Long, List<Range>, Bundle> bundler) {
        this.bundler = bundler;
        this.changes = changes;
    }

    /** How many loose messages are worth a bundle. */
    int threshold(boolean isShortOfRoom) {
        return isShortOfRoom || !bundles.isEmpty() ? STEP : FEW;
    }

    long dueMillis() {
        return bundles.isEmpty() ? Deliveries.NEVER : bundles.firstDue().dueMillis();
    }

    /** @param laneOf messages share a bundle, and so a due time, only if it gives them the same number */
    void addAll(List<Range> ranges, ToIntFunction<Range> laneOf) {
        ranges.forEach(range -> changes.add(Range.finished(range.from(), range.to(), Fate.SKIPPED)));
        ranges.stream()
                .collect(groupingBy(laneOf::applyAsInt, TreeMap::new, toCollection(ArrayDeque::new)))
                .forEach((lane, left) -> {
                    // Not the lane's only bundle, which would never have its turn.
                    List<Bundle> latest = bundles.all().reversed().stream()
                            .limit(MAX_SEARCHED_BUNDLES)
                            .filter(bundle -> laneOf.applyAsInt(bundle.ranges().getFirst()) == lane)
                            .limit(2)
                            .toList();
                    if (latest.size() == 2 && latest.getFirst().count() < Bundle.MAX_MESSAGES) {
                        fill(latest.getFirst().number(), latest.getFirst().ranges(), left);
                    }
                    while (!left.isEmpty()) {
                        fill(changes.nextBundleNumber(), List.of(), left);
                    }
                });
    }

    private void fill(long number, List<Range> held, Deque<Range> more) {
        List<Range> joined = new ArrayList<>(held);
        joined.addAll(takeFirst(more, Bundle.MAX_MESSAGES - Range.countOf(held)));
        joined.sort(Comparator.comparingLong(Range::from));
        put(bundler.apply(number, joined));
    }

    /** Up to so many of a bundle's first messages. They have no due time any more. */
    List<Range> takeFrom(Bundle bundle, long most) {
        List<Range> taken = takeFirst(new ArrayDeque<>(bundle.ranges()), most);
        put(bundle.within(taken.getLast().to(), Long.MAX_VALUE));
        return readmit(taken);
    }

    /** Those of a bundle's messages that lie at the wanted offsets. */
    List<Range> takeFrom(Bundle bundle, List<Range> wanted) {
        var held = new OffsetMap<Range>();
        bundle.ranges().forEach(range -> held.add(range.from(), range.to(), range));
        List<Range> taken = rangesOf(wanted.stream()
                .flatMap(range -> held.remove(range.from(), range.to()).stream())
                .toList());
        if (!taken.isEmpty()) {
            put(held.isEmpty() ? bundle.emptied() : bundler.apply(bundle.number(), rangesOf(held.runs())));
        }
        return readmit(taken);
    }

    private static List<Range> rangesOf(List<OffsetMap.Run<Range>> runs) {
        return runs.stream()
                .map(run -> run.value().between(run.from(), run.to()))
                .toList();
    }

    private List<Range> readmit(List<Range> taken) {
        for (Range range : taken) {
            changes.add(new Range(range.from(), range.to(), Fate.ADMITTED, 0, 0));
            changes.add(new Range(range.from(), range.to(), range.fate(), range.deliveries(), 0));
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

    void put(Bundle bundle) {
        bundles.put(bundle);
        changes.add(bundle);
    }
}
