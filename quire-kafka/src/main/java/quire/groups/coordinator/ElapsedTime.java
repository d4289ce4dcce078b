package quire.groups.coordinator;

import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.Time;

/** What the library gets in place of the wall clock, which can be wrong, can jump, and differs between nodes. */
record ElapsedTime(LongSupplier elapsedMillis) implements Time {
    /** For durations that are measured within this process. */
    static ElapsedTime ofProcess() {
        long startNanos = System.nanoTime();
        return new ElapsedTime(() -> (System.nanoTime() - startNanos) / 1_000_000);
    }

    @Override
    public long milliseconds() {
        return elapsedMillis.getAsLong();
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
