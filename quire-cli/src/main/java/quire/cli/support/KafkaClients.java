package quire.cli.support;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quire.admin.Answers;
import quire.admin.ClientFactory;
import quire.model.metadata.Address;

/** Kafka clients for the cluster that the command line names. */
public final class KafkaClients extends ClientFactory {
    @Mixin
    public Bootstrap bootstrap;

    @Option(
            names = {"-X", "--client"},
            paramLabel = "KEY=VALUE",
            description = "A setting for the Kafka client.")
    Map<String, String> overrides = new LinkedHashMap<>();

    private boolean hasNamedIgnoredSettings;

    public static KafkaClients of(Bootstrap bootstrap) {
        var clients = new KafkaClients();
        clients.bootstrap = bootstrap;
        return clients;
    }

    public KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> own) {
        var defaults = new HashMap<>(own);
        // So that a frozen node leaves time to try another, and yet a slow link can bring a whole fetch.
        defaults.putIfAbsent("request.timeout.ms", 20_000);
        defaults.put("default.api.timeout.ms", 30_000);
        defaults.put("allow.auto.create.topics", false);
        return new KafkaConsumer<>(settings(defaults), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    public KafkaShareConsumer<byte[], byte[]> shareConsumer(Map<String, Object> own) {
        return new KafkaShareConsumer<>(settings(own), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    public static CommandFailure explain(KafkaException thrown) {
        Throwable cause = Answers.causeOf(thrown);
        String message = Objects.toString(cause.getMessage(), cause.getClass().getSimpleName());
        return cause instanceof TimeoutException
                ? new CommandFailure(
                        CommandFailure.UNREACHABLE,
                        "the cluster didn't answer in time (" + message + "); `quire status` says why")
                : new CommandFailure(message);
    }

    @Override
    protected Map<String, Object> settings(Map<String, Object> defaults) {
        List<Address> usable = BootstrapProbe.usable(bootstrap.addresses());
        if (usable.isEmpty()) {
            throw bootstrap.unreachable();
        }
        var settings = new HashMap<>(defaults);
        settings.put("client.id", "quire-cli");
        settings.put("metric.reporters", "");
        settings.putAll(bootstrap.clientSettings());
        settings.put("bootstrap.servers", usable.stream().map(Address::toString).collect(Collectors.joining(",")));
        settings.putAll(overrides);
        nameIgnoredSettings();
        return settings;
    }

    private void nameIgnoredSettings() {
        List<String> ignored = bootstrap.ignoredSettings().stream()
                .filter(key -> !overrides.containsKey(key))
                .toList();
        if (!ignored.isEmpty() && !hasNamedIgnoredSettings) {
            hasNamedIgnoredSettings = true;
            System.err.println("quire: --client-config gives only the connection, so these aren't used: "
                    + String.join(", ", ignored));
        }
    }
}
