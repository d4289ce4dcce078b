package quire.groups;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.Time;

/** What the library gets in place of the wall clock, which can be wrong, can jump, and differs between nodes. */
record ElapsedTime(LongSupplier elapsedMillis) implements Time {
    /** The library writes 0 for "never" and takes that to be long ago, but a journal's time begins at 0. */
    private static final long ORIGIN_MILLIS = Duration.ofDays(3650).toMillis();

    /** For durations that are measured within this process. */
    static ElapsedTime ofProcess() {
        long startNanos = System.nanoTime();
        return new ElapsedTime(() -> (System.nanoTime() - startNanos) / 1_000_000);
    }

    @Override
    public long milliseconds() {
        return ORIGIN_MILLIS + elapsedMillis.getAsLong();
    }

    @Override
    public long nanoseconds() {
        return System.nanoTime();
    }

    @Override
    public void sleep(long millis) {
        Time.SYSTEM.sleep(millis);
    }
}
