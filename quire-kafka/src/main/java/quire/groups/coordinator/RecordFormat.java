package quire.groups.coordinator;

import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;

/**
 * The library's records as a shard's log holds them. Keys are Kafka's. A value is Kafka's too, followed by what that
 * leaves out: the topic's id, if the record is an offset with a retention time of its own, and then the tenant's id.
 */
final class RecordFormat {
    private static final GroupCoordinatorRecordSerde KAFKA = new GroupCoordinatorRecordSerde();
    private static final int FIRST_VERSION_WITH_TOPIC_ID = 4;
    private static final int TOPIC_ID_BYTES = 2 * Long.BYTES;

    private RecordFormat() {}

    static byte[] keyOf(CoordinatorRecord record) {
        return KAFKA.serializeKey(record);
    }

    /** For any record but a tombstone. */
    static byte[] valueOf(CoordinatorRecord record, long tenantId) {
        byte[] value = KAFKA.serializeValue(record);
        OffsetCommitValue offset = offsetWithoutRoomForTopicId(record);
        ByteBuffer out = ByteBuffer.allocate(value.length + (offset == null ? 0 : TOPIC_ID_BYTES) + Long.BYTES)
                .put(value);
        if (offset != null) {
            out.putLong(offset.topicId().getMostSignificantBits())
                    .putLong(offset.topicId().getLeastSignificantBits());
        }
        return out.putLong(tenantId).array();
    }

    static ApiMessage readKey(ByteBuffer key) {
        return KAFKA.deserialize(key, null).key();
    }

    static long tenantIdOf(byte[] value) {
        return ByteBuffer.wrap(value).getLong(value.length - Long.BYTES);
    }

    static CoordinatorRecord read(byte[] key, byte[] value) {
        ByteBuffer in = ByteBuffer.wrap(value);
        CoordinatorRecord record = KAFKA.deserialize(ByteBuffer.wrap(key), in);
        OffsetCommitValue offset = offsetWithoutRoomForTopicId(record);
        if (offset != null) {
            offset.setTopicId(new Uuid(in.getLong(), in.getLong()));
        }
        return record;
    }

    private static @Nullable OffsetCommitValue offsetWithoutRoomForTopicId(CoordinatorRecord record) {
        return record.value() != null
                        && record.value().message() instanceof OffsetCommitValue offset
                        && record.value().version() < FIRST_VERSION_WITH_TOPIC_ID
                ? offset
                : null;
    }
}
