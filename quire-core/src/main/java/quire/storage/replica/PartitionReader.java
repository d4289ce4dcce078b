package quire.storage.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.partition.Partition;
import quire.storage.index.DamagedRunException;
import quire.storage.index.IndexCursor;
import quire.storage.index.IndexEntry;
import quire.storage.index.IndexHealth;
import quire.storage.index.IndexQuery;
import quire.storage.index.Memtable;
import quire.storage.index.MergedCursor;
import quire.storage.index.RunIndex;
import quire.storage.log.DataFiles;
import quire.storage.log.LogRecord;
import quire.storage.log.RecordReader;

/**
 * Answers reads of one replica, on any thread and without locks.
 *
 * <p>The replica's state says which offsets must exist, so a hole in the index is noticed like a bad checksum is. But a
 * read may also just have raced with a trim, a checkpoint or a rewrite, so it is repeated until nothing moved under it.
 */
public final class PartitionReader {
    private static final int BATCHES_WALKED = 16;

    private final ReplicaContents replica;
    private final RunIndex index;
    private final DataFiles files;
    private final ReplicaRegistry registry;
    private final Consumer<OffsetRange> onDamage;
    private final RecordReader records;

    /** Offsets that should be here and aren't. */
    public static final class Missing extends IOException {
        private final transient OffsetRange range;

        Missing(int journal, OffsetRange range) {
            super("Offsets %d to %d of partition %d in journal %d can't be read here until they are mended."
                    .formatted(range.from(), range.to() - 1, range.partitionId(), journal));
            this.range = range;
        }

        public OffsetRange range() {
            return range;
        }
    }

    private interface Lookup<T> {
        /** @param retained the partition's offsets when the attempt began */
        @Nullable
        T attempt(OffsetRange retained) throws IOException;
    }

    /** @param onDamage is told, on the reading thread, of offsets that are really lost here */
    public PartitionReader(
            ReplicaContents replica,
            RecordReader records,
            RunIndex index,
            DataFiles files,
            ReplicaRegistry registry,
            Consumer<OffsetRange> onDamage) {
        this.replica = replica;
        this.index = index;
        this.files = files;
        this.registry = registry;
        this.onDamage = onDamage;
        this.records = records;
    }

    List<CommittedBatch> read(OffsetRange range, int maxBytes) throws IOException {
        List<CommittedBatch> batches = new ArrayList<>();
        try {
            untilStable(range.partitionId(), retained -> {
                batches.clear();
                long to = Math.min(range.to(), retained.to());
                if (range.from() >= retained.from() && range.from() < to) {
                    readInto(batches, new OffsetRange(range.partitionId(), range.from(), to), maxBytes, retained);
                }
                return batches;
            });
        } catch (Missing missing) {
            if (batches.isEmpty()) {
                throw missing;
            }
        }
        return batches;
    }

    RecordReader records() {
        return records;
    }

    /** Where the batches of a {@link #read} lie just now. None if the index has a hole there, or can't be read. */
    List<IndexEntry> locate(OffsetRange range, int maxBytes) {
        OffsetRange retained = retained(range.partitionId());
        long to = Math.min(range.to(), retained.to());
        List<IndexEntry> entries = new ArrayList<>();
        try {
            if (range.from() >= retained.from() && range.from() < to) {
                locateInto(entries, new OffsetRange(range.partitionId(), range.from(), to), maxBytes, retained);
            }
            return entries;
        } catch (IOException forReadToJudge) {
            return List.of();
        }
    }

    private void locateInto(List<IndexEntry> entries, OffsetRange range, int maxBytes, OffsetRange retained)
            throws IOException {
        Walk walk = new Walk(retained, range.from());
        for (long bytes = 0; walk.offset < range.to(); ) {
            IndexEntry entry = walk.next();
            bytes += entry.sizeBytes();
            if (bytes > maxBytes && !entries.isEmpty()) {
                break;
            }
            entries.add(entry);
        }
    }

    private void readInto(List<CommittedBatch> batches, OffsetRange range, int maxBytes, OffsetRange retained)
            throws IOException {
        List<IndexEntry> entries = new ArrayList<>();
        Missing hole = null;
        try {
            locateInto(entries, range, maxBytes, retained);
        } catch (Missing missing) {
            hole = missing;
        }
        List<@Nullable CommittedBatch> found = records.readBatches(entries);
        for (int i = 0; i < found.size(); i++) {
            CommittedBatch batch = found.get(i);
            if (batch == null) {
                int last = i;
                while (last + 1 < found.size() && found.get(last + 1) == null) {
                    last++;
                }
                throw missing(
                        retained, entries.get(i).baseOffset(), entries.get(last).endOffset());
            }
            batches.add(batch);
        }
        if (hole != null) {
            throw hole;
        }
    }

