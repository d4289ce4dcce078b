package quire.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.WatchedFuture;
import quire.model.codec.NewerFormatException;

/**
 * Halts the node at the first failure that it can't safely go on from. A state machine that has thrown may be in any
 * state, whereas a restart is always safe, so nothing more is run.
 */
final class FatalErrorHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FatalErrorHandler.class);

    private final CompletableFuture<String> reason = new WatchedFuture<>();
    private volatile boolean stopped;

    void halt(String why) {
        reason.complete(why);
    }

    /** Runs nothing more, without that being a failure. */
    void stop() {
        stopped = true;
    }

    boolean hasHalted() {
        return reason.isDone();
    }

    String await() {
        return reason.join();
    }

    void run(Runnable task) {
        if (stopped || hasHalted()) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            onFailure(e);
        }
    }

    void onFailure(Throwable failure) {
        if (failure instanceof NewerFormatException) {
            halt(String.valueOf(failure.getMessage()));
        } else if (stopped) {
            LOG.debug("A task was cut short by the node's stop", failure);
        } else {
            LOG.error("Unexpected failure on thread {}", Thread.currentThread().getName(), failure);
            halt("stopping after an internal error (" + failure + "); it is safe to start the node again");
        }
    }

    Executor guard(Executor executor) {
        return task -> executor.execute(() -> run(task));
    }
}
