package quire.feature.queues.delivery;

import quire.feature.queues.delivery.Locks.Lock;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;

/** How a delivery can fail, and what that costs its message. */
enum Failure {
    RELEASED,
    EXPIRED,

    /** Its worker's session has broken off. */
    LOST,

    /** Its worker has ended its session properly. That is what idle workers do, but also those whose job throws. */
    CLOSED;

    /**
     * Even under an isolated lease, an idle worker may close just as the reply arrives. That is chance, whereas a job that closes its workers
     * does so each time. So a message gets this many deliveries beyond its limit, for as long as each ends in a close.
     */
    private static final int SPARE_DELIVERIES = 3;

    boolean isSilent() {
        return this != RELEASED;
    }

    static boolean hasSpareAfter(int deliveries, QueueSettings settings) {
        return !settings.isLast(deliveries - SPARE_DELIVERIES);
    }

    /** What becomes of the messages. */
    Range outcomeOf(OffsetMap.Run<Lock> run, QueueSettings settings, long nowMillis) {
        int deliveries = run.value().deliveries();
        boolean mayBeUnread = isSilent() && settings.isLastAfter(deliveries - 1);
        boolean counts = !mayBeUnread || run.value().lease().isIsolated();
        if (counts
                && settings.isLast(deliveries)
                && !(mayBeUnread && this == CLOSED && hasSpareAfter(deliveries, settings))) {
            return new Range(run.from(), run.to(), Fate.EXHAUSTED, deliveries, 0);
        }
        long backoffMillis =
                settings.backoffMillisAfter(deliveries, this == LOST || this == CLOSED, run.from() + 31 * nowMillis);
        long dueMillis =
                backoffMillis == 0 && deliveries < QueueSettings.USUAL_DELIVERIES ? 0 : nowMillis + backoffMillis;
        return new Range(run.from(), run.to(), Fate.AVAILABLE, counts ? deliveries : deliveries - 1, dueMillis);
    }
}
