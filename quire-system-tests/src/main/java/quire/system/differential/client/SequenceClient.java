package quire.system.differential.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.system.Await;
import quire.system.differential.sequence.RequestStep;
import quire.system.differential.service.ComparedService;
import quire.system.differential.service.Pipe;

/**
 * One sequence's connections to one side, and what it has learnt there. Requests go by <em>lane</em>, which is the Quire
 * node that they are for. Kafka gets a connection for each lane too, all to its one node.
 */
public final class SequenceClient implements AutoCloseable {
    public static final List<String> TOPICS = List.of("a", "b", "c", "s");
    public static final List<String> GROUPS = List.of("g", "h", "x", "k");

    /** After this many on one connection, Quire may serve first a partition that they passed over. */
    public static final int MAX_FETCHES = 3;

    private static final Duration LIMIT = Duration.ofMinutes(1);

    private final ComparedService service;
    private final Namespace namespace;
    private final ClientMemory memory = new ClientMemory();
    private final Map<String, Pipe> pipes = new HashMap<>();
    private final Map<String, Integer> coordinators = new HashMap<>();
    private final Map<Integer, Long> fetchesByLane = new HashMap<>();
    private List<JsonNode> shardEpochs = List.of();

    public SequenceClient(ComparedService service, Namespace namespace) {
        this.service = service;
        this.namespace = new Namespace(namespace.tenant(), service.hasShortNames());
    }

    /** Call it at the start, and after each restart. */
    public void beginEra() {
        close();
        coordinators.clear();
        memory.topics.nextEra();
        shardEpochs = shardEpochs();
        refreshTopics();
        for (String producer : List.of("p", "q")) {
            // Asked in every era, since Kafka refuses the first such request after a restart.
            Await.until("a producer gets an id", LIMIT, () -> {
                JsonNode answer = own().ask(new InitProducerIdRequestData().setTransactionalId(null), 4);
                if (answer.path("errorCode").asInt(-1) != 0) {
                    return false;
                }
                memory.producerIds.putIfAbsent(
                        producer, answer.path("producerId").asLong());
                return true;
            });
        }
    }

    public TopicView topics() {
        return memory.topics;
    }

    public void refreshTopics() {
        Await.until("Metadata is certain of the topics", LIMIT, () -> {
            JsonNode answer =
                    metadata(own(), TOPICS.stream().map(namespace::qualify).toList());
            for (JsonNode topic : answer.required("topics")) {
                Errors error = Errors.forCode((short) topic.path("errorCode").asInt());
                if (error != Errors.NONE && error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                    throw error.exception();
                }
                if (memory.topics.update(namespace.shorten(topic.path("name").asText()), topic)) {
                    // A session may hold one of the new partitions, and not be with its leader.
                    memory.forgetSessions();
                }
            }
            return true;
        });
    }

    public void forgetSessions() {
        memory.forgetSessions();
    }

    /** Waits until the coordinator has loaded the group. */
    public int coordinator(String group) {
        Await.until("group " + group + " has a coordinator", LIMIT, () -> {
            if (coordinators.containsKey(group)) {
                return true;
            }
            String name = namespace.qualify(group);
            JsonNode found = own().ask(new FindCoordinatorRequestData().setKey(name), 3);
            int node = found.path("errorCode").asInt(-1) == 0
                    ? found.path("nodeId").asInt()
                    : anyNode();
            JsonNode described = pipe(node, "own").ask(new DescribeGroupsRequestData().setGroups(List.of(name)), 5);
            if (!(Errors.forCode((short)
                                    described.requiredAt("/groups/0/errorCode").asInt())
                            .exception()
                    instanceof RetriableException)) {
                coordinators.put(group, node);
            }
            return coordinators.containsKey(group);
        });
        return Objects.requireNonNull(coordinators.get(group));
    }

    /** Whether a leader or a coordinator has changed since the last restart. */
    public boolean hasMoved() {
        refreshTopics();
        return memory.topics.hasMoved() || !shardEpochs.equals(shardEpochs());
    }

    private List<JsonNode> shardEpochs() {
        Pipe operator = pipes.computeIfAbsent(anyNode() + " operator", _ -> service.connect(anyNode()));
        return metadata(operator, List.of(Topic.GROUP_METADATA_TOPIC_NAME)).findValues("leaderEpoch");
    }

    private static JsonNode metadata(Pipe pipe, List<String> names) {
        var topics = names.stream()
                .map(name -> new MetadataRequestTopic().setName(name))
                .toList();
        return pipe.ask(new MetadataRequestData().setTopics(topics).setAllowAutoTopicCreation(false), 12);
    }

