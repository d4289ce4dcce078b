package quire.storage;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quire.model.Entry;
import quire.storage.LogRecord.Kind;

/** Appends records to the node's one log, and cuts it into segments. The engine thread's. */
final class LogWriter {
    static final byte[] NO_BODY = {};

    /** A segment ends early after one batch for this many of its bytes, which bounds its table of contents. */
    private static final int SEGMENT_BYTES_PER_BATCH = 256;

    record ClosedSegment(DataFile file, EntryList entries) {}

    private final StoreParts parts;
    private final LogCache cache;
    private final RandomGenerator random;
    private final LogFlusher flusher;
    private final ByteBuffer header = ByteBuffer.allocate(LogRecord.BATCH_HEADER_BYTES);
    private final Queue<ClosedSegment> closedSegments = new ConcurrentLinkedQueue<>();
    private EntryList segmentEntries = new EntryList();
    private volatile Identity identity;
    private @Nullable DataFile segment;
    private long flushedAddress;
    private long records;
    private boolean flushScheduled;
    private long endAtLastTick;
    private long markedAddress;

    /**
     * @param markedAddress the disk itself shows that the log was flushed up to here
     * @param onFlushed runs whenever {@link #flushedAddress} has risen
     */
    LogWriter(StoreParts parts, Identity identity, long markedAddress, RandomGenerator random, Runnable onFlushed) {
        this.parts = parts;
        this.cache = parts.cache();
        this.identity = identity;
        this.random = random;
        this.flushedAddress = cache.endAddress();
        this.markedAddress = markedAddress;
        this.flusher = new LogFlusher(parts, address -> {
            flushedAddress = address;
            onFlushed.run();
        });
    }

    /** Any thread may take from it. */
    Queue<ClosedSegment> closedSegments() {
        return closedSegments;
    }

    /** The segments that start before this are complete and flushed. */
    long closedAddress() {
        DataFile unfinished =
                flushedAddress == endAddress() ? segment : parts.files().holding(flushedAddress);
        return unfinished == null ? flushedAddress : unfinished.address();
    }

    /** Any thread may ask. */
    Identity identity() {
        return identity;
    }

    long endAddress() {
        return cache.endAddress();
    }

    /** Always between two records. */
    long flushedAddress() {
        return flushedAddress;
    }

    /** How many have been appended since opening. */
    long records() {
        return records;
    }

    void identifyAs(Identity newIdentity) {
        identity = newIdentity;
        append(Kind.IDENTITY, 0, identity.encode());
    }

    /** The address that the next record will have. */
    long nextAddress() {
        openSegment();
        return endAddress();
    }

    /** Returns the record's address. */
    long append(Kind kind, int replica, byte[] body) {
        DataFile file = openSegment();
        LogRecord.startHeader(header, kind, replica);
        return finish(file, body);
    }

    /** @param located at {@link #nextAddress} */
    void appendBatch(IndexEntry located, Entry entry, long committedEnd, byte[] batch) {
        DataFile file = openSegment();
        LogRecord.startHeader(header, Kind.BATCH, located.replica());
        LogRecord.putBatchFields(
                header, located, entry.position(), entry.epoch(), (int) (entry.position() - committedEnd));
        segmentEntries.add(located);
        finish(file, batch);
    }

    /** @param located at {@link #nextAddress} */
    void appendCopy(IndexEntry located, byte[] batch) {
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
            parts.files().add(file);
            LogRecord.startHeader(header, Kind.IDENTITY, 0);
            finish(file, identity.encode());
            return file;
        }
        return segment;
    }

    private long finish(DataFile file, byte[] rest) {
        long address = endAddress();
        LogRecord.finishHeader(header, rest, file.seal(address), address - flushedAddress);
        cache.append(header.array(), header.position(), flushedAddress);
        cache.append(rest, rest.length, flushedAddress);
        parts.files().extend(file, endAddress());
        records++;
        int segmentBytes = parts.config().segmentBytes();
        if (file.length() >= segmentBytes || segmentEntries.size() * SEGMENT_BYTES_PER_BATCH >= segmentBytes) {
            closeSegment();
        }
        if (!flushScheduled) {
            flushScheduled = true;
            parts.supervisor().onEngine(() -> {
                flushScheduled = false;
                flush();
            });
        }
        return address;
    }

    void closeSegment() {
        if (segment != null) {
            closedSegments.add(new ClosedSegment(segment, segmentEntries));
            segmentEntries = new EntryList();
            segment = null;
        }
    }

    void closeSegmentIfItIs(DataFile file) {
        if (segment == file) {
            closeSegment();
        }
    }

    /** Lets the space of a segment be freed without waiting for traffic to fill it. */
    void closeSegmentIfMostlyDead(long deadBytes) {
        if (segment != null
                && segment.length() >= parts.config().segmentBytes() / 8
                && deadBytes >= segment.length() / 2) {
            closeSegment();
        }
    }

    void flush() {
        flusher.flushTo(endAddress());
    }

    /** Marks the end of a burst. Without that, damage to the last flushed records would pass for a torn write. */
    void tick() {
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
