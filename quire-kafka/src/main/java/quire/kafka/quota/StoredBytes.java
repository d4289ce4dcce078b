package quire.kafka.quota;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * How much one tenant stores on this node. It is counted once a second at most, and only while the tenant writes.
 * Between counts, whatever was let in is assumed to have been stored.
 */
final class StoredBytes {
    private static final long RECOUNT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Counting more would hold up the event loop's other clients. */
    private static final int PARTITIONS_COUNTED_IN_PLACE = 256;

    record Count(long bytes, int partitions) {}

    private final Supplier<Count> counter;
    private final Executor background;
    private final LongSupplier nanoClock;
    private Count last = new Count(0, 0);
    private long admittedSince;
    private long countedNanos;
    private boolean counting;

    StoredBytes(Supplier<Count> counter, Executor background, LongSupplier nanoClock) {
        this.counter = counter;
        this.background = background;
        this.nanoClock = nanoClock;
        countedNanos = nanoClock.getAsLong() - RECOUNT_NANOS;
    }

    synchronized boolean tryAdd(int bytes, long limit) {
        if (!counting && nanoClock.getAsLong() - countedNanos >= RECOUNT_NANOS) {
            counting = true;
            long covered = admittedSince;
            Executor where = last.partitions() <= PARTITIONS_COUNTED_IN_PLACE ? Runnable::run : background;
            where.execute(() -> counted(counter.get(), covered));
        }
        boolean fits = last.bytes() + admittedSince + bytes <= limit;
        admittedSince += fits ? bytes : 0;
        return fits;
    }

    private synchronized void counted(Count count, long covered) {
        last = count;
        admittedSince -= covered;
        countedNanos = nanoClock.getAsLong();
        counting = false;
    }
}
