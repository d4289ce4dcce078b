package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.acknowledgement;
import static quire.kafka.Requests.asRecords;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.partitions;
import static quire.kafka.Requests.produce;
import static quire.kafka.Requests.records;
import static quire.kafka.Requests.send;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import quire.broker.Broker;
import quire.broker.ServingState;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

class ProduceTest {
    private static final String ORDERS = "shop.orders";

    private final TestServer node = new TestServer();
    private final Topic topic = node.broker.createTopic(ORDERS, 2);
    private final RawClient client = new RawClient(node.port);

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    @Test
    void pipelinedRequestsShareACommitAndAreAnsweredInOrder() {
        node.broker.holdAppends(true);
        for (int i = 0; i < 100; i++) {
            send(client, ORDERS, 0, batch("order " + i));
        }
        client.send(new ApiVersionsRequestData(), 3);
        await("all the batches have reached the engine", () -> node.broker.heldAppends() == 100);

        node.broker.holdAppends(false);
        for (int i = 0; i < 100; i++) {
            assertThat(acknowledgement(client).baseOffset()).isEqualTo(i);
        }
        client.receive(ApiVersionsResponseData.class);
    }

    static Stream<Arguments> badBatches() {
        byte[] good = bytesOf(batch("a", "b"));
        var gzip = MemoryRecords.withRecords(Compression.gzip().build(), records("a", "b"));
        // One bare Snappy block that says it will need 2 GiB.
        byte[] greedy = Arrays.copyOf(good, 66);
        ByteBuffer.wrap(greedy).putInt(8, 54).put(22, (byte) 2).put(61, new byte[] {-1, -1, -1, -1, 7});
        return Stream.of(
                bad(
                        "a flipped bit",
                        Errors.CORRUPT_MESSAGE,
                        ByteBuffer.wrap(good.clone()).put(70, (byte) 99).array()),
                bad("half a batch", Errors.CORRUPT_MESSAGE, Arrays.copyOf(good, 64)),
                bad("nothing", Errors.INVALID_RECORD, new byte[0]),
                bad(
                        "two batches",
                        Errors.INVALID_RECORD,
                        ByteBuffer.allocate(2 * good.length).put(good).put(good).array()),
                bad(
                        "an old format",
                        Errors.INVALID_RECORD,
                        bytesOf(MemoryRecords.withRecords((byte) 1, Compression.NONE, records("a")))),
                bad("a last offset beyond its records", Errors.INVALID_RECORD, forged(good, b -> b.putInt(23, 9))),
                bad(
                        "more records claimed than held",
                        Errors.INVALID_RECORD,
                        forged(good, b -> b.putInt(23, 2).putInt(57, 3))),
                bad(
                        "the same, compressed",
                        Errors.INVALID_RECORD,
                        forged(bytesOf(gzip), b -> b.putInt(23, 2).putInt(57, 3))),
                bad("a gap in its offsets", Errors.INVALID_RECORD, forged(good, b -> b.put(64, (byte) 2))),
                bad("a record of the wrong length", Errors.INVALID_RECORD, forged(good, b -> b.put(61, (byte) 16))),
                bad("a codec it doesn't use", Errors.INVALID_RECORD, forged(good, b -> b.put(22, (byte) 4))),
                bad("a codec that doesn't exist", Errors.INVALID_RECORD, forged(good, b -> b.put(22, (byte) 7))),
                bad("a greedy Snappy block", Errors.INVALID_RECORD, forged(greedy, _ -> {})),
                bad("a transaction", Errors.INVALID_RECORD, forged(good, b -> b.put(22, (byte) 0x10))),
                bad("a control record", Errors.INVALID_RECORD, forged(good, b -> b.put(22, (byte) 0x20))),
                bad("a producer without a sequence", Errors.INVALID_RECORD, forged(good, b -> b.putLong(43, 5))),
                bad("too many bytes", Errors.MESSAGE_TOO_LARGE, bytesOf(batch("x".repeat(3 << 20)))),
                bad("a decompression bomb", Errors.MESSAGE_TOO_LARGE, bytesOf(zeros(130))));
    }

