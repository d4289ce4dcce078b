package quire.broker.scheduling;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Bounds the work that waits for the maintenance thread. Those who wait in vain ask again, so behind a slow disk their
 * requests would pile up for ever. For the same reason it is safe to drop one. Only the engine thread adds to it.
 */
public final class MaintenanceQueue {
    private static final int MAX_WAITING_PER_SOURCE = 4;

    private final Executor thread;
    private final Map<Object, Integer> waiting = new ConcurrentHashMap<>();

    public MaintenanceQueue(Executor thread) {
        this.thread = thread;
    }

    /** Does nothing if that source already has several tasks waiting. */
    public void offer(Object source, Runnable task) {
        offer(source, Runnable::run, task);
    }

    /** The same for a task that must first be let through by the gate. It counts as waiting meanwhile. */
    public void offer(Object source, Executor gate, Runnable task) {
        if (waiting.getOrDefault(source, 0) < MAX_WAITING_PER_SOURCE) {
            waiting.merge(source, 1, Integer::sum);
            gate.execute(() -> thread.execute(() -> {
                waiting.computeIfPresent(source, (_, count) -> count == 1 ? null : count - 1);
                task.run();
            }));
        }
    }
}
