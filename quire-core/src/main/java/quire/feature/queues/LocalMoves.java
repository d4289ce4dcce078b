package quire.feature.queues;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quire.feature.queues.state.QueueState;
import quire.model.Ticks;
import quire.model.metadata.Route;

/**
 * Carries workers and their locks along when a partition moves between two journals that this node leads. What they say meanwhile waits.
 * It gives up unless the node leads both journals throughout, since another leader may have lent the same messages.
 */
final class LocalMoves {
    /** Well within the time for which a client waits for its acknowledgements to be answered. */
    private static final int PATIENCE_TICKS = 10 * Ticks.PER_SECOND;

    private static final class Transit {
        final Route route;
        final LedQueues source;
        final LedQueues target;
        final List<ActiveQueue> queues;
        final List<Runnable> deferred = new ArrayList<>(0);
        boolean isSealed;
        int ticks;

        Transit(Route route, LedQueues source, LedQueues target, List<ActiveQueue> queues) {
            this.route = route;
            this.source = source;
            this.target = target;
            this.queues = queues;
        }
    }

    private final Map<Long, Transit> byPartition = new LinkedHashMap<>();

    /** @param queues all their changes, and their locks, must be in the source's log */
    void begin(Route route, LedQueues source, LedQueues target, List<ActiveQueue> queues) {
        queues.forEach(ActiveQueue::suspend);
        if (byPartition.put(route.partitionId(), new Transit(route, source, target, queues))
                instanceof Transit overtaken) {
            abandon(overtaken);
        }
    }

    /** Runs it now, unless the partition's queues are between journals. The front end's request memory bounds how many wait. */
    void whenSettled(long partitionId, Runnable action) {
        if (!byPartition.isEmpty() && byPartition.get(partitionId) instanceof Transit transit) {
            transit.deferred.add(action);
        } else {
            action.run();
        }
    }

    boolean involves(LedQueues led) {
        return byPartition.values().stream().anyMatch(transit -> transit.source == led || transit.target == led);
    }

    void onSealed(LedQueues source, long partitionId) {
        if (byPartition.get(partitionId) instanceof Transit transit && transit.source == source) {
            transit.isSealed = true;
        }
    }

    void onContinued(LedQueues target, Route route) {
        if (!(byPartition.remove(route.partitionId()) instanceof Transit transit)) {
            return;
        }
        if (!transit.isSealed || transit.target != target || !transit.route.equals(route)) {
            abandon(transit);
            return;
        }
        List<ActiveQueue> successors = new ArrayList<>();
        for (ActiveQueue queue : transit.queues) {
            if (target.committed().find(route.pieceId(), queue.group) instanceof QueueState state
                    && state.generation() == queue.committed.generation()) {
                successors.add(target.activate(route, state));
                successors.getLast().takeOver(queue);
            } else {
                queue.refuseClaims();
            }
        }
        transit.deferred.forEach(Runnable::run);
        successors.forEach(ActiveQueue::dismissAbsentWorkers);
    }

    void onLeadershipEnded(LedQueues led) {
        List.copyOf(byPartition.values()).stream()
                .filter(transit -> transit.target == led || (transit.source == led && !transit.isSealed))
                .forEach(this::abandon);
    }

    void tick() {
        for (Transit transit : List.copyOf(byPartition.values())) {
            if (++transit.ticks > PATIENCE_TICKS) {
                abandon(transit);
            }
        }
    }

    /** The messages stay hidden until their locks would have ended. */
    private void abandon(Transit transit) {
        byPartition.remove(transit.route.partitionId(), transit);
        transit.queues.forEach(ActiveQueue::refuseClaims);
        transit.deferred.forEach(Runnable::run);
    }
}
