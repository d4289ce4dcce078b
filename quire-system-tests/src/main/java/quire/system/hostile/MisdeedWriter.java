package quire.system.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteUtils;
import quire.system.hostile.Misdeed.Kind;

/**
 * Encodes a misdeed straight from its schema, since Kafka's own classes would take hours over some. Apart from the abused
 * field, the request is a plausible one about the tenant's own topic and group, so that it gets as far as it can.
 */
final class MisdeedWriter {
    /** Most APIs take frames of 2 or 4 MiB. Only the longest lists go on to the second. */
    private static final int USUAL_BYTES = 2_000_000;

    private static final int MOST_BYTES = 4_100_000;
    private static final int LONGEST_LIST = 400_000;
    private static final int[] LIST_LENGTHS = {1000, 8000, 16_000, 60_000, 120_000, LONGEST_LIST};
    private static final Set<String> OPTIONAL_LISTS = Set.of(
            "assignments",
            "configs",
            "configuration_keys",
            "forgotten_topics_data",
            "states_filter",
            "types_filter",
            "topic_partitions");
    private static final int UNVARIED = -1;
    private static final byte[] BATCH = batch(Compression.NONE, 50_000);
    private static final byte[] TINY_BATCH = batch(Compression.NONE, 1);
    private static final byte[] BOMB = batch(Compression.zstd().build(), 120_000_000);

    private final Misdeed misdeed;
    private final String tenant;
    private final Uuid topicId;
    private final int listLength;
    private final ByteBuffer out = ByteBuffer.allocate(MOST_BYTES + (64 << 10));

    /** The place in the abused list, until the element's key has been written. */
    private int item = UNVARIED;

    private boolean inAbusedList;

    private MisdeedWriter(Misdeed misdeed, String tenant, Uuid topicId, long turn) {
        this.misdeed = misdeed;
        this.tenant = tenant;
        this.topicId = topicId;
        listLength = LIST_LENGTHS[(int) (turn % LIST_LENGTHS.length)];
    }

    /** @param turn picks a list's length, so that lists fall on both sides of whatever limits there are */
    static byte[] frame(Misdeed misdeed, String tenant, Uuid topicId, long turn) {
        var writer = new MisdeedWriter(misdeed, tenant, topicId, turn);
        ByteBuffer out = writer.out;
        out.putInt(0)
                .putShort(misdeed.key().id)
                .putShort(misdeed.version())
                .putInt(0)
                .putShort((short) 0);
        if (misdeed.key().requestHeaderVersion(misdeed.version()) > 1) {
            out.put((byte) 0);
        }
        writer.write(misdeed.key().messageType.requestSchemas()[misdeed.version()], "");
        return Arrays.copyOf(out.putInt(0, out.position() - 4).array(), out.position());
    }

    private void write(Type type, String path) {
        if (type instanceof Schema schema) {
            if (schema.isNullable()) {
                out.put((byte) 1);
            }
            for (BoundField field : schema.fields()) {
                write(field.def.type, path + "." + field.def.name);
            }
        } else if (type instanceof TaggedFields) {
            writeTags(is(Kind.MANY_TAGS, path) ? listLength : 0);
        } else if (type.isArray()) {
            writeList(type, path);
        } else {
            type.write(out, valueOf(type, path));
        }
    }

    private void writeTags(int count) {
        ByteUtils.writeUnsignedVarint(count, out);
        for (int i = 0; i < count; i++) {
            ByteUtils.writeUnsignedVarint(100 + i, out);
            out.put((byte) 0);
        }
    }

    private void writeList(Type list, String path) {
        Type element = list.arrayElementType().orElseThrow();
        boolean abused = is(Kind.LONG_LIST, path) || is(Kind.REPEATED_ITEM, path) || is(Kind.COLLIDING_ITEMS, path);
        // Lists that would only get the request refused are left empty, unless they lead to the abused field.
        int count = OPTIONAL_LISTS.contains(nameOf(path)) && !misdeed.field().startsWith(path) ? 0 : 1;
        if (abused) {
            inAbusedList = true;
            int start = out.position();
            item = listLength;
            write(element, path);
            int room = listLength == LONGEST_LIST ? MOST_BYTES : USUAL_BYTES;
            count = Math.min(listLength, room / (out.position() - start));
            out.position(start);
        }
        if (list instanceof CompactArrayOf) {
            ByteUtils.writeUnsignedVarint(count + 1, out);
        } else {
            out.putInt(count);
        }
        for (int i = 0; i < count; i++) {
            item = abused && misdeed.kind() != Kind.REPEATED_ITEM ? i : abused ? UNVARIED : item;
            write(element, path);
        }
        item = abused ? UNVARIED : item;
    }

