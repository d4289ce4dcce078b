package quire.kafka.batch;

import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import quire.model.codec.Lender;
import quire.model.entry.BatchBytes;

/**
 * Decides whether a client's bytes may enter a journal. The engine believes a batch's header, and consumers stop for
 * good at a batch that they can't read, so everything is checked here. {@link BatchBytes} draws the layout.
 */
public final class BatchValidator {
    static final int LENGTH_AT = 8;
    static final int LENGTH_ENDS_AT = 12;
    private static final int MAGIC_AT = 16;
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

    /** Takes a partition's records out of a request, unless they are too large. */
    public static BatchBytes take(ByteBuffer records, Lender owner) {
        if (records.remaining() > BatchBytes.MAX_BYTES) {
            throw new RecordTooLargeException("The batch has %d bytes, and the limit is %d."
                    .formatted(records.remaining(), BatchBytes.MAX_BYTES));
        }
        return BatchBytes.from(records, owner);
    }

    /**
     * Corrects the batch's largest timestamp if need be: some clients leave it unset, and searches by time rely on it.
     *
     * @throws ApiException that tells the client what is wrong
     */
    public static Contents validate(BatchBytes batch, Inflation inflation) {
        return validate(batch, inflation, null);
    }

    /** @param digest is given the batch's messages, in the same pass */
    public static Contents validate(BatchBytes batch, Inflation inflation, @Nullable MessagesDigest digest) {
        ByteBuffer header = batch.head();
        checkFraming(header, batch.length());
        if (!batch.matchesItsChecksum()) {
            throw new CorruptRecordException("The batch's checksum doesn't match its bytes.");
        }
        checkAttributes(header.getShort(ATTRIBUTES_AT));
        if ((batch.producerId() != RecordBatch.NO_PRODUCER_ID || batch.isTransactional())
                && (batch.producerId() < 0 || batch.producerEpoch() < 0 || batch.baseSequence() < 0)) {
            throw new InvalidRecordException("A producer's id, epoch and sequence number can't be negative.");
        }
        int count = header.getInt(RECORD_COUNT_AT);
        if (count < 1 || count != batch.recordCount()) {
            throw new InvalidRecordException("The batch's record count doesn't match its last offset.");
        }
        Contents contents = batch.readRecords(records -> checkRecords(batch, records, inflation, digest));
        long maxTimestamp = Math.max(RecordBatch.NO_TIMESTAMP, contents.latest());
        if (maxTimestamp != batch.maxTimestamp()) {
            header.putLong(MAX_TIMESTAMP_AT, maxTimestamp);
            batch.renewChecksum();
        }
        return contents;
    }

    public static boolean isZstd(BatchBytes batch) {
        return batch.length() >= BatchBytes.HEADER_BYTES && batch.codecId() == CompressionType.ZSTD.id;
    }

    private static void checkFraming(ByteBuffer header, int length) {
        if (length == 0 || (length > MAGIC_AT && header.get(MAGIC_AT) != RecordBatch.MAGIC_VALUE_V2)) {
            throw new InvalidRecordException("Each partition needs one batch in message format 2.");
        }
        long declared = length < BatchBytes.HEADER_BYTES ? 0 : (long) header.getInt(LENGTH_AT) + LENGTH_ENDS_AT;
        if (declared < BatchBytes.HEADER_BYTES || declared > length) {
            throw new CorruptRecordException("The batch is cut short.");
        }
        if (declared < length) {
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
            BatchBytes batch, ByteBuffer bytes, Inflation inflation, @Nullable MessagesDigest digest) {
        int count = batch.recordCount();
        try (RecordScanner records = new RecordScanner(batch, bytes, inflation)) {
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
}
