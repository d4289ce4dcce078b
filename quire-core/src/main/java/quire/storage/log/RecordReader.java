package quire.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchView;
import quire.model.entry.CommittedBatch;
import quire.storage.disk.Disk;
import quire.storage.index.IndexEntry;
import quire.storage.runtime.StoreCounters;

/** Fetches and verifies the records that index entries point to, with one read for each stretch of neighbours. */
public final class RecordReader {
    private static final int MAX_READ_BYTES = 256 << 10;

    /** Holds the record of a batch of the usual largest size. Only the few threads that read old batches get one. */
    private static final ThreadLocal<ByteBuffer> SCRATCH = ThreadLocal.withInitial(
            () -> ByteBuffer.allocate(LogRecord.BATCH_HEADER_BYTES + BatchBytes.USUAL_MAX_BYTES));

    private final Disk disk;
    private final DataFiles files;
    private final LogCache cache;
    private final StoreCounters counters;

    public interface Visitor {
        /**
         * Returns whether to go on.
         *
         * @param record as {@link #read} would give it, but good only during the call
         */
        boolean visit(IndexEntry entry, @Nullable LogRecord record) throws IOException;
    }

    public RecordReader(Disk disk, DataFiles files, LogCache cache, StoreCounters counters) {
        this.disk = disk;
        this.files = files;
        this.cache = cache;
        this.counters = counters;
    }

    /** A record for each entry, or null where it is damaged, gone, or not the batch that the entry describes. */
    public List<@Nullable LogRecord> read(List<IndexEntry> entries) throws IOException {
        List<@Nullable LogRecord> records = new ArrayList<>(entries.size());
        while (records.size() < entries.size()) {
            List<IndexEntry> stretch = stretchAt(entries, records.size(), MAX_READ_BYTES);
            read(stretch, ByteBuffer.allocate(bytesOf(stretch)), true, records);
        }
        return records;
    }

    /** The batches of the records that {@link #read} would give, which are all that it allocates. */
    public List<@Nullable CommittedBatch> readBatches(List<IndexEntry> entries) throws IOException {
        List<@Nullable CommittedBatch> batches = new ArrayList<>(entries.size());
        visit(entries, SCRATCH.get(), true, (_, record) -> batches.add(record == null ? null : record.batch()));
        return batches;
    }

    /** Tells the disk of these records in the order of their addresses, so that it fetches them side by side. */
    public void announce(List<IndexEntry> entries) {
        List<IndexEntry> sorted = entries.stream()
                .sorted(Comparator.comparingLong(IndexEntry::address))
                .toList();
        for (int from = 0; from < sorted.size(); ) {
            List<IndexEntry> stretch = stretchAt(sorted, from, MAX_READ_BYTES);
            from += stretch.size();
            long address = stretch.getFirst().address();
            if (files.holding(address) instanceof DataFile file
                    && (file.isSorted() || address < cache.oldestAddress())) {
                try {
                    disk.expectRead(file.name(), address - file.address(), bytesOf(stretch));
                } catch (IOException _) {
                    // It is only advice. The read will meet the same trouble.
                }
            }
        }
    }

    /** Lends the entries' batches to the visitor, up to the first that {@link #read} wouldn't give. Returns how many. */
    public int visitAnnounced(List<IndexEntry> entries, ByteBuffer scratch, Consumer<BatchView> visitor) {
        int[] visited = {0};
        try {
            visit(entries, scratch, false, (entry, record) -> {
                if (record != null) {
                    visited[0]++;
                    visitor.accept(new BatchView(
                            entry.info(), record.bytes().slice(LogRecord.BATCH_HEADER_BYTES, entry.sizeBytes())));
                }
                return record != null;
            });
        } catch (IOException _) {
            // The count shows the caller that the rest is unread.
        }
        return visited[0];
    }

    /** For records whose neighbours will be read soon too. It announces nothing, so the system may read ahead. */
    public void visit(List<IndexEntry> entries, ByteBuffer scratch, Visitor visitor) throws IOException {
        visit(entries, scratch, false, visitor);
    }

    /** Reads through the one buffer, so that only a record which is larger makes garbage. */
    private void visit(List<IndexEntry> entries, ByteBuffer scratch, boolean announces, Visitor visitor)
            throws IOException {
        List<@Nullable LogRecord> records = new ArrayList<>();
        for (int visited = 0; visited < entries.size(); ) {
            List<IndexEntry> stretch = stretchAt(entries, visited, Math.min(MAX_READ_BYTES, scratch.limit()));
            int length = bytesOf(stretch);
            records.clear();
            read(
                    stretch,
                    length <= scratch.limit() ? scratch.slice(0, length) : ByteBuffer.allocate(length),
                    announces,
                    records);
            for (LogRecord record : records) {
                if (!visitor.visit(entries.get(visited++), record)) {
                    return;
                }
            }
        }
    }

    /** The entry at that index, and those that follow it on the disk as far as they fit. */
    private static List<IndexEntry> stretchAt(List<IndexEntry> entries, int from, int maxBytes) {
        long address = entries.get(from).address();
        int length = entries.get(from).recordBytes();
        int to = from + 1;
        while (to < entries.size()
                && entries.get(to).address() == address + length
                && length + entries.get(to).recordBytes() <= maxBytes) {
            length += entries.get(to++).recordBytes();
        }
        return entries.subList(from, to);
    }

    private static int bytesOf(List<IndexEntry> stretch) {
        IndexEntry last = stretch.getLast();
        return (int) (last.address() - stretch.getFirst().address()) + last.recordBytes();
    }

    private void read(List<IndexEntry> stretch, ByteBuffer bytes, boolean announces, List<@Nullable LogRecord> records)
            throws IOException {
        long address = stretch.getFirst().address();
        DataFile file = files.holding(address);
        if (file != null) {
            fetch(file, address, bytes, announces);
        }
        for (IndexEntry entry : stretch) {
            int index = (int) (entry.address() - address);
            LogRecord record = file == null || index + entry.recordBytes() > bytes.limit()
                    ? null
                    : LogRecord.verified(file, entry.address(), bytes.slice(index, entry.recordBytes()));
            if (record == null && file != null) {
                file.markDamaged();
            }
            records.add(
                    record != null && record.holdsBatch() && record.indexEntry().equals(entry) ? record : null);
        }
    }

    /** Fills the buffer as far as it can, and flips it. */
    private void fetch(DataFile file, long address, ByteBuffer bytes, boolean announces) throws IOException {
        while (bytes.hasRemaining()) {
            long at = address + bytes.position();
            if (!file.isSorted() && cache.copy(at, bytes.remaining(), bytes)) {
                break;
            }
            // What has left the cache is flushed, but the rest of the stretch may not be.
            long flushedBytes = file.isSorted() ? bytes.remaining() : cache.oldestAddress() - at;
            int count = (int) Math.min(bytes.remaining(), flushedBytes);
            if (!readFully(file, at, bytes.slice(bytes.position(), count), bytes, announces)) {
                break;
            }
        }
        bytes.flip();
    }

    /** Fills a part of the whole, whose position it advances by what it could read. Returns whether that was all. */
    private boolean readFully(DataFile file, long address, ByteBuffer part, ByteBuffer whole, boolean announces)
            throws IOException {
        counters.readBytes.add(part.remaining());
        try {
            if (announces && part.hasRemaining()) {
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
