package quire.storage.reclaim;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.storage.StoreConfig;
import quire.storage.disk.BadSectors;
import quire.storage.disk.Disk;
import quire.storage.disk.DiskFullException;
import quire.storage.index.IndexEntry;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.RetiredFiles;
import quire.storage.log.TablesOfContents;

/**
 * Overwrites deleted topics' records with zeros in the {@link KeptFiles}, which can't be rewritten. Like the deletion of a file,
 * that waits for a checkpoint, after which no replay reads the records or brings them back to life. The background thread's.
 */
public final class BatchBlanker {
    private static final Logger LOG = LoggerFactory.getLogger(BatchBlanker.class);

    private record Job(Deque<IndexEntry> left, long checkpoint) {}

    private final Disk disk;
    private final DataFiles files;
    private final TablesOfContents contents;
    private final RetiredFiles retired;
    private final Predicate<IndexEntry> isLive;
    private final int stepBytes;
    private final SequencedMap<DataFile, Job> jobs = new LinkedHashMap<>();

    public BatchBlanker(
            Disk disk,
            DataFiles files,
            TablesOfContents contents,
            RetiredFiles retired,
            Predicate<IndexEntry> isLive,
            StoreConfig config) {
        this.disk = disk;
        this.files = files;
        this.contents = contents;
        this.retired = retired;
        this.isLive = isLive;
        this.stepBytes = config.stepBytes();
    }

    /** @param file a settled one that is marked as damaged */
    void request(DataFile file, LongPredicate isDeleted) throws IOException {
        Deque<IndexEntry> dead = contents.read(file, entries -> {
            Deque<IndexEntry> found = new ArrayDeque<>();
            for (IndexEntry entry = entries.next(); entry != null; entry = entries.next()) {
                if (isDeleted.test(entry.partitionId()) && !isLive.test(entry)) {
                    found.add(entry);
                }
            }
            return found;
        });
        if (!dead.isEmpty()) {
            jobs.putLast(file, new Job(dead, retired.requestCheckpoint()));
        }
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        var first = jobs.firstEntry();
        if (first == null || !retired.isDurable(first.getValue().checkpoint)) {
            return false;
        }
        DataFile file = first.getKey();
        Deque<IndexEntry> left = first.getValue().left;
        if (left.isEmpty() || files.holding(file.address()) != file) {
            jobs.remove(file);
            return true;
        }
        for (long bytes = 0;
                bytes < stepBytes && !left.isEmpty();
                bytes += left.remove().recordBytes()) {
            blank(file, left.getFirst());
        }
        sync(file);
        return true;
    }

    private void blank(DataFile file, IndexEntry dead) throws IOException {
        try {
            disk.write(file.name(), dead.address() - file.address(), ByteBuffer.allocate(dead.recordBytes()));
        } catch (IOException e) {
            excuse(file, e);
        }
    }

    private void sync(DataFile file) throws IOException {
        try {
            disk.sync(file.name());
        } catch (IOException e) {
            excuse(file, e);
        }
    }

    /** Part of an unreadable page can't be written. The file stays condemned, so the next sweep or start tries again. */
    private static void excuse(DataFile file, IOException error) throws IOException {
        if (!BadSectors.mayExplain(error)
                && !(error instanceof DiskFullException || error instanceof NoSuchFileException)) {
            throw error;
        }
        LOG.warn("A deleted topic's messages can't be erased from {} yet: {}", file, error.getMessage());
    }
}
