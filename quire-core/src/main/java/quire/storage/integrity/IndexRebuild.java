package quire.storage.integrity;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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

/**
 * Indexes every data file again, one at a time, after part of the index was lost. The store runs meanwhile. A file that
 * can't be read in full is tried again for as long as it is there, since read errors may pass.
 */
public final class IndexRebuild {
    private static final Logger LOG = LoggerFactory.getLogger(IndexRebuild.class);

    private static final long MIN_REST_MILLIS = 1_000;
    private static final long MAX_REST_MILLIS = 30_000;

    private final RunIndex index;
    private final Disk disk;
    private final DataFiles files;
    private final Predicate<IndexEntry> isLive;
    private final TablesOfContents contents;
    private final Deque<DataFile> left = new ArrayDeque<>();
    /** The files that were indexed but for some gaps, with those gaps. */
    private final Map<DataFile, Map<Long, Long>> unread = new LinkedHashMap<>();

    private final long versionAtOpening;
    private long startedFor = -1;
    /** A lost run may have covered more of the open segment than this one shows as flushed. */
    private @Nullable StoreSnapshot outdated;

    private long restMillis = MIN_REST_MILLIS;
    private long retryAtMillis;

    public IndexRebuild(
            RunIndex index, Disk disk, DataFiles files, Predicate<IndexEntry> isLive, TablesOfContents contents) {
        this.index = index;
        this.disk = disk;
        this.files = files;
        this.isLive = isLive;
        this.contents = contents;
        this.versionAtOpening = index.health().version();
        if (index.health().level() == IndexHealth.Level.HOLES) {
            files.all().stream().filter(DataFile::isDamaged).forEach(left::add);
        }
    }

    /** Returns whether it did anything. */
    public boolean step(StoreSnapshot snapshot) throws IOException {
        if (index.health().level() != IndexHealth.Level.INDEX_INCOMPLETE) {
            return retry(snapshot);
        }
        if (startedFor != index.health().version()) {
            startedFor = index.health().version();
            outdated = startedFor == versionAtOpening ? null : snapshot;
            left.clear();
            unread.clear();
            restMillis = MIN_REST_MILLIS;
            left.addAll(files.all());
            LOG.warn("Part of the index in {} is damaged. Rebuilding it from {} data files.", disk, left.size());
        } else if (snapshot == outdated) {
            return false;
        } else if (left.isEmpty()) {
            index.health().lowerTo(IndexHealth.Level.HOLES);
            LOG.info("The index is rebuilt");
        } else {
            indexNext(snapshot);
        }
        return true;
    }

    /** Whether the index may lack a batch that lies in no gap. An audit could miss that, while the memtable has the batch. */
    public boolean isBehind() {
        return !left.isEmpty()
                || unread.entrySet().stream().anyMatch(file -> !file.getValue().equals(contents.gapsIn(file.getKey())));
    }

    public boolean hasIndexedAllItCan() {
        return index.health().level() != IndexHealth.Level.INDEX_INCOMPLETE && !isBehind();
    }

    /** Whether it is still trying to index part of some file. */
    public boolean hasGaps() {
        return !unread.isEmpty();
    }

    private boolean retry(StoreSnapshot snapshot) throws IOException {
        if (left.isEmpty() && !unread.isEmpty() && (snapshot.nowMillis() >= retryAtMillis || isBehind())) {
            left.addAll(unread.keySet());
            unread.clear();
            restMillis = Math.min(2 * restMillis, MAX_REST_MILLIS);
        }
        if (left.isEmpty()) {
            return false;
        }
        indexNext(snapshot);
        return true;
    }

    /** A file that was rewritten meanwhile needs nothing: rewriting indexes what it writes. */
    private void indexNext(StoreSnapshot snapshot) throws IOException {
        DataFile file = left.getFirst();
        if (!snapshot.isClosed(file) || files.holding(file.address()) == file) {
            index(file, snapshot);
            if (contents.hasGaps(file)) {
                unread.put(file, contents.gapsIn(file));
            }
        }
        left.removeFirst();
        retryAtMillis = snapshot.nowMillis() + restMillis;
    }

    /** A damaged file's table also lists what can't be read, which would displace the mended copies. */
    private void index(DataFile file, StoreSnapshot snapshot) throws IOException {
        TablesOfContents.Use<IndexRun> add = entries -> index.add(entries.filter(isLive));
        if (snapshot.isClosed(file) && !file.isDamaged()) {
            contents.read(file, add);
        } else {
            long end = snapshot.isClosed(file) ? file.end() : Math.min(file.end(), snapshot.flushedAddress());
            add.apply(contents.scan(file, end).sorted());
        }
    }
}
