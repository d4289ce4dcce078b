package quire.model;

import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;

/** A bug that a callback has met. Its thread goes on, but the thread's handler of uncaught exceptions is told. */
public final class UnexpectedFailure extends RuntimeException {
    private UnexpectedFailure(Throwable cause) {
        super(cause.toString(), cause, false, false);
    }

    public static void reportIfBug(Throwable thrown) {
        if (isBug(thrown)) {
            report(thrown);
        }
    }

    /** For a place where no failure is foreseen. */
    public static void report(Throwable thrown) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, new UnexpectedFailure(thrown));
    }

    /** What is foreseen has a type of its own, such as {@link StepFailedException}. Most of the JDK's mean a mistake. */
    private static boolean isBug(Throwable thrown) {
        return switch (thrown) {
            case CompletionException _, CancellationException _, RejectedExecutionException _, UncheckedIOException _ ->
                false;
            default -> thrown instanceof Error || thrown.getClass().getName().startsWith("java.");
        };
    }
}
