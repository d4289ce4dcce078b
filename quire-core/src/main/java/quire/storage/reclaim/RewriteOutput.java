package quire.storage.reclaim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quire.storage.StoreConfig;
import quire.storage.disk.Disk;
import quire.storage.index.IndexCursor;
import quire.storage.index.IndexEntry;
import quire.storage.index.IndexRun;
import quire.storage.index.MergedCursor;
import quire.storage.index.RunIndex;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogRecord;
import quire.storage.log.SortedFileWriter;
import quire.storage.log.StoreIdentity;
import quire.storage.log.TablesOfContents;
import quire.storage.runtime.StoreCounters;

/** The sorted files that one {@link SegmentRewrite} fills, one after another. */
public final class RewriteOutput {
    private final Disk disk;
    private final DataFiles files;
    private final TablesOfContents contents;
    private final RunIndex index;
    private final StoreCounters counters;
    private final StoreConfig config;
    private final StoreIdentity identity;
    private final RandomGenerator random;
    private final List<DataFile> begun = new ArrayList<>();
    private final Map<DataFile, IndexRun> finished = new LinkedHashMap<>();
    private @Nullable SortedFileWriter output;

    public RewriteOutput(
            Disk disk,
            DataFiles files,
            TablesOfContents contents,
            RunIndex index,
            StoreCounters counters,
            StoreConfig config,
            StoreIdentity identity,
            RandomGenerator random) {
        this.disk = disk;
        this.files = files;
        this.contents = contents;
        this.index = index;
        this.counters = counters;
        this.config = config;
        this.identity = identity;
        this.random = random;
    }

    void add(IndexEntry entry, LogRecord record) throws IOException {
        output().add(entry, record, Objects.requireNonNull(files.holding(entry.address())));
        counters.rewrittenBytes.add(record.length());
    }

    long bytes() {
        return begun.stream().mapToLong(DataFile::length).sum();
    }

    void sync() throws IOException {
        if (output != null) {
            output.sync();
        }
    }

    private SortedFileWriter output() throws IOException {
        if (output != null && output.file().length() >= config.segmentBytes()) {
            finishOutput();
        }
        if (output == null) {
            begun.add(files.newSortedFile(random.nextInt()));
            output = new SortedFileWriter(disk, begun.getLast(), identity, config);
        }
        return output;
    }

    private void finishOutput() throws IOException {
        if (output != null) {
            finished.put(output.file(), output.finish());
            output = null;
        }
    }

    /** Puts the new files into use, and returns them. */
    List<DataFile> publish() throws IOException {
        finishOutput();
        List<IndexCursor> tables = new ArrayList<>();
        for (IndexRun table : finished.values()) {
            tables.add(contents.open(table));
        }
        // The files come first, so that no reader finds an entry that points nowhere.
        finished.keySet().forEach(files::add);
        if (!tables.isEmpty()) {
            index.add(new MergedCursor(tables));
        }
        finished.forEach((file, table) -> {
            contents.put(file, table);
            counters.indexBytes.add(table.length());
        });

        return begun;
    }

    void abandon() throws IOException {
        for (DataFile file : begun) {
            files.remove(file);
            disk.delete(file.name());
            disk.delete(TablesOfContents.nameFor(file));
        }
    }
}
