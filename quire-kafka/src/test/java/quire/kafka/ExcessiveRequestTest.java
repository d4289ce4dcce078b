package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.SecureServer.errorsIn;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** Requests that would cost far more than their size, and large ones that are honest. */
class ExcessiveRequestTest {
    private static final String ORDERS = "acme.orders";
    /** Enough to be refused, and few enough for this end's copy of Kafka's collections. */
    private static final int MANY = 512;

    private final SecureServer node = new SecureServer();
    private final Topic orders = node.broker.createTopic(ORDERS, 1000);
    private final RawClient acme = node.connectAs("acme");

    ExcessiveRequestTest() throws IOException {}

    @AfterEach
    void stop() {
        acme.close();
        node.close();
    }

    static Stream<Arguments> excesses() {
        var tagged = new DescribeConfigsRequestData().setResources(List.of(topicSettings()));
        IntStream.range(0, 200_000)
                .forEach(tag -> tagged.unknownTaggedFields().add(new RawTaggedField(tag, new byte[0])));
        var assignment = new ConsumerProtocolAssignment();
        for (int i = 0; i < 2 * MANY; i++) {
            assignment.assignedPartitions().add(new ConsumerProtocolAssignment.TopicPartition().setTopic(alike(i)));
        }
        return Stream.of(
                excess("one offset, over and over", 5, offsets(Collections.nCopies(100_000, 0))),
                excess("more offsets than it has partitions for", 5, offsets(upTo(400_000))),
                excess("one topic in a write, over and over", 12, write(MANY, _ -> ORDERS, i -> i)),
                excess("names that hash alike, in a write", 12, write(MANY, ExcessiveRequestTest::alike, _ -> 0)),
                excess("more writes than it has partitions for", 12, write(10_000, i -> "acme." + i * 7919, _ -> 0)),
                excess("one topic's settings, over and over", 0, alter(MANY, _ -> ORDERS)),
                excess("names that hash alike, in an admin request", 1, alter(MANY, ExcessiveRequestTest::alike)),
                excess("indexes that would share a slot of the reply's table", 2, trim(i -> i * 767 * 1535)),
                excess("settings that differ only in their values", 2, createWithNamelessSettings()),
                excess("indexes that would share a slot once a topic's entries are merged", 0, deleteOffsets()),
                excess("tagged fields", 4, tagged),
                excess(
                        "names that hash alike, inside an assignment",
                        3,
                        new SyncGroupRequestData()
                                .setGroupId("acme.group")
                                .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                                        .setAssignment(MessageUtil.toVersionPrefixedBytes((short) 0, assignment))))));
    }

    @ParameterizedTest
    @MethodSource("excesses")
    void anExcessIsAnsweredWithAnErrorAndTheConnectionGoesOn(ApiMessage request, int version) {
        acme.send(request, version);

        assertThat(errorsIn(acme.receive(ApiMessage.class))).containsExactly(Errors.INVALID_REQUEST);
        assertThat(Requests.write(acme, ORDERS, 0, Requests.batch("fine"))).isEqualTo(Errors.NONE);
    }

    @Test
    void aFewRepeatsGetKafkasAnswers() {
        var create = new CreateTopicsRequestData().setTimeoutMs(10_000);
        for (int i = 0; i <= 300; i++) {
            create.topics()
                    .add(new CreateTopicsRequestData.CreatableTopic()
                            .setName("acme." + i % 300)
                            .setNumPartitions(1)
                            .setReplicationFactor((short) -1));
        }
        assertThat(acme.call(create, CreateTopicsResponseData.class).topics())
                .allMatch(topic -> (topic.errorCode() != 0) == topic.name().equals("acme.0"));

        var twice = new MetadataRequestData()
                .setTopics(IntStream.range(0, 2 * 299)
                        .mapToObj(i -> new MetadataRequestTopic().setName("acme." + (1 + i % 299)))
                        .toList());
        assertThat(acme.call(twice, MetadataResponseData.class).topics()).hasSize(299);
    }

    @Test
    void anOperatorMayAskAboutEveryPartitionOfALargeCluster() {
        var request = new ListOffsetsRequestData();
        for (int i = 0; i < 150_000; i++) {
            request.topics()
                    .add(new ListOffsetsRequestData.ListOffsetsTopic()
                            .setName("tenant-" + i / 10 + ".t" + i % 10)
                            .setPartitions(
                                    List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(-1))));
        }
        try (RawClient operator = node.connectAs("operator")) {
            operator.send(request, 6);
            assertThat(operator.receive(ListOffsetsResponseData.class).topics()).hasSize(150_000);
        }
    }

    @Test
    void aConsumerOfAThousandPartitionsMayListThemInAnyOrderWithoutBeingThrottled() {
        var fetch = new FetchRequestData();
        for (int i = 0; i < 1000; i++) {
            fetch.topics()
                    .add(new FetchRequestData.FetchTopic()
                            .setTopic(ORDERS)
                            .setPartitions(List.of(new FetchRequestData.FetchPartition().setPartition(i))));
        }
        for (int i = 0; i < 500; i++) {
            acme.send(fetch, 11);
            var response = acme.receive(FetchResponseData.class);
            assertThat(Requests.partitions(response)).hasSize(1000).allMatch(data -> data.errorCode() == 0);
            assertThat(response.throttleTimeMs()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {590, 773, 827})
    void aWriteToNumberedTopicsIsServedThoughTheirHashesCrowd(int topics) {
        acme.send(write(topics, i -> "acme.t" + i / 100 + ".q" + i % 100, _ -> 0), 12);

        assertThat(acme.receive(ProduceResponseData.class).responses()).hasSize(topics);
    }

    @Test
    void aRequestPaysForItsItems() {
        node.setQuotas("acme", Map.of(Quota.REQUESTS, 10L));

        var response = acme.call(Requests.fetch(orders, new long[10_000]), FetchResponseData.class);

        assertThat(response.throttleTimeMs()).isGreaterThan(3000);
    }

    @Test
    void aWritePaysForWhatItInflatesTo() {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, 1_000_000L));
        var zeros = MemoryRecords.withRecords(Compression.zstd().build(), new SimpleRecord(1, new byte[60_000_000]));

        Requests.send(acme, ORDERS, 0, zeros);

        assertThat(acme.receive(ProduceResponseData.class).throttleTimeMs()).isGreaterThan(5000);
        assertThat(node.broker.storedBytes("acme")).isEqualTo(zeros.sizeInBytes());
    }

    @Test
    void aWritePaysForBytesThatAreRefused() {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, 4800L));

        Requests.send(acme, ORDERS, 0, Requests.asRecords(new byte[100_000]));

        assertThat(acme.receive(ProduceResponseData.class).throttleTimeMs()).isGreaterThan(18_000);
    }

    @Test
    void unknownTopicIdsAreEachAnswered() {
        var request = new MetadataRequestData()
                .setTopics(IntStream.range(0, 500)
                        .mapToObj(_ -> new MetadataRequestTopic().setName(null).setTopicId(Uuid.randomUuid()))
                        .toList());

        assertThat(acme.call(request, MetadataResponseData.class).topics())
                .hasSize(500)
                .allMatch(topic -> topic.name() == null && topic.errorCode() == Errors.UNKNOWN_TOPIC_ID.code());
    }

    @Test
    void anIdThatIsGivenUnderManyNamesIsAnsweredOnce() {
        var request = new MetadataRequestData()
                .setTopics(IntStream.range(0, 20_000)
                        .mapToObj(i -> new MetadataRequestTopic()
                                .setName(Integer.toHexString(i * 7919))
                                .setTopicId(TopicIds.of(orders)))
                        .toList());

        assertThat(acme.call(request, MetadataResponseData.class).topics()).hasSize(1);
    }

    @Test
    void aDeletionOfManyIdsAndAnotherTenantsNameAnswersEach() {
        var request = new DeleteTopicsRequestData();
        request.topics().add(new DeleteTopicState().setName("mallory.loot"));
        IntStream.range(0, MANY)
                .forEach(i -> request.topics().add(new DeleteTopicState().setTopicId(new Uuid(0, 7919L * (i + 1)))));

        var response = acme.call(request, DeleteTopicsResponseData.class);

        assertThat(response.responses())
                .hasSize(MANY + 1)
                .allMatch(result -> result.errorCode()
                        == ("mallory.loot".equals(result.name())
                                        ? Errors.TOPIC_AUTHORIZATION_FAILED
                                        : Errors.UNKNOWN_TOPIC_ID)
                                .code());
    }

    @Test
    void anApiThatIsNotServedIsRefusedFromItsFirstFewItems() {
        var request = new StreamsGroupDescribeRequestData()
                .setGroupIds(IntStream.range(0, MANY)
                        .mapToObj(i -> "acme." + i * 7919)
                        .toList());

        var response = acme.call(request, StreamsGroupDescribeResponseData.class);

        assertThat(errorsIn(response)).containsExactly(Errors.UNSUPPORTED_VERSION);
        assertThat(response.groups()).hasSizeLessThan(64);
    }

    @Test
    void aNameTooLongToQuoteInAnErrorStillGetsOne() {
        var create = new CreateTopicsRequestData();
        create.topics().add(new CreateTopicsRequestData.CreatableTopic().setName("acme." + "x".repeat(32_760)));

        assertThat(errorsIn(acme.call(create, ApiMessage.class))).containsExactly(Errors.INVALID_TOPIC_EXCEPTION);
    }

    @Test
    void aStringThatWouldOutgrowItsLengthFieldClosesTheConnectionUnserved() {
        byte[] frame = acme.frame(new FindCoordinatorRequestData().setKey("acme." + "x".repeat(20_000)), 0);
        Arrays.fill(frame, frame.length - 20_000, frame.length, (byte) 0xFF);

        acme.write(frame);

        assertThat(acme.isClosedByServer()).isTrue();
    }

    private static Arguments excess(String name, int version, ApiMessage request) {
        return Arguments.of(Named.of(name, request), version);
    }

    /** "Aa" and "BB" have the same hash. */
    private static String alike(int number) {
        StringBuilder name = new StringBuilder("acme.");
        for (int bit = 1; bit <= MANY; bit *= 2) {
            name.append((number & bit) == 0 ? "Aa" : "BB");
        }
        return name.toString();
    }

    private static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static DescribeConfigsRequestData.DescribeConfigsResource topicSettings() {
        return new DescribeConfigsRequestData.DescribeConfigsResource()
                .setResourceType((byte) 2)
                .setResourceName(ORDERS);
    }

    private static ApiMessage offsets(List<Integer> partitions) {
        return new OffsetFetchRequestData()
                .setGroupId("acme.group")
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(ORDERS)
                        .setPartitionIndexes(partitions)));
    }

    private static ApiMessage write(int topics, IntFunction<String> name, IntFunction<Integer> partition) {
        var request = new ProduceRequestData().setAcks((short) -1);
        for (int i = 0; i < topics; i++) {
            request.topicData()
                    .add(new ProduceRequestData.TopicProduceData()
                            .setName(name.apply(i))
                            .setPartitionData(List.of(
                                    new ProduceRequestData.PartitionProduceData().setIndex(partition.apply(i)))));
        }
        return request;
    }

    private static ApiMessage alter(int topics, IntFunction<String> name) {
        var request = new IncrementalAlterConfigsRequestData();
        for (int i = 0; i < topics; i++) {
            request.resources()
                    .add(new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                            .setResourceType((byte) 2)
                            .setResourceName(name.apply(i)));
        }
        return request;
    }

    private static ApiMessage createWithNamelessSettings() {
        var topic = new CreateTopicsRequestData.CreatableTopic().setName("acme.new");
        for (int i = 0; i < MANY; i++) {
            topic.configs()
                    .add(new CreateTopicsRequestData.CreatableTopicConfig().setValue(Integer.toHexString(i * 7919)));
        }
        var request = new CreateTopicsRequestData();
        request.topics().add(topic);
        return request;
    }

    private static ApiMessage deleteOffsets() {
        var request = new OffsetDeleteRequestData().setGroupId("acme.group");
        for (int first = 0; first < MANY; first += 16) {
            var topic = new OffsetDeleteRequestData.OffsetDeleteRequestTopic().setName(ORDERS);
            IntStream.range(first, first + 16)
                    .forEach(i -> topic.partitions()
                            .add(new OffsetDeleteRequestData.OffsetDeleteRequestPartition()
                                    .setPartitionIndex(i * 767 * 1535)));
            request.topics().add(topic);
        }
        return request;
    }

    private static ApiMessage trim(IntFunction<Integer> index) {
        List<DeleteRecordsRequestData.DeleteRecordsPartition> partitions = new ArrayList<>();
        for (int i = 0; i < MANY; i++) {
            partitions.add(new DeleteRecordsRequestData.DeleteRecordsPartition().setPartitionIndex(index.apply(i)));
        }
        return new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName(ORDERS)
                        .setPartitions(partitions)));
    }
}
