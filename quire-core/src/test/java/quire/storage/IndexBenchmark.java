package quire.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import quire.model.Entry;
import quire.model.Payload;

/**
 * Ten minutes of one node's index traffic at the target, as fast as it goes: {@code runs|rocks|none DIR write}, and then
 * {@code runs|rocks DIR read}. A second has five checkpoints, 4,500 sparse batches and 10,000 hot ones, kept for 30 s.
 * Splitting indexes each sparse batch a second time. {@code none} shows what the benchmark itself costs.
 */
public final class IndexBenchmark {
    private static final int JOURNALS = 30;
    private static final int PARTITIONS = 500;
    private static final int CHECKPOINTS = 3000;
    private static final int RETAINED_CHECKPOINTS = 150;
    private static final int HOT_EACH_CHECKPOINT = 67;
    private static final int SPARSE_EACH_CHECKPOINT = 900;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Holdings> replicas = new ArrayList<>();
    private final DataFiles files = new DataFiles(0);
    private final Liveness liveness = new Liveness(files);
    private final Trash trash = new Trash();
    private long address;

    private IndexBenchmark() {
        files.add(new DataFile(0, 0, 1L << 60));
        for (int journal = 0; journal < JOURNALS; journal++) {
            replicas.add(Holdings.empty(journal, journal));
            liveness.add(replicas.getLast());
        }
    }

    public static void main(String[] args) throws Exception {
        IndexBenchmark benchmark = new IndexBenchmark();
        boolean isWriting = args[2].equals("write");
        if (!isWriting || args[0].equals("none")) {
            benchmark.play(_ -> {}, () -> {});
        }
        FileDisk disk = FileDisk.at(Path.of(args[1]));
        if (!args[0].equals("none")) {
            long began = System.nanoTime();
            BatchIndex index = benchmark.open(args[0], disk);
            System.out.printf("opened in %d ms%n", (System.nanoTime() - began) / 1_000_000);
            if (isWriting) {
                benchmark.write(index, disk);
            } else {
                benchmark.read(index);
            }
        }
        System.out.printf(
                "CPU %d ms, %d MB in files; %s %s %s%n",
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis(),
                disk.list().values().stream().mapToLong(length -> length).sum() >> 20,
                own("io", "write_bytes"),
                own("status", "VmRSS"),
                own("status", "Threads"));
        Runtime.getRuntime().halt(0);
    }

