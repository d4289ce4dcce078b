package quire.sqs;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The encoding of today's SDKs: a header names the action, and the body is a JSON object. */
record JsonForm() implements WireForm {
    private static final String TARGET_PREFIX = "AmazonSQS.";
    private static final int MAX_DEPTH = 8;
    private static final int MAX_NAME_CHARS = 1024;

    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxNameLength(MAX_NAME_CHARS)
                    .maxTokenCount(2 * MAX_VALUES)
                    .build())
            .build();

    @Override
    public String contentType() {
        return "application/x-amz-json-1.0";
    }

    @Override
    public Parsed parse(RequestHead head, byte[] body) {
        if (!head.target().startsWith(TARGET_PREFIX)) {
            throw SqsError.INVALID_ACTION.because(
                    "This port serves only SQS's actions, not " + SqsException.quote(head.target()) + ".");
        }
        Parameters parameters = body.length == 0 ? new Parameters(new HashMap<>()) : readObject(body);
        if (parameters == null) {
            throw SqsError.SERIALIZATION.because(
                    "The body isn't a JSON object in UTF-8, repeats a name, or has too many values.");
        }
        return new Parsed(head.target().substring(TARGET_PREFIX.length()), parameters);
    }

    /** Null unless the bytes are just one object. Numbers and booleans become their text, and nulls are left out. */
    static @Nullable Parameters readObject(byte[] json) {
        try (JsonParser parser = JSON.createParser(json)) {
            parser.nextToken();
            return read(parser) instanceof Map<?, ?> object && parser.nextToken() == null
                    ? new Parameters(object)
                    : null;
        } catch (IOException _) {
            return null;
        }
    }

    private static Object read(JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.START_OBJECT) {
            Map<String, Object> object = new HashMap<>();
            while (parser.nextFieldName() instanceof String name) {
                if (parser.nextToken() != JsonToken.VALUE_NULL && object.put(name, read(parser)) != null) {
                    throw new IOException("a name is repeated");
                }
            }
            return object;
        }
        if (token == JsonToken.START_ARRAY) {
            List<Object> items = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                items.add(read(parser));
            }
            return items;
        }
        if (token == null || token == JsonToken.VALUE_NULL) {
            throw new IOException("a value is missing");
        }
        return parser.getText();
    }

    @Override
    public byte[] write(String action, Map<String, Object> result, String requestId) {
        var bytes = new ByteArrayBuilder();
        try (JsonGenerator out = JSON.createGenerator(bytes)) {
            writeValue(result, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    @Override
    public byte[] write(SqsException refusal, String requestId) {
        return write(
                "",
                Map.of("__type", "com.amazonaws.sqs#" + refusal.error.jsonName, "message", refusal.reason),
                requestId);
    }

    private static void writeValue(Object value, JsonGenerator out) throws IOException {
        switch (value) {
            case Map<?, ?> object -> {
                out.writeStartObject();
                for (Map.Entry<?, ?> field : object.entrySet()) {
                    out.writeFieldName(field.getKey().toString());
                    writeValue(field.getValue(), out);
                }
                out.writeEndObject();
            }
            case List<?> items -> {
                out.writeStartArray();
                for (Object item : items) {
                    writeValue(item, out);
                }
                out.writeEndArray();
            }
            case Boolean flag -> out.writeBoolean(flag);
            default -> out.writeString(value.toString());
        }
    }
}
