package quire.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads the CPU time of this process and, where they can be seen, of the brokers. */
final class CpuClock {
    private static final Path MACHINE = Path.of("/proc/stat");
    private static final long NANOS_PER_JIFFY = 10_000_000;

    private final Map<Long, Long> nanosByBroker = new HashMap<>();
    private final boolean brokersAreLocal;

    CpuClock(List<Long> brokerPids, Collection<InetSocketAddress> nodes) {
        brokerPids.forEach(pid -> nanosByBroker.put(pid, 0L));
        brokersAreLocal = Files.isReadable(MACHINE)
                && nodes.stream()
                        .allMatch(node ->
                                !node.isUnresolved() && node.getAddress().isLoopbackAddress());
    }

    boolean seesBrokers() {
        return !nanosByBroker.isEmpty() || brokersAreLocal;
    }

    long ownNanos() {
        return nanosOf(ProcessHandle.current()).orElse(0L);
    }

    long brokerNanos() {
        if (nanosByBroker.isEmpty()) {
            return brokersAreLocal ? machineNanos() - ownNanos() : 0;
        }
        // A broker that has been killed keeps its last reading.
        nanosByBroker.replaceAll(
                (pid, last) -> ProcessHandle.of(pid).flatMap(CpuClock::nanosOf).orElse(last));
        return nanosByBroker.values().stream().mapToLong(nanos -> nanos).sum();
    }

    private static Optional<Long> nanosOf(ProcessHandle process) {
        return process.info().totalCpuDuration().map(Duration::toNanos);
    }

    private static long machineNanos() {
        try (var lines = Files.lines(MACHINE)) {
            // cpu user nice system idle iowait irq softirq
            String[] jiffies = lines.findFirst().orElseThrow().split(" +", -1);
            return IntStream.of(1, 2, 3, 6, 7)
                            .mapToLong(column -> Long.parseLong(jiffies[column]))
                            .sum()
                    * NANOS_PER_JIFFY;
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }
}
