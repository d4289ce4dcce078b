package quire.system.differential;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.system.differential.client.Namespace;
import quire.system.differential.sequence.RestartStep;
import quire.system.differential.sequence.SequenceStep;
import quire.system.differential.service.ComparedService;
import quire.system.differential.service.KafkaService;
import quire.system.differential.service.Pipe;
import quire.system.differential.service.QuireService;
import quire.system.differential.transactions.TransactionScript;

/** Kafka and Quire, side by side. Restarts are slow, so many sequences are played at once and share them. */
final class ServicePair implements AutoCloseable {
    private final ComparedService kafka;
    private final QuireService quire;
    private int tenants;

    ServicePair(Path directory, boolean asTenants) {
        kafka = new KafkaService(directory, asTenants);
        quire = new QuireService(directory, asTenants);
    }

    void start() {
        inParallel(List.of(kafka, quire), ComparedService::start);
    }

    /** What Quire advertises. Like Kafka, it claims versions of Produce that are gone from the protocol; those are left out. */
    Map<ApiKeys, List<Integer>> advertised() {
        Map<ApiKeys, List<Integer>> versions = new EnumMap<>(ApiKeys.class);
        try (Pipe pipe = quire.connect(quire.nodes().getFirst())) {
            for (JsonNode range : pipe.ask(new ApiVersionsRequestData(), 0).required("apiKeys")) {
                ApiKeys api = ApiKeys.forId(range.path("apiKey").asInt());
                int oldest = api == ApiKeys.PRODUCE
                        ? api.oldestVersion()
                        : range.path("minVersion").asInt();
                versions.put(
                        api,
                        IntStream.rangeClosed(oldest, range.path("maxVersion").asInt())
                                .boxed()
                                .toList());
            }
        }
        if (quire.hasShortNames()) {
            // Each connection has logged in already, and the quorum and the features are no tenant's.
            versions.keySet()
                    .removeAll(List.of(
                            ApiKeys.SASL_HANDSHAKE,
                            ApiKeys.SASL_AUTHENTICATE,
                            ApiKeys.DESCRIBE_QUORUM,
                            ApiKeys.UPDATE_FEATURES));
        } else {
            // Without logins, Quire has nobody whose passwords it could change, or whose quotas it could show.
            versions.keySet().removeAll(List.of(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, ApiKeys.DESCRIBE_CLIENT_QUOTAS));
        }
        return versions;
    }

    /** @param sequences all with the same restarts */
    List<PlayResult> play(List<List<SequenceStep>> sequences, Coverage coverage) {
        List<String> names =
                Stream.generate(() -> "t" + ++tenants).limit(sequences.size()).toList();
        quire.admit(names);
        List<SequencePlayer> players = IntStream.range(0, sequences.size())
                .mapToObj(i -> new SequencePlayer(
                        sequences.get(i), new Namespace(names.get(i), false), kafka, quire, coverage))
                .toList();
        List<SequencePlayer> playing = new ArrayList<>(players);
        inParallel(playing, SequencePlayer::playEra);
        for (SequenceStep step : sequences.getFirst()) {
            playing.removeIf(player -> player.outcome() != null);
            if (step instanceof RestartStep restart && !playing.isEmpty()) {
                playing.forEach(SequencePlayer::restartBegins);
                inParallel(List.of(kafka, quire), service -> service.restart(restart));
                inParallel(playing, SequencePlayer::playEra);
            }
        }
        inParallel(players, SequencePlayer::close);
        return players.stream()
                .map(player -> Objects.requireNonNull(player.outcome()))
                .toList();
    }

    /** Kafka's transcript, and then Quire's. */
    List<List<String>> playTransactions(long seed, Coverage coverage) {
        String tenant = "t" + ++tenants;
        quire.admit(List.of(tenant));
        return Stream.of(kafka, quire)
                .parallel()
                .map(service -> TransactionScript.play(service, tenant, seed, coverage::compared))
                .toList();
    }

    private static <T> void inParallel(List<T> items, Consumer<T> action) {
        CompletableFuture.allOf(items.stream()
                        .map(item ->
                                CompletableFuture.runAsync(() -> action.accept(item), task -> new Thread(task).start()))
                        .toArray(CompletableFuture[]::new))
                .join();
    }

    @Override
    public void close() {
        inParallel(List.of(kafka, quire), ComparedService::close);
    }
}
