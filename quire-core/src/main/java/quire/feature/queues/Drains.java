package quire.feature.queues;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import quire.model.WatchedFuture;

/**
 * Stops new deliveries before a partition or its journal goes to another node, and waits for the locks that are out. Locks can't go
 * along, since the Java client drops its acknowledgements when a leader changes. So if they outlast the wait, a change that is only
 * for balance is declined. Once the change has been agreed to, deliveries wait until it has come, or has been taken back.
 */
final class Drains {
    /** In place of a piece's id. */
    static final long WHOLE_JOURNAL = -1;

    /** A second for the job, half of one for a fetch that the acknowledgement waits behind, and some slack. */
    private static final long PATIENCE_MILLIS = 1900;

    /** How long a change then has, before the leader tries to take it back. */
    private static final long LINGER_MILLIS = 1500;

    /** After declining, it stops no deliveries for balance for so long, however often a controller asks. */
    private static final long REST_MILLIS = 60_000;

    private static final class Drain {
        final CompletableFuture<Boolean> isDrained = new WatchedFuture<>();
        boolean isOptional = true;
        boolean isProlonged;
        long untilMillis;
    }

    private final LongPredicate isQuiet;
    private final LongPredicate tryTakeBack;
    private final LongConsumer resume;
    private final Map<Long, Drain> underWay = new LinkedHashMap<>();
    private final Map<Long, Long> restsUntilMillis = new HashMap<>(0);

    /** @param tryTakeBack is asked at each tick, until it gives true, whether deliveries may go on though the change hasn't come */
    Drains(LongPredicate isQuiet, LongPredicate tryTakeBack, LongConsumer resume) {
        this.isQuiet = isQuiet;
        this.tryTakeBack = tryTakeBack;
        this.resume = resume;
    }

    /** For a change that goes ahead whatever locks are left. */
    CompletableFuture<Boolean> force(long pieceId, long nowMillis) {
        Drain drain = begin(pieceId, nowMillis);
        drain.isOptional = false;
        if (pieceId == WHOLE_JOURNAL && drain.isDrained.isDone()) {
            // On slow disks a handover takes several tries, and a new epoch would only begin them again.
            drain.untilMillis = nowMillis + LINGER_MILLIS;
        }
        return drain.isDrained.thenApply(_ -> true);
    }

    /** Gives true if no lock is out, and none will be until the change has come or has been taken back. */
    CompletableFuture<Boolean> attempt(long pieceId, long nowMillis) {
        if (underWay.get(pieceId) instanceof Drain known && known.isDrained.isDone()) {
            // Only once, so that a change which the controller always refuses can't stop a queue for good.
            if (known.isProlonged || !known.isDrained.join()) {
                return WatchedFuture.completedFuture(false);
            }
            known.isProlonged = true;
            known.untilMillis = nowMillis + LINGER_MILLIS;
        }
        return restsUntilMillis.containsKey(pieceId) && !isQuiet.test(pieceId)
                ? WatchedFuture.completedFuture(false)
                : begin(pieceId, nowMillis).isDrained;
    }

    private Drain begin(long pieceId, long nowMillis) {
        if (underWay.get(pieceId) instanceof Drain known) {
            return known;
        }
        Drain drain = new Drain();
        drain.untilMillis = nowMillis + PATIENCE_MILLIS;
        underWay.put(pieceId, drain);
        review(pieceId, drain, nowMillis);
        return drain;
    }

    boolean holds(long pieceId) {
        return !underWay.isEmpty() && (underWay.containsKey(pieceId) || underWay.containsKey(WHOLE_JOURNAL));
    }

    /** Deliveries go on where a change was agreed to that can no longer come. */
    void endIfDrained(LongPredicate isOff) {
        new LinkedHashMap<>(underWay).forEach((pieceId, drain) -> {
            if (drain.isDrained.isDone() && isOff.test(pieceId)) {
                end(pieceId);
            }
        });
    }

    void tick(long nowMillis) {
        if (!restsUntilMillis.isEmpty()) {
            restsUntilMillis.values().removeIf(until -> until <= nowMillis);
        }
        if (!underWay.isEmpty()) {
            new LinkedHashMap<>(underWay).forEach((pieceId, drain) -> review(pieceId, drain, nowMillis));
        }
    }

    private void review(long pieceId, Drain drain, long nowMillis) {
        boolean isOverdue = nowMillis >= drain.untilMillis;
        if (drain.isDrained.isDone()) {
            if (isOverdue && tryTakeBack.test(pieceId)) {
                end(pieceId);
            }
            return;
        }
        boolean isDrained = isQuiet.test(pieceId);
        if (isDrained || isOverdue) {
            drain.untilMillis = nowMillis + LINGER_MILLIS;
            if (!isDrained && drain.isOptional) {
                restsUntilMillis.put(pieceId, nowMillis + REST_MILLIS);
                end(pieceId);
            }
            drain.isDrained.complete(isDrained);
        }
    }

    private void end(long pieceId) {
        underWay.remove(pieceId);
        resume.accept(pieceId);
    }
}
