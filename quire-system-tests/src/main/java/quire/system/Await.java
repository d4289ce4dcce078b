package quire.system;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waiting for something outside this process. */
public final class Await {
    private Await() {}

    /** Polls until the condition holds. An exception counts as "not yet", and is the cause if time runs out. */
    public static void until(String what, Duration limit, Callable<Boolean> condition) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (true) {
            Exception failure = null;
            try {
                if (condition.call()) {
                    return;
                }
            } catch (Exception e) {
                failure = e;
            }
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("waited " + limit.toSeconds() + " s in vain until " + what, failure);
            }
            sleep(Duration.ofMillis(100));
        }
    }

    public static void sleep(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }
}
