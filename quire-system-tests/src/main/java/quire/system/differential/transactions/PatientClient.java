package quire.system.differential.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import quire.system.Await;
import quire.system.differential.client.Namespace;
import quire.system.differential.service.ComparedService;
import quire.system.differential.service.Pipe;

/** Sends each request to the node that it is for, and again until the answer is one that a client would act on. */
final class PatientClient implements AutoCloseable {
    static final Duration LIMIT = Duration.ofMinutes(1);

    private final ComparedService service;
    private final Namespace namespace;
    private final ObjIntConsumer<ApiKeys> onSent;
    private final Map<Integer, Pipe> pipes = new HashMap<>();

    PatientClient(ComparedService service, Namespace namespace, ObjIntConsumer<ApiKeys> onSent) {
        this.service = service;
        this.namespace = namespace;
        this.onSent = onSent;
    }

    JsonNode askAny(ApiMessage request, int version) {
        return ask(() -> service.nodes().getFirst(), request, version);
    }

    List<JsonNode> askAll(ApiMessage request, int version) {
        return service.nodes().stream()
                .map(node -> ask(() -> node, request, version))
                .toList();
    }

    JsonNode askCoordinator(CoordinatorType type, String key, ApiMessage request, int version) {
        return ask(
                () -> askAny(
                                new FindCoordinatorRequestData()
                                        .setKeyType(type.id())
                                        .setKey(key),
                                3)
                        .path("nodeId")
                        .asInt(),
                request,
                version);
    }

    JsonNode askLeader(String topic, int partition, ApiMessage request, int version) {
        return ask(
                () -> describe(topic)
                        .path("partitions")
                        .valueStream()
                        .filter(each -> each.path("partitionIndex").asInt() == partition)
                        .findFirst()
                        .orElseThrow()
                        .path("leaderId")
                        .asInt(),
                request,
                version);
    }

    JsonNode describe(String topic) {
        return askAny(
                        new MetadataRequestData()
                                .setAllowAutoTopicCreation(false)
                                .setTopics(List.of(new MetadataRequestTopic().setName(topic))),
                        12)
                .requiredAt("/topics/0");
    }

    private JsonNode ask(IntSupplier node, ApiMessage request, int version) {
        ApiKeys api = ApiKeys.forId(request.apiKey());
        onSent.accept(api, version);
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (true) {
            JsonNode answer = pipes.computeIfAbsent(node.getAsInt(), to -> service.connectAs(namespace.tenant(), to))
                    .ask(request, version);
            if (!answer.has(Pipe.UNANSWERED) && errorsIn(answer).stream().noneMatch(error -> isPassing(error, api))) {
                return answer;
            }
            if (System.nanoTime() > deadline) {
                throw new AssertionError(request + " keeps getting " + answer);
            }
            Await.sleep(Duration.ofMillis(20));
        }
    }

    private static boolean isPassing(Errors error, ApiKeys api) {
        return error.exception() instanceof RetriableException
                && error != Errors.UNSTABLE_OFFSET_COMMIT
                && !(error == Errors.UNKNOWN_TOPIC_OR_PARTITION && api == ApiKeys.ADD_PARTITIONS_TO_TXN);
    }

    static Set<Errors> errorsIn(JsonNode answer) {
        return Stream.of("errorCode", "partitionErrorCode")
                .flatMap(field -> answer.findValues(field).stream())
                .map(code -> Errors.forCode((short) code.asInt()))
                .filter(error -> error != Errors.NONE)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void close() {
        pipes.values().forEach(Pipe::close);
    }
}
