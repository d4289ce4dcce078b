package quire.storage.integrity;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.storage.disk.Disk;
import quire.storage.index.IndexEntry;
import quire.storage.index.IndexHealth;
import quire.storage.index.IndexRun;
import quire.storage.index.RunIndex;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.StoreSnapshot;
import quire.storage.log.TablesOfContents;

/** Indexes every data file again, one at a time, after part of the index was lost. The store runs meanwhile. */
public final class IndexRebuild {
    private static final Logger LOG = LoggerFactory.getLogger(IndexRebuild.class);

    private final RunIndex index;
    private final Disk disk;
    private final DataFiles files;
    private final Predicate<IndexEntry> isLive;
    private final TablesOfContents contents;
    private final Deque<DataFile> left = new ArrayDeque<>();
    private long startedFor = -1;

    public IndexRebuild(
            RunIndex index, Disk disk, DataFiles files, Predicate<IndexEntry> isLive, TablesOfContents contents) {
        this.index = index;
        this.disk = disk;
        this.files = files;
        this.isLive = isLive;
        this.contents = contents;
    }

    /** Returns whether it did anything. */
    public boolean step(StoreSnapshot snapshot) throws IOException {
        if (index.health().level() != IndexHealth.Level.INDEX_INCOMPLETE) {
            return false;
        }
        if (startedFor != index.health().version()) {
            startedFor = index.health().version();
            left.clear();
            left.addAll(files.all());
            LOG.warn("Part of the index in {} is damaged. Rebuilding it from {} data files.", disk, left.size());
        } else if (left.isEmpty()) {
            index.health().lowerTo(IndexHealth.Level.HOLES);
            LOG.info("The index is rebuilt");
        } else {
            index(left.getFirst(), snapshot);
            left.removeFirst();
        }
        return true;
    }

    /** A file that was rewritten meanwhile needs nothing: rewriting indexes what it writes. */
    private void index(DataFile file, StoreSnapshot snapshot) throws IOException {
        TablesOfContents.Use<IndexRun> add = entries -> index.add(entries.filter(isLive));
        if (!snapshot.isClosed(file)) {
            add.apply(contents.scan(file, Math.min(file.end(), snapshot.flushedAddress()))
                    .sorted());
        } else if (files.holding(file.address()) != null) {
            contents.read(file, add);
        }
    }
}
