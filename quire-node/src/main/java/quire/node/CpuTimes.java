package quire.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** How long a thread has run, and waited for a core, since it began. No clock can tell that wait from sleep, but Linux counts it. */
record CpuTimes(long ranNanos, long waitedNanos) {
    private static final Path OF_THIS_THREAD = Path.of("/proc/thread-self/schedstat");

    /** Empty where the system keeps no such count. */
    static Optional<CpuTimes> ofThisThread() {
        try {
            String[] totals = Files.readString(OF_THIS_THREAD).split(" ", 3);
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
