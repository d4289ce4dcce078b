package quire.storage.log;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import quire.storage.disk.Disk;
import quire.storage.disk.DiskFullException;
import quire.storage.index.DamagedRunException;
import quire.storage.index.IndexCursor;
import quire.storage.index.IndexEntryList;
import quire.storage.index.IndexRun;
import quire.storage.index.RunReader;
import quire.storage.index.RunWriter;
import quire.storage.runtime.StoreCounters;

/**
 * Keeps a table of contents beside each finished data file: a {@link IndexRun} of every batch in it, dead or alive. It tells
 * how much of the file is live and where, at about a hundredth of the cost of reading it.
 *
 * <p>Tables are never synced. One that is missing or damaged is made again from its file. The background thread's.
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
    private long bytes;

    public TablesOfContents(Disk disk, StoreCounters counters, DataFiles files, SortedMap<String, Long> listing) {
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
        forget(file);
        tables.put(file, table);
        bytes += table.length();
    }

    public void forget(DataFile file) {
        IndexRun table = tables.remove(file);
        bytes -= table == null ? 0 : table.length();
    }

    public void write(DataFile file, IndexEntryList entries) throws IOException {
        IndexRun table = RunWriter.write(disk, nameFor(file), entries.sorted());
        counters.indexBytes.add(table.length());
        put(file, table);
    }

    /** Hands over the file's entries; a second time, from the beginning, if the table turns out to be damaged. */
    public <T> T read(DataFile file, Use<T> use) throws IOException {
        IndexRun table = tables.get(file);
        try {
            if (table != null) {
                return use.apply(reader.scan(table));
            }
        } catch (DamagedRunException e) {
            forget(file);
        }
        IndexEntryList entries = scan(file, file.end());
        try {
            // A table that lacked the damaged batches would hide their loss from a later run.
            if (!file.isDamaged()) {
                write(file, entries);
            }
        } catch (DiskFullException e) {
            // Finding out what can be deleted must not itself need space.
        }
        return use.apply(entries.sorted());
    }

    /** For a caller that can't start again. It is best to {@link #read} the file just before. */
    public IndexCursor open(DataFile file) throws IOException {
        return read(file, entries -> entries);
    }

    public IndexCursor open(IndexRun table) throws IOException {
        return reader.scan(table);
    }

    /** The entries of the records before an address, from the data file itself. */
    public IndexEntryList scan(DataFile file, long endAddress) throws IOException {
        IndexEntryList entries = new IndexEntryList();
        long validBytes = 0;
        LogRecordScanner scanner = new LogRecordScanner(disk, file, file.address(), endAddress);
        for (LogRecord record = scanner.next(); record != null; record = scanner.next()) {
            validBytes += record.length();
            if (record.holdsBatch()) {
                entries.add(record.indexEntry());
            }
        }

        counters.readBytes.add(validBytes);
        if (file.address() + validBytes < endAddress) {
            file.markDamaged();
        }
        return entries;
    }
}
