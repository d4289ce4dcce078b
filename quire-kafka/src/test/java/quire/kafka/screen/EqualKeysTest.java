package quire.kafka.screen;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.junit.jupiter.api.Test;

/**
 * Kafka's tables take cubic time over equal keys, so the screen must refuse every request that would give one many. This
 * tries each list of each version of each API, served or not, with elements that differ in one field and are otherwise empty.
 */
class EqualKeysTest {
    private static final int ELEMENTS = 600;
    private static final int TOO_MANY_EQUAL = 500;

    private record Variation(List<String> path, String field) {}

    @Test
    void noRequestThatPassesTheScreenFillsATableWithEqualKeys() throws IllegalAccessException {
        Set<String> passed = new TreeSet<>();
        for (ApiKeys key : ApiKeys.values()) {
            for (short version : key.hasValidVersion() ? key.allVersions() : List.<Short>of()) {
                Schema schema = key.messageType.requestSchemas()[version];
                for (Variation variation : variationsOf(schema, List.of())) {
                    Struct request = build(schema, variation, 0, -1);
                    ByteBuffer body = ByteBuffer.allocate(request.sizeOf());
                    request.writeTo(body);
                    if (passes(key, version, body.flip())
                            && mostEqualKeys(parse(key, version, body)) > TOO_MANY_EQUAL) {
                        passed.add(key.name + " " + String.join(".", variation.path()) + " by " + variation.field());
                    }
                }
            }
        }
        assertThat(passed).isEmpty();
    }

    private static boolean passes(ApiKeys key, short version, ByteBuffer body) {
        try {
            Screen.of(key, version).check(body, 0);
            return true;
        } catch (InvalidRequestException _) {
            return false;
        }
    }

    private static ApiMessage parse(ApiKeys key, short version, ByteBuffer body) {
        ApiMessage request = key.messageType.newRequest();
        request.read(new ByteBufferAccessor(body), version);
        return request;
    }

    private static long mostEqualKeys(Object value) throws IllegalAccessException {
        long most = 0;
        if (value instanceof ImplicitLinkedHashCollection<?> table) {
            most =
                    table.stream()
                            .collect(Collectors.groupingBy(Object::hashCode, Collectors.counting()))
                            .values()
                            .stream()
                            .reduce(0L, Math::max);
        }
        if (value instanceof Collection<?> elements) {
            for (Object element : elements) {
                most = Math.max(most, mostEqualKeys(element));
            }
        } else if (value instanceof Message) {
            for (Field field : value.getClass().getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    field.setAccessible(true);
                    most = Math.max(most, mostEqualKeys(field.get(value)));
                }
            }
        }
        return most;
    }

    private static List<Variation> variationsOf(Schema schema, List<String> path) {
        List<Variation> found = new ArrayList<>();
        for (BoundField field : schema.fields()) {
            if (field.def.type.arrayElementType().orElse(null) instanceof Schema element) {
                List<String> inner = new ArrayList<>(path);
                inner.add(field.def.name);
                for (BoundField varied : element.fields()) {
                    found.add(new Variation(inner, varied.def.name));
                }
                found.addAll(variationsOf(element, inner));
            }
        }
        return found;
    }

    /** @param index of this element in the long list, or negative if it is not in it */
    private static Struct build(Schema schema, Variation variation, int depth, int index) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            boolean isOnPath = depth >= 0
                    && depth < variation.path().size()
                    && variation.path().get(depth).equals(field.def.name);
            if (isOnPath) {
                Schema element = (Schema) field.def.type.arrayElementType().orElseThrow();
                boolean isLong = depth + 1 == variation.path().size();
                struct.set(
                        field,
                        IntStream.range(0, isLong ? ELEMENTS : 1)
                                .mapToObj(each -> build(element, variation, depth + 1, isLong ? each : -1))
                                .toArray());
            } else {
                boolean varies = index >= 0 && field.def.name.equals(variation.field());
                struct.set(field, valueOf(field.def.type, variation, varies ? 7919 * (index + 1) : 0));
            }
        }
        return struct;
    }

    private static Object valueOf(Type type, Variation variation, int seed) {
        if (type instanceof Schema schema) {
            return build(schema, variation, -1, -1);
        }
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        if (type.isArray()) {
            return new Object[0];
        }
        return switch (type.toString().replace("NULLABLE_", "").replace("COMPACT_", "")) {
            case "BOOLEAN" -> false;
            case "INT8" -> Byte.valueOf((byte) seed);
            case "INT16" -> Short.valueOf((short) seed);
            case "UINT16" -> Integer.valueOf(seed & 0xFFFF);
            case "INT32" -> Integer.valueOf(seed);
            case "INT64", "UINT32" -> Long.valueOf(seed);
            case "FLOAT64" -> Double.valueOf(seed);
            case "UUID" -> new Uuid(0, seed);
            case "STRING" -> seed == 0 ? "" : Integer.toHexString(seed);
            case "BYTES" -> ByteBuffer.allocate(0);
            case "RECORDS" -> MemoryRecords.EMPTY;
            default -> throw new IllegalArgumentException("the codec has a new type, " + type);
        };
    }
}
