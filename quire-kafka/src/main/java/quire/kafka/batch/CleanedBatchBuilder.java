package quire.kafka.batch;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import quire.model.entry.BatchBytes;
import quire.spi.BatchFormat;

/** Builds a batch from records of others. {@link BatchBytes} draws its header, and {@link RecordScanner} its records. */
final class CleanedBatchBuilder implements BatchFormat.Builder {
    private static final int LAST_OFFSET_DELTA_AT = 23;

    /** The batch whose codec, kind of timestamp and leader epoch this one has. */
    private final BatchBytes model;

    private final long baseOffset;
    private final long baseTimestamp;
    private final ByteBufferOutputStream bytes = new ByteBufferOutputStream(1 << 10);
    private final DataOutputStream records;
    private final byte[] buffer = new byte[4 << 10];

    private long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    private int lastOffsetDelta;
    private int count;
    private boolean isClosed;

    CleanedBatchBuilder(BatchBytes model, long baseOffset, long baseTimestamp) {
        this.model = model;
        this.baseOffset = baseOffset;
        this.baseTimestamp = baseTimestamp;
        bytes.write(model.array(), 0, BatchBytes.HEADER_BYTES);
        records = new DataOutputStream(Decompressors.of(CompressionType.forId(RecordScanner.codecId(model.array())))
                .wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2));
    }

    @Override
    public boolean accepts(BatchFormat.Records source) {
        BatchBytes other = ((StoredRecords) source).batch();
        return RecordScanner.codecId(other.array()) == RecordScanner.codecId(model.array())
                && BatchRewriter.appendTimeOf(other.array()) == BatchRewriter.appendTimeOf(model.array())
                && other.leaderEpoch() == model.leaderEpoch();
    }

    @Override
    public void add(BatchFormat.Records source) {
        StoredRecords record = (StoredRecords) source;
        long timestampDelta = record.timestamp() - baseTimestamp;
        lastOffsetDelta = Math.toIntExact(record.offset() - baseOffset);
        maxTimestamp = Math.max(maxTimestamp, record.timestamp());
        count++;
        int headBytes = 1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(lastOffsetDelta);
        try {
            ByteUtils.writeVarint(headBytes + (int) record.sizeBytes(), records);
            records.writeByte(0);
            ByteUtils.writeVarlong(timestampDelta, records);
            ByteUtils.writeVarint(lastOffsetDelta, records);
            for (int read = record.readContent(buffer); read > 0; read = record.readContent(buffer)) {
                records.write(buffer, 0, read);
                requireStorable();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A producer may have compressed a huge record far better than the codec's default level does. */
    private void requireStorable() {
        if (bytes.position() > BatchBytes.MAX_BYTES) {
            throw new RecordTooLargeException("Compressed anew, the record at offset %d is larger than %d bytes."
                    .formatted(baseOffset + lastOffsetDelta, BatchBytes.MAX_BYTES));
        }
    }

    @Override
    public long sizeBytes() {
        return records.size();
    }

    @Override
    public BatchBytes build() {
        close();
        requireStorable();
        byte[] array = Arrays.copyOf(bytes.buffer().array(), bytes.position());
        array[RecordScanner.CODEC_AT] &= (byte) ~BatchValidator.TRANSACTIONAL;
        ByteBuffer.wrap(array)
                .putLong(baseOffset)
                .putInt(array.length - BatchValidator.LENGTH_ENDS_AT)
                .position(LAST_OFFSET_DELTA_AT)
                .putInt(lastOffsetDelta)
                .putLong(baseTimestamp)
                .putLong(maxTimestamp)
                .putLong(RecordBatch.NO_PRODUCER_ID)
                .putShort(RecordBatch.NO_PRODUCER_EPOCH)
                .putInt(RecordBatch.NO_SEQUENCE)
                .putInt(count);
        BatchValidator.renewChecksum(array);
        return new BatchBytes(array);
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
