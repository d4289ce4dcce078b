package quire.storage.log;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import quire.storage.disk.Disk;
import quire.storage.disk.DiskFullException;
import quire.storage.index.DamagedRunException;
import quire.storage.index.IndexCursor;
import quire.storage.index.IndexEntryList;
import quire.storage.index.IndexHealth;
import quire.storage.index.IndexRun;
import quire.storage.index.RunReader;
import quire.storage.index.RunWriter;
import quire.storage.runtime.StoreCounters;

/**
 * Keeps a table of contents beside each finished data file: a {@link IndexRun} of every batch in it, dead or alive. It tells
 * how much of the file is live and where, at about a hundredth of the cost of reading it.
 *
 * <p>A table that is missing or damaged is made again from its file. If that can't be read either, the
 * file has <i>gaps</i>, which may hold anything, and the {@code HoleAudit} has to show that no batch is needed from them. The
 * background thread's.
 */
public final class TablesOfContents {
    public static final String SUFFIX = ".contents";

    public interface Use<T> {
        T apply(IndexCursor entries) throws IOException;
    }

    private final Disk disk;
    private final StoreCounters counters;
    private final RunReader reader;
    private final Map<DataFile, IndexRun> tables = new HashMap<>();
    private final DamageMarks marks;
    private final IndexHealth health;
    private final IntPredicate replicaKeys;
    /** As of each file's last scan: where each gap ends, by where it starts. */
    private final Map<DataFile, NavigableMap<Long, Long>> gaps = new HashMap<>();

    /** The files whose entries last came from a scan with gaps. */
    private final Set<DataFile> partlyKnown = new HashSet<>();

    private long bytes;

    public TablesOfContents(
            Disk disk,
            StoreCounters counters,
            DataFiles files,
            SortedMap<String, Long> listing,
            DamageMarks marks,
            IndexHealth health,
            IntPredicate replicaKeys) {
        this.marks = marks;
        this.health = health;
        this.replicaKeys = replicaKeys;
        this.disk = disk;
        this.counters = counters;
        this.reader = new RunReader(disk, counters, 0);
        for (DataFile file : files.all()) {
            Long length = listing.get(nameFor(file));
            if (length != null) {
                put(file, new IndexRun(nameFor(file), length));
            }
        }
    }

    public static String nameFor(DataFile file) {
        return file.name() + SUFFIX;
    }

    public long bytes() {
        return bytes;
    }

    public void put(DataFile file, IndexRun table) {
        forgetTable(file);
        tables.put(file, table);
        bytes += table.length();
    }

    public void forget(DataFile file) {
        gaps.remove(file);
        forgetTable(file);
    }

    private void forgetTable(DataFile file) {
        partlyKnown.remove(file);
        IndexRun table = tables.remove(file);
        bytes -= table == null ? 0 : table.length();
    }

    public void write(DataFile file, IndexEntryList entries) throws IOException {
        IndexRun table = RunWriter.write(disk, nameFor(file), entries.sorted());
        // Until then its descriptor could not be closed.
        disk.sync(table.name());
        counters.indexBytes.add(table.length());
        put(file, table);
    }

    /**
     * Hands over the file's entries; a second time, from the beginning, if the table turns out to be damaged. Those in gaps
     * are then left out: see {@link #mayHideBatches}.
     */
    public <T> T read(DataFile file, Use<T> use) throws IOException {
        IndexRun table = tables.get(file);
        try {
            if (table != null) {
                T result = use.apply(entriesIn(file, table));
                partlyKnown.remove(file);
                return result;
            }
        } catch (DamagedRunException e) {
            // It stays until there is a better one, since it may be readable next time.
        }
        return use.apply(remake(file));
    }

    /** For a caller that can't start again. It is best to {@link #read} the file just before. */
    public IndexCursor open(DataFile file) throws IOException {
        return partlyKnown.contains(file) ? remake(file) : read(file, entries -> entries);
    }

    /** A file that was cut short has fewer than its table. */
    private IndexCursor entriesIn(DataFile file, IndexRun table) throws IOException {
        return reader.scan(table).filter(entry -> entry.address() + entry.recordBytes() <= file.end());
    }

    private IndexCursor remake(DataFile file) throws IOException {
        IndexEntryList entries = scan(file, file.end());
        try {
            // A table that lacked the damaged batches would hide their loss from a later run.
            if (hasGaps(file)) {
                partlyKnown.add(file);
            } else {
                forgetTable(file);
                write(file, entries);
            }
        } catch (DiskFullException e) {
            // Finding out what can be deleted must not itself need space.
        }
        return entries.sorted();
    }

    public boolean hasGaps(DataFile file) {
        return gaps.containsKey(file);
    }

    public NavigableMap<Long, Long> gapsIn(DataFile file) {
        return gaps.getOrDefault(file, Collections.emptyNavigableMap());
    }

    /** Whether a batch that is needed may be missing from the entries that were last handed over. */
    public boolean mayHideBatches(DataFile file) {
        return partlyKnown.contains(file) && health.level() != IndexHealth.Level.NONE;
    }

    public boolean isInGap(DataFile file, long address) {
        Map.Entry<Long, Long> gap = gapsIn(file).floorEntry(address);
        return gap != null && address < gap.getValue();
    }

    public IndexCursor open(IndexRun table) throws IOException {
        return reader.scan(table);
    }

    /** The entries of the records before an address, from the data file itself. */
    public IndexEntryList scan(DataFile file, long endAddress) throws IOException {
        IndexEntryList entries = new IndexEntryList();
        NavigableMap<Long, Long> found = new TreeMap<>();
        LogRecordScanner scanner = new LogRecordScanner(disk, file, file.address(), endAddress);
        scanner.expectAfterGaps(replicaKeys);
        for (long address = file.address(); address < endAddress; ) {
            LogRecord record = scanner.next();
            long validFrom = record == null ? endAddress : record.address();
            if (validFrom > address) {
                found.put(address, validFrom);
            }
            if (record != null && record.holdsBatch()) {
                entries.add(record.indexEntry());
            }
            address = record == null ? endAddress : record.end();
        }
        counters.readBytes.add(Math.max(0, endAddress - file.address()));
        if (found.isEmpty()) {
            gaps.remove(file);
        } else {
            marks.mark(file);
            if (!found.equals(gaps.put(file, found))) {
                health.suspectHoles();
            }
        }
        return entries;
    }
}