    /** Binds all the requests before it sends any, and sends them on one connection. */
    public List<ObjectNode> send(int lane, List<RequestStep> requests) {
        List<Pipe.Outgoing> bound =
                requests.stream().map(request -> bind(request, lane)).toList();
        Pipe pipe = pipeFor(lane, requests);
        List<ObjectNode> answers = new ArrayList<>();
        for (int i = 0; i < bound.size(); i++) {
            boolean mustWait =
                    service.confirmsEarly() && changesMetadata(bound.get(i).api());
            if (mustWait || i == bound.size() - 1) {
                answers.addAll(pipe.exchange(bound.subList(answers.size(), i + 1)));
            }
            if (mustWait) {
                service.awaitMetadata();
            }
        }
        if (bound.getLast().api() == ApiKeys.PRODUCE) {
            goBack(pipe, bound.getLast(), answers.getLast());
        }
        return answers;
    }

    /** Sends each batch that was called early once more, as a producer would, and keeps the second refusal. If that try succeeds, the first refusal was needless, and stands. */
    private static void goBack(Pipe pipe, Pipe.Outgoing produce, ObjectNode answer) {
        for (JsonNode topic : answer.path("responses")) {
            for (JsonNode partition : Fields.partitions(topic)) {
                if (partition.path("errorCode").asInt() == Errors.NOT_ENOUGH_REPLICAS.code()) {
                    var again = new Pipe.Outgoing(
                            produce.api(),
                            produce.version(),
                            produce.clientId(),
                            only(topic, partition, produce.body()));
                    JsonNode second =
                            pipe.exchange(List.of(again)).getFirst().requiredAt("/responses/0/partitionResponses/0");
                    if (second.path("errorCode").asInt() != Errors.NONE.code()) {
                        ((ObjectNode) partition).setAll((ObjectNode) second);
                    }
                }
            }
        }
    }

    private static JsonNode only(JsonNode topic, JsonNode partition, JsonNode produce) {
        JsonNode body = produce.deepCopy();
        String key = topic.has("name") ? "name" : "topicId";
        var topics = (ArrayNode) Fields.topics(body);
        topics.forEach(each -> ((ArrayNode) Fields.partitions(each))
                .removeIf(sent ->
                        sent.path("index").asInt() != partition.path("index").asInt()));
        topics.removeIf(each -> !each.path(key).equals(topic.path(key))
                || Fields.partitions(each).isEmpty());
        return body;
    }

    public ObjectNode sendAsJavaClient(int lane, RequestStep request) {
        return pipe(lane, "java")
                .asJavaClient()
                .exchange(List.of(bind(request, lane)))
                .getFirst();
    }

    private Pipe pipeFor(int lane, List<RequestStep> requests) {
        if (requests.getFirst().body().has("sessionId")) {
            // As in stock clients, a fetch session has its connection to itself.
            return pipe(lane, "session");
        }
        Pipe pipe = pipe(lane, "requests");
        if (fetchesByLane.merge(lane, countFetches(requests), Long::sum) > MAX_FETCHES) {
            pipe.close();
            fetchesByLane.put(lane, countFetches(requests));
        }
        return pipe;
    }

    public static long countFetches(List<RequestStep> requests) {
        return requests.stream()
                .filter(request -> request.api() == ApiKeys.FETCH)
                .count();
    }

    /** For a request that may wait for other members: it goes on its member's own connection. */
    public CompletableFuture<ObjectNode> sendAside(int lane, RequestStep request) {
        Pipe.Outgoing bound = bind(request, lane);
        Pipe pipe = pipe(lane, request.body().path("groupId") + "/" + bound.clientId());
        return CompletableFuture.supplyAsync(
                () -> pipe.exchange(List.of(bound)).getFirst(), Thread::startVirtualThread);
    }

    public boolean joinsWithAnId(RequestStep join) {
        return !bind(join, anyNode()).body().path("memberId").asText().isEmpty();
    }

    /** Learns from the answers to one request, and says what they mean. */
    public Map<String, String> interpret(RequestStep request, int lane, List<ObjectNode> answers) {
        memory.learn(request, lane, answers.getFirst());
        Map<String, String> facts = new Normaliser(namespace, memory, service, request).factsOf(answers);
        memory.learnOfWrites(request, facts);
        return facts;
    }

    private static boolean changesMetadata(ApiKeys api) {
        return api.forwardable && api != ApiKeys.DESCRIBE_QUORUM;
    }

    private Pipe.Outgoing bind(RequestStep request, int lane) {
        var body = new Binder(namespace, memory, service.replicationFactor(), request, lane).bind();
        // Under most client ids, Metadata in version 6 passes for kafkajs's, which is shown aliases of new leaders on
        // purpose.
        String clientId = request.api() == ApiKeys.METADATA
                ? "kafka-python"
                : request.body().path("memberId").asText("client");
        return new Pipe.Outgoing(request.api(), request.version(), clientId, body);
    }

    private Pipe own() {
        return pipe(anyNode(), "own");
    }

    private int anyNode() {
        return service.nodes().getFirst();
    }

    private Pipe pipe(int lane, String use) {
        return pipes.computeIfAbsent(lane + " " + use, _ -> service.connectAs(namespace.tenant(), lane));
    }

    @Override
    public void close() {
        pipes.values().forEach(Pipe::close);
        pipes.clear();
    }
}
