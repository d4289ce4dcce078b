package quire.security;

import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a Kafka client needs in order to reach a secure cluster.
 *
 * @param authorities a PEM file; null to trust what the client's platform does
 */
public record ClientLogin(
        String name, String password, @Nullable Path authorities) {
    /** Settings for the Java client. */
    public SortedMap<String, String> forJava() {
        var settings = new TreeMap<String, String>();
        settings.put("security.protocol", "SASL_SSL");
        settings.put("sasl.mechanism", Scram.SHA_256.mechanism());
        settings.put(
                "sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                        .formatted(escape(name), escape(password)));
        if (authorities != null) {
            settings.put("ssl.truststore.type", "PEM");
            settings.put("ssl.truststore.location", authorities.toString());
        }
        return settings;
    }

    /** Settings for kcat, and whatever else is built on librdkafka. */
    public SortedMap<String, String> forLibrdkafka() {
        var settings = new TreeMap<>(Map.of(
                "security.protocol",
                "SASL_SSL",
                "sasl.mechanism",
                Scram.SHA_256.mechanism(),
                "sasl.username",
                name,
                "sasl.password",
                password));
        if (authorities != null) {
            settings.put("ssl.ca.location", authorities.toString());
        }
        return settings;
    }

    /** Kafka reads JAAS with a {@link java.io.StreamTokenizer}, whose quoted strings end at a line break too. */
    private static String escape(String text) {
        return text.replace("\\", "\\\\")
                .replace("\"", "\\\"")
                .replace("\n", "\\n")
                .replace("\r", "\\r");
    }

    @Override
    public String toString() {
        return name;
    }
}
