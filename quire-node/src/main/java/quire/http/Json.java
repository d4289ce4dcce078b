package quire.http;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.Collectors;

/** Holds Jackson, so that a node that is only asked about its health never loads it. */
public final class Json {
    public static final String TYPE = "application/json";

    /** During an upgrade, a newer node may say more than we understand. */
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** A request is taken whole or refused, since what is left out of it may be what its sender relied on. */
    private static final ObjectReader STRICT = MAPPER.reader()
            .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .with(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

    private Json() {}

    public static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T read(byte[] json, Class<T> type) throws IOException {
        return MAPPER.readValue(json, type);
    }

    /** @throws ApiException if the body is anything but one such value. Its reason quotes no value, which may be a password */
    static <T> T readRequest(String path, byte[] body, Class<T> type) {
        String problem = "the body isn't the JSON that " + path + " takes";
        try {
            if (STRICT.readValue(body, type) instanceof T value) {
                return value;
            }
        } catch (UnrecognizedPropertyException e) {
            problem = "%s has no field %s; it takes %s"
                    .formatted(
                            path,
                            e.getPropertyName(),
                            e.getKnownPropertyIds().stream()
                                    .map(String::valueOf)
                                    .sorted()
                                    .collect(Collectors.joining(", ")));
        } catch (JsonProcessingException e) {
            if (e.getLocation() instanceof JsonLocation at) {
                problem += ": see line %d, column %d".formatted(at.getLineNr(), at.getColumnNr());
            }
        } catch (IOException _) {
            problem += ": it isn't UTF-8";
        }
        throw new ApiException(ApiException.BAD_REQUEST, problem);
    }
}
