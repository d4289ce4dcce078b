package quire.kafka.quota;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A semaphore whose waiters hold no thread. Any thread may call it. */
public final class Permits {
    private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>(0);
    private int free;

    Permits(int count) {
        free = count;
    }

    /** It may complete on the thread of whoever releases one. */
    public synchronized CompletableFuture<Void> acquire() {
        if (free > 0) {
            free--;
            return CompletableFuture.completedFuture(null);
        }
        var turn = new CompletableFuture<Void>();
        waiting.add(turn);
        return turn;
    }

    public void release() {
        CompletableFuture<Void> next;
        synchronized (this) {
            next = waiting.poll();
            if (next == null) {
                free++;
                return;
            }
        }
        next.complete(null);
    }
}
