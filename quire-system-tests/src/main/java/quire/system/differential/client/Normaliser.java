package quire.system.differential.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.system.differential.sequence.RequestStep;
import quire.system.differential.service.ComparedService;

/**
 * Turns the answers to one request into facts that should be the same on both sides, such as
 * {@code topics[a].partitions[0].leaderEpoch = era 1}. Lists go by what their items name, not by their order. A field
 * that isn't mentioned here is compared as it is.
 */
final class Normaliser {
    private static final Pattern RANDOM_SUFFIX = Pattern.compile("-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** Words for people, and facts about the installation rather than about what it was asked to do. */
    private static final Set<String> IGNORED = Set.of(
            "errorMessage",
            "batchIndexErrorMessage",
            "documentation",
            "throttleTimeMs",
            "host",
            "logDir",
            "totalBytes",
            "usableBytes",
            "apiKeys",
            "currentVoters",
            "observers",
            "nodes",
            "nodeEndpoints",
            "offlineReplicas");

    /** The paths have them. An incremental fetch may leave a topic out, and that is judged by its partitions. */
    private static final Set<String> FETCHED_TOPIC = Set.of("topic", "topicId");

    private final Namespace namespace;
    private final ClientMemory memory;
    private final ComparedService service;
    private final RequestStep request;
    private final Map<String, String> facts = new LinkedHashMap<>();
    /** No two nodes may list the same. */
    private final Set<String> listedGroups = new HashSet<>();

    private String topic = "";
    private int partition;

    Normaliser(Namespace namespace, ClientMemory memory, ComparedService service, RequestStep request) {
        this.namespace = namespace;
        this.memory = memory;
        this.service = service;
        this.request = request;
    }

    Map<String, String> factsOf(List<? extends JsonNode> answers) {
        answers.forEach(answer -> structure("", answer));
        return facts;
    }

    private void structure(String path, JsonNode structure) {
        if (!Fields.topic(structure).isMissingNode()) {
            String named = namespace.shorten(Fields.topic(structure).asText());
            topic = Objects.requireNonNullElse(memory.topics.nameOf(named), named);
        }
        partition = Fields.partition(structure).asInt(partition);
        int error = structure.path("errorCode").asInt();
        if (error != 0) {
            facts.put(path + "errorCode", Errors.forCode((short) error).name());
        } else {
            remember(path, structure);
        }
        for (var field : structure.properties()) {
            String name = field.getKey();
            boolean ignored = IGNORED.contains(name)
                    || (name.equals("topicId") && isOnlyValidated())
                    || (FETCHED_TOPIC.contains(name) && request.api() == ApiKeys.FETCH);
            if (!ignored) {
                field(path + name, name, field.getValue(), structure);
            }
        }
    }

    /** Kafka makes up an id even for a topic that it only validates. */
    private boolean isOnlyValidated() {
        return request.body().path("validateOnly").asBoolean();
    }

    private void remember(String path, JsonNode structure) {
        if (request.api() == ApiKeys.LIST_OFFSETS && structure.has("offset")) {
            long offset = structure.path("offset").asLong();
            boolean isDeleted = offset >= 0 && offset < memory.topics.partition(topic, partition).start;
            facts.put(path + "isDeleted", "" + isDeleted);
        }
        if (structure.has("lastSequence")) {
            facts.put(path + "mayBeDeleted", "" + (memory.topics.partition(topic, partition).start > 0));
        }
        if (structure.has("lowWatermark")) {
            memory.topics.partition(topic, partition).start =
                    structure.path("lowWatermark").asLong();
        }
        if (!isOnlyValidated() && structure.hasNonNull("name") && structure.has("topicId")) {
            memory.topics.noteId(topic, structure.path("topicId").asText());
        }
    }

    private void field(String path, String name, JsonNode value, JsonNode parent) {
        if (name.equals("brokers")) {
            facts.put(path, areRunningNodes(value) ? "the running nodes" : value.toString());
        } else if (name.equals("records")) {
            facts.put(path, String.join("; ", batches(value)));
        } else if (name.equals("groupState") && isAboutToBeEmpty(parent)) {
            facts.putIfAbsent(path, "Empty");
        } else if (value.isObject()) {
            structure(path + ".", value);
        } else if (name.equals("abortedTransactions")
                || (value.isArray() && !value.path(0).isValueNode())) {
            items(path, value);
        } else {
            // One node's success must not hide another's error.
            facts.putIfAbsent(path, meaning(name, value, parent));
        }
    }

    /**
     * When the last member leaves while another has an id but hasn't joined, a timer of no length ends the rebalance. Kafka
     * itself describes the group either way just then.
     */
    private static boolean isAboutToBeEmpty(JsonNode group) {
        return group.path("groupState").asText().equals("PreparingRebalance")
                && group.path("members").isArray()
                && group.path("members").isEmpty();
    }

    private void items(String path, JsonNode items) {
        Set<String> seen = request.api() == ApiKeys.LIST_GROUPS ? listedGroups : new HashSet<>();
        // Members whose ids the client doesn't know may share a key, and come in any order.
        Comparator<JsonNode> order = Comparator.comparing(item -> item.has("memberId") ? text(item.toString()) : "");
        for (JsonNode item : items.valueStream().sorted(order).toList()) {
            JsonNode name = Fields.first(
                    item,
                    "groupId",
                    "memberId",
                    "key",
                    "resourceName",
                    "user",
                    "mechanism",
                    "name",
                    "topic",
                    "topicName",
                    "topicId",
                    "partition",
                    "partitionIndex",
                    "partitionId",
                    "index",
                    "batchIndex");
            if (isAnothers(item, name.asText())) {
                continue;
            }
            String key = (item.has("lastSequence")
                            ? producerNamed(item.path("producerId").asLong())
                            : item.has("user") ? login(name) : text(memory.topics.meaningOfId(name.asText())))
                    + keyOfAcl(item)
                    + (item.hasNonNull("groupInstanceId") ? " static" : "");
            // A fetch may come back to a topic, with other partitions.
            while (!seen.add(key) && request.api() != ApiKeys.FETCH) {
                key += " again";
            }
            structure(path + "[" + key + "].", item);
        }
    }

    /** Several can have one resource's name, and they come in any order. */
    private static String keyOfAcl(JsonNode item) {
        return item.has("patternType") || item.has("permissionType")
                ? Stream.of("resourceType", "patternType", "host", "operation", "permissionType")
                        .map(field -> " " + item.path(field).asText())
                        .collect(Collectors.joining())
                : "";
    }

    private String login(JsonNode name) {
        return name.asText().replace(namespace.tenant(), "@");
    }

    private boolean isAnothers(JsonNode item, String name) {
        boolean listsAll = switch (request.api()) {
            case LIST_GROUPS, LIST_CONFIG_RESOURCES -> true;
            case METADATA, DESCRIBE_LOG_DIRS ->
                item.has("partitions") && request.body().path("topics").isEmpty();
            default -> false;
        };
        return listsAll && !namespace.contains(name);
    }

    private String meaning(String name, JsonNode value, JsonNode parent) {
        boolean ofCluster = request.api() == ApiKeys.DESCRIBE_QUORUM;
        int copies = service.replicationFactor();
        return switch (name) {
            case "errorCode" -> Errors.NONE.name();
            case "topicId" -> memory.topics.meaningOfId(value.asText());
            case "principal", "user", "entityName" -> login(value);
            case "clusterId" -> value.asText("").isEmpty() ? "none" : "an id";
            case "producerId", "sessionId" ->
                value.asLong() > 0 || name.equals("producerId") && value.asLong() == 0 ? "an id" : "none";
            case "leaderId", "controllerId", "nodeId" ->
                service.nodes().contains(value.asInt()) ? "a running node" : value.asText();
            case "port" -> isPortOf(parent.path("nodeId").asInt(), value) ? "that node's" : value.asText();
            case "replicaNodes" -> value.size() == copies ? "all" : value.toString();
            case "isrNodes" -> value.size() == service.nodes().size() ? "the running nodes" : value.toString();
            case "replicationFactor" -> value.asInt() == copies ? "all" : value.asText();
            case "leaderEpoch" ->
                ofCluster || request.api() == ApiKeys.METADATA || request.api() == ApiKeys.DESCRIBE_TOPIC_PARTITIONS
                        ? (value.asInt() < 0 ? "none" : "an epoch")
                        : memory.topics.meaningOfEpoch(topic, partition, value.asInt());
            case "timestamp", "logAppendTimeMs" -> RecordBatches.meaningOfTime(value.asLong());
            case "highWatermark" -> ofCluster && value.asLong() > 0 ? "an offset" : value.asText();
            default ->
                value instanceof BinaryNode bytes
                        ? BinaryNode.valueOf(namespace.shorten(bytes.binaryValue()))
                                .asText()
                        : value.isArray()
                                ? value.valueStream()
                                        .map(item -> text(item.asText()))
                                        .sorted()
                                        .toList()
                                        .toString()
                                : text(value.asText());
        };
    }

    /** A member that is still waiting to hear its id has one made of its client id and a random suffix. */
    private String text(String text) {
        return RANDOM_SUFFIX
                .matcher(namespace.shorten(memory.meaningOfMemberId(text)))
                .replaceAll("-id");
    }

    private boolean areRunningNodes(JsonNode brokers) {
        return brokers.size() == service.nodes().size()
                && brokers.valueStream()
                        .allMatch(broker -> isPortOf(
                                Fields.first(broker, "nodeId", "brokerId").asInt(), broker.path("port")));
    }

    private boolean isPortOf(int node, JsonNode port) {
        return service.nodes().contains(node) && service.port(node) == port.asInt();
    }

    private String producerNamed(long id) {
        return memory.producerIds.entrySet().stream()
                .filter(producer -> producer.getValue() == id)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse("" + id);
    }

    private List<String> batches(JsonNode records) {
        try {
            return RecordBatches.describe(
                    records.isNull() ? new byte[0] : records.binaryValue(),
                    epoch -> memory.topics.meaningOfEpoch(topic, partition, epoch),
                    this::producerNamed);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
