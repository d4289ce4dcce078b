package quire.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import quire.model.entry.BatchBytes;

/** An {@link Attempt}'s batch as Kafka's clients write it. The first record's value is the attempt's number and text. */
final class KafkaBatches {
    private static final byte[] KEY = {'k'};

    private KafkaBatches() {}

    static byte[] of(Attempt attempt) {
        Attempt.Content content = attempt.content;
        byte[] text = content.text().getBytes(UTF_8);
        long millis = attempt.stampedAt / World.MILLI;
        var records = new SimpleRecord[content.records()];
        Arrays.fill(records, new SimpleRecord(millis, KEY, KEY));
        records[0] = new SimpleRecord(
                millis,
                KEY,
                ByteBuffer.allocate(Integer.BYTES + text.length)
                        .putInt(attempt.number)
                        .put(text)
                        .array());
        MemoryRecords batch = content.producerId() < 0
                ? MemoryRecords.withRecords(Compression.NONE, records)
                : MemoryRecords.withIdempotentRecords(
                        Compression.NONE,
                        content.producerId(),
                        (short) content.producerEpoch(),
                        content.sequence(),
                        records);
        return Utils.toArray(batch.buffer());
    }

    /** The attempt's number and text, in either layout. A record begins with its length, and a number with a zero. */
    static ByteBuffer numberAndTextIn(byte[] batch) {
        return SimulatedFormat.isCleaned(batch) || batch[BatchBytes.HEADER_BYTES] == 0
                ? ByteBuffer.wrap(batch).position(BatchBytes.HEADER_BYTES)
                : MemoryRecords.readableRecords(ByteBuffer.wrap(batch))
                        .records()
                        .iterator()
                        .next()
                        .value();
    }
}
