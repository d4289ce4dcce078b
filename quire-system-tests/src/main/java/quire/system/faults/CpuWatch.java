package quire.system.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import quire.system.NodeProcess;
import quire.system.TestCluster;
import quire.system.history.Event.CpuWait;
import quire.system.history.History;

/** Records each second how long the nodes' threads have waited for a CPU, as Linux counts it. Elsewhere it records nothing. */
final class CpuWatch implements AutoCloseable {
    private record Nanos(long ran, long waited) {}

    private final TestCluster cluster;
    private final History history;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cpu-watch").daemon().factory());
    private Map<Path, Nanos> before = Map.of();
    private long since;

    CpuWatch(TestCluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        var _ = timer.scheduleWithFixedDelay(this::sample, 0, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.close();
    }

    private void sample() {
        Map<Path, Nanos> threads = new HashMap<>();
        cluster.nodes().stream().filter(NodeProcess::isRunning).forEach(node -> readThreads(node, threads));
        long now = history.now();
        long ran = 0;
        long waited = 0;
        long longest = 0;
        for (var thread : threads.entrySet()) {
            Nanos earlier = before.getOrDefault(thread.getKey(), thread.getValue());
            long wait = thread.getValue().waited() - earlier.waited();
            ran += thread.getValue().ran() - earlier.ran();
            waited += wait;
            longest = Math.max(longest, wait);
        }
        if (ran > 0) {
            history.add(new CpuWait(since, now, ran / 1000, waited / 1000, longest / 1000));
        }
        before = threads;
        since = now;
    }

    private static void readThreads(NodeProcess node, Map<Path, Nanos> into) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.pid() + "/task"))) {
            threads.forEach(thread -> read(thread, into));
        } catch (IOException | UncheckedIOException gone) {
            // The node has just ended.
        }
    }

    private static void read(Path thread, Map<Path, Nanos> into) {
        try {
            String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", 3);
            into.put(thread, new Nanos(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
        } catch (IOException gone) {
            // The thread has just ended.
        }
    }
}
