package quire.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/** How long a thread has run, and waited for a core, since it began. No clock can tell that wait from sleep, but Linux counts it. */
record CpuTimes(long ranNanos, long waitedNanos) {
    private static final Path OF_THIS_THREAD = Path.of("/proc/thread-self/schedstat");

    /** Empty where the system keeps no such count. */
    static Optional<CpuTimes> ofThisThread() {
        return read(OF_THIS_THREAD);
    }

    /** Both times together, of an executor's one thread, for any other thread to ask. 0 where the system keeps no such count. */
    static LongSupplier busyNanosOf(Executor thread) {
        var file = new AtomicReference<Path>();
        thread.execute(() -> {
            try {
                file.set(OF_THIS_THREAD.toRealPath());
            } catch (IOException noCount) {
                // It stays unknown.
            }
        });
        return () -> Optional.ofNullable(file.get())
                .flatMap(CpuTimes::read)
                .map(times -> times.ranNanos + times.waitedNanos)
                .orElse(0L);
    }

    private static Optional<CpuTimes> read(Path file) {
        try {
            String[] totals = Files.readString(file).split(" ", 3);
            return Optional.of(new CpuTimes(Long.parseLong(totals[0]), Long.parseLong(totals[1])))
                    .filter(times -> times.ranNanos > 0);
        } catch (IOException noCount) {
            return Optional.empty();
        }
    }

    CpuTimes since(CpuTimes earlier) {
        return new CpuTimes(ranNanos - earlier.ranNanos, waitedNanos - earlier.waitedNanos);
    }
}