    @Test
    void aMessageOfFortyMebibytesIsRefusedWithAnErrorAndTheNextIsStored() {
        assertThat(write(client, ORDERS, 0, batch("x".repeat(40 << 20)))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
        assertThat(write(client, ORDERS, 0, batch("small"))).isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @MethodSource("badBatches")
    void aBadBatchIsRefusedAndLeavesNoTrace(byte[] bad, Errors expected) {
        assertThat(write(client, ORDERS, 0, asRecords(bad))).isEqualTo(expected);

        send(client, ORDERS, 0, batch("good"));
        assertThat(acknowledgement(client).baseOffset()).isZero();
    }

    @Test
    void aWrongLargestTimestampIsCorrected() {
        write(client, ORDERS, 0, asRecords(forged(bytesOf(batch("a")), b -> b.putLong(35, -1))));

        var records = (MemoryRecords) partitions(client.call(fetch(topic, 0), FetchResponseData.class))
                .getFirst()
                .records();
        assertThat(records.firstBatch().isValid()).isTrue();
        assertThat(records.firstBatch().maxTimestamp()).isEqualTo(1000);
    }

    @Test
    void aBatchThatIsSlowToCheckIsNotOvertaken() {
        send(client, ORDERS, 0, zeros(20));
        send(client, ORDERS, 0, batch("small"));

        assertThat(acknowledgement(client).baseOffset()).isZero();
        assertThat(acknowledgement(client).baseOffset()).isEqualTo(20);
    }

    @Test
    void aBatchIsNotRefusedForHowFarTheOthersInItsRequestInflate() {
        client.send(toBothPartitions(zeros(100)), Requests.PRODUCE_BY_NAME);

        assertThat(client.receive(ProduceResponseData.class)
                        .responses()
                        .iterator()
                        .next()
                        .partitionResponses())
                .extracting(answer -> Errors.forCode(answer.errorCode()))
                .containsExactly(Errors.NONE, Errors.NONE);
    }

    @Test
    void aTopicIsUnknownOnlyOnceTheControllerHasSaidSo() {
        assertThat(write(client, "shop.missing", 0, batch("a"))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(write(client, ORDERS, 2, batch("a"))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);

        node.broker.synced = CompletableFuture.completedFuture(false);
        assertThat(write(client, "shop.missing", 0, batch("a"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void aBatchThatWaitsForItsTopicIsNotOvertaken() {
        node.broker.synced = new CompletableFuture<>();
        send(client, "shop.new", 0, batch("first"));
        await("the first batch is waiting", () -> node.broker.syncsAsked.get() == 1);
        node.broker.createTopic("shop.new", 1);
        long received = node.stats().bytesIn();
        send(client, "shop.new", 0, batch("second"));
        await("the second batch has come", () -> node.stats().bytesIn() > received);
        node.broker.synced.complete(true);

        assertThat(acknowledgement(client).baseOffset()).isZero();
        assertThat(acknowledgement(client).baseOffset()).isEqualTo(1);
    }

    @Test
    void aRefusedBatchIsNotOvertakenWhenLeadershipArrivesJustAfterIt() {
        node.broker.setLeader(0, JournalRow.NOBODY);
        assertThat(write(client, ORDERS, 0, idempotent(0))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        node.broker.setLeader(0, InMemoryBroker.NODE);

        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(write(client, ORDERS, 0, idempotent(0))).isEqualTo(Errors.NONE);
        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NONE);
    }

    @Test
    void aProducerWhoseRefusedBatchWentToAnotherLeaderIsHeldUpOnlyOnce() {
        node.broker.setLeader(0, JournalRow.NOBODY);
        assertThat(write(client, ORDERS, 0, idempotent(0))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        node.broker.setLeader(0, InMemoryBroker.NODE);

        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(write(client, ORDERS, 0, idempotent(2))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NONE);
    }

    @Test
    void aRetryThatTheFrontEndRefusesIsNotOvertakenByTheRetryBehindIt() {
        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(write(client, ORDERS, 0, idempotent(2))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        node.broker.setLeader(0, JournalRow.NOBODY);
        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        node.broker.setLeader(0, InMemoryBroker.NODE);

        assertThat(write(client, ORDERS, 0, idempotent(2))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void anAdriftNodeDoesNotSendAwayAProducerThatAsksForMetadataBeforeItsRetry() {
        node.broker.setStanding(ServingState.CONTROLLER_UNREACHABLE);
        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

        for (int i = 0; i < 4; i++) {
            client.call(new MetadataRequestData(), MetadataResponseData.class);
        }

        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NONE);
    }

    @Test
    void aJournalThatHasStoodDownDoesNotCloseTheConnectionBeforeAnothersRetry() {
        node.broker.setStanding(ServingState.CONTROLLER_UNREACHABLE);
        node.broker.depose(topic.birthJournal(1));

        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(write(client, ORDERS, 1, idempotent(1))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NONE);
    }

    @Test
    void aJournalThatHasStoodDownClosesTheConnectionOnceAnothersRetryHasHadItsTime() {
        node.broker.setStanding(ServingState.CONTROLLER_UNREACHABLE);
        node.broker.depose(topic.birthJournal(1));

        await("the connection is closed, though it goes on writing to the other journal", () -> {
            try {
                write(client, ORDERS, 0, idempotent(0));
                write(client, ORDERS, 1, idempotent(0));
                return false;
            } catch (UncheckedIOException e) {
                return !(e.getCause() instanceof SocketTimeoutException);
            }
        });
    }

    @Test
    void onlyARequestOfKafkajsForSeveralPartitionsIsSparedTheFirstRefusal() {
        client.send(produce(ORDERS, 0, ofKafkajs(1)), 7);
        assertThat(Requests.outcome(client)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        client.send(toBothPartitions(ofKafkajs(2)), 8);
        assertThat(Requests.outcome(client)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

        client.send(toBothPartitions(ofKafkajs(3)), 7);
        assertThat(Requests.outcome(client)).isEqualTo(Errors.NONE);
    }

    @Test
    void onlyKafkajsMayReuseSequences() {
        client.send(produce(ORDERS, 0, ofKafkajs(0)), 7);
        Requests.outcome(client);
        assertThat(node.broker.lastRetry.style().reusesSequences()).isTrue();

        client.send(produce(ORDERS, 0, idempotent(1)), 7);
        Requests.outcome(client);
        assertThat(node.broker.lastRetry.style().reusesSequences()).isFalse();
    }

    @Test
    void kafkajsCompressedRetryReachesTheEngineWithItsOriginalsFingerprintThoughItsTimesDiffer() {
        RetryStyle original = styleOfKafkajs("paid", 1005);

        assertThat(original.restamps()).isTrue();
        assertThat(styleOfKafkajs("paid", 31_000).fingerprint()).isEqualTo(original.fingerprint());
        assertThat(styleOfKafkajs("owed", 1005).fingerprint()).isNotEqualTo(original.fingerprint());
    }

    private RetryStyle styleOfKafkajs(String secondText, long secondTime) {
        MemoryRecords records = MemoryRecords.withIdempotentRecords(
                Compression.gzip().build(),
                7,
                (short) 0,
                0,
                new SimpleRecord(1000, "order".getBytes(UTF_8)),
                new SimpleRecord(secondTime, secondText.getBytes(UTF_8)));
        records.batches().forEach(batch -> batch.setPartitionLeaderEpoch(0));
        client.send(produce(ORDERS, 0, records), 7);
        Requests.outcome(client);
        return node.broker.lastRetry.style();
    }

    /** It sends a new leader the next batch, and that again, while one waits at a frozen leader. */
    @Test
    void aGapOfKafkajsIsNotCalledOutOfOrderAtOnce() {
        node.broker.appendFault = _ -> Outcome.OUT_OF_ORDER_SEQUENCE;

        List<Errors> answers = Stream.of(ofKafkajs(1), ofKafkajs(1), idempotent(1))
                .map(records -> {
                    client.send(produce(ORDERS, 0, records), 7);
                    return Requests.outcome(client);
                })
                .toList();

        assertThat(answers)
                .containsExactly(
                        Errors.NOT_ENOUGH_REPLICAS, Errors.NOT_ENOUGH_REPLICAS, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void aBatchThatIsConfirmedWithoutItsOffsetGivesNoneOfItsMessagesOne() {
        node.broker.appendFault = _ -> Outcome.ALREADY_STORED;
        send(client, ORDERS, 0, idempotent(0));
        assertThat(acknowledgement(client).baseOffset()).isEqualTo(-1);

        client.send(
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2.0.2"), 3);
        client.receive(ApiVersionsResponseData.class);
        send(client, ORDERS, 0, idempotent(0));
        assertThat(acknowledgement(client).baseOffset() + BatchBytes.MAX_BYTES).isNegative();
    }

    /** Java's client of 2.1 to 2.3 sends version 7 too, doesn't name itself, and has several batches in flight. */
    @Test
    void anOldJavaProducerIsNotTakenForKafkajs() {
        client.send(toBothPartitions(idempotent(2)), 7);

        assertThat(Requests.outcome(client)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void aClientThatHasNamedItselfIsNotTakenForKafkajs() {
        var hello =
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2.0.2");
        client.send(hello, 3);
        client.receive(ApiVersionsResponseData.class);
        client.send(toBothPartitions(ofKafkajs(2)), 7);

        assertThat(Requests.outcome(client)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    /** Its retry in other batches than before would be stored twice. */
    @Test
    void aClientThatGreetsInAnotherVersionIsNotTakenForKafkajs() {
        for (int greeting = 0; greeting <= 3; greeting++) {
            client.send(new ApiVersionsRequestData(), greeting);
            client.receive(ApiVersionsResponseData.class);
            client.send(produce(ORDERS, 0, ofKafkajs(greeting)), 7);
            Requests.outcome(client);

            assertThat(node.broker.lastRetry.style().reusesSequences()).isEqualTo(greeting == 2);
        }
    }

    @Test
    void aClientThatLeavesTheLargestTimestampUnsetIsNotTakenForKafkajs() {
        MemoryRecords records = ofKafkajs(0);
        records.batches().forEach(batch -> batch.setMaxTimestamp(TimestampType.CREATE_TIME, -1));

        client.send(produce(ORDERS, 0, records), 7);

        assertThat(Requests.outcome(client)).isEqualTo(Errors.NONE);
        assertThat(node.broker.lastRetry.style().reusesSequences()).isFalse();
    }

    /** Nothing else tells them apart there. */
    @Test
    void inATransactionAClientWithSaramasTimeoutIsTakenForKafkajsOnlyIfItHasGreetedLikeIt() {
        var records =
                MemoryRecords.withTransactionalRecords(Compression.NONE, 0, (short) 0, 0, Requests.records("paid"));
        records.batches().forEach(batch -> batch.setPartitionLeaderEpoch(0));
        var request =
                produce(ORDERS, 0, records).setTransactionalId("acme.payer").setTimeoutMs(10_000);
        client.send(request, 7);
        Requests.outcome(client);
        assertThat(node.broker.lastRetry.style().reusesSequences()).isFalse();

        client.send(new ApiVersionsRequestData(), 2);
        client.receive(ApiVersionsResponseData.class);
        client.send(request, 7);
        Requests.outcome(client);
        assertThat(node.broker.lastRetry.style().reusesSequences()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 5000", "1, 10000", "4, 10000"})
    void anOldSaramaWithItsOwnClientIdIsNotTakenForKafkajs(int version, int timeoutMillis) {
        client.send(new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(0), version);
        var granted = client.receive(InitProducerIdResponseData.class);
        var records = MemoryRecords.withIdempotentRecords(
                Compression.NONE, granted.producerId(), granted.producerEpoch(), 0, Requests.records("paid"));
        records.batches().forEach(batch -> batch.setPartitionLeaderEpoch(0));

        client.send(produce(ORDERS, 0, records).setTimeoutMs(timeoutMillis), 7);
        Requests.outcome(client);

        assertThat(node.broker.lastRetry.style().reusesSequences()).isFalse();
    }

    @Test
    void anIdempotentSaramaIsAFragileWriter() {
        client.send(new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"), 3);
        client.receive(ApiVersionsResponseData.class);
        assertThat(write(client, ORDERS, 0, idempotent(0))).isEqualTo(Errors.NONE);
        assertThat(node.broker.lastRetry.style().isFragile()).isFalse();

        greetAsSarama();

        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NONE);
        assertThat(node.broker.lastRetry.style().isFragile()).isTrue();
    }

    @Test
    void aClientThatIsEitherKafkajsOrSaramaIsAFragileWriter() {
        client.send(produce(ORDERS, 0, ofKafkajs(0)).setTimeoutMs(10_000), 7);
        Requests.outcome(client);

        assertThat(node.broker.lastRetry.style().isFragile()).isTrue();
    }

    @Test
    void saramaIsToldAtOnceThatABatchIsOutOfOrder() {
        greetAsSarama();
        node.broker.holdsToSequences = true;

        assertThat(write(client, ORDERS, 0, idempotent(5))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(node.broker.lastRetry.wentBackInEpoch()).isEqualTo(Broker.CANNOT_GO_BACK);
    }

    private void greetAsSarama() {
        client.send(new ApiVersionsRequestData().setClientSoftwareName("sarama").setClientSoftwareVersion("1.45.1"), 3);
        client.receive(ApiVersionsResponseData.class);
    }

    @Test
    void kafkajsWithItsOwnClientIdAndSaramasTimeoutMayReuseSequencesWithoutGreeting() {
        client.send(produce(ORDERS, 0, ofKafkajs(0)).setTimeoutMs(10_000), 7);
        Requests.outcome(client);

        assertThat(node.broker.lastRetry.style().reusesSequences()).isTrue();
    }

    private static MemoryRecords ofKafkajs(int sequence) {
        MemoryRecords records = idempotent(sequence);
        records.batches().forEach(batch -> batch.setPartitionLeaderEpoch(0));
        return records;
    }

    private ProduceRequestData toBothPartitions(MemoryRecords records) {
        var request = produce(ORDERS, 0, records);
        var data = request.topicData().iterator().next();
        data.setPartitionData(List.of(
                data.partitionData().getFirst(),
                new ProduceRequestData.PartitionProduceData().setIndex(1).setRecords(records)));
        return request;
    }

    @Test
    void aRefusalOnAnotherConnectionIsNoSignThatAProducerHasGoneBack() {
        try (var other = new RawClient(node.port)) {
            assertThat(write(other, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        }

        assertThat(write(client, ORDERS, 0, idempotent(1))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void aWriteThatArrivesWhileTheEpochIsStartingWaitsForIt() {
        node.broker.setLeader(0, JournalRow.NOBODY);
        node.broker.holdAppends(true);
        node.broker.elect(0);

        send(client, ORDERS, 0, batch("early"));
        await("the batch has reached the engine", () -> node.broker.heldAppends() == 1);
        node.broker.setLeader(0, InMemoryBroker.NODE);
        node.broker.holdAppends(false);

        assertThat(acknowledgement(client).baseOffset()).isZero();
    }

    @Test
    void aWriteThatArrivesBeforeTheNewsOfAFailoverWaitsForIt() {
        node.broker.addNode(2, 1234);
        node.broker.setLeader(0, 2);
        var verdict = node.broker.suspect(2);

        send(client, ORDERS, 0, batch("early"));
        await("the write waits", () -> verdict.getNumberOfDependents() > 0);
        node.broker.setLeader(0, InMemoryBroker.NODE);
        verdict.complete(null);

        assertThat(acknowledgement(client).baseOffset()).isZero();
    }

    @Test
    void aProducerThatAsksAboutASuspectLeaderIsToldOfItsSuccessor() {
        node.broker.addNode(2, 1234);
        node.broker.setLeader(0, 2);
        var verdict = node.broker.suspect(2);

        client.send(new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(ORDERS))));
        await("the question waits", () -> verdict.getNumberOfDependents() > 0);
        node.broker.setLeader(0, InMemoryBroker.NODE);
        verdict.complete(null);

        var partitions =
                client.receive(MetadataResponseData.class).topics().find(ORDERS).partitions();
        assertThat(partitions.getFirst().leaderId()).isEqualTo(InMemoryBroker.NODE);
    }

    @Test
    void aRefusalNamesTheNewLeader() {
        node.broker.addNode(2, 1234);
        node.broker.setLeader(0, 2);

        send(client, ORDERS, 0, batch("a"));
        var response = client.receive(ProduceResponseData.class);

        var hint = response.responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .currentLeader();
        assertThat(List.of(hint.leaderId(), hint.leaderEpoch())).containsExactly(2, 2);
        assertThat(response.nodeEndpoints().find(2).port()).isEqualTo(1234);
    }

    @Test
    void clientsCannotWriteToTheGroupsTopic() {
        node.broker.createTopic(InternalTopics.GROUPS, 1);

        assertThat(write(client, InternalTopics.GROUPS, 0, batch("a"))).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
    }

    @Test
    void unacknowledgedWritesCountEvenIfTheirProducerHasLeft() {
        node.broker.holdAppends(true);
        try (RawClient hasty = new RawClient(node.port)) {
            // More than may be outstanding at once, so the last are still unread when it leaves.
            for (int i = 0; i < 4200; i++) {
                hasty.send(produce(ORDERS, 0, batch("a")).setAcks((short) 0), PRODUCE_BY_NAME);
            }
        }
        await(
                "the producer has gone",
                () -> node.stats().requests() >= 4096 && node.stats().connections() == 1);
        node.broker.holdAppends(false);

        await("all are appended", () -> node.broker.log(topic.partitionId(0)).nextOffset == 4200);
        assertThat(node.stats().bytesOut()).isZero();
    }

    @Test
    void aMisdirectedWriteWithoutAcknowledgementClosesItsConnection() {
        node.broker.setLeader(0, JournalRow.NOBODY);

        client.send(produce(ORDERS, 0, batch("a")).setAcks((short) 0), PRODUCE_BY_NAME);

        assertThat(client.isClosedByServer()).isTrue();
    }

    private static MemoryRecords idempotent(int sequence) {
        return MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, sequence, records("a"));
    }

    private static MemoryRecords zeros(int mebibytes) {
        SimpleRecord[] records = new SimpleRecord[mebibytes];
        Arrays.fill(records, new SimpleRecord(1000, new byte[1 << 20]));
        return MemoryRecords.withRecords(Compression.zstd().build(), records);
    }

    private static Arguments bad(String name, Errors expected, byte[] batch) {
        return Arguments.of(Named.of(name, batch), expected);
    }

    private static byte[] bytesOf(MemoryRecords records) {
        byte[] bytes = new byte[records.sizeInBytes()];
        records.buffer().get(bytes);
        return bytes;
    }

    /** A changed batch with a checksum to match. */
    private static byte[] forged(byte[] batch, Consumer<ByteBuffer> change) {
        ByteBuffer copy = ByteBuffer.wrap(batch.clone());
        change.accept(copy);
        CRC32C crc = new CRC32C();
        crc.update(copy.array(), 21, batch.length - 21);
        return copy.putInt(17, (int) crc.getValue()).array();
    }
}
