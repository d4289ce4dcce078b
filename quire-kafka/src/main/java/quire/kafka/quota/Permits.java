package quire.kafka.quota;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import quire.model.WatchedFuture;

/** A fair semaphore whose waiters hold no thread. Any thread may call it. */
public final class Permits {
    private record Waiter(int count, CompletableFuture<Void> turn) {}

    private final Queue<Waiter> waiting = new ArrayDeque<>(0);
    private int free;

    Permits(int count) {
        free = count;
    }

    /** It may complete on the thread of whoever releases some. */
    public synchronized CompletableFuture<Void> acquire(int count) {
        if (waiting.isEmpty() && free >= count) {
            free -= count;
            return WatchedFuture.completedFuture(null);
        }
        var waiter = new Waiter(count, new WatchedFuture<>());
        waiting.add(waiter);
        return waiter.turn;
    }

    public void release(int count) {
        List<Waiter> served = new ArrayList<>(1);
        synchronized (this) {
            free += count;
            while (waiting.peek() instanceof Waiter next && next.count <= free) {
                free -= next.count;
                served.add(waiting.remove());
            }
        }
        served.forEach(waiter -> waiter.turn.complete(null));
    }
}
