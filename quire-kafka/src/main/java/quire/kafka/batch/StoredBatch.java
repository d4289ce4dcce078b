package quire.kafka.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Records;
import quire.model.entry.BatchBytes;
import quire.model.entry.Placeholder;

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

    /** @param inflatedBytes how much had to be decompressed for it */
    public record Excerpt(ByteBuffer bytes, long inflatedBytes) {}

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

    public boolean mayHideAnAbort() {
        return isControl() && Placeholder.MAY_HIDE_AN_ABORT.matches(header());
    }

    /** Whether each of its offsets holds a record. */
    public boolean isDense() {
        return buffer.getInt(at + DefaultRecordBatch.RECORDS_COUNT_OFFSET) == endOffset() - baseOffset();
    }

    /**
     * A batch with only some of the messages, or no bytes if there are none. It is the whole batch if that is no larger.
     *
     * @param firstWanted gives the first wanted offset from a given one on, or {@link #NO_MORE}
     * @param gaps hears of the offsets that are found to hold no message
     */
    public Excerpt excerpt(LongUnaryOperator firstWanted, Gaps gaps) {
        var whole = new BatchBytes(ByteBufUtil.getBytes(buffer, at, sizeBytes()));
        try (var messages = new StoredRecords(whole)) {
            return new Excerpt(ByteBuffer.wrap(select(messages, firstWanted, gaps)), messages.inflatedBytes());
        }
    }

    private byte[] select(StoredRecords messages, LongUnaryOperator firstWanted, Gaps gaps) {
        BatchBytes whole = messages.batch();
        try (var kept = new CleanedBatchBuilder(whole, baseOffset(), whole.baseTimestamp(), whole.length())) {
            for (long next = baseOffset(); firstWanted.applyAsLong(next) < endOffset(); ) {
                long offset = messages.next() ? messages.offset() : endOffset();
                gaps.note(next, offset);
                if (offset < endOffset() && firstWanted.applyAsLong(offset) == offset) {
                    kept.add(messages);
                }
                next = offset + 1;
            }
            return kept.sizeBytes() == 0 ? new byte[0] : kept.build().array();
        } catch (RecordTooLargeException _) {
            // Its worker reports the remaining gaps.
            return whole.array();
        }
    }
}
