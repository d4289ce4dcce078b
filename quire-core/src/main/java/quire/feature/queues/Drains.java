package quire.feature.queues;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import quire.model.WatchedFuture;

/**
 * Stops new deliveries before a partition moves or its journal is handed over, and waits for the locks that are out. Locks don't
 * travel, and the Java client drops its acknowledgements when a leader changes, so otherwise those messages would be done twice.
 */
final class Drains {
    /** In place of a piece's id. */
    static final long WHOLE_JOURNAL = -1;

    /** A second for the job, half of one for a fetch that the acknowledgement waits behind, and some slack. */
    private static final long PATIENCE_MILLIS = 1900;

    /** How long deliveries then wait for a change that may never come. */
    private static final long LINGER_MILLIS = 1500;

    private static final class Drain {
        final CompletableFuture<Void> done = new WatchedFuture<>();
        long untilMillis;
    }

    private final LongFunction<List<ActiveQueue>> queuesOf;
    private final Map<Long, Drain> underWay = new LinkedHashMap<>();

    Drains(LongFunction<List<ActiveQueue>> queuesOf) {
        this.queuesOf = queuesOf;
    }

    /** Asking again prolongs nothing, so a move that is always refused can't stop a queue for good. */
    CompletableFuture<Void> begin(long pieceId, long nowMillis) {
        if (underWay.get(pieceId) instanceof Drain known) {
            return known.done;
        }
        if (queuesOf.apply(pieceId).isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        Drain drain = new Drain();
        drain.untilMillis = nowMillis + PATIENCE_MILLIS;
        underWay.put(pieceId, drain);
        review(pieceId, drain, nowMillis);
        return drain.done;
    }

    boolean holds(long pieceId) {
        return !underWay.isEmpty() && (underWay.containsKey(pieceId) || underWay.containsKey(WHOLE_JOURNAL));
    }

    void tick(long nowMillis) {
        if (!underWay.isEmpty()) {
            new LinkedHashMap<>(underWay).forEach((pieceId, drain) -> review(pieceId, drain, nowMillis));
        }
    }

    private void review(long pieceId, Drain drain, long nowMillis) {
        boolean isOverdue = nowMillis >= drain.untilMillis;
        if (drain.done.isDone()) {
            if (isOverdue) {
                underWay.remove(pieceId);
                queuesOf.apply(pieceId).forEach(ActiveQueue::stir);
            }
        } else if (isOverdue || queuesOf.apply(pieceId).stream().allMatch(ActiveQueue::isDrained)) {
            drain.untilMillis = nowMillis + LINGER_MILLIS;
            drain.done.complete(null);
        }
    }
}
