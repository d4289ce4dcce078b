package quire.kafka.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import quire.model.entry.BatchBytes;

/** A batch that lies in a buffer. {@link quire.model.entry.BatchBytes} draws its header. */
public record StoredBatch(ByteBuf buffer, int at) {
    public static final long NO_MORE = Long.MAX_VALUE;

    private static final int ATTRIBUTES_AT = 21;
    private static final int PRODUCER_ID_AT = 43;
    private static final int TRANSACTIONAL_FLAG = 0x10;
    private static final int CONTROL_FLAG = 0x20;

    public interface Gaps {
        void note(long from, long to);
    }

    public static int sizeAt(ByteBuf buffer, int at) {
        return Records.LOG_OVERHEAD + buffer.getInt(at + Records.SIZE_OFFSET);
    }

    /** Ends a buffer of whole batches before the first that begins at an offset or later. */
    public static void cutAt(ByteBuf batches, long offset) {
        int at = 0;
        while (at < batches.writerIndex() && batches.getLong(at) < offset) {
            at += sizeAt(batches, at);
        }
        batches.writerIndex(at);
    }

    public int sizeBytes() {
        return sizeAt(buffer, at);
    }

    public long baseOffset() {
        return buffer.getLong(at);
    }

    public long endOffset() {
        return baseOffset() + buffer.getInt(at + DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET) + 1;
    }

    /** Whether it holds a transaction's messages. */
    public boolean isTransactional() {
        return (buffer.getShort(at + ATTRIBUTES_AT) & TRANSACTIONAL_FLAG) != 0 && !isControl();
    }

    public long producerId() {
        return buffer.getLong(at + PRODUCER_ID_AT);
    }

    public BatchBytes header() {
        return new BatchBytes(ByteBufUtil.getBytes(buffer, at, BatchBytes.HEADER_BYTES));
    }

    public boolean isControl() {
        return (buffer.getShort(at + ATTRIBUTES_AT) & CONTROL_FLAG) != 0;
    }

    /** Whether each of its offsets holds a record. */
    public boolean isDense() {
        return buffer.getInt(at + DefaultRecordBatch.RECORDS_COUNT_OFFSET) == endOffset() - baseOffset();
    }

    /**
     * A batch with only some of the messages, or no bytes if there are none.
     *
     * @param firstWanted gives the first wanted offset from a given one on, or {@link #NO_MORE}
     * @param gaps hears of the offsets that are found to hold no message
     */
    public ByteBuffer excerpt(LongUnaryOperator firstWanted, Gaps gaps) {
        MutableRecordBatch batch = MemoryRecords.readableRecords(buffer.nioBuffer(at, sizeBytes()))
                .batches()
                .iterator()
                .next();
        try (CloseableIterator<Record> messages = batch.streamingIterator(BufferSupplier.NO_CACHING);
                MemoryRecordsBuilder kept = MemoryRecords.builder(
                        ByteBuffer.allocate(4096),
                        RecordBatch.MAGIC_VALUE_V2,
                        Compression.of(batch.compressionType()).build(),
                        batch.timestampType(),
                        baseOffset(),
                        batch.maxTimestamp(),
                        batch.partitionLeaderEpoch())) {
            for (long next = baseOffset(); firstWanted.applyAsLong(next) < endOffset(); ) {
                Record message = messages.hasNext() ? messages.next() : null;
                long offset = message == null ? endOffset() : message.offset();
                gaps.note(next, offset);
                if (message != null && firstWanted.applyAsLong(offset) == offset) {
                    kept.appendWithOffset(offset, message);
                }
                next = offset + 1;
            }
            return kept.build().buffer();
        }
    }
}
