package quire.security;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a Kafka client needs in order to reach a secure cluster.
 *
 * @param authorities a PEM file; null to trust what the client's platform does
 */
public record ClientLogin(
        String name, String password, @Nullable Path authorities) {
    private static final Pattern FIELD = Pattern.compile("(username|password)=\"((?:[^\"\\\\]|\\\\.)*)\"");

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

    /** The opposite of {@link #forJava}. Empty if the settings have no password. */
    public static Optional<ClientLogin> fromJava(Map<String, String> settings) {
        Map<String, String> fields = new HashMap<>();
        FIELD.matcher(settings.getOrDefault("sasl.jaas.config", ""))
                .results()
                .forEach(field -> fields.put(field.group(1), field.group(2).replaceAll("\\\\(.)", "$1")));
        String trusted = settings.get("ssl.truststore.location");
        return Optional.ofNullable(fields.get("password"))
                .map(password -> new ClientLogin(
                        fields.getOrDefault("username", ""), password, trusted == null ? null : Path.of(trusted)));
    }

    private static String escape(String text) {
        return text.replace("\\", "\\\\").replace("\"", "\\\"");
    }

    @Override
    public String toString() {
        return name;
    }
}
