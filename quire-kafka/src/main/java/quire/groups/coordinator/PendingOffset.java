package quire.groups.coordinator;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import quire.feature.transactions.protocol.ProducerSession;
import quire.groups.log.RecordKeys;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * An offset that a transaction commits if it commits itself. It is an ordinary record of the shard, under a key of its own.
 *
 * <pre>
 * value:  the producer as a structure, serial (8), order (8), and then the offset's own value
 * </pre>
 *
 * @param order rises with each commit to the shard, and is kept when compaction copies the record
 * @param record what is written if the transaction commits
 */
record PendingOffset(ProducerSession producer, long serial, long order, CoordinatorRecord record) {
    OffsetCommitKey key() {
        return (OffsetCommitKey) record.key();
    }

    OffsetCommitValue value() {
        return (OffsetCommitValue) record.value().message();
    }

    SimpleRecord stored(long tenantId) {
        byte[] head = new ByteWriter()
                .struct(producer, ProducerSession::write)
                .int64(serial)
                .int64(order)
                .toArray();
        byte[] value = RecordFormat.valueOf(record, tenantId);
        return new SimpleRecord(
                storedKey(),
                ByteBuffer.allocate(head.length + value.length)
                        .put(head)
                        .put(value)
                        .array());
    }

    SimpleRecord tombstone() {
        return new SimpleRecord(storedKey(), null);
    }

    private byte[] storedKey() {
        return RecordKeys.ofPending(RecordFormat.keyOf(record), producer.producerId());
    }

    /** 0 if the value can't be read. Its replay then fails, and defers only its own group. */
    static long serialIn(byte[] value) {
        try {
            var in = new ByteReader(ByteBuffer.wrap(value));
            var _ = in.struct(ProducerSession::read);
            return in.int64();
        } catch (RuntimeException _) {
            return 0;
        }
    }

    static PendingOffset read(byte[] key, byte[] value) {
        ByteBuffer rest = ByteBuffer.wrap(value);
        var in = new ByteReader(rest);
        return new PendingOffset(
                in.struct(ProducerSession::read),
                in.int64(),
                in.int64(),
                RecordFormat.read(RecordKeys.offsetKeyOf(key), Utils.toArray(rest)));
    }
}
