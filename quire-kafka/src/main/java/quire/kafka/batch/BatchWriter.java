package quire.kafka.batch;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import quire.model.entry.BatchBytes;

/**
 * Encodes a batch as its records stream in, so only their compressed form is ever in memory. {@link BatchBytes} draws its header, and
 * {@link RecordScanner} its records. Any method throws {@link RecordTooLargeException} once the batch has outgrown its limit.
 */
final class BatchWriter implements AutoCloseable {
    private final Compression compression;
    private final long baseOffset;
    private final long baseTimestamp;
    private final int maxBytes;
    private final ByteBufferOutputStream bytes = new ByteBufferOutputStream(1 << 10);
    private final OutputStream records;

    /** A compressor is slow to take a byte at a time, and a record may have millions of headers. */
    private final ByteBuffer pending = ByteBuffer.allocate(4 << 10);

    private long flushedBytes;
    private long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    private int lastOffsetDelta;
    private int count;
    private boolean isClosed;

    BatchWriter(Compression compression, long baseOffset, long baseTimestamp, int maxBytes) {
        this.compression = compression;
        this.baseOffset = baseOffset;
        this.baseTimestamp = baseTimestamp;
        this.maxBytes = maxBytes;
        bytes.position(BatchBytes.HEADER_BYTES);
        records = compression.wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2);
    }

    /** @param contentBytes of the key, value and headers, which must be written next */
    void beginRecord(long offset, long timestamp, int contentBytes) throws IOException {
        long timestampDelta = timestamp - baseTimestamp;
        lastOffsetDelta = Math.toIntExact(offset - baseOffset);
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        count++;
        int headBytes = 1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(lastOffsetDelta);
        writeNumber(Math.addExact(headBytes, contentBytes));
        writeNumber(0); // The attributes' byte.
        writeNumber(timestampDelta);
        writeNumber(lastOffsetDelta);
    }

    void writeNumber(long number) throws IOException {
        if (pending.remaining() < ByteUtils.sizeOfVarlong(number)) {
            flush();
        }
        ByteUtils.writeVarlong(number, pending);
    }

    void write(InputStream source) throws IOException {
        for (int read = 0; read >= 0; read = source.read(pending.array(), pending.position(), pending.remaining())) {
            if (!pending.position(pending.position() + read).hasRemaining()) {
                flush();
            }
        }
    }

    private void flush() throws IOException {
        records.write(pending.array(), 0, pending.position());
        flushedBytes += pending.position();
        pending.clear();
        requireRoom();
    }

    /** A producer may have compressed a huge record far better than this does. */
    private void requireRoom() {
        if (bytes.position() > maxBytes) {
            throw new RecordTooLargeException(
                    "Compressed anew, a batch's records take more than %d bytes.".formatted(maxBytes));
        }
    }

    int count() {
        return count;
    }

    /** Of its records, before compression. */
    long sizeBytes() {
        return flushedBytes + pending.position();
    }

    /** Without what the compressor still holds. */
    int compressedBytes() {
        return bytes.position() + pending.position();
    }

    /** With a stored batch's leader epoch and kind of timestamp, but no producer. */
    BatchBytes buildLike(BatchBytes model) {
        return build(
                model.leaderEpoch(),
                model.array()[RecordScanner.CODEC_AT] & BatchValidator.LOG_APPEND_TIME,
                RecordBatch.NO_PRODUCER_ID);
    }

    /** As the first batch of a producer, if there is one. */
    BatchBytes buildFrom(long producerId) {
        return build(RecordBatch.NO_PARTITION_LEADER_EPOCH, 0, producerId);
    }

    private BatchBytes build(int leaderEpoch, int flags, long producerId) {
        try (this) {
            flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        requireRoom();
        boolean hasProducer = producerId != RecordBatch.NO_PRODUCER_ID;
        byte[] array = Arrays.copyOf(bytes.buffer().array(), bytes.position());
        ByteBuffer.wrap(array)
                .putLong(baseOffset)
                .putInt(array.length - BatchValidator.LENGTH_ENDS_AT)
                .putInt(leaderEpoch)
                .put(RecordBatch.MAGIC_VALUE_V2)
                .putInt(0)
                .putShort((short) (flags | compression.type().id))
                .putInt(lastOffsetDelta)
                .putLong(baseTimestamp)
                .putLong(maxTimestamp)
                .putLong(producerId)
                .putShort(hasProducer ? 0 : RecordBatch.NO_PRODUCER_EPOCH)
                .putInt(hasProducer ? 0 : RecordBatch.NO_SEQUENCE)
                .putInt(count);
        var batch = new BatchBytes(array);
        batch.renewChecksum();
        return batch;
    }

    @Override
    public void close() {
        try {
            if (!isClosed) {
                isClosed = true;
                records.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
