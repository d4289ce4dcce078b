package quire.kafka.batch;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import quire.model.entry.BatchBytes;

/** Changes a valid batch as its topic's {@link BatchRules} ask. A retry comes out as a copy of its original, so it is still recognised. */
public final class BatchRewriter {
    private static final int BASE_TIMESTAMP_AT = 27;
    private static final int PRODUCER_AT = 43;
    private static final int STEP_BYTES = 16 << 10;

    private BatchRewriter() {}

    /** -1 if its records have their producer's times. */
    public static long appendTimeOf(BatchBytes batch) {
        return (batch.head().get(RecordScanner.CODEC_AT) & BatchValidator.LOG_APPEND_TIME) == 0
                ? RecordBatch.NO_TIMESTAMP
                : batch.maxTimestamp();
    }

    public static CompressionType codecOf(BatchBytes batch) {
        return CompressionType.forId(batch.codecId());
    }

    public static boolean hasCodec(BatchBytes batch, CompressionType codec) {
        return batch.codecId() == codec.id;
    }

    /** @throws RecordTooLargeException as soon as the result is larger than {@code maxBytes} */
    public static byte[] recompress(byte[] batch, CompressionType codec, int maxBytes, Inflation inflation) {
        ByteBuffer records = ByteBuffer.wrap(batch).position(BatchBytes.HEADER_BYTES);
        inflation.begin(records.remaining());
        var out = new ByteBufferOutputStream(batch.length);
        out.write(batch, 0, BatchBytes.HEADER_BYTES);
        try (InputStream plain = Decompressors.of(CompressionType.forId(new BatchBytes(batch).codecId()))
                        .wrapForInput(records, RecordBatch.MAGIC_VALUE_V2, BufferSupplier.NO_CACHING);
                OutputStream packed = Decompressors.of(codec).wrapForOutput(out, RecordBatch.MAGIC_VALUE_V2)) {
            byte[] step = new byte[STEP_BYTES];
            for (int read; out.position() <= maxBytes && (read = plain.readNBytes(step, 0, step.length)) > 0; ) {
                inflation.inflated(read);
                packed.write(step, 0, read);
            }
        } catch (IOException | UncheckedIOException e) {
            throw new InvalidRecordException("The batch can't be compressed anew.", e);
        }
        if (out.position() > maxBytes) {
            throw new RecordTooLargeException(
                    "In the topic's compression.type, the batch exceeds its max.message.bytes of " + maxBytes + ".");
        }
        byte[] result = Arrays.copyOf(out.buffer().array(), out.position());
        result[RecordScanner.CODEC_AT] = (byte) (result[RecordScanner.CODEC_AT] & ~RecordScanner.CODEC_MASK | codec.id);
        ByteBuffer.wrap(result).putInt(BatchValidator.LENGTH_AT, result.length - BatchValidator.LENGTH_ENDS_AT);
        new BatchBytes(result).renewChecksum();
        return result;
    }

    /**
     * Consumers then give every record the batch's largest timestamp. The base moves with it, as it does when a client stamps a
     * retry afresh.
     */
    public static void stampAppendTime(BatchBytes batch, long nowMillis) {
        ByteBuffer header = batch.head();
        header.put(RecordScanner.CODEC_AT, (byte) (header.get(RecordScanner.CODEC_AT) | BatchValidator.LOG_APPEND_TIME))
                .putLong(BASE_TIMESTAMP_AT, nowMillis)
                .putLong(BatchValidator.MAX_TIMESTAMP_AT, nowMillis);
        batch.renewChecksum();
    }

    /** A copy that belongs to no producer or transaction. */
    static BatchBytes withoutProducer(BatchBytes batch) {
        byte[] copy = batch.array().clone();
        copy[RecordScanner.CODEC_AT] &= (byte) ~BatchValidator.TRANSACTIONAL;
        ByteBuffer.wrap(copy)
                .position(PRODUCER_AT)
                .putLong(RecordBatch.NO_PRODUCER_ID)
                .putShort(RecordBatch.NO_PRODUCER_EPOCH)
                .putInt(RecordBatch.NO_SEQUENCE);
        new BatchBytes(copy).renewChecksum();
        return new BatchBytes(copy);
    }
}
