package quire.feature.queues.state;

import java.util.BitSet;

/** Says which offsets a row has yet to finish. It opens bundles for a stretch of offsets at a time, so it is quickest if they are asked in order. */
public final class UnfinishedOffsets {
    private static final int OPENED_OFFSETS = 1 << 18;

    private final QueueRow row;
    private final OffsetMap<Boolean> loose = new OffsetMap<>();
    private final BitSet bundled = new BitSet(0);
    private long openedFrom = -OPENED_OFFSETS;

    public UnfinishedOffsets(QueueRow row) {
        this.row = row;
        row.unfinished().forEach(range -> loose.add(range.from(), range.to(), true));
        row.delays().stretches().forEach(stretch -> loose.add(stretch.from(), stretch.to(), true));
        loose.add(row.nextOffset(), Long.MAX_VALUE, true);
    }

    public long first() {
        return row.bundles().stream().mapToLong(Bundle::from).reduce(loose.firstOffsetOr(row.nextOffset()), Math::min);
    }

    /** Any thread may call it. */
    public boolean contains(long offset) {
        return loose.firstWithin(offset, offset + 1) != null || (!row.bundles().isEmpty() && isBundled(offset));
    }

    private synchronized boolean isBundled(long offset) {
        if (offset >= row.nextOffset()) {
            return false;
        }
        if (offset < openedFrom || offset >= openedFrom + OPENED_OFFSETS) {
            open(offset, offset + OPENED_OFFSETS);
        }
        return bundled.get((int) (offset - openedFrom));
    }

    private void open(long from, long to) {
        openedFrom = from;
        bundled.clear();
        row.bundles().stream()
                .filter(bundle -> bundle.from() < to && from < bundle.to())
                .flatMap(bundle -> bundle.ranges().stream())
                .forEach(range -> bundled.set(
                        Math.clamp(range.from() - from, 0, OPENED_OFFSETS),
                        Math.clamp(range.to() - from, 0, OPENED_OFFSETS)));
    }
}
