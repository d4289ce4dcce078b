package quire.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.storage.disk.Disk;
import quire.storage.index.IndexEntry;
import quire.storage.runtime.StoreCounters;

/** Fetches and verifies the records that index entries point to, with one read for each stretch of neighbours. */
public final class RecordReader {
    private static final int MAX_READ_BYTES = 256 << 10;

    private final Disk disk;
    private final DataFiles files;
    private final LogCache cache;
    private final StoreCounters counters;
    private final boolean wantsNeighbours;

    /** @param wantsNeighbours whether the records around these will be read soon too, so that reading ahead pays */
    public RecordReader(Disk disk, DataFiles files, LogCache cache, StoreCounters counters, boolean wantsNeighbours) {
        this.wantsNeighbours = wantsNeighbours;
        this.disk = disk;
        this.files = files;
        this.cache = cache;
        this.counters = counters;
    }

    /** A record for each entry, or null where it is damaged, gone, or not the batch that the entry describes. */
    public List<@Nullable LogRecord> read(List<IndexEntry> entries) throws IOException {
        List<@Nullable LogRecord> records = new ArrayList<>(entries.size());
        while (records.size() < entries.size()) {
            int from = records.size();
            long address = entries.get(from).address();
            int length = entries.get(from).recordBytes();
            int to = from + 1;
            while (to < entries.size() && entries.get(to).address() == address + length && length < MAX_READ_BYTES) {
                length += entries.get(to++).recordBytes();
            }
            DataFile file = files.holding(address);
            ByteBuffer bytes = file == null ? ByteBuffer.allocate(0) : fetch(file, address, length);
            for (IndexEntry entry : entries.subList(from, to)) {
                int index = (int) (entry.address() - address);
                LogRecord record = file == null || index + entry.recordBytes() > bytes.limit()
                        ? null
                        : LogRecord.verified(file, entry.address(), bytes.slice(index, entry.recordBytes()));
                if (record == null && file != null) {
                    file.markDamaged();
                }
                records.add(
                        record != null
                                        && record.holdsBatch()
                                        && record.indexEntry().equals(entry)
                                ? record
                                : null);
            }
        }
        return records;
    }

    private ByteBuffer fetch(DataFile file, long address, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            long at = address + bytes.position();
            if (!file.isSorted() && cache.copy(at, bytes.remaining(), bytes)) {
                break;
            }
            // What has left the cache is flushed, but the rest of the stretch may not be.
            long flushedBytes = file.isSorted() ? length : cache.oldestAddress() - at;
            int count = (int) Math.min(bytes.remaining(), flushedBytes);
            if (!readFully(file, at, bytes.slice(bytes.position(), count), bytes)) {
                break;
            }
        }
        return bytes.flip();
    }

    /** Fills a part of the whole, whose position it advances by what it could read. Returns whether that was all. */
    private boolean readFully(DataFile file, long address, ByteBuffer part, ByteBuffer whole) throws IOException {
        counters.readBytes.add(part.remaining());
        try {
            if (!wantsNeighbours && part.hasRemaining()) {
                disk.expectRead(file.name(), address - file.address(), part.remaining());
            }
            disk.read(file.name(), address - file.address(), part);
        } catch (NoSuchFileException gone) {
            return false;
        }
        whole.position(whole.position() + part.position());
        return !part.hasRemaining();
    }
}
