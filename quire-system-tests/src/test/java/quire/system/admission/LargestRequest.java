package quire.system.admission;

import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.jspecify.annotations.Nullable;
import quire.system.neighbours.wire.Frame;
import quire.system.neighbours.wire.Requests;

/**
 * Fills a request of any API from its schema, so that a new API needs nothing here.
 *
 * @param longDepth the lists that lie so deep in others are long, and the rest have one item
 * @param textChars of each name in a long list, and of each field of bytes there
 */
record LargestRequest(int longDepth, int textChars, int items) {

    /** With shorter lists, if that is what it takes to fit. */
    Frame within(int frameBytes, ApiKeys key, short version) {
        Struct request = struct(key.messageType.requestSchemas()[version], 0, -1);
        int bytes = request.sizeOf();
        if (bytes > frameBytes * 9L / 10 && items > 1) {
            int fewer = (int) Math.max(1, items * (frameBytes * 8L / 10) / bytes);
            return new LargestRequest(longDepth, textChars, fewer).within(frameBytes, key, version);
        }
        ByteBuffer body = ByteBuffer.allocate(bytes);
        request.writeTo(body);
        return Frame.of(key, version, body.flip());
    }

    /** @param place in the long list that it is part of, or -1 */
    private Struct struct(Schema schema, int depth, int place) {
        var struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(field, valueOf(field.def.type, field.def.name, depth, place));
        }
        return struct;
    }

    private @Nullable Object valueOf(Type type, String name, int depth, int place) {
        if (type instanceof Schema schema) {
            return struct(schema, depth, place);
        }
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        if (type.isArray()) {
            Type item = type.arrayElementType().orElseThrow();
            return IntStream.range(0, depth == longDepth ? items : 1)
                    .mapToObj(index -> valueOf(item, name, depth + 1, depth == longDepth ? index : place))
                    .toArray();
        }
        return switch (type.toString().replace("NULLABLE_", "").replace("COMPACT_", "")) {
            case "STRING" -> place >= 0 ? place + "n".repeat(textChars) : type.isNullable() ? null : Tenant.TOPIC;
            case "BYTES" -> ByteBuffer.allocate(textChars);
            case "RECORDS" -> Requests.batch(new byte[textChars]);
            case "UUID" -> new Uuid(1, place);
            case "BOOLEAN" -> Boolean.FALSE;
            case "INT8" -> Byte.valueOf((byte) 2);
            case "INT16" -> Short.valueOf((short) -1);
            case "INT32", "UINT16" -> Integer.valueOf(name.endsWith("_ms") ? 30_000 : Math.max(0, place));
            case "INT64", "UINT32" -> Long.valueOf(0);
            case "FLOAT64" -> Double.valueOf(0);
            default -> throw new IllegalArgumentException("the codec has a new type, " + type);
        };
    }
}
