package quire.storage.log;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.storage.index.IndexEntry;
import quire.storage.index.IndexEntryList;
import quire.storage.log.LogRecord.Kind;
import quire.storage.runtime.TaskRunner;

/** Appends records to the node's one log, and cuts it into segments. The engine thread's. */
public final class LogWriter {
    public static final byte[] NO_BODY = {};

    /** A segment ends early after one batch for this many of its bytes, which bounds its table of contents. */
    private static final int SEGMENT_BYTES_PER_BATCH = 256;

    public record ClosedSegment(DataFile file, IndexEntryList entries) {}

    private final DataFiles files;
    private final TaskRunner tasks;
    private final int segmentBytes;
    private final LogCache cache;
    private final RandomGenerator random;
    private final LogFlusher flusher;
    private final ByteBuffer header = ByteBuffer.allocate(LogRecord.BATCH_HEADER_BYTES);
    private final Queue<ClosedSegment> closedSegments = new ConcurrentLinkedQueue<>();
    private IndexEntryList segmentEntries = new IndexEntryList();
    private volatile StoreIdentity identity;
    private @Nullable DataFile segment;
    private long flushedAddress;
    private long records;
    private boolean flushScheduled;
    private long endAtLastTick;
    private long markedAddress;

    /** @param markedAddress the disk itself shows that the log was flushed up to here */
    public LogWriter(
            LogCache cache,
            LogFlusher flusher,
            DataFiles files,
            TaskRunner tasks,
            int segmentBytes,
            StoreIdentity identity,
            long markedAddress,
            RandomGenerator random) {
        this.cache = cache;
        this.flusher = flusher;
        this.files = files;
        this.tasks = tasks;
        this.segmentBytes = segmentBytes;
        this.identity = identity;
        this.markedAddress = markedAddress;
        this.random = random;
        this.flushedAddress = cache.endAddress();
    }

    /** To be called once, before anything is appended. The listener runs whenever {@link #flushedAddress} has risen. */
    public void whenFlushed(Runnable listener) {
        flusher.whenFlushed(address -> {
            flushedAddress = address;
            listener.run();
        });
    }

    /** Any thread may take from it. */
    public Queue<ClosedSegment> closedSegments() {
        return closedSegments;
    }

    /** The segments that start before this are complete and flushed. */
    public long closedAddress() {
        DataFile unfinished = flushedAddress == endAddress() ? segment : files.holding(flushedAddress);
        return unfinished == null ? flushedAddress : unfinished.address();
    }

    /** Any thread may ask. */
    public StoreIdentity identity() {
        return identity;
    }

    public long endAddress() {
        return cache.endAddress();
    }

    /** Always between two records. */
    public long flushedAddress() {
        return flushedAddress;
    }

    /** How many have been appended since opening. */
    public long records() {
        return records;
    }

    public void identifyAs(StoreIdentity newIdentity) {
        identity = newIdentity;
        append(Kind.IDENTITY, 0, identity.encode());
    }

    /** The address that the next record will have. */
    public long nextAddress() {
        openSegment();
        return endAddress();
    }

    /** Returns the record's address. */
    public long append(Kind kind, int replica, byte[] body) {
        DataFile file = openSegment();
        LogRecord.startHeader(header, kind, replica);
        return finish(file, body);
    }

    /** @param located at {@link #nextAddress} */
    public void appendBatch(IndexEntry located, Entry entry, long committedEnd, BatchBytes batch) {
        DataFile file = openSegment();
        LogRecord.startHeader(header, Kind.BATCH, located.replica());
        LogRecord.putBatchFields(
                header, located, entry.position(), entry.epoch(), (int) (entry.position() - committedEnd));
        segmentEntries.add(located);
        finish(file, batch);
    }

    /** @param located at {@link #nextAddress} */
    public void appendCopy(IndexEntry located, BatchBytes batch) {
        DataFile file = openSegment();
        LogRecord.startHeader(header, Kind.COPY, located.replica());
        LogRecord.putBatchFields(header, located, 0, located.origin(), 0);
        segmentEntries.add(located);
        finish(file, batch);
    }

    private DataFile openSegment() {
        if (segment == null) {
            DataFile file = new DataFile(endAddress(), random.nextInt(), 0);
            segment = file;
            files.add(file);
            LogRecord.startHeader(header, Kind.IDENTITY, 0);
            finish(file, identity.encode());
            return file;
        }
        return segment;
    }

    private long finish(DataFile file, byte[] rest) {
        long address = endAddress();
        LogRecord.finishHeader(header, rest, file.seal(address), address - flushedAddress);
        cache.append(header.flip(), flushedAddress);
        cache.append(ByteBuffer.wrap(rest), flushedAddress);
        noteAppended(file);
        return address;
    }

    private void finish(DataFile file, BatchBytes batch) {
        long address = endAddress();
        LogRecord.finishHeader(header, batch, file.seal(address), address - flushedAddress);
        cache.append(header.flip(), flushedAddress);
        cache.append(batch, flushedAddress);
        noteAppended(file);
    }

    private void noteAppended(DataFile file) {
        files.extend(file, endAddress());
        records++;

        if (file.length() >= segmentBytes || segmentEntries.size() * SEGMENT_BYTES_PER_BATCH >= segmentBytes) {
            closeSegment();
        }
        if (!flushScheduled) {
            flushScheduled = true;
            tasks.onEngine(() -> {
                flushScheduled = false;
                flush();
            });
        }
    }

    private void closeSegment() {
        if (segment != null) {
            closedSegments.add(new ClosedSegment(segment, segmentEntries));
            segmentEntries = new IndexEntryList();
            segment = null;
        }
    }

    /** Any thread may ask. The engine thread then passes on the address at which the next segment will start. */
    public void requestClose(LongConsumer onClosed) {
        tasks.onEngine(() -> {
            closeSegment();
            onClosed.accept(endAddress());
        });
    }

    /** Any thread may ask. */
    public void requestCloseOf(DataFile file) {
        tasks.onEngine(() -> {
            if (segment == file) {
                closeSegment();
            }
        });
    }

    /** Lets the space of a segment be freed without waiting for traffic to fill it. Any thread may ask. */
    public void requestCloseIfMostlyDead(long deadBytes) {
        tasks.onEngine(() -> {
            if (segment != null && segment.length() >= segmentBytes / 8 && deadBytes >= segment.length() / 2) {
                closeSegment();
            }
        });
    }

    public void flush() {
        flusher.flushTo(endAddress());
    }

    /** Marks the end of a burst. Without that, damage to the last flushed records would pass for a torn write. */
    public void tick() {
        flusher.resume();
        if (segment != null && segment.isDamaged()) {
            closeSegment();
        }
        if (endAtLastTick == endAddress() && flushedAddress == endAddress() && markedAddress < endAddress()) {
            append(Kind.MARK, 0, NO_BODY);
            markedAddress = endAddress();
        }
        endAtLastTick = endAddress();
    }
}
