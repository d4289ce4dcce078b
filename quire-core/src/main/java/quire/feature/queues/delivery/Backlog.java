package quire.feature.queues.delivery;

import java.util.ArrayList;
import java.util.List;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;

/** Unfinished messages that no worker has: those that are ready, and those that wait for their time. */
final class Backlog {
    record Wait(int deliveries, long dueMillis) {}

    /** With the deliveries that they have had. */
    final OffsetMap<Integer> ready = new OffsetMap<>();

    final OffsetMap<Wait> waiting = new OffsetMap<>();

    /** No wait ends before this time. */
    private long dueMillis = Deliveries.NEVER;

    long count() {
        return ready.count() + waiting.count();
    }

    long dueMillis() {
        return dueMillis;
    }

    long firstOffset() {
        return Math.min(ready.firstOffsetOr(Long.MAX_VALUE), waiting.firstOffsetOr(Long.MAX_VALUE));
    }

    long firstReadyOffset() {
        return ready.firstOffsetOr(Long.MAX_VALUE);
    }

    void add(Range range, long nowMillis) {
        if (range.dueMillis() > nowMillis) {
            waiting.add(range.from(), range.to(), new Wait(range.deliveries(), range.dueMillis()));
            dueMillis = Math.min(dueMillis, range.dueMillis());
        } else {
            ready.add(range.from(), range.to(), range.deliveries());
        }
    }

    void remove(long from, long to) {
        ready.remove(from, to);
        waiting.remove(from, to);
    }

    List<Range> removeReady(long nowMillis) {
        return ready.remove(0, Long.MAX_VALUE).stream()
                .map(run -> new Range(run.from(), run.to(), Fate.AVAILABLE, run.value(), nowMillis))
                .toList();
    }

    List<Range> removeAll(long nowMillis) {
        List<Range> all = new ArrayList<>(removeReady(nowMillis));
        waiting.remove(0, Long.MAX_VALUE)
                .forEach(run -> all.add(new Range(
                        run.from(),
                        run.to(),
                        Fate.AVAILABLE,
                        run.value().deliveries(),
                        run.value().dueMillis())));
        return all;
    }

    void advanceTo(long nowMillis) {
        if (dueMillis <= nowMillis) {
            waiting.removeIf(wait -> wait.dueMillis() <= nowMillis)
                    .forEach(run -> ready.add(run.from(), run.to(), run.value().deliveries()));
            dueMillis = waiting.runs().stream()
                    .mapToLong(run -> run.value().dueMillis())
                    .min()
                    .orElse(Deliveries.NEVER);
        }
    }
}
