package quire.system.differential.transactions;

import static quire.system.differential.transactions.PatientClient.errorsIn;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.utils.Utils;
import quire.system.Await;
import quire.system.differential.client.Namespace;
import quire.system.differential.service.ComparedService;

/**
 * Random requests from two transactional producers, one of each protocol, and from their earlier selves. A seed gives the same
 * requests on both sides, for as long as those give the same answers.
 */
public final class TransactionScript {
    private static final int STEPS = 120;
    private static final int PARTITIONS = 2;
    private static final int TIMEOUT_MILLIS = 600_000;

    private record Identity(long producerId, short epoch) {
        static final Identity NONE = new Identity(-1, (short) -1);
    }

    private static final class Writer {
        final String id;
        final boolean usesKip890;
        Identity present = Identity.NONE;
        Identity former = Identity.NONE;

        Writer(String id, boolean usesKip890) {
            this.id = id;
            this.usesKip890 = usesKip890;
        }
    }

    private final PatientClient client;
    private final Namespace namespace;
    private final Random random;
    private final String topic;
    private final String group;
    private final List<String> transcript = new ArrayList<>();
    private final Map<List<Object>, Integer> counts = new HashMap<>();

    private TransactionScript(PatientClient client, Namespace namespace, long seed) {
        this.client = client;
        this.namespace = namespace;
        this.random = new Random(new SplittableRandom(seed).nextLong());
        this.topic = namespace.qualify("ledger");
        this.group = namespace.qualify("readers");
    }

    /** Returns a line for each request, with what the answer means. */
    public static List<String> play(ComparedService service, String tenant, long seed, ObjIntConsumer<ApiKeys> onSent) {
        var namespace = new Namespace(tenant, service.hasShortNames());
        try (var client = new PatientClient(service, namespace, onSent)) {
            return new TransactionScript(client, namespace, seed).play();
        }
    }

