package quire.feature.queues.delivery;

import java.util.List;
import quire.feature.queues.delivery.Locks.Lock;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;

/**
 * The last deliveries whose locks have run out, and whose workers have said nothing since. A worker that then closes properly had most
 * likely stopped polling, so its messages needn't wait for a redrive. To forget one only leaves it parked.
 */
final class LapsedLocks {
    private final OffsetMap<Lock> lapsed = new OffsetMap<>();

    void add(OffsetMap.Run<Lock> run, QueueSettings settings) {
        if (Failure.hasSpareAfter(run.value().deliveries(), settings) && lapsed.count() < Deliveries.MAX_UNFINISHED) {
            lapsed.add(run.from(), run.to(), run.value());
        }
    }

    /** In order. */
    List<Range> removeAllOf(Object worker) {
        return lapsed.isEmpty()
                ? List.of()
                : lapsed.removeIf(lock -> lock.lease().isHeldBy(worker)).stream()
                        .map(run -> new Range(
                                run.from(),
                                run.to(),
                                Fate.EXHAUSTED,
                                run.value().deliveries(),
                                0))
                        .toList();
    }
}
