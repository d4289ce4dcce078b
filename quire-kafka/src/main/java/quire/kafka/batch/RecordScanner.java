package quire.kafka.batch;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;

/**
 * Steps through a batch's records, checking that each is well formed. All numbers are zigzag varints.
 *
 * <pre>
 * length  attributes (1 byte)  timestampDelta  offsetDelta  key  value  headerCount  (headerKey  headerValue)...
 * </pre>
 *
 * Keys and values are a length, which is -1 for null, and that many bytes.
 */
public final class RecordScanner implements AutoCloseable {
    static final int CODEC_AT = 22;
    static final int CODEC_MASK = 0x07;
    private static final ThreadLocal<byte[]> WINDOWS = ThreadLocal.withInitial(() -> new byte[16 << 10]);
    static final ThreadLocal<BufferSupplier> BUFFERS = ThreadLocal.withInitial(BufferSupplier::create);

    private final long baseTimestamp;
    private final boolean hasAppendTime;
    private final Inflation inflation;
    private final @Nullable InputStream inflater;
    private final ByteBuffer window;
    private final int start;
    private @Nullable MessagesDigest digest;
    private @Nullable MessageDigest keyDigest;
    private int position;
    private int limit;
    private long bytesBeforeWindow;
    private long timestamp;
    private long offsetDelta;
    private long contentStart;
    private boolean hasKey;
    private boolean hasValue;

    /** A thread may have one scanner open at a time. */
    public RecordScanner(byte[] batch, Inflation inflation) {
        this(new BatchBytes(batch), ByteBuffer.wrap(batch).position(BatchBytes.HEADER_BYTES), inflation);
    }

    /** @param records all that follows the batch's header */
    RecordScanner(BatchBytes batch, ByteBuffer records, Inflation inflation) {
        this.inflation = inflation;
        baseTimestamp = batch.baseTimestamp();
        hasAppendTime = (batch.head().get(CODEC_AT) & BatchValidator.LOG_APPEND_TIME) != 0;
        if (batch.codecId() == 0) {
            inflater = null;
            window = records;
            start = records.position();
            position = start;
            limit = records.limit();
            return;
        }
        inflation.begin(records.remaining());
        CompressionType codec = CompressionType.forId(batch.codecId());
        if (codec == CompressionType.SNAPPY) {
            SnappyLengths.check(records);
        }
        inflater = Decompressors.of(codec).wrapForInput(records, RecordBatch.MAGIC_VALUE_V2, BUFFERS.get());
        window = ByteBuffer.wrap(WINDOWS.get());
        start = 0;
    }

    void digestInto(@Nullable MessagesDigest messages) {
        digest = messages;
    }

    void digestKeysInto(MessageDigest keys) {
        keyDigest = keys;
    }

    /** Moves to the next record, or returns false at the batch's end. */
    public boolean next() {
        if (position == limit && !refill()) {
            return false;
        }
        long length = varint(Integer.SIZE);
        long end = bytesBeforeWindow + position + length;
        skip(1, null);
        timestamp = baseTimestamp + varint(Long.SIZE);
        offsetDelta = varint(Integer.SIZE);
        contentStart = bytesBeforeWindow + position;
        hasKey = skipNullable(keyDigest);
        hasValue = skipNullable(null);
        long headers = length();
        for (long i = 0; i < headers; i++) {
            skip(length(), null);
            skipNullable(null);
        }
        if (headers < 0 || bytesBeforeWindow + position != end) {
            throw new InvalidRecordException("A record's fields don't add up to its length.");
        }
        return true;
    }

    public long timestamp() {
        return hasAppendTime ? baseTimestamp : timestamp;
    }

    public long offsetDelta() {
        return offsetDelta;
    }

    boolean hasKey() {
        return hasKey;
    }

    boolean hasValue() {
        return hasValue;
    }

    /** Where the record's key, value and headers begin among the batch's uncompressed records. */
    long contentStart() {
        return contentStart - start;
    }

    int contentBytes() {
        return (int) (bytesBeforeWindow + position - contentStart);
    }

    private long varint(int bits) {
        long zigzag = 0;
        for (int shift = 0; shift < bits; shift += 7) {
            needMore();
            byte next = window.get(position++);
            zigzag |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
        throw new InvalidRecordException("A record holds a number that is too long.");
    }

    private long length() {
        long length = varint(Integer.SIZE);
        if (digest != null) {
            digest.addLength(length);
        }
        return length;
    }

    /** Returns false for null. */
    private boolean skipNullable(@Nullable MessageDigest into) {
        long length = length();
        skip(length == -1 ? 0 : length, into);
        return length != -1;
    }

    private void skip(long bytes, @Nullable MessageDigest into) {
        if (bytes < 0) {
            throw new InvalidRecordException("A record holds a negative length.");
        }
        for (long left = bytes; left > 0; ) {
            needMore();
            int step = (int) Math.min(left, limit - position);
            if (digest != null) {
                digest.add(window.slice(position, step));
            }
            if (into != null) {
                into.update(window.slice(position, step));
            }
            position += step;
            left -= step;
        }
    }

    private void needMore() {
        if (position == limit && !refill()) {
            throw new InvalidRecordException("The batch ends in the middle of a record.");
        }
    }

    private boolean refill() {
        if (inflater == null) {
            return false;
        }
        try {
            bytesBeforeWindow += limit;
            position = 0;
            limit = Math.max(0, inflater.read(window.array(), 0, window.capacity()));
            inflation.inflated(limit);
            return limit > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            if (inflater != null) {
                inflater.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
