package quire.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import quire.partition.Partition;

/**
 * The index in RocksDB, to be compared with {@link RunIndex}. A key is the replica (4), partition (8) and end offset (8);
 * its value is the rest of the entry. Each {@link #add} is one synced batch, and trims become range deletions.
 */
final class RocksIndex implements BatchIndex, AutoCloseable {
    private static final int KEY_BYTES = 20;
    private static final int VALUE_BYTES = 44;
    private static final int READ_AHEAD_ENTRIES = 64;

    private final RocksDB db;
    private final WriteOptions synced;
    private final Liveness liveness;
    private final Map<Partition, Long> deletedBefore = new HashMap<>();
    private boolean shouldShed;

    RocksIndex(Path directory, StoreConfig config, Liveness liveness) throws RocksDBException {
        RocksDB.loadLibrary();
        this.synced = new WriteOptions().setSync(true);
        this.liveness = liveness;
        var tables = new BlockBasedTableConfig()
                .setBlockCache(new LRUCache(config.indexCacheBytes()))
                .setCacheIndexAndFilterBlocks(true);
        db = RocksDB.open(
                new Options()
                        .setCreateIfMissing(true)
                        .setWriteBufferSize(16 << 20)
                        .setCompressionType(CompressionType.LZ4_COMPRESSION)
                        .setTableFormatConfig(tables),
                directory.toString());
    }

    private static byte[] key(int replica, long partitionId, long endOffset) {
        return ByteBuffer.allocate(KEY_BYTES)
                .putInt(replica)
                .putLong(partitionId)
                .putLong(endOffset)
                .array();
    }

    private static @Nullable IndexEntry entryAt(RocksIterator at, Probe probe) {
        if (!at.isValid()) {
            return null;
        }
        ByteBuffer key = ByteBuffer.wrap(at.key());
        ByteBuffer value = ByteBuffer.wrap(at.value());
        var entry = new IndexEntry(
                key.getInt(),
                key.getLong(),
                key.getLong(),
                value.getInt(),
                value.getInt(),
                value.getLong(),
                value.getLong(),
                value.getLong(),
                value.getLong(),
                value.getInt());
        return probe.endsBefore(entry) ? null : entry;
    }

    @Override
    public Cursor seek(Probe probe) {
        return new Cursor() {
            private final Deque<IndexEntry> ahead = new ArrayDeque<>();
            private long offset =
                    probe.timeMillis() == Probe.ANY && probe.bytes() == Probe.ANY ? probe.offset() : halve(probe);

            @Override
            public @Nullable IndexEntry next() {
                if (ahead.isEmpty() && offset != Long.MAX_VALUE) {
                    try (RocksIterator at = db.newIterator()) {
                        at.seek(key(probe.replica(), probe.partitionId(), offset + 1));
                        for (;
                                ahead.size() < READ_AHEAD_ENTRIES && entryAt(at, probe) instanceof IndexEntry entry;
                                at.next()) {
                            if (probe.selects(entry)) {
                                ahead.add(entry);
                            }
                        }
                    }
                    offset = ahead.size() < READ_AHEAD_ENTRIES
                            ? Long.MAX_VALUE
                            : ahead.getLast().endOffset();
                }
                return ahead.poll();
            }
        };
    }

    /** The keys know only offsets, so a time or a size is found by a seek for each halving. */
    private long halve(Probe probe) {
        long low = probe.offset();
        long high = liveness.replica(probe.replica()) instanceof Holdings replica
                ? replica.state().nextOffset(probe.partitionId())
                : low;
        try (RocksIterator at = db.newIterator()) {
            while (low < high) {
                long middle = (low + high) >>> 1;
                at.seek(key(probe.replica(), probe.partitionId(), middle + 1));
                if (entryAt(at, probe) instanceof IndexEntry entry && probe.startsAfter(entry)) {
                    low = entry.endOffset();
                } else {
                    high = middle;
                }
            }
        }
        return low;
    }

    @Override
    public long version() {
        return db.getLatestSequenceNumber();
    }

    @Override
    public Run add(Cursor entries) throws IOException {
        try (WriteBatch batch = new WriteBatch()) {
            for (IndexEntry entry = entries.next(); entry != null; entry = entries.next()) {
                batch.put(
                        key(entry.replica(), entry.partitionId(), entry.endOffset()),
                        ByteBuffer.allocate(VALUE_BYTES)
                                .putInt(entry.recordCount())
                                .putInt(entry.sizeBytes())
                                .putLong(entry.maxTimestamp())
                                .putLong(entry.timeMillis())
                                .putLong(entry.bytesAfter())
                                .putLong(entry.address())
                                .putInt(entry.origin())
                                .array());
            }
            db.write(synced, batch);
            return new Run(db.getName(), 0);
        } catch (RocksDBException e) {
            throw new IOException(e);
        }
    }

    /** It keeps its own manifest. */
    @Override
    public List<Run> runs() {
        return List.of();
    }

    @Override
    public void shedDeadEntries() {
        shouldShed = true;
    }

    @Override
    public void noteDamage(Run run) {
        throw new IllegalArgumentException(run + " isn't a part of this index");
    }

    @Override
    public boolean step(long roomBytes) throws IOException {
        if (!shouldShed) {
            return false;
        }
        shouldShed = false;
        try (WriteBatch batch = new WriteBatch()) {
            for (Holdings replica : liveness.replicas()) {
                for (Partition partition : replica.state().partitions()) {
                    long from = deletedBefore.getOrDefault(partition, 0L);
                    if (partition.startOffset() > from) {
                        batch.deleteRange(
                                key(replica.key(), partition.id(), from + 1),
                                key(replica.key(), partition.id(), partition.startOffset() + 1));
                        deletedBefore.put(partition, partition.startOffset());
                    }
                }
            }
            db.write(synced, batch);
            return true;
        } catch (RocksDBException e) {
            throw new IOException(e);
        }
    }

    @Override
    public void close() {
        db.close();
    }
}