    private static String own(String file, String key) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", file)).stream()
                .filter(line -> line.startsWith(key))
                .findFirst()
                .orElseThrow()
                .replaceAll("\\s+", " ");
    }

    private BatchIndex open(String kind, FileDisk disk) throws Exception {
        StoreConfig config = StoreConfig.sizedFor(1, 1 << 30);
        if (kind.equals("rocks")) {
            return new RocksIndex(Path.of(disk.toString()), config, liveness);
        }
        // Oldest is largest, near enough; a store has the order from its checkpoint.
        List<Run> runs = disk.list().entrySet().stream()
                .map(file -> new Run(file.getKey(), file.getValue()))
                .sorted((a, b) -> Long.compare(b.length(), a.length()))
                .toList();
        return new RunIndex(
                config, disk, new Health(Runnable::run), liveness, trash, new Doubts(Doubts.Level.NONE), runs);
    }

    private interface Sink {
        void add(List<IndexEntry> entries) throws IOException;
    }

    private void write(BatchIndex index, Disk disk) throws IOException {
        play(
                entries -> {
                    index.add(Cursor.over(entries.iterator()));
                    while (index.step(Long.MAX_VALUE)) {}
                    for (String name : trash.take()) {
                        disk.delete(name);
                    }
                },
                index::shedDeadEntries);
    }

    private void play(Sink sink, Runnable mostHaveDied) throws IOException {
        List<IndexEntry> unsplit = new ArrayList<>();
        for (int checkpoint = 1; checkpoint <= CHECKPOINTS; checkpoint++) {
            List<IndexEntry> entries = new ArrayList<>();
            for (int i = 0; i < JOURNALS * HOT_EACH_CHECKPOINT; i++) {
                entries.add(commit(i % JOURNALS, 0, 1050 * random.nextInt(5, 25), 200L * checkpoint + i / 11));
            }
            for (int i = 0; i < SPARSE_EACH_CHECKPOINT; i++) {
                entries.add(commit(
                        random.nextInt(JOURNALS), random.nextInt(1, PARTITIONS), 1100, 200L * checkpoint + i / 5));
                unsplit.add(entries.getLast());
            }
            entries.sort(IndexEntry.ORDER);
            sink.add(entries);
            if (checkpoint % 10 == 0) {
                unsplit.sort(IndexEntry.ORDER);
                sink.add(unsplit.stream()
                        .map(old -> old.pointingTo(place(old.sizeBytes()), old.sizeBytes(), old.maxTimestamp()))
                        .toList());
                unsplit.clear();
                var trim = new Payload.Trim(
                        0, (long) HOT_EACH_CHECKPOINT * Math.max(0, checkpoint - RETAINED_CHECKPOINTS), 0, 0);
                replicas.forEach(replica -> apply(replica, new Payload.Trims(List.of(trim))));
            }
            if (checkpoint % (2 * RETAINED_CHECKPOINTS) == 100) {
                mostHaveDied.run();
            }
        }
    }

    private IndexEntry commit(int journal, long partitionId, int bytes, long millis) {
        Holdings replica = replicas.get(journal);
        long offset = replica.state().nextOffset(partitionId);
        apply(
                replica,
                new Payload.Batch(
                        partitionId,
                        ByteBuffer.allocate(61)
                                .putLong(0, offset)
                                .putLong(43, -1)
                                .array()));
        return new IndexEntry(
                journal,
                partitionId,
                offset + 1,
                1,
                bytes,
                millis - random.nextInt(5),
                millis,
                (offset + 1) * bytes,
                place(bytes),
                0);
    }

    private long place(int bytes) {
        address += LogRecord.BATCH_HEADER_BYTES + bytes;
        return address - LogRecord.BATCH_HEADER_BYTES - bytes;
    }

    private static void apply(Holdings replica, Payload payload) {
        replica.apply(new Entry(replica.state().position(), 1, 0, payload));
    }

    private void read(BatchIndex index) throws IOException {
        IntFunction<Probe> sparse = i -> Probe.from(i % JOURNALS, random.nextInt(1, PARTITIONS), random.nextInt(100));
        IntFunction<Probe> byTime = i -> new Probe(
                i % JOURNALS,
                0,
                replicas.get(i % JOURNALS).state().startOffset(0),
                200L * (CHECKPOINTS - random.nextInt(RETAINED_CHECKPOINTS)),
                Probe.ANY,
                Probe.ANY);
        time("first 300 sparse backlogs", index, sparse, 300, Integer.MAX_VALUE);
        System.out.println(own("io", "read_bytes"));
        for (int round = 0; round < 2; round++) {
            time("a sparse backlog", index, sparse, 20_000, Integer.MAX_VALUE);
            time("one batch by offset", index, sparse, 20_000, 1);
            time("one batch by time", index, byTime, 20_000, 1);
        }
    }

    private static void time(String what, BatchIndex index, IntFunction<Probe> probes, int count, int limit)
            throws IOException {
        long began = System.nanoTime();
        long found = 0;
        for (int i = 0; i < count; i++) {
            Cursor cursor = index.seek(probes.apply(i));
            long lastEnd = -1;
            for (int taken = 0; taken < limit && cursor.next() instanceof IndexEntry entry; taken++) {
                found += entry.endOffset() == lastEnd ? 0 : 1;
                lastEnd = entry.endOffset();
            }
        }
        System.out.printf("%s: %d us, %d found%n", what, (System.nanoTime() - began) / 1000 / count, found);
    }
}
