package quire.cli;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for something outside this process. */
final class Poll {
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long LONGEST_PAUSE_MILLIS = 200;

    private Poll() {}

    /** Asks at least once. False if the time ran out. */
    static boolean until(Duration timeout, BooleanSupplier condition) {
        long start = System.nanoTime();
        for (long pause = FIRST_PAUSE_MILLIS;
                !condition.getAsBoolean();
                pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
            if (Duration.ofNanos(System.nanoTime() - start).compareTo(timeout) >= 0) {
                return false;
            }
            try {
                Thread.sleep(pause);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CommandFailure("interrupted");
            }
        }
        return true;
    }
}
