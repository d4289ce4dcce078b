package quire.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the live batches of some data files into new ones, sorted by partition, a step at a time.
 *
 * <p>Nobody sees the new files until {@link #publish}, and no restart sees them until a checkpoint names them, in place
 * of the old ones. So a crash at any point leaves either the old files or the new.
 */
final class Split {
    private final StoreParts parts;
    private final Contents contents;
    private final List<FileUsage> inputs;
    private final Supplier<DataFile> newFile;
    private final Identity identity;
    private final RecordReader records;
    private final Cursor survivors;
    private final List<DataFile> begun = new ArrayList<>();
    private final Map<DataFile, Run> finished = new LinkedHashMap<>();
    private @Nullable SortedFileWriter output;
    private @Nullable IndexEntry lastCopied;

    Split(StoreParts parts, Contents contents, List<FileUsage> inputs, Supplier<DataFile> newFile, Identity identity)
            throws IOException {
        this.parts = parts;
        this.contents = contents;
        this.inputs = inputs;
        this.newFile = newFile;
        this.identity = identity;
        this.records = new RecordReader(parts, true);
        List<Cursor> tables = new ArrayList<>();
        for (FileUsage input : inputs) {
            tables.add(contents.open(input.file).filter(parts.liveness()::isLive));
        }
        this.survivors = new MergedCursor(tables);
    }

    List<FileUsage> inputs() {
        return inputs;
    }

    /** Returns how many bytes it read, or 0 once all are copied. */
    long step() throws IOException {
        List<IndexEntry> entries = survivors.take(parts.config().stepBytes());
        List<@Nullable LogRecord> found = records.read(entries);
        long bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            IndexEntry entry = entries.get(i);
            LogRecord record = found.get(i);
            bytes += entry.recordBytes();
            if (record != null && !MergedCursor.overrides(lastCopied, entry)) {
                output().add(entry, record, Objects.requireNonNull(parts.files().holding(entry.address())));
                parts.counters().splitBytes.add(record.length());
                lastCopied = entry;
            }
        }
        // A little at a time, or the log's next flush would queue behind a whole file.
        if (output != null) {
            output.sync();
        }
        return bytes;
    }

    private SortedFileWriter output() throws IOException {
        if (output != null && output.file().length() >= parts.config().segmentBytes()) {
            finishOutput();
        }
        if (output == null) {
            begun.add(newFile.get());
            output = new SortedFileWriter(parts.disk(), begun.getLast(), identity, parts.config());
        }
        return output;
    }

    private void finishOutput() throws IOException {
        if (output != null) {
            finished.put(output.file(), output.finish());
            output = null;
        }
    }

    /** Puts the new files into use, and returns them. The caller retires the inputs in the same task. */
    List<DataFile> publish() throws IOException {
        finishOutput();
        List<Cursor> tables = new ArrayList<>();
        for (Run table : finished.values()) {
            tables.add(contents.open(table));
        }
        // The files come first, so that no reader finds an entry that points nowhere.
        finished.keySet().forEach(parts.files()::add);
        if (!tables.isEmpty()) {
            parts.index().add(new MergedCursor(tables));
        }
        finished.forEach((file, table) -> {
            contents.put(file, table);
            parts.counters().indexBytes.add(table.length());
        });

        return begun;
    }

    void abandon() throws IOException {
        for (DataFile file : begun) {
            parts.files().remove(file);
            parts.disk().delete(file.name());
            parts.disk().delete(Contents.nameFor(file));
        }
    }
}
