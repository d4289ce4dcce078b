package quire.http.admin;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;

/** The steps of a command that is repeated until it has finished. One may outlast its HTTP connection, and the next request then waits for it. */
final class LongSteps {
    private final Duration patience;
    private @Nullable CompletableFuture<Boolean> running;

    LongSteps(Duration patience) {
        this.patience = patience;
    }

    /** Returns whether the command has finished. A step's failure comes in a {@code CompletionException}. */
    synchronized boolean goOn(Supplier<Boolean> step) {
        CompletableFuture<Boolean> current =
                running != null ? running : WatchedFuture.supplyAsync(step, Thread::startVirtualThread);
        boolean hasEnded = current.handle((_, _) -> true)
                .completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        running = hasEnded ? null : current;
        return hasEnded && current.join();
    }
}
