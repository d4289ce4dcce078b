package quire.storage.index;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quire.storage.StoreConfig;
import quire.storage.disk.Disk;
import quire.storage.disk.DiskFullException;
import quire.storage.runtime.StoreCounters;

/**
 * The on-disk index of committed batches, by replica, partition and offset: a stack of {@link IndexRun}s, one from each
 * checkpoint or rewrite. A run is merged with all newer ones once they are twice its size together, so their number grows
 * with the logarithm of the data. Entries are never deleted one by one: they die as {@code ReplicaRegistry} says, and merges
 * shed them.
 *
 * <p>Any thread may read it. Only the background thread changes it.
 */
public final class RunIndex {
    public static final String SUFFIX = ".index";
    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}\\.index");

    private final Disk disk;
    private final StoreCounters counters;
    private final RunReader reader;
    private final Predicate<IndexEntry> isLive;
    private final Consumer<IndexRun> retire;
    private final IndexHealth health;
    private final Set<IndexRun> damaged = ConcurrentHashMap.newKeySet();
    private final int entriesPerStep;
    /** Runs count as at least this large, so that a trickle of tiny ones doesn't make the stack deep. */
    private final int smallRunBytes;
    /** The last started first. It covers only runs newer than the others', so a long merge holds up no short one. */
    private final Deque<Merge> merges = new ArrayDeque<>();

    private volatile List<IndexRun> runs;
    private volatile long version;
    private long nextNumber;
    private boolean mergeAll;

    /** @param retire is given each run that has gone out of use */
    public RunIndex(
            StoreConfig config,
            Disk disk,
            StoreCounters counters,
            Predicate<IndexEntry> isLive,
            Consumer<IndexRun> retire,
            IndexHealth health,
            List<IndexRun> runs,
            Set<String> namesOnDisk) {
        this.health = health;
        this.disk = disk;
        this.counters = counters;
        this.reader = new RunReader(disk, counters, config.indexCacheBytes());
        this.isLive = isLive;
        this.retire = retire;
        this.entriesPerStep = config.entriesPerStep();
        this.smallRunBytes = config.checkpointBytes() / 512;
        this.runs = runs;
        for (String name : namesOnDisk) {
            if (name.endsWith(SUFFIX) && NAME.matcher(name).matches()) {
                nextNumber = Math.max(nextNumber, HexFormat.fromHexDigitsToLong(name, 0, 16) + 1);
            }
        }
    }

    /** The entries that the query selects, dead ones too. Of those for the same batch, the newest comes first. */
    public IndexCursor seek(IndexQuery query) throws IOException {
        List<IndexCursor> cursors = new ArrayList<>();
        for (IndexRun run : runs.reversed()) {
            cursors.add(reader.seek(run, query));
        }
        return new MergedCursor(cursors);
    }

    public IndexHealth health() {
        return health;
    }

    /** Rises with every change. A failed lookup means something only if this stood still meanwhile. */
    public long version() {
        return version;
    }

    /** Adds entries that override older ones. Returns the synced file that a checkpoint must name to keep them. */
    public IndexRun add(IndexCursor entries) throws IOException {
        IndexRun run = RunWriter.write(disk, nextName(), entries);
        publish(List.of(), run);
        return run;
    }

    /** The files that hold it now, oldest first. They are deleted only by way of the {@code RetiredFiles}. */
    public List<IndexRun> runs() {
        return runs;
    }

    /** Most entries have died, so it is worth going through all of them. */
    public void shedDeadEntries() {
        mergeAll = true;
    }

    /** Any thread may call it. The next step drops the file, if it is still in use, and raises {@link IndexHealth}. */
    public void noteDamage(IndexRun run) {
        damaged.add(run);
    }

    /** Does a bounded piece of housekeeping that fits in the room. Returns whether there was any to do. */
    public boolean step(long roomBytes) throws IOException {
        if (!damaged.isEmpty()) {
            dropDamaged();
        }
        try {
            startMergeIfDue(roomBytes);
            if (merges.isEmpty()) {
                return false;
            }
            if (merges.getFirst().step()) {
                merges.pop();
            }
        } catch (DamagedRunException e) {
            noteDamage(e.run());
        } catch (DiskFullException e) {
            abandonMerges();
            throw e;
        }
        return true;
    }

    private void dropDamaged() throws IOException {
        Set<IndexRun> noted = Set.copyOf(damaged);
        damaged.removeAll(noted);
        List<IndexRun> lost = runs.stream().filter(noted::contains).toList();
        if (!lost.isEmpty()) {
            abandonMerges();
            health.indexLost();
            replace(lost, List.of());
        }
    }

    private void abandonMerges() throws IOException {
        while (!merges.isEmpty()) {
            merges.pop().output.abandon();
        }
    }

    private void startMergeIfDue(long roomBytes) throws IOException {
        int firstIdle =
                merges.isEmpty() ? 0 : runs.indexOf(merges.getFirst().inputs.getLast()) + 1;
        int from = runs.size();
        long newerBytes = 0;
        for (int i = runs.size() - 1; i >= firstIdle; i--) {
            long bytes = Math.max(runs.get(i).length(), smallRunBytes);
            boolean isDue = 2 * bytes <= newerBytes || i == 0 && mergeAll;
            newerBytes += bytes;
            from = isDue && newerBytes <= roomBytes ? i : from;
        }
        if (from < runs.size()) {
            mergeAll &= from > 0;
            merges.push(new Merge(runs.subList(from, runs.size())));
        }
    }

    private String nextName() {
        return HexFormat.of().toHexDigits(nextNumber++) + SUFFIX;
    }

    private void publish(List<IndexRun> replaced, IndexRun run) throws IOException {
        disk.sync(run.name());
        counters.indexBytes.add(run.length());
        replace(replaced, List.of(run));
    }

    private void replace(List<IndexRun> replaced, List<IndexRun> replacements) {
        List<IndexRun> next = new ArrayList<>(runs);
        next.addAll(replaced.isEmpty() ? next.size() : next.indexOf(replaced.getFirst()), replacements);
        next.removeAll(replaced);
        runs = List.copyOf(next);
        version++;
        replaced.forEach(retire);
    }

    private final class Merge {
        private final List<IndexRun> inputs;
        private final IndexCursor entries;
        private final RunWriter output;
        private @Nullable IndexEntry last;

        Merge(List<IndexRun> inputs) throws IOException {
            this.inputs = inputs;
            List<IndexCursor> cursors = new ArrayList<>();
            for (IndexRun run : inputs.reversed()) {
                cursors.add(reader.scan(run));
            }
            this.entries = new MergedCursor(cursors);
            this.output = new RunWriter(disk, nextName());
        }

        /** Returns whether it is done. */
        boolean step() throws IOException {
            for (int i = 0; i < entriesPerStep; i++) {
                IndexEntry entry = entries.next();
                if (entry == null) {
                    publish(inputs, output.finish());
                    return true;
                }
                if (!MergedCursor.overrides(last, entry) && isLive.test(entry)) {
                    output.add(entry);
                    last = entry;
                }
            }
            return false;
        }
    }
}