    @Nullable
    BatchInfo firstBatchAfter(long partitionId, long offset, long timeMillis, long bytesBefore) throws IOException {
        BatchInfo first = firstBatch(partitionId, offset, timeMillis, bytesBefore, IndexQuery.ANY);
        if (replica.isDropped()) {
            throw new IOException("This node no longer has journal " + replica.journal() + ".");
        }
        return first;
    }

    @Nullable
    BatchInfo firstBatchAfterEpoch(long partitionId, int epoch) throws IOException {
        return firstBatch(partitionId, 0, IndexQuery.ANY, IndexQuery.ANY, epoch + 1L);
    }

    private @Nullable BatchInfo firstBatch(long partitionId, long offset, long timeMillis, long bytesBefore, long epoch)
            throws IOException {
        return untilStable(partitionId, retained -> {
            long from = Math.max(offset, retained.from());
            if (from >= retained.to()) {
                return null;
            }
            IndexQuery query =
                    new IndexQuery(replica.key(), partitionId, from, timeMillis, bytesBefore, epoch, IndexQuery.ANY);
            // Where a partition is written seldom, the answer is near its start, and a walk takes half the seeks.
            try {
                Walk walk = new Walk(retained, from, recentOrAll(partitionId, from));
                for (int i = 0; i < BATCHES_WALKED && walk.offset < retained.to(); i++) {
                    IndexEntry entry = walk.next();
                    if (query.selects(entry)) {
                        return entry.info();
                    }
                }
                if (walk.offset >= retained.to()) {
                    return null;
                }
            } catch (Missing hole) {
                // The search can still tell whether the hole lies well before the answer.
            }
            return search(query, retained);
        });
    }

    /** Spares a search of every run, for a caller that doesn't care which copy of a batch an entry points to. */
    private IndexCursor recentOrAll(long partitionId, long offset) throws IOException {
        IndexQuery query = IndexQuery.from(replica.key(), partitionId, offset);
        Memtable memtable = replica.memtable();
        return memtable.seekCommitted(query).next() instanceof IndexEntry first && first.baseOffset() <= offset
                ? memtable.seekCommitted(query).filter(registry::isLive)
                : seek(query);
    }

    private @Nullable BatchInfo search(IndexQuery query, OffsetRange retained) throws IOException {
        long version = version();
        IndexEntry found = first(query);
        found = found == null || found.endOffset() > retained.to() ? null : found;
        // A lost batch just before it might be the true answer, and retention must not trim that.
        long before = found == null ? retained.to() : found.baseOffset();
        if (before > query.offset()) {
            IndexEntry previous = new Walk(retained, before - 1).next();
            if (query.selects(previous) && version != version()) {
                throw missing(retained, previous.baseOffset(), before);
            } else if (query.selects(previous)) {
                // Halving is misled by a run that also holds batches of a deleted partition with this id.
                Walk walk = new Walk(retained, query.offset());
                do {
                    found = walk.next();
                } while (!query.selects(found));
            }
        }
        return found == null ? null : found.info();
    }

    @Nullable
    BatchInfo firstBatchWithTimestamp(long partitionId, long offset, long timestamp) throws IOException {
        return untilStable(partitionId, retained -> {
            long version = version();
            long from = Math.max(offset, retained.from());
            if (from >= retained.to()) {
                return null;
            }
            IndexEntry found = first(new IndexQuery(
                    replica.key(), partitionId, from, IndexQuery.ANY, IndexQuery.ANY, IndexQuery.ANY, timestamp));
            if (index.health().level() == IndexHealth.Level.NONE && version == version()) {
                // A replica that is catching up lacks the first batches if its source had evicted them.
                if (found == null || found.baseOffset() > from) {
                    var _ = new Walk(retained, from).next();
                }
                return found == null || found.endOffset() > retained.to() ? null : found.info();
            }
            // The search skips, so it can't see holes, and the true answer may lie in one.

            for (Walk walk = new Walk(retained, from); walk.offset < retained.to(); ) {
                IndexEntry entry = walk.next();
                if (entry.maxTimestamp() >= timestamp) {
                    return entry.info();
                }
            }
            return null;
        });
    }

    /** @param offset where to go on from */
    public record HoleSearch(long offset, boolean foundHole, boolean isAtEnd) {}

    /**
     * Checks that the index has a partition's next batches, up to and including the first hole, which it reports.
     *
     * @param isLost such an entry counts as a hole
     */
    public HoleSearch findHole(long partitionId, long offset, int maxBatches, Predicate<IndexEntry> isLost)
            throws IOException {
        try {
            return Objects.requireNonNull(untilStable(partitionId, retained -> {
                Walk walk = new Walk(retained, Math.max(offset, retained.from()));
                for (int i = 0; i < maxBatches && walk.offset < retained.to(); i++) {
                    IndexEntry entry = walk.next();
                    if (isLost.test(entry) && !isMended(entry, isLost)) {
                        throw missing(retained, entry.baseOffset(), entry.endOffset());
                    }
                }
                return new HoleSearch(walk.offset, false, walk.offset >= retained.to());
            }));
        } catch (Missing hole) {
            return new HoleSearch(hole.range.to(), true, false);
        }
    }

