package quire.system.differential.sequence;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * A request, written as {@code ListOffsets v4 {topics:[...]}} with the field names of Kafka's protocol. Fields that are
 * left out take their defaults.
 *
 * @param pipelined written as a leading {@code &}: it is sent without waiting for the answer to the one before
 */
public record RequestStep(ApiKeys api, short version, ObjectNode body, boolean pipelined) implements SequenceStep {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES, JsonReadFeature.ALLOW_SINGLE_QUOTES)
            .disable(JsonWriteFeature.QUOTE_FIELD_NAMES)
            .build();

    /** Drops the fields that this version lacks. */
    public static RequestStep of(ApiKeys api, int version, String body) {
        try {
            var fields = (ObjectNode) JSON.readTree(body);
            RequestSchema.of(api).prune(fields, version);
            return new RequestStep(api, (short) version, fields, false);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("not a request: " + body, e);
        }
    }

    static RequestStep parse(String line) {
        boolean pipelined = line.startsWith("&");
        String[] words = line.substring(pipelined ? 1 : 0).strip().split(" +", 3);
        ApiKeys api = Stream.of(ApiKeys.values())
                .filter(key -> key.name.equals(words[0]))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no such API: " + line));
        return of(api, Integer.parseInt(words[1].substring(1)), words[2]).withPipelined(pipelined);
    }

    public RequestStep withPipelined(boolean value) {
        return new RequestStep(api, version, body, value);
    }

    public RequestStep withBody(ObjectNode value) {
        return new RequestStep(api, version, value, pipelined);
    }

    @Override
    public String toString() {
        try {
            String fields = JSON.writeValueAsString(body).replace('"', '\'');
            return (pipelined ? "& " : "") + api.name + " v" + version + " " + fields;
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(e);
        }
    }
}
