package quire.storage;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quire.model.Entry;
import quire.storage.LogRecord.Kind;

/** Appends records to the node's one log, and cuts it into segments. The engine thread's. */
final class LogWriter {
    static final byte[] NO_BODY = {};

    private final StoreParts parts;
    private final LogCache cache;
    private final RandomGenerator random;
    private final LogFlusher flusher;
    private final ByteBuffer header = ByteBuffer.allocate(LogRecord.BATCH_HEADER_BYTES);
    private Identity identity;
    private @Nullable DataFile segment;
    private long flushedAddress;
    private long records;
    private boolean flushScheduled;
    private long endAtLastTick;
    private long markedAddress;

    /** @param onFlushed runs whenever {@link #flushedAddress} has risen */
    LogWriter(StoreParts parts, Identity identity, RandomGenerator random, Runnable onFlushed) {
        this.parts = parts;
        this.cache = parts.cache();
        this.identity = identity;
        this.random = random;
        this.flushedAddress = cache.endAddress();
        this.markedAddress = flushedAddress;
        this.flusher = new LogFlusher(parts, address -> {
            flushedAddress = address;
            onFlushed.run();
        });
    }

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
        finish(file, batch);
    }

    /** @param located at {@link #nextAddress} */
    void appendCopy(IndexEntry located, byte[] batch) {
        DataFile file = openSegment();
        LogRecord.startHeader(header, Kind.COPY, located.replica());
        LogRecord.putBatchFields(header, located, 0, located.origin(), 0);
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
        file.endAt(endAddress());
        records++;
        if (file.length() >= parts.config().segmentBytes()) {
            closeSegment();
        }
        if (!flushScheduled) {
            flushScheduled = true;
            parts.health().onEngine(() -> {
                flushScheduled = false;
                flush();
            });
        }
        return address;
    }

    private void closeSegment() {
        segment = null;
    }

    void flush() {
        flusher.flushTo(endAddress());
    }

    /** Marks the end of a burst. Without that, damage to the last flushed records would pass for a torn write. */
    void tick() {
        if (endAtLastTick == endAddress() && flushedAddress == endAddress() && markedAddress < endAddress()) {
            append(Kind.MARK, 0, NO_BODY);
            markedAddress = endAddress();
        }
        endAtLastTick = endAddress();
    }
}
