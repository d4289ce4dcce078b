package quire.feature.tiering.write;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import quire.model.WatchedFuture;

/** Bounds how many tasks of one sort a node runs at once, and so the memory that they hold. Journals get their turns in order. */
public final class Slots {
    private final Executor engine;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int free;

    public Slots(int count, Executor engine) {
        this.free = count;
        this.engine = engine;
    }

    /** The task begins, and the result completes, on the engine thread. */
    public <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> task) {
        var turn = new WatchedFuture<Void>();
        if (free > 0) {
            free--;
            turn.complete(null);
        } else {
            waiting.add(turn);
        }
        return turn.thenComposeAsync(_ -> task.get(), engine).whenCompleteAsync((_, _) -> release(), engine);
    }

    private void release() {
        if (waiting.isEmpty()) {
            free++;
        } else {
            waiting.remove().complete(null);
        }
    }
}