    private Object valueOf(Type type, String path) {
        String name = nameOf(path);
        boolean longest = is(Kind.LONGEST_VALUE, path);
        return switch (nameOf(type.toString().replace('_', '.'))) {
            case "STRING" -> longest ? longestString() : isVaried() ? variedString() : stringFor(name, type);
            case "UUID" -> isVaried() ? variedId() : misdeed.key() == ApiKeys.DELETE_TOPICS ? Uuid.ZERO_UUID : topicId;
            case "INT32" -> isVaried() ? variedIndex() : numberFor(name);
            case "BYTES" -> ByteBuffer.allocate(longest ? 1_900_000 : 0);
            case "RECORDS" ->
                MemoryRecords.readableRecords(ByteBuffer.wrap(longest ? BOMB : inAbusedList ? TINY_BATCH : BATCH));
            case "BOOLEAN" -> name.startsWith("include");
            case "INT8" -> (byte) (name.equals("resource_type") ? 2 : 0);
            case "INT16" -> (short) -1;
            case "UINT16" -> 0;
            case "FLOAT64" -> 0.0;
            default -> 0L;
        };
    }

    private boolean isVaried() {
        return item != UNVARIED;
    }

    private int takeItem() {
        int taken = item;
        item = UNVARIED;
        return taken;
    }

    private String variedString() {
        int number = takeItem();
        if (misdeed.kind() != Kind.COLLIDING_ITEMS) {
            return tenant + ".x" + number;
        }
        StringBuilder name = new StringBuilder(tenant).append('.');
        for (int bit = 1; bit <= listLength; bit *= 2) {
            name.append((number & bit) == 0 ? "Aa" : "BB");
        }
        return name.toString();
    }

    private Uuid variedId() {
        int number = takeItem() + 2;
        return new Uuid(misdeed.kind() == Kind.COLLIDING_ITEMS ? number : 1L << 40, number);
    }

    /** Multiples of the sizes that a reply's table has for lists of 1,000 and of 8,000. */
    private int variedIndex() {
        return takeItem() * (misdeed.kind() != Kind.COLLIDING_ITEMS ? 1 : listLength == 1000 ? 1535 : 12_287);
    }

    private String longestString() {
        return tenant + "." + "x".repeat(Short.MAX_VALUE - 1 - tenant.getBytes(UTF_8).length);
    }

    @SuppressWarnings("NullAway") // Kafka's types write null as the protocol's null.
    private Object stringFor(String name, Type type) {
        if (name.equals("member_id")) {
            return misdeed.key() == ApiKeys.CONSUMER_GROUP_HEARTBEAT ? "member" : "";
        }
        if (type.isNullable() && !name.equals("name")) {
            return null;
        }
        if (name.equals("protocol_type")) {
            return "consumer";
        }
        return misdeed.key() == ApiKeys.DELETE_TOPICS ? tenant + ".absent" : HostileTenant.topicOf(tenant);
    }

    private int numberFor(String name) {
        if (name.endsWith("max_bytes")) {
            return 50 << 20;
        }
        if (name.endsWith("timeout_ms")) {
            return name.equals("timeout_ms") ? 2000 : 10_000;
        }
        if (name.equals("member_epoch") && misdeed.key() == ApiKeys.CONSUMER_GROUP_HEARTBEAT) {
            return 0;
        }
        return name.endsWith("epoch") || name.endsWith("_id") || name.equals("num_partitions") ? -1 : 0;
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('.') + 1);
    }

    private boolean is(Kind kind, String path) {
        return misdeed.kind() == kind && misdeed.field().equals(path);
    }

    private static byte[] batch(Compression compression, int bytes) {
        var megabytes = new SimpleRecord[Math.ceilDiv(bytes, 1_000_000)];
        Arrays.fill(megabytes, new SimpleRecord(System.currentTimeMillis(), new byte[Math.min(bytes, 1_000_000)]));
        ByteBuffer buffer = MemoryRecords.withRecords(compression, megabytes).buffer();
        byte[] batch = new byte[buffer.remaining()];
        buffer.get(batch);
        return batch;
    }
}
