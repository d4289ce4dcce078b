package quire.feature.queues.delivery;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import quire.feature.queues.state.Bundle;
import quire.feature.queues.state.Consignment;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;

/** The messages that await their dead letters. While those can't be written, all but a few wait in bundles. */
public final class DyingMessages {
    private record Death(Fate fate, int deliveries) {}

    final BundleLine line;

    private final OffsetMap<Death> loose = new OffsetMap<>();
    private final PendingChanges changes;

    DyingMessages(PendingChanges changes) {
        this.changes = changes;
        this.line = new BundleLine(changes, Bundle::of);
    }

    public long count() {
        return loose.count() + line.bundles.count();
    }

    public long firstLooseOffset() {
        return loose.firstOffsetOr(Long.MAX_VALUE);
    }

    public long firstOffset() {
        return Math.min(firstLooseOffset(), line.bundles.firstOffset());
    }

    void add(Range range) {
        loose.add(range.from(), range.to(), new Death(range.fate(), range.deliveries()));
    }

    /** Outside the bundles. */
    List<Range> remove(long from, long to) {
        return loose.remove(from, to).stream().map(DyingMessages::rangeOf).toList();
    }

    /** The same, but it leaves those that were rejected. */
    List<Range> removeExhausted(Range range) {
        List<Range> removed = remove(range.from(), range.to());
        removed.stream().filter(part -> part.fate() != Fate.EXHAUSTED).forEach(this::add);
        return removed.stream().filter(part -> part.fate() == Fate.EXHAUSTED).toList();
    }

    private static Range rangeOf(OffsetMap.Run<Death> run) {
        return new Range(run.from(), run.to(), run.value().fate(), run.value().deliveries(), 0);
    }

    /** The first part of a range, from an offset on, that has been neither buried nor bundled. */
    public Optional<Range> stillLoose(Range range, long fromOffset) {
        return Optional.ofNullable(loose.firstWithin(Math.max(range.from(), fromOffset), range.to()))
                .map(DyingMessages::rangeOf);
    }

    /** Finishes them, and returns how many. */
    public long bury(long from, long to, Fate fate) {
        List<Range> buried = remove(from, to);
        buried.forEach(range -> changes.add(Range.finished(range.from(), range.to(), fate)));
        return Range.countOf(buried);
    }

    /** The next update saves it. */
    public void record(Consignment consignment) {
        changes.add(consignment);
    }

    /**
     * Only while none is being buried, since its letter would be written twice. The first few stay, to be tried again.
     *
     * @param fromOffset so do all before this
     */
    public void bundleIfMany(boolean isShortOfRoom, long fromOffset) {
        if (loose.count() - BundleLine.STEP < line.threshold(isShortOfRoom)) {
            return;
        }
        long kept = 0;
        for (OffsetMap.Run<Death> run : loose.runs()) {
            kept += run.count();
            if (kept >= BundleLine.STEP) {
                long from = Math.max(fromOffset, run.to() - (kept - BundleLine.STEP));
                line.addAll(remove(from, Long.MAX_VALUE), _ -> 0);
                return;
            }
        }
    }

    /** Takes the oldest out of their bundle, if few are loose or only younger ones: as many as there is room for, or else a few. */
    public void refill(long room) {
        line.bundles.all().stream()
                .min(Comparator.comparingLong(Bundle::from))
                .filter(oldest -> loose.count() < BundleLine.STEP || oldest.from() < firstLooseOffset())
                .ifPresent(oldest ->
                        line.takeFrom(oldest, Math.max(BundleLine.STEP, room)).forEach(this::add));
    }
}
