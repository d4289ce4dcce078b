package quire.kafka.batch;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;

/**
 * Decides whether a client's bytes may enter a journal. The engine believes a batch's header, and consumers stop for
 * good at a batch that they can't read, so everything is checked here. {@link BatchBytes} draws the layout.
 */
public final class BatchValidator {
    static final int LENGTH_AT = 8;
    static final int LENGTH_ENDS_AT = 12;
    private static final int MAGIC_AT = 16;
    private static final int CHECKSUM_AT = 17;
    private static final int ATTRIBUTES_AT = 21;
    static final int MAX_TIMESTAMP_AT = 35;
    private static final int RECORD_COUNT_AT = 57;
    static final int LOG_APPEND_TIME = 0x08;
    static final int TRANSACTIONAL = 0x10;
    private static final int CONTROL = 0x20;
    private static final int DELETE_HORIZON = 0x40;

    /** What a topic's rules must know of a batch's records. A range of timestamps is empty if no record has one. */
    public record Contents(long earliest, long latest, long earliestKeyed, long latestKeyed, boolean allHaveKeys) {
        public static final Contents NONE =
                new Contents(Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, true);
    }

    private BatchValidator() {}

    /** Copies a partition's records out of a request, unless they are too large. */
    public static byte[] copyOf(ByteBuffer records) {
        if (records.remaining() > BatchBytes.MAX_BYTES) {
            throw new RecordTooLargeException("The batch has %d bytes, and the limit is %d."
                    .formatted(records.remaining(), BatchBytes.MAX_BYTES));
        }
        byte[] batch = new byte[records.remaining()];
        records.get(records.position(), batch);
        return batch;
    }

    /**
     * Corrects the batch's largest timestamp if need be: some clients leave it unset, and searches by time rely on it.
     *
     * @throws ApiException that tells the client what is wrong
     */
    public static Contents validate(byte[] batch, Inflation inflation) {
        return validate(batch, inflation, null);
    }

    /** @param digest is given the batch's messages, in the same pass */
    public static Contents validate(byte[] batch, Inflation inflation, @Nullable MessagesDigest digest) {
        ByteBuffer header = ByteBuffer.wrap(batch);
        checkFraming(header);
        if (header.getInt(CHECKSUM_AT) != checksum(batch)) {
            throw new CorruptRecordException("The batch's checksum doesn't match its bytes.");
        }
        checkAttributes(header.getShort(ATTRIBUTES_AT));
        if ((new BatchBytes(batch).producerId() != RecordBatch.NO_PRODUCER_ID
                        || new BatchBytes(batch).isTransactional())
                && (new BatchBytes(batch).producerId() < 0
                        || new BatchBytes(batch).producerEpoch() < 0
                        || new BatchBytes(batch).baseSequence() < 0)) {
            throw new InvalidRecordException("A producer's id, epoch and sequence number can't be negative.");
        }
        int count = header.getInt(RECORD_COUNT_AT);
        if (count < 1 || count != new BatchBytes(batch).recordCount()) {
            throw new InvalidRecordException("The batch's record count doesn't match its last offset.");
        }
        Contents contents = checkRecords(batch, count, inflation, digest);
        long maxTimestamp = Math.max(RecordBatch.NO_TIMESTAMP, contents.latest());
        if (maxTimestamp != new BatchBytes(batch).maxTimestamp()) {
            header.putLong(MAX_TIMESTAMP_AT, maxTimestamp);
            renewChecksum(batch);
        }
        return contents;
    }

    static void renewChecksum(byte[] batch) {
        ByteBuffer.wrap(batch).putInt(CHECKSUM_AT, checksum(batch));
    }

    public static boolean isZstd(byte[] batch) {
        return batch.length >= BatchBytes.HEADER_BYTES && RecordScanner.codecId(batch) == CompressionType.ZSTD.id;
    }

    private static void checkFraming(ByteBuffer batch) {
        if (batch.limit() == 0 || (batch.limit() > MAGIC_AT && batch.get(MAGIC_AT) != RecordBatch.MAGIC_VALUE_V2)) {
            throw new InvalidRecordException("Each partition needs one batch in message format 2.");
        }
        long declared = batch.limit() < BatchBytes.HEADER_BYTES ? 0 : (long) batch.getInt(LENGTH_AT) + LENGTH_ENDS_AT;
        if (declared < BatchBytes.HEADER_BYTES || declared > batch.limit()) {
            throw new CorruptRecordException("The batch is cut short.");
        }
        if (declared < batch.limit()) {
            throw new InvalidRecordException("A request may hold only one batch for each partition.");
        }
    }

    private static void checkAttributes(int attributes) {
        if ((attributes & CONTROL) != 0) {
            throw new InvalidRecordException("A producer may not write control records.");
        }
        if ((attributes & DELETE_HORIZON) != 0) {
            throw new InvalidRecordException("A producer may not set a delete horizon.");
        }
        if ((attributes & LOG_APPEND_TIME) != 0) {
            throw new InvalidTimestampException("A producer may not claim that its timestamps are the broker's.");
        }
    }

    private static Contents checkRecords(
            byte[] batch, int count, Inflation inflation, @Nullable MessagesDigest digest) {
        try (RecordScanner records = new RecordScanner(batch, inflation)) {
            records.digestInto(digest);
            long earliest = Long.MAX_VALUE;
            long latest = Long.MIN_VALUE;
            long earliestKeyed = Long.MAX_VALUE;
            long latestKeyed = Long.MIN_VALUE;
            int seen = 0;
            boolean allHaveKeys = true;
            while (records.next()) {
                allHaveKeys &= records.hasKey();
                if (records.offsetDelta() != seen++) {
                    throw new InvalidRecordException("The records' offsets must count up from zero.");
                }
                if (records.timestamp() == RecordBatch.NO_TIMESTAMP) {
                    continue;
                }
                if (records.hasKey()) {
                    earliestKeyed = Math.min(earliestKeyed, records.timestamp());
                    latestKeyed = Math.max(latestKeyed, records.timestamp());
                } else {
                    earliest = Math.min(earliest, records.timestamp());
                    latest = Math.max(latest, records.timestamp());
                }
            }
            if (seen != count) {
                throw new InvalidRecordException("The batch claims %d records but holds %d.".formatted(count, seen));
            }
            return new Contents(
                    Math.min(earliest, earliestKeyed),
                    Math.max(latest, latestKeyed),
                    earliestKeyed,
                    latestKeyed,
                    allHaveKeys);
        } catch (ApiException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            // Some decompressors call themselves for each empty stream that they meet.
            throw new InvalidRecordException("The batch can't be decompressed.", e);
        }
    }

    private static int checksum(byte[] batch) {
        CRC32C crc = new CRC32C();
        crc.update(batch, ATTRIBUTES_AT, batch.length - ATTRIBUTES_AT);
        return (int) crc.getValue();
    }
}
