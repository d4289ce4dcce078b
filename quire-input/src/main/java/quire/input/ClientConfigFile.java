package quire.input;

import static org.apache.kafka.clients.CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.SECURITY_PROTOCOL_CONFIG;
import static org.apache.kafka.common.config.SaslConfigs.SASL_JAAS_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG;
import static org.apache.kafka.common.config.SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG;

import java.nio.file.Path;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** A Java client's settings file, understood by that client's own code, so that whatever works there works here. */
public final class ClientConfigFile {
    private static final Pattern CONNECTION_KEYS = Pattern.compile(
            "(bootstrap|security|sasl|ssl|socket|reconnect|connections)\\..*|config\\.providers.*|client\\.(id|dns\\.lookup|rack)|(send|receive)\\.buffer\\.bytes");

    private final PropertiesFile file;
    private final Map<String, String> written;
    private final Map<String, ?> parsed;

    public record Login(String name, String password) {
        @Override
        public String toString() {
            return name;
        }
    }

    /** @param authorities null to trust what the JDK does */
    public record Trust(SSLContext context, @Nullable KeyStore authorities, boolean checksHostNames) {
        /** Empty if it trusts what the JDK does. */
        public List<X509Certificate> certificates() {
            List<X509Certificate> found = new ArrayList<>();
            try {
                if (authorities != null) {
                    for (String alias : new TreeSet<>(Collections.list(authorities.aliases()))) {
                        if (authorities.getCertificate(alias) instanceof X509Certificate certificate) {
                            found.add(certificate);
                        }
                    }
                }
            } catch (KeyStoreException e) {
                throw new IllegalStateException("Kafka has loaded it", e);
            }
            return found;
        }
    }

    private ClientConfigFile(PropertiesFile file) {
        this.file = file;
        written = file.toMap();
        for (PropertiesFile.Entry entry : file.entries()) {
            // Kafka ignores unknown keys, so a stray line would go unnoticed. The line may be part of a password.
            if (!entry.key().matches("[\\w.-]+") || entry.key().matches("username|password")) {
                throw file.source()
                        .error(entry.line(), "this is no setting; to continue the line above, end that with \\");
            }
        }
        var settings = new HashMap<>(written);
        settings.putIfAbsent(BOOTSTRAP_SERVERS_CONFIG, "localhost:9092");
        try {
            parsed = new AdminClientConfig(settings).values();
        } catch (ConfigException e) {
            String message = Objects.toString(e.getMessage());
            throw file.error(
                    written.keySet().stream()
                            .filter(message::contains)
                            .max(Comparator.comparingInt(String::length))
                            .orElse(""),
                    message);
        }
    }

    public static ClientConfigFile read(Path file) {
        return new ClientConfigFile(PropertiesFile.of(TextFile.read(file)));
    }

    /** How to reach the cluster and log in. The rest is an application's, such as its group, and would change what a command does. */
    public Map<String, String> connection() {
        var connection = new HashMap<>(written);
        otherKeys().forEach(connection::remove);
        return connection;
    }

    /** Those that {@link #connection} leaves out. */
    public List<String> otherKeys() {
        return written.keySet().stream()
                .filter(key -> !CONNECTION_KEYS.matcher(key).matches())
                .sorted()
                .toList();
    }

    /** Empty if the file names none. */
    public List<HostPort> bootstrap() {
        try {
            return written.containsKey(BOOTSTRAP_SERVERS_CONFIG)
                            && parsed.get(BOOTSTRAP_SERVERS_CONFIG) instanceof List<?> all
                    ? all.stream()
                            .map(each -> HostPort.parse(BOOTSTRAP_SERVERS_CONFIG, each.toString()))
                            .toList()
                    : List.of();
        } catch (InputException e) {
            throw file.error(BOOTSTRAP_SERVERS_CONFIG, Objects.toString(e.getMessage()));
        }
    }

    /** Empty unless the settings use SASL. */
    public Optional<Login> login() {
        if (!protocol().startsWith("SASL")) {
            return Optional.empty();
        }
        Map<String, ?> options;
        try {
            options = JaasContext.loadClientContext(parsed)
                    .configurationEntries()
                    .getFirst()
                    .getOptions();
        } catch (IllegalArgumentException | KafkaException | SecurityException _) {
            // Kafka's message may quote a part of the password.
            options = Map.of();
        }
        if (options.get("username") instanceof String name && options.get("password") instanceof String password) {
            return Optional.of(new Login(name, password));
        }
        throw file.error(
                SASL_JAAS_CONFIG,
                SASL_JAAS_CONFIG
                        + " must be MODULE required username=\"NAME\" password=\"PASSWORD\"; with its semicolon");
    }

    /** Empty unless the settings use TLS. */
    public Optional<Trust> trust() {
        if (!protocol().endsWith("SSL")) {
            return Optional.empty();
        }
        var tls = new DefaultSslEngineFactory();
        try {
            tls.configure(parsed);
        } catch (KafkaException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw file.error(
                    written.containsKey(SSL_TRUSTSTORE_LOCATION_CONFIG)
                            ? SSL_TRUSTSTORE_LOCATION_CONFIG
                            : SSL_TRUSTSTORE_CERTIFICATES_CONFIG,
                    e.getMessage() + (cause == e ? "" : " (" + cause + ")"));
        }
        return Optional.of(new Trust(
                tls.sslContext(),
                tls.truststore(),
                !"".equals(parsed.get(SSL_ENDPOINT_IDENTIFICATION_ALGORITHM_CONFIG))));
    }

    /** A login that has no protocol beside it is meant for a secure cluster all the same. */
    private String protocol() {
        return !written.containsKey(SECURITY_PROTOCOL_CONFIG) && written.containsKey(SASL_JAAS_CONFIG)
                ? "SASL_SSL"
                : String.valueOf(parsed.get(SECURITY_PROTOCOL_CONFIG)).toUpperCase(Locale.ROOT);
    }
}
