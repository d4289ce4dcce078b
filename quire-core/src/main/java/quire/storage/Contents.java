package quire.storage;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;

/**
 * Keeps a table of contents beside each finished data file: a {@link Run} of every batch in it, dead or alive. It tells
 * how much of the file is live and where, at about a hundredth of the cost of reading it.
 *
 * <p>Tables are never synced. One that is missing or damaged is made again from its file. The background thread's.
 */
final class Contents {
    static final String SUFFIX = ".contents";

    interface Use<T> {
        T apply(Cursor entries) throws IOException;
    }

    private final StoreParts parts;
    private final RunReader reader;
    private final Map<DataFile, Run> tables = new HashMap<>();
    private long bytes;

    Contents(StoreParts parts, SortedMap<String, Long> listing) {
        this.parts = parts;
        this.reader = new RunReader(parts.disk(), parts.counters(), 0);
        for (DataFile file : parts.files().all()) {
            Long length = listing.get(nameFor(file));
            if (length != null) {
                put(file, new Run(nameFor(file), length));
            }
        }
    }

    static String nameFor(DataFile file) {
        return file.name() + SUFFIX;
    }

    long bytes() {
        return bytes;
    }

    void put(DataFile file, Run table) {
        forget(file);
        tables.put(file, table);
        bytes += table.length();
    }

    void forget(DataFile file) {
        Run table = tables.remove(file);
        bytes -= table == null ? 0 : table.length();
    }

    void write(DataFile file, EntryList entries) throws IOException {
        Run table = RunWriter.write(parts.disk(), nameFor(file), entries.sorted());
        parts.counters().indexBytes.add(table.length());
        put(file, table);
    }

    /** Hands over the file's entries; a second time, from the beginning, if the table turns out to be damaged. */
    <T> T read(DataFile file, Use<T> use) throws IOException {
        Run table = tables.get(file);
        try {
            if (table != null) {
                return use.apply(reader.scan(table));
            }
        } catch (DamagedRunException e) {
            forget(file);
        }
        EntryList entries = scan(file, file.end());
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
    Cursor open(DataFile file) throws IOException {
        return read(file, entries -> entries);
    }

    Cursor open(Run table) throws IOException {
        return reader.scan(table);
    }

    /** The entries of the records before an address, from the data file itself. */
    EntryList scan(DataFile file, long endAddress) throws IOException {
        EntryList entries = new EntryList();
        long validBytes = 0;
        LogRecordScanner scanner = new LogRecordScanner(parts.disk(), file, file.address(), endAddress);
        for (LogRecord record = scanner.next(); record != null; record = scanner.next()) {
            validBytes += record.length();
            if (record.holdsBatch()) {
                entries.add(record.indexEntry());
            }
        }

        parts.counters().readBytes.add(validBytes);
        if (file.address() + validBytes < endAddress) {
            file.markDamaged();
        }
        return entries;
    }
}