    /** While a batch is in the cache, its entry in the memtable comes before that of its mended copy. */
    private boolean isMended(IndexEntry batch, Predicate<IndexEntry> isLost) throws IOException {
        IndexQuery query = IndexQuery.from(replica.key(), batch.partitionId(), batch.baseOffset());
        return index.seek(query).filter(registry::isLive).next() instanceof IndexEntry copy
                && MergedCursor.overrides(copy, batch)
                && !isLost.test(copy);
    }

    /** The record that a read of this batch gives, which may be another copy. If none, it is reported as for any read. */
    public @Nullable LogRecord recordServedFor(IndexEntry batch) throws IOException {
        try {
            return untilStable(batch.partitionId(), retained -> {
                if (batch.endOffset() <= retained.from() || batch.endOffset() > retained.to()) {
                    return null;
                }
                IndexEntry served = new Walk(retained, batch.endOffset() - 1).next();
                LogRecord record = records.read(List.of(served)).getFirst();
                if (record == null) {
                    throw missing(retained, served.baseOffset(), served.endOffset());
                }
                boolean isSame = served.endOffset() == batch.endOffset() && served.timeMillis() == batch.timeMillis();
                return isSame && !replica.awaitsInstall(served) ? record : null;
            });
        } catch (Missing reported) {
            return null;
        }
    }

    /** @param bornMillis an older copy is of a dropped piece that had the same id */
    long copiedEnd(OffsetRange range, long bornMillis, int maxBatches) {
        long end = range.from();
        try {
            Walk walk = new Walk(range, end);
            for (int i = 0; i < maxBatches && end < range.to(); i++) {
                IndexEntry entry = walk.next();
                if (!replica.awaitsInstall(entry) || entry.timeMillis() < bornMillis) {
                    break;
                }
                end = entry.endOffset();
            }
        } catch (IOException _) {
            // A gap, or an index that can't be read just now. Either way the rest is copied.
        }
        return end;
    }

    private long version() {
        return index.version() + files.version();
    }

    private <T> @Nullable T untilStable(long partitionId, Lookup<T> lookup) throws IOException {
        while (true) {
            long version = version();
            boolean isIndexWhole = isIndexWhole();
            OffsetRange retained = retained(partitionId);
            try {
                return lookup.attempt(retained);
            } catch (Missing | DamagedRunException e) {
                OffsetRange now = retained(partitionId);
                if (version == version() && now.from() == retained.from() && now.to() >= retained.to()) {
                    if (e instanceof DamagedRunException damaged) {
                        index.noteDamage(damaged.run());
                    } else if (e instanceof Missing missing && isIndexWhole && isIndexWhole()) {
                        onDamage.accept(missing.range);
                    }
                    throw e;
                }
            }
        }
    }

    private boolean isIndexWhole() {
        return index.health().level() != IndexHealth.Level.INDEX_INCOMPLETE;
    }

    private OffsetRange retained(long partitionId) {
        Partition partition = replica.isDropped() ? null : replica.state().partition(partitionId);
        return partition == null
                ? new OffsetRange(partitionId, 0, 0)
                : new OffsetRange(partitionId, replica.localStart(partitionId), partition.nextOffset());
    }

    private @Nullable IndexEntry first(IndexQuery query) throws IOException {
        return seek(query).next();
    }

    private IndexCursor seek(IndexQuery query) throws IOException {
        Memtable memtable = replica.memtable();
        return new MergedCursor(List.of(memtable.seekCopies(query), memtable.seekCommitted(query), index.seek(query)))
                .filter(registry::isLive);
    }

    private Missing missing(OffsetRange retained, long from, long to) {
        return new Missing(
                replica.journal(),
                new OffsetRange(retained.partitionId(), Math.max(from, retained.from()), Math.min(to, retained.to())));
    }

    /** Goes through a partition batch by batch, and notices holes. */
    private final class Walk {
        private final OffsetRange retained;
        private final IndexCursor entries;
        private long offset;

        Walk(OffsetRange retained, long offset) throws IOException {
            this(retained, offset, seek(IndexQuery.from(replica.key(), retained.partitionId(), offset)));
        }

        Walk(OffsetRange retained, long offset, IndexCursor entries) {
            this.retained = retained;
            this.entries = entries;
            this.offset = offset;
        }

        IndexEntry next() throws IOException {
            IndexEntry entry = entries.next();
            while (entry != null && entry.endOffset() <= offset) {
                entry = entries.next();
            }
            if (entry == null || entry.baseOffset() > offset) {
                throw missing(retained, offset, entry == null ? retained.to() : entry.baseOffset());
            }
            offset = entry.endOffset();
            return entry;
        }
    }
}
