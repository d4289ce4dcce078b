package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** ListOffsets and OffsetForLeaderEpoch. */
class OffsetLookupTest {
    private static final String ORDERS = "shop.orders";

    private final TestServer node = new TestServer();
    private final Topic topic = node.broker.createTopic(ORDERS, 100);
    private final RawClient client = new RawClient(node.port);

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    /** Offsets 0 and 1 in epoch 1, at time 1000. Offset 2 in epoch 3, at time 2000. Nothing yet in epoch 5. */
    private void writeInTwoEpochs() {
        write(client, ORDERS, 0, batch("a", "b"));
        passEpochs();
        write(
                client,
                ORDERS,
                0,
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(2000, "c".getBytes(UTF_8))));
        passEpochs();
    }

    private void passEpochs() {
        node.broker.setLeader(0, InMemoryBroker.NODE);
        node.broker.setLeader(0, InMemoryBroker.NODE);
    }

    @ParameterizedTest
    @CsvSource({"0,-2,0,1", "0,1000,0,1", "0,1001,2,3", "0,2001,-1,-1", "0,-1,3,5", "1,-2,1,1", "2,-2,2,3", "3,-2,3,5"})
    void anOffsetComesWithTheEpochOfItsMessage(long start, long time, long offset, int epoch) {
        writeInTwoEpochs();
        trimTo(start);

        client.send(listing(time, 0), 6);

        assertThat(listed().getFirst()).extracting("offset", "leaderEpoch").containsExactly(offset, epoch);
    }

    @ParameterizedTest
    @CsvSource({"0,1", "2,3", "3,5"})
    void theStableOffsetComesWithTheEpochOfItsMessage(long stableOffset, int epoch) {
        writeInTwoEpochs();
        node.broker.log(topic.partitionId(0)).stableOffset = stableOffset;

        client.send(listing(-1, 0).setIsolationLevel(IsolationLevel.READ_COMMITTED.id()), 6);

        assertThat(listed().getFirst()).extracting("offset", "leaderEpoch").containsExactly(stableOffset, epoch);
    }

    @ParameterizedTest
    @ValueSource(longs = {2000, ListOffsetsRequest.MAX_TIMESTAMP})
    void aSearchByTimeNamesNoMessageThatACleaningHasCutFromItsBatch(long time) {
        var kept = new SimpleRecord(1000, "kept".getBytes(UTF_8));
        var removed = new SimpleRecord(3000, "removed".getBytes(UTF_8));
        var uncleaned = new SimpleRecord(2000, "uncleaned".getBytes(UTF_8));
        write(client, ORDERS, 0, MemoryRecords.withRecords(Compression.NONE, removed, kept, uncleaned));
        node.broker.log(topic.partitionId(0)).swapIn(MemoryRecords.withRecords(Compression.NONE, kept, kept));

        client.send(listing(time, 0), 7);

        assertThat(listed().getFirst()).extracting("offset", "timestamp").containsExactly(2L, 2000L);
    }

    @ParameterizedTest
    @CsvSource({"-1,-1,-1", "0,0,0", "1,1,2", "2,1,2", "3,3,3", "4,3,3", "5,5,3", "6,-1,-1"})
    void anEpochEndsWhereALaterOneBegins(int asked, int epoch, long end) {
        writeInTwoEpochs();
        var question = new OffsetForLeaderEpochRequestData();
        question.topics()
                .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                        .setTopic(ORDERS)
                        .setPartitions(List.of(
                                new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition().setLeaderEpoch(asked))));

        var response = client.call(question, OffsetForLeaderEpochResponseData.class);

        assertThat(response.topics().find(ORDERS).partitions().getFirst())
                .extracting("errorCode", "leaderEpoch", "endOffset")
                .containsExactly((short) 0, epoch, end);
    }

    @ParameterizedTest
    @CsvSource({"2,1,NONE,-1,1", "3,3,NONE,-1,0", "3,1,NONE,2,0", "9,4,NONE,3,0", "3,6,OFFSET_OUT_OF_RANGE,-1,0"})
    void aFetchThatGivesItsLastEpochIsToldWhereItsHistoryParts(
            long offset, int epoch, Errors error, long end, int records) {
        writeInTwoEpochs();
        var request = Requests.fetch(topic, offset).setMaxWaitMs(0);
        request.topics().getFirst().partitions().getFirst().setLastFetchedEpoch(epoch);

        var response = client.call(request, FetchResponseData.class);

        assertThat(Requests.firstError(response)).isEqualTo(error);
        assertThat(Requests.partitions(response).getFirst().divergingEpoch().endOffset())
                .isEqualTo(end);
        assertThat(Requests.values(response)).hasSize(records);
    }

    @Test
    void aConsumerThatHasReadLostMessagesGoesBackToThoseThatTookTheirOffsets() {
        writeInTwoEpochs();
        write(client, ORDERS, 0, batch("d"));
        var partition = new TopicPartition(ORDERS, 0);
        List<String> read = new ArrayList<>();

        try (var consumer = node.consumer(Map.of())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, new OffsetAndMetadata(3, Optional.of(1), ""));
            await("the last message is read", () -> {
                consumer.poll(Duration.ofMillis(50)).forEach(record -> read.add(record.value()));
                return read.contains("d");
            });
        }

        assertThat(read).containsExactly("c", "d");
    }

    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "3,-1"})
    void aSearchThatATrimOvertakesFindsTheFirstMessageThatIsLeft(long newStart, long expected) {
        writeInTwoEpochs();
        var disk = startSearchBehindSlowDisk(client, 0);

        trimTo(newStart);
        disk.complete(true);

        assertThat(listed().getFirst()).extracting("errorCode", "offset").containsExactly((short) 0, expected);
    }

    @Test
    void aSearchThatADeletionOvertakesIsRefused() {
        writeInTwoEpochs();
        var disk = startSearchBehindSlowDisk(client, 0);

        node.broker.change(new Change.RemoveTopic(topic.number()));
        trimTo(3);
        disk.complete(true);

        assertThat(listed().getFirst().errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void aPartitionThatIsListedTwiceIsNotSearched() {
        client.send(listing(0, 0, 1, 0), 6);

        assertThat(listed())
                .extracting(answer -> Errors.forCode(answer.errorCode()))
                .containsExactly(Errors.INVALID_REQUEST, Errors.NONE, Errors.INVALID_REQUEST);
    }

    @Test
    void searchesStopWhenTheirClientHasGone() {
        int[] all = IntStream.range(0, topic.partitionCount()).toArray();
        IntStream.of(all).forEach(index -> write(client, ORDERS, index, batch("a")));
        CompletableFuture<Boolean> disk;
        try (var leaver = new RawClient(node.port)) {
            disk = startSearchBehindSlowDisk(leaver, all);
        }
        await("the node has noticed", () -> node.stats().connections() == 1);

        disk.complete(true);
        client.send(listing(0, all), 6);

        assertThat(listed()).extracting("offset").containsOnly(0L);
        assertThat(node.broker.diskReads.get()).isLessThan(all.length + 10);
    }

    @Test
    void aSearchIsChargedForWhatItInflatesAndATenantDeepInDebtIsRefused() throws IOException {
        try (var secure = new SecureServer();
                RawClient acme = secure.connectAs("acme")) {
            secure.broker.createTopic("acme.orders", 1);
            secure.setQuotas("acme", Map.of(Quota.BYTES_OUT, 1000L));
            write(
                    acme,
                    "acme.orders",
                    0,
                    MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(1000, new byte[5_000_000])));
            var request = listing(0, 0);
            request.topics().getFirst().setName("acme.orders");

            acme.send(request, 6);
            assertThat(SecureServer.errorsIn(acme.receive(ListOffsetsResponseData.class)))
                    .isEmpty();
            assertThat(new CountedTraffic(secure.server, secure.broker)
                            .of("acme")
                            .bytesOut())
                    .isGreaterThan(5_000_000);

            acme.send(request, 6);
            assertThat(SecureServer.errorsIn(acme.receive(ListOffsetsResponseData.class)))
                    .containsExactly(Errors.LEADER_NOT_AVAILABLE);
        }
    }

    @Test
    void theLargestTimestampIsThatOfTheFirstRetainedMessageThatHasItAfterEveryTrim() {
        var random = new SplittableRandom(1);
        long now = System.currentTimeMillis();
        List<Long> times = new ArrayList<>();
        while (times.size() < 60) {
            // They mostly fall, so that trims keep taking the largest, and there are ties.
            long[] batch = random.longs(1 + random.nextInt(4), now - times.size() - 8, now - times.size())
                    .toArray();
            LongStream.of(batch).forEach(times::add);
            write(
                    client,
                    ORDERS,
                    0,
                    MemoryRecords.withRecords(
                            Compression.NONE,
                            LongStream.of(batch)
                                    .mapToObj(time -> new SimpleRecord(time, new byte[1]))
                                    .toArray(SimpleRecord[]::new)));
        }

        for (int start = 0; start <= times.size(); start++) {
            trimTo(start);
            client.send(listing(ListOffsetsRequest.MAX_TIMESTAMP, 0), 7);

            List<Long> retained = times.subList(start, times.size());
            long largest = retained.isEmpty() ? -1 : Collections.max(retained);
            assertThat(listed().getFirst())
                    .as("from offset " + start)
                    .extracting(answer -> answer.errorCode(), answer -> answer.timestamp(), answer -> answer.offset())
                    .containsExactly((short) 0, largest, retained.isEmpty() ? -1L : start + retained.indexOf(largest));
        }
    }

    @ParameterizedTest
    @CsvSource({"-3,7,2", "-4,8,0", "-5,9,-1", "-6,11,-1"})
    void eachSpecialTimeIsAnsweredFromItsVersionOn(long time, int version, long offset) {
        writeInTwoEpochs();

        client.send(listing(time, 0), version - 1);
        assertThat(listed().getFirst().errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
        client.send(listing(time, 0), version);
        assertThat(listed().getFirst())
                .extracting(answer -> answer.errorCode(), answer -> answer.offset())
                .containsExactly((short) 0, offset);
    }

    private CompletableFuture<Boolean> startSearchBehindSlowDisk(RawClient asker, int... partitions) {
        var disk = new CompletableFuture<Boolean>();
        node.broker.diskTurn = disk;
        asker.send(listing(0, partitions), 6);
        await("a batch is being read", () -> disk.getNumberOfDependents() > 0);
        return disk;
    }

    private void trimTo(long offset) {
        new InMemoryJournal(node.broker, 0)
                .trim(topic, Route.first(topic.partitionId(0), topic.birthJournal(0)), offset)
                .join();
    }

    private List<ListOffsetsPartitionResponse> listed() {
        return client.receive(ListOffsetsResponseData.class).topics().getFirst().partitions();
    }

    private static ListOffsetsRequestData listing(long time, int... partitions) {
        return new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(ORDERS)
                        .setPartitions(IntStream.of(partitions)
                                .mapToObj(index -> new ListOffsetsRequestData.ListOffsetsPartition()
                                        .setPartitionIndex(index)
                                        .setTimestamp(time))
                                .toList())));
    }
}