    private List<String> play() {
        var create = new CreateTopicsRequestData();
        create.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName(topic)
                        .setNumPartitions(PARTITIONS)
                        .setReplicationFactor((short) -1));
        client.askAny(create, 7);
        List<Writer> writers =
                List.of(new Writer(namespace.qualify("old"), false), new Writer(namespace.qualify("new"), true));
        writers.forEach(writer -> transcript.add(init(writer, Identity.NONE, TIMEOUT_MILLIS)));
        for (int step = 0; step < STEPS; step++) {
            Writer writer = writers.get(random.nextInt(writers.size()));
            boolean isStale = random.nextInt(6) == 0 && !writer.former.equals(Identity.NONE);
            Identity as = isStale ? writer.former : writer.present;
            transcript.add("%s%s: %s"
                    .formatted(
                            nameOf(writer.id), isStale ? ", as it was before" : "", step(writer, as, "value" + step)));
        }
        transcript.add(produce(writers.getLast(), writers.getLast().present, PARTITIONS - 1, "last"));
        writers.forEach(writer -> transcript.add(end(writer, writer.present, true)));
        IntStream.range(0, PARTITIONS).mapToObj(this::read).forEach(transcript::add);
        if (!transcript.getLast().contains("last")) {
            throw new AssertionError("a committed message wasn't read: " + transcript);
        }
        client.askAny(
                new DeleteTopicsRequestData().setTopicNames(List.of(topic)).setTimeoutMs(30_000), 5);
        return transcript;
    }

    private String step(Writer writer, Identity as, String value) {
        int partition = random.nextInt(PARTITIONS);
        boolean addsFirst = random.nextInt(5) > 0 && !writer.usesKip890;
        return switch (random.nextInt(20)) {
            case 0 ->
                init(
                        writer,
                        Identity.NONE,
                        List.of(TIMEOUT_MILLIS, TIMEOUT_MILLIS, 0, 900_001).get(random.nextInt(4)));
            case 1 -> init(writer, writer.present, TIMEOUT_MILLIS);
            case 2, 3, 4, 5, 6, 7 ->
                (addsFirst ? add(writer, as, partition) + ", " : "") + produce(writer, as, partition, value);
            case 8, 9, 10 -> (addsFirst ? addOffsets(writer, as) + ", " : "") + commitOffset(writer, as);
            case 11, 12, 13, 14 -> end(writer, as, random.nextInt(3) > 0);
            case 15 -> "describe " + describe(writer);
            case 16 -> list();
            case 17 -> fetchOffsets();
            default -> read(partition);
        };
    }

    private String init(Writer writer, Identity as, int timeoutMillis) {
        int version = as.equals(Identity.NONE)
                ? versionOf(ApiKeys.INIT_PRODUCER_ID, 0, 5)
                : versionOf(ApiKeys.INIT_PRODUCER_ID, 3, 5);
        JsonNode answer = askCoordinator(
                writer,
                new InitProducerIdRequestData()
                        .setTransactionalId(writer.id)
                        .setTransactionTimeoutMs(timeoutMillis)
                        .setProducerId(as.producerId)
                        .setProducerEpoch(as.epoch),
                version);
        adopt(writer, answer);
        return "init v%d %s for %d ms %s"
                .formatted(version, as.equals(Identity.NONE) ? "afresh" : "again", timeoutMillis, errorsIn(answer));
    }

    private String add(Writer writer, Identity as, int partition) {
        List<Integer> partitions = random.nextInt(10) == 0 ? List.of(partition, 99) : List.of(partition);
        var request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(writer.id)
                .setV3AndBelowProducerId(as.producerId)
                .setV3AndBelowProducerEpoch(as.epoch);
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnTopic().setName(topic).setPartitions(partitions));
        int version = versionOf(ApiKeys.ADD_PARTITIONS_TO_TXN, 0, 3);
        return "add v%d %s %s".formatted(version, partitions, errorsIn(askCoordinator(writer, request, version)));
    }

    private String produce(Writer writer, Identity as, int partition, String value) {
        List<Object> stream = List.of(as, partition);
        var records = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                as.producerId,
                as.epoch,
                counts.getOrDefault(stream, 0),
                new SimpleRecord(System.currentTimeMillis(), Utils.utf8(value)));
        var request = new ProduceRequestData()
                .setTransactionalId(writer.id)
                .setAcks((short) -1)
                .setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(
                                new PartitionProduceData().setIndex(partition).setRecords(records))));
        int version = writer.usesKip890 ? 12 : versionOf(ApiKeys.PRODUCE, 9, 11);
        Set<Errors> errors = errorsIn(client.askLeader(topic, partition, request, version));
        counts.merge(stream, errors.isEmpty() ? 1 : 0, Integer::sum);
        return "produce v%d %s to %d %s".formatted(version, value, partition, errors);
    }

    private String addOffsets(Writer writer, Identity as) {
        int version = versionOf(ApiKeys.ADD_OFFSETS_TO_TXN, 0, 4);
        var request = new AddOffsetsToTxnRequestData()
                .setTransactionalId(writer.id)
                .setProducerId(as.producerId)
                .setProducerEpoch(as.epoch)
                .setGroupId(group);
        return "add offsets v%d %s".formatted(version, errorsIn(askCoordinator(writer, request, version)));
    }

    /** Each has a partition of its own, since only Kafka calls an offset unstable once a later one has committed. */
    private String commitOffset(Writer writer, Identity as) {
        int version = writer.usesKip890
                ? versionOf(ApiKeys.TXN_OFFSET_COMMIT, 5, 6)
                : versionOf(ApiKeys.TXN_OFFSET_COMMIT, 0, 4);
        var offset = new TxnOffsetCommitRequestPartition()
                .setPartitionIndex(writer.usesKip890 ? 1 : 0)
                .setCommittedOffset(transcript.size())
                .setCommittedMetadata(random.nextInt(10) == 0 ? "x".repeat(4097) : "note");
        var request = new TxnOffsetCommitRequestData()
                .setTransactionalId(writer.id)
                .setProducerId(as.producerId)
                .setProducerEpoch(as.epoch)
                .setGroupId(group)
                .setTopics(List.of(new TxnOffsetCommitRequestTopic()
                        .setName(topic)
                        .setTopicId(Uuid.fromString(
                                client.describe(topic).path("topicId").asText()))
                        .setPartitions(List.of(offset))));
        return "offset v%d %d %s"
                .formatted(
                        version,
                        offset.committedOffset(),
                        errorsIn(client.askCoordinator(CoordinatorType.GROUP, group, request, version)));
    }

    private String end(Writer writer, Identity as, boolean commits) {
        int version = writer.usesKip890 ? 5 : versionOf(ApiKeys.END_TXN, 0, 4);
        JsonNode answer = askCoordinator(
                writer,
                new EndTxnRequestData()
                        .setTransactionalId(writer.id)
                        .setProducerId(as.producerId)
                        .setProducerEpoch(as.epoch)
                        .setCommitted(commits),
                version);
        Await.until(
                "the transaction has ended everywhere",
                PatientClient.LIMIT,
                () -> !describe(writer).startsWith("Prepare"));
        return "%s v%d %s%s"
                .formatted(
                        commits ? "commit" : "abort",
                        version,
                        errorsIn(answer),
                        adopt(writer, answer) ? " with a new epoch" : "");
    }

    private static boolean adopt(Writer writer, JsonNode answer) {
        var given = new Identity(answer.path("producerId").asLong(-1), (short)
                answer.path("producerEpoch").asInt(-1));
        boolean isNew = errorsIn(answer).isEmpty() && !given.equals(Identity.NONE) && !given.equals(writer.present);
        if (isNew) {
            writer.former = writer.present;
            writer.present = given;
        }
        return isNew;
    }

    private String describe(Writer writer) {
        JsonNode state = askCoordinator(
                        writer, new DescribeTransactionsRequestData().setTransactionalIds(List.of(writer.id)), 0)
                .requiredAt("/transactionStates/0");
        return "%s %s for %s ms, %d epochs on"
                .formatted(
                        state.path("transactionState").asText(),
                        state.path("topics")
                                .valueStream()
                                .filter(each -> each.path("topic").asText().equals(topic))
                                .flatMap(each -> each.path("partitions").valueStream())
                                .map(JsonNode::asInt)
                                .sorted()
                                .toList(),
                        state.path("transactionTimeoutMs"),
                        state.path("producerEpoch").asInt() - writer.present.epoch);
    }

    private String list() {
        var request = new ListTransactionsRequestData()
                .setStateFilters(random.nextBoolean() ? List.of() : List.of("Ongoing", "Odd"));
        List<JsonNode> answers = client.askAll(request, versionOf(ApiKeys.LIST_TRANSACTIONS, 0, 2));
        return "list %s, not knowing %s: %s"
                .formatted(
                        request.stateFilters(),
                        answers.getFirst().path("unknownStateFilters"),
                        answers.stream()
                                .flatMap(answer ->
                                        answer.path("transactionStates").valueStream())
                                .map(each -> each.path("transactionalId").asText() + " "
                                        + each.path("transactionState").asText())
                                .filter(line -> namespace.isShort() || line.startsWith(namespace.tenant() + "."))
                                .map(this::nameOf)
                                .sorted()
                                .toList());
    }

    private String fetchOffsets() {
        var request = new OffsetFetchRequestData()
                .setRequireStable(random.nextBoolean())
                .setGroupId(group)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(List.of(0, 1))));
        return "offsets, stable %b: %s"
                .formatted(
                        request.requireStable(),
                        client.askCoordinator(CoordinatorType.GROUP, group, request, 7)
                                .requiredAt("/topics/0/partitions"));
    }

    private String read(int partition) {
        var request = new FetchRequestData()
                .setIsolationLevel((byte) 1)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setPartition(partition)
                                .setPartitionMaxBytes(1 << 20)))));
        JsonNode fetched = client.askLeader(topic, partition, request, 12).requiredAt("/responses/0/partitions/0");
        var producers = new DescribeProducersRequestData();
        producers
                .topics()
                .add(new DescribeProducersRequestData.TopicRequest()
                        .setName(topic)
                        .setPartitionIndexes(List.of(partition)));
        long open = client.askLeader(topic, partition, producers, 0).findValues("currentTxnStartOffset").stream()
                .filter(start -> start.asLong() >= 0)
                .count();
        return "read %d: %s, with %d open, stable to the end %b"
                .formatted(
                        partition,
                        CommittedValues.in(fetched),
                        open,
                        fetched.path("lastStableOffset").equals(fetched.path("highWatermark")));
    }

    private JsonNode askCoordinator(Writer writer, ApiMessage request, int version) {
        return client.askCoordinator(CoordinatorType.TRANSACTION, writer.id, request, version);
    }

    /** Each in turn. */
    private int versionOf(ApiKeys api, int first, int last) {
        return first + counts.merge(List.of(api, first), 1, Integer::sum) % (last - first + 1);
    }

    private String nameOf(String id) {
        return namespace.isShort() ? id : id.substring(namespace.tenant().length() + 1);
    }
}
