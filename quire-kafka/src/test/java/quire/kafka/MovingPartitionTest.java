package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.partitions;
import static quire.kafka.Requests.values;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.kafka.cluster.PartitionLocator;
import quire.model.metadata.Change;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** What clients see while partition 0 moves. Journals 0 and 1 are led here, and journal 2 elsewhere. */
class MovingPartitionTest {
    private static final String ORDERS = "shop.orders";
    private static final int OTHER_NODE = 2;
    private static final int ELSEWHERE = 2;
    private static final int LIST_OFFSETS_VERSION = 6;

    private final TestServer node = new TestServer(4 << 20);
    private final Topic topic = node.broker.createTopic(ORDERS, 2);
    private final RawClient consumer = new RawClient(node.port);
    private final RawClient producer = new RawClient(node.port);

    @BeforeEach
    void leadOneJournalElsewhere() {
        node.broker.addNode(OTHER_NODE, 1234);
        node.broker.otherFrontEnd = _ -> CompletableFuture.completedFuture(new byte[0]);
        node.broker.setLeader(ELSEWHERE, OTHER_NODE);
    }

    @AfterEach
    void stop() {
        consumer.close();
        producer.close();
        node.close();
    }

    @Test
    void aParkedFetchIsSentOnWithAHintOfAHigherEpoch() {
        consumer.send(fetch(topic, 0));
        awaitParked();

        node.broker.finishMove(node.broker.beginMove(topic, 0, ELSEWHERE));

        var refusal = partitions(reply()).getFirst();
        assertThat(Errors.forCode(refusal.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(refusal.currentLeader().leaderId()).isEqualTo(OTHER_NODE);
        assertThat(refusal.currentLeader().leaderEpoch()).isEqualTo(2);
    }

    @Test
    void aSessionThatNeverNamesThePartitionAgainIsToldThatItHasLeft() {
        var first = consumer.call(fetch(topic, 0).setSessionEpoch(0).setMaxWaitMs(0), FetchResponseData.class);

        node.broker.finishMove(node.broker.beginMove(topic, 0, ELSEWHERE));

        consumer.send(fetch(topic).setSessionId(first.sessionId()).setSessionEpoch(1));
        assertThat(partitions(reply()).getFirst().currentLeader().leaderId()).isEqualTo(OTHER_NODE);
    }

    @Test
    void aFetchDoesNotNoticeAMoveBetweenTwoJournalsLedHere() {
        consumer.call(fetch(topic, 0).setMaxWaitMs(0), FetchResponseData.class);
        Route route = node.broker.beginMove(topic, 0, 1);
        consumer.send(fetch(topic, 0));
        awaitParked();

        node.broker.finishMove(route);
        write(producer, ORDERS, 0, batch("paid"));

        assertThat(values(reply())).containsExactly("paid");
    }

    @ParameterizedTest
    @ValueSource(strings = {"no wait", "no least size", "a request behind it", "a slow move"})
    void norDoesOneThatWouldNotWaitSoLongForMessages(String reason) throws InterruptedException {
        write(producer, ORDERS, 0, batch("paid"));
        Route route = node.broker.beginMove(topic, 0, 1);
        consumer.send(
                switch (reason) {
                    case "no wait" -> fetch(topic, 0).setMaxWaitMs(0);
                    case "no least size" -> fetch(topic, 0).setMinBytes(0);
                    default -> fetch(topic, 0);
                });
        if (reason.equals("a request behind it")) {
            consumer.send(new MetadataRequestData());
        }
        awaitParked();
        Thread.sleep(reason.equals("a slow move") ? 2 * PartitionLocator.EARLY_MILLIS : 100);

        node.broker.finishMove(route);

        assertThat(values(reply())).containsExactly("paid");
    }

    @Test
    void aLookUpWaitsForASlowMoveBetweenTwoJournalsLedHere() throws InterruptedException {
        write(producer, ORDERS, 0, batch("paid"));
        Route route = node.broker.beginMove(topic, 0, 1);
        consumer.send(latestOffset(), LIST_OFFSETS_VERSION);
        Thread.sleep(2 * PartitionLocator.EARLY_MILLIS);

        node.broker.finishMove(route);

        assertThat(listed()).extracting("errorCode", "offset").containsExactly((short) 0, 1L);
    }

    @Test
    void aLookUpThatSuchAMoveInterruptsIsMadeAgain() {
        write(producer, ORDERS, 0, batch("paid"));
        var confirmation = new CompletableFuture<Boolean>();
        node.broker.confirmed = confirmation;
        consumer.send(latestOffset(), LIST_OFFSETS_VERSION);
        await("the look-up waits for its followers", () -> confirmation.getNumberOfDependents() > 0);

        node.broker.finishMove(node.broker.beginMove(topic, 0, 1));
        confirmation.complete(true);

        assertThat(listed()).extracting("errorCode", "offset").containsExactly((short) 0, 1L);
    }

    @Test
    void aReplyForItsNeighbourDoesNotRefuseAPartitionThatIsBetweenTwoJournalsLedHere() {
        consumer.call(fetch(topic, 0, 0).setMaxWaitMs(0), FetchResponseData.class);
        write(producer, ORDERS, 1, batch("neighbour"));
        node.broker.beginMove(topic, 0, 1);

        var response = consumer.call(fetch(topic, 0, 0), FetchResponseData.class);

        assertThat(values(response)).containsExactly("neighbour");
        assertThat(partitions(response)).extracting("errorCode").containsExactly((short) 0, (short) 0);
    }

    @Test
    void aFetchDoesNotRepeatTheOffsetsThatItsConnectionLastHeardOfAnArrivingPartition() {
        consumer.call(fetch(topic, 0, 0).setMaxWaitMs(0), FetchResponseData.class);
        write(producer, ORDERS, 0, batch("paid"));
        write(producer, ORDERS, 1, batch("neighbour"));
        node.broker.beginMove(topic, 0, 1);

        var beside = partitions(consumer.call(fetch(topic, 0, 0), FetchResponseData.class))
                .getFirst();

        assertThat(beside)
                .extracting("highWatermark", "lastStableOffset", "logStartOffset")
                .containsOnly(-1L);
    }

    @Test
    void aFetchDoesNotSayThatAnArrivingPartitionHasNothingToRead() {
        consumer.call(fetch(topic, 0).setMaxWaitMs(0), FetchResponseData.class);
        write(producer, ORDERS, 0, batch("paid"));
        node.broker.beginMove(topic, 0, 1);

        var alone = partitions(consumer.call(fetch(topic, 0).setMaxWaitMs(0), FetchResponseData.class))
                .getFirst();

        assertThat(Errors.forCode(alone.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void aFetchThatKnowsOfAMoveBeforeThisNodeWaitsForIt() {
        write(producer, ORDERS, 0, batch("paid"));
        node.broker.finishMove(node.broker.beginMove(topic, 0, ELSEWHERE));
        FetchRequestData request = fetch(topic, 0);
        request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(3);
        consumer.send(request);
        awaitParked();

        node.broker.finishMove(node.broker.beginMove(topic, 0, 1));

        assertThat(values(reply())).containsExactly("paid");
    }

    @Test
    void aLookUpWaitsForTheHandoff() {
        write(producer, ORDERS, 0, batch("paid"));
        Route route = node.broker.beginMove(topic, 0, 1);
        long lookups = node.broker.leadershipLookups.get();
        consumer.send(latestOffset(), LIST_OFFSETS_VERSION);
        await("the look-up has begun", () -> node.broker.leadershipLookups.get() > lookups);

        node.broker.finishMove(route);

        assertThat(listed()).extracting("errorCode", "offset", "leaderEpoch").containsExactly((short) 0, 1L, 2);
    }

    @Test
    void aListingOfSizesWaitsForTheHandoff() {
        write(producer, ORDERS, 0, batch("paid"));
        Route route = node.broker.beginMove(topic, 0, 1);
        long lookups = node.broker.leadershipLookups.get();
        consumer.send(new DescribeLogDirsRequestData().setTopics(null));
        await("it has looked at both partitions", () -> node.broker.leadershipLookups.get() > lookups + 1);

        node.broker.finishMove(route);

        var folder =
                consumer.receive(DescribeLogDirsResponseData.class).results().getFirst();
        assertThat(folder.topics().getFirst().partitions())
                .extracting("partitionIndex")
                .containsExactly(0, 1);
    }

    @Test
    void aListingOfSizesDoesNotWaitForAMoveThatBeganAfterIt() {
        write(producer, ORDERS, 0, batch("paid"));
        write(producer, ORDERS, 1, batch("paid"));
        Route route = node.broker.beginMove(topic, 1, 0);
        long lookups = node.broker.leadershipLookups.get();
        consumer.send(new DescribeLogDirsRequestData().setTopics(null));
        await("it has looked at both partitions", () -> node.broker.leadershipLookups.get() > lookups + 1);

        node.broker.beginMove(topic, 0, 1);
        node.broker.finishMove(route);

        var folder =
                consumer.receive(DescribeLogDirsResponseData.class).results().getFirst();
        assertThat(folder.topics().getFirst().partitions()).hasSize(2);
    }

    @Test
    void aListingOfSizesIsRefusedRatherThanLeaveOutAPartitionThatDoesNotArrive() {
        write(producer, ORDERS, 0, batch("paid"));
        node.broker.beginMove(topic, 0, 1);

        consumer.send(new DescribeLogDirsRequestData().setTopics(null));

        assertThat(consumer.isClosedByServer()).isTrue();
    }

    @Test
    void onlyTheFetchThatFollowsAQuestionAboutAnEpochIsNotParked() {
        consumer.send(fetch(topic, 0));
        awaitParked();
        consumer.send(new OffsetForLeaderEpochRequestData());
        reply();
        consumer.send(fetch(topic, 0));
        consumer.receive(OffsetForLeaderEpochResponseData.class);

        assertThat(values(reply())).isEmpty();
        consumer.send(fetch(topic, 0));
        awaitParked();
    }

    @Test
    void aMoveThatIsStuckEndsInRetriableRefusalsAndNeverInOutOfRange() {
        node.broker.beginMove(topic, 0, 1);

        consumer.send(latestOffset(), LIST_OFFSETS_VERSION);
        assertThat(Errors.forCode(listed().errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        var fetched = partitions(consumer.call(fetch(topic, 7), FetchResponseData.class));
        assertThat(Errors.forCode(fetched.getFirst().errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void aFetchThatWasParkedAlreadyDoesNotWaitOutItsLongPollForAMoveThatIsStuck() {
        consumer.send(fetch(topic, 0));
        awaitParked();

        node.broker.depart(node.broker.beginMove(topic, 0, 1));

        assertThat(values(reply())).isEmpty();
        var fetched = partitions(consumer.call(fetch(topic, 0), FetchResponseData.class));
        assertThat(Errors.forCode(fetched.getFirst().errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void aFetchThatHasWaitedInVainForAMoveIsRefusedRatherThanToldThatThereIsNothingToRead() {
        write(producer, ORDERS, 0, batch("paid"));
        consumer.call(fetch(topic, 0), FetchResponseData.class);
        node.broker.beginMove(topic, 0, 1);

        var fetched = partitions(consumer.call(fetch(topic, 0), FetchResponseData.class));

        assertThat(Errors.forCode(fetched.getFirst().errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void aDeposedLeaderRefusesAParkedFetchThoughItsPartitionHasOnceMoved() {
        node.broker.finishMove(node.broker.beginMove(topic, 0, 1));
        consumer.send(fetch(topic, 0));
        awaitParked();

        node.broker.depose(1);

        assertThat(Errors.forCode(partitions(reply()).getFirst().errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aTopicThatIsDeletedHalfwayThroughMetadataIsNotShownBackWhereItWasBorn(int readThatDeletes) {
        node.broker.finishMove(node.broker.beginMove(topic, 0, ELSEWHERE));
        var reads = new AtomicInteger();
        node.broker.beforeMetadataIsRead = () -> {
            if (reads.incrementAndGet() == readThatDeletes) {
                node.broker.change(new Change.RemoveTopic(topic.number()));
            }
        };

        var request = new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(ORDERS)));
        var described =
                consumer.call(request, MetadataResponseData.class).topics().find(ORDERS);

        assertThat(described.partitions())
                .filteredOn("partitionIndex", 0)
                .allMatch(partition -> partition.leaderEpoch() == 2);
    }

    private static ListOffsetsRequestData latestOffset() {
        var partition = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        return new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(List.of(new ListOffsetsTopic().setName(ORDERS).setPartitions(List.of(partition))));
    }

    private ListOffsetsPartitionResponse listed() {
        return consumer.receive(ListOffsetsResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst();
    }

    private FetchResponseData reply() {
        return consumer.receive(FetchResponseData.class);
    }

    private void awaitParked() {
        await("the fetch is parked", () -> node.stats().parkedFetches() == 1);
    }

    /** It sent "first" to the old leader, and learnt of the move before that was refused. */
    @Test
    void librdkafkaDoesNotOvertakeABatchThatTheOldLeaderHas() {
        nameProducer("confluent-kafka-python");
        arriveFromElsewhere();

        boolean isStored = tryToWrite(2, "second");
        await("it is stored", () -> isStored ? tryToWrite(1, "first") : tryToWrite(1, "first", "second"));

        assertThat(values(consumer.call(fetch(topic, 0), FetchResponseData.class)))
                .containsExactly("first", "second");
    }

    @Test
    void librdkafkaDoesNotOvertakeABatchThatItsJournalsLastLeaderHas() {
        nameProducer("librdkafka");
        int journal = node.broker.cluster().catalog().routeOf(topic, 0).journal();
        var topology = node.broker.cluster().topology();
        node.broker.change(new Change.PutJournal(topology.journal(journal)
                .withInSync(
                        topology.nodes().values().stream().map(NodeInfo::member).toList())));
        node.broker.setLeader(journal, OTHER_NODE);
        node.broker.elect(journal);
        assertThat(tryToWrite(2, "second")).isFalse();

        node.broker.setLeader(journal, InMemoryBroker.NODE);
        assertThat(tryToWrite(2, "second")).isFalse();
        await("it is stored", () -> tryToWrite(1, "first", "second"));

        assertThat(values(consumer.call(fetch(topic, 0), FetchResponseData.class)))
                .containsExactly("first", "second");
    }

    /** The old leader holds "first" until the move is done, which takes longer than the client's pause. */
    @Test
    void librdkafkaDoesNotOvertakeABatchThatTheOldLeaderHasThoughTheMoveIsSlow() {
        nameProducer("librdkafka");
        node.broker.finishMove(node.broker.beginMove(topic, 0, ELSEWHERE));
        var move = node.broker.beginMove(topic, 0, 1);
        long untilNanos = System.nanoTime() + 200_000_000;
        await("several pauses have passed", () -> {
            assertThat(tryToWrite(2, "second")).isFalse();
            return System.nanoTime() > untilNanos;
        });

        node.broker.finishMove(move);
        assertThat(tryToWrite(2, "second")).isFalse();
        await("it is stored", () -> tryToWrite(1, "first", "second"));

        assertThat(values(consumer.call(fetch(topic, 0), FetchResponseData.class)))
                .containsExactly("first", "second");
    }

    /** Even with {@code retries=0} it tries again after an error that sends it for metadata, but after no other. */
    @Test
    void librdkafkasRefusalCostsItNoRetry() {
        nameProducer("librdkafka");
        arriveFromElsewhere();

        Requests.send(producer, ORDERS, 0, batch("first"));

        assertThat(Requests.outcome(producer)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    }

    @Test
    void librdkafkasRetryIsKnownByItsOwnTimestampThoughTheTopicHasLogAppendTime() throws InterruptedException {
        node.broker.change(new Change.PutTopic(topic.withSettings(Map.of("message.timestamp.type", "LogAppendTime"))));
        nameProducer("librdkafka");
        arriveFromElsewhere();
        assertThat(tryToWrite(1, "first")).isFalse();

        Thread.sleep(100);

        assertThat(tryToWrite(1, "first")).isTrue();
    }

    /** Only the first two are librdkafka's. Platformatic's client writes in version 11, and franz-go puts -1 as the epoch. */
    @ParameterizedTest
    @CsvSource({
        "ClickHouse, 7, 0, LEADER_NOT_AVAILABLE",
        "ClickHouse, 10, 0, LEADER_NOT_AVAILABLE",
        "platformatic-kafka, 11, 0, NONE",
        "kgo, 10, -1, NONE",
        "sarama, 7, 0, NONE"
    })
    void librdkafkaIsKnownUnderAnotherName(String name, int version, int leaderEpoch, Errors outcome) {
        nameProducer(name);
        arriveFromElsewhere();
        MemoryRecords records = batch("first");
        records.batches().forEach(batch -> batch.setPartitionLeaderEpoch(leaderEpoch));

        producer.send(Requests.produce(ORDERS, 0, records), version);

        assertThat(Requests.outcome(producer)).isEqualTo(outcome);
    }

    @Test
    void anotherClientIsNotRefusedByTheNewLeader() {
        nameProducer("apache-kafka-java");
        arriveFromElsewhere();

        assertThat(tryToWrite(1, "first")).isTrue();
    }

    @Test
    void librdkafkaIsNotRefusedIfThisNodeLeadsBothJournals() {
        nameProducer("librdkafka");
        node.broker.finishMove(node.broker.beginMove(topic, 0, 1));

        assertThat(tryToWrite(1, "first")).isTrue();
    }

    private void nameProducer(String software) {
        producer.send(
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("2"), 3);
        producer.receive(ApiVersionsResponseData.class);
    }

    private void arriveFromElsewhere() {
        node.broker.finishMove(node.broker.beginMove(topic, 0, ELSEWHERE));
        node.broker.finishMove(node.broker.beginMove(topic, 0, 1));
    }

    private boolean tryToWrite(long timestamp, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(timestamp, value.getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        Requests.send(producer, ORDERS, 0, MemoryRecords.withRecords(Compression.NONE, records));
        Errors outcome = Requests.outcome(producer);
        assertThat(outcome).isIn(Errors.NONE, Errors.LEADER_NOT_AVAILABLE);
        return outcome == Errors.NONE;
    }
}
