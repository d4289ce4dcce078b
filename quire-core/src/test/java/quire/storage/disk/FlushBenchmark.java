package quire.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.management.OperatingSystemMXBean;
import com.sun.nio.file.ExtendedOpenOption;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Compares ways to append and flush, with thirty nodes sharing one real disk, each flushing as fast as it can.
 * Arguments: a scratch directory, then the KiB that a node writes in a round, once for each size to try.
 */
public final class FlushBenchmark {
    private static final int NODES = 30;
    private static final int JOURNALS = 30;
    private static final int PAGE_BYTES = 4096;
    private static final int PAD_BYTES = 1 << 20;
    private static final int REUSED_BYTES = 16 << 20;
    private static final long RUN_NANOS = 2_000_000_000L;
    private static final ByteBuffer BYTES =
            ByteBuffer.allocateDirect(2 * PAD_BYTES).alignedSlice(PAGE_BYTES);

    private enum Way {
        /** A growing file for each journal, all flushed in parallel. The rest have one file for each node. */
        FILE_PER_JOURNAL,
        GROWING,
        /** Zeros are written a MiB ahead, so that most flushes overwrite. */
        PADDED,
        REUSED,
        DIRECT_GROWING,
        DIRECT_PADDED,
        DIRECT_REUSED;

        boolean is(String trait) {
            return name().contains(trait);
        }
    }

    private FlushBenchmark() {}

    public static void main(String[] args) throws Exception {
        Path directory = Files.createDirectories(Path.of(args[0]));
        System.out.println("| KiB a round | way | rounds/s | p50 ms | p99 ms | CPU us a round |");
        for (int i = 1; i < args.length; i++) {
            for (Way way : Way.values()) {
                measure(directory, way, Integer.parseInt(args[i]) * 1024 + 57);
            }
        }
    }

    private static void measure(Path directory, Way way, int roundBytes) throws Exception {
        int filesPerNode = way == Way.FILE_PER_JOURNAL ? JOURNALS : 1;
        List<Appender> appenders = new ArrayList<>();
        for (int i = 0; i < NODES * filesPerNode; i++) {
            appenders.add(new Appender(directory.resolve("file-" + i), way, roundBytes / filesPerNode));
        }
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long cpuNanos = -system.getProcessCpuTime();
        LongArrayList nanos = new LongArrayList();
        try (ExecutorService threads = Executors.newFixedThreadPool(appenders.size())) {
            for (Future<LongArrayList> result : threads.invokeAll(appenders)) {
                nanos.addAll(result.get());
            }
        }
        cpuNanos += system.getProcessCpuTime();
        for (Appender appender : appenders) {
            appender.delete();
        }
        nanos.sort(null);
        double rounds = (double) nanos.size() / filesPerNode;
        System.out.printf(
                "| %d | %s | %.0f | %.2f | %.2f | %.0f |%n",
                roundBytes / 1024,
                way,
                rounds * 1e9 / RUN_NANOS,
                nanos.getLong(nanos.size() / 2) / 1e6,
                nanos.getLong(nanos.size() * 99 / 100) / 1e6,
                cpuNanos / rounds / 1e3);
    }

    private static final class Appender implements Callable<LongArrayList> {
        private final Path path;
        private final Way way;
        private final int bytes;
        private final FileChannel file;
        private long end;
        private long paddedEnd;

        Appender(Path path, Way way, int bytes) throws IOException {
            this.path = path;
            this.way = way;
            this.bytes = bytes;
            this.file = way.is("DIRECT")
                    ? FileChannel.open(path, CREATE_NEW, WRITE, ExtendedOpenOption.DIRECT)
                    : FileChannel.open(path, CREATE_NEW, WRITE);
            for (long at = 0; way.is("REUSED") && at < REUSED_BYTES; at += PAD_BYTES) {
                write(at, at + PAD_BYTES);
            }
            file.force(true);
        }

        @Override
        public LongArrayList call() throws IOException {
            LongArrayList nanos = new LongArrayList();
            for (long began = System.nanoTime(), last = began; last - began < RUN_NANOS; ) {
                end = way.is("REUSED") && end + bytes > REUSED_BYTES ? 0 : end;
                write(end, end + bytes);
                end += bytes;
                if (way.is("PADDED") && end > paddedEnd) {
                    paddedEnd = (end + PAD_BYTES) & -PAGE_BYTES;
                    write(end, paddedEnd);
                }
                file.force(false);
                long now = System.nanoTime();
                nanos.add(now - last);
                last = now;
            }
            return nanos;
        }

        private void write(long from, long to) throws IOException {
            long start = way.is("DIRECT") ? from & -PAGE_BYTES : from;
            long stop = way.is("DIRECT") ? (to + PAGE_BYTES - 1) & -PAGE_BYTES : to;
            file.write(BYTES.slice(0, (int) (stop - start)), start);
        }

        void delete() throws IOException {
            file.close();
            Files.delete(path);
        }
    }
}
