package quire.groups.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;

/** Every key is its record's type, then the group's id after its length, and then whatever the type adds. */
public final class RecordKeys {
    /** Not one of Kafka's types. Its record deletes all of the group's earlier ones. */
    static final short WHOLE_GROUP = -1;

    /** Nor is this. The rest of its key is an offset's, followed by the id of the producer whose transaction would commit that. */
    private static final short PENDING_OFFSET = -2;

    private static final int HEADER_BYTES = 2 * Short.BYTES;

    private static final Set<Short> SHARE_GROUP_TYPES = Stream.of(CoordinatorRecordType.values())
            .filter(type -> type.name().startsWith("SHARE_GROUP_"))
            .map(CoordinatorRecordType::id)
            .collect(Collectors.toUnmodifiableSet());

    private RecordKeys() {}

    static short typeOf(byte[] key) {
        return ByteBuffer.wrap(key).getShort();
    }

    static boolean isOffset(ByteBuffer key) {
        return key.getShort(key.position()) == CoordinatorRecordType.OFFSET_COMMIT.id();
    }

    public static boolean isOffset(byte[] key) {
        return isOffset(ByteBuffer.wrap(key));
    }

    static boolean isOfShareGroup(byte[] key) {
        return SHARE_GROUP_TYPES.contains(typeOf(key));
    }

    public static boolean isPending(byte[] key) {
        return typeOf(key) == PENDING_OFFSET;
    }

    public static byte[] ofPending(byte[] offsetKey, long producerId) {
        return ByteBuffer.allocate(offsetKey.length + Long.BYTES)
                .put(offsetKey)
                .putLong(producerId)
                .putShort(0, PENDING_OFFSET)
                .array();
    }

    public static byte[] offsetKeyOf(byte[] pendingKey) {
        return ByteBuffer.wrap(Arrays.copyOf(pendingKey, pendingKey.length - Long.BYTES))
                .putShort(CoordinatorRecordType.OFFSET_COMMIT.id())
                .array();
    }

    public static long producerOf(byte[] pendingKey) {
        return ByteBuffer.wrap(pendingKey).getLong(pendingKey.length - Long.BYTES);
    }

    public static String groupOf(byte[] key) {
        return new String(key, HEADER_BYTES, groupBytes(key), UTF_8);
    }

    /** What tells the key from the group's others. It still begins with the type. */
    static byte[] withoutGroup(byte[] key) {
        int rest = HEADER_BYTES + groupBytes(key);
        return ByteBuffer.allocate(Short.BYTES + key.length - rest)
                .put(key, 0, Short.BYTES)
                .put(key, rest, key.length - rest)
                .array();
    }

    static byte[] ofWholeGroup(String groupId) {
        byte[] id = groupId.getBytes(UTF_8);
        return ByteBuffer.allocate(HEADER_BYTES + id.length)
                .putShort(WHOLE_GROUP)
                .putShort((short) id.length)
                .put(id)
                .array();
    }

    private static int groupBytes(byte[] key) {
        return ByteBuffer.wrap(key).getShort(Short.BYTES);
    }
}
