package quire.feature.queues.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quire.feature.queues.state.Bundle;
import quire.feature.queues.state.Consignment;
import quire.feature.queues.state.Delays;
import quire.feature.queues.state.Handout;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueRow;
import quire.feature.queues.state.Range;

/** What a queue's leader has changed since it last appended an update. */
final class PendingChanges {
    private final String group;
    private final long generation;
    private final Map<Long, Bundle> bundles = new TreeMap<>();
    private List<Range> ranges = new ArrayList<>();
    private final List<Handout> handouts = new ArrayList<>(0);
    private List<Consignment> consignment = List.of();
    private long lastBundleNumber;
    private boolean hasChanged;

    PendingChanges(QueueRow row) {
        this.group = row.group();
        this.generation = row.generation();
        this.lastBundleNumber =
                row.bundles().isEmpty() ? 0 : row.bundles().getLast().number();
    }

    long nextBundleNumber() {
        return ++lastBundleNumber;
    }

    /** One that continues the last is joined to it. */
    void add(Range range) {
        if (!ranges.isEmpty()
                && range.between(ranges.getLast().from(), range.from()).equals(ranges.getLast())) {
            ranges.add(range.between(ranges.removeLast().from(), range.to()));
        } else {
            ranges.add(range);
        }
        hasChanged = true;
    }

    void add(Bundle bundle) {
        bundles.put(bundle.number(), bundle);
        hasChanged = true;
    }

    void add(Handout handout) {
        handouts.add(handout);
        hasChanged = true;
    }

    void add(Consignment latest) {
        consignment = List.of(latest);
        hasChanged = true;
    }

    void noteNewDelays() {
        hasChanged = true;
    }

    boolean hasChanged() {
        return hasChanged;
    }

    QueueEntry.UpdateQueue take(long pieceId, long nextOffset, Delays delays) {
        var update = new QueueEntry.UpdateQueue(
                pieceId,
                group,
                generation,
                nextOffset,
                ranges,
                delays,
                List.copyOf(bundles.values()),
                List.copyOf(handouts),
                consignment);
        ranges = new ArrayList<>();
        bundles.clear();
        handouts.clear();
        consignment = List.of();
        hasChanged = false;
        return update;
    }
}
