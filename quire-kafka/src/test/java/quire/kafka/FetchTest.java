package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.firstError;
import static quire.kafka.Requests.outcome;
import static quire.kafka.Requests.partitions;
import static quire.kafka.Requests.send;
import static quire.kafka.Requests.values;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.broker.Broker;
import quire.broker.ServingState;
import quire.model.entry.Placeholder;
import quire.model.metadata.Change;
import quire.model.metadata.Topic;

class FetchTest {
    private static final String ORDERS = "shop.orders";

    private final TestServer node = new TestServer(4 << 20);
    private final Topic topic = node.broker.createTopic(ORDERS, 20_000);
    private final RawClient consumer = new RawClient(node.port);
    private final RawClient producer = new RawClient(node.port);

    @AfterEach
    void stop() {
        consumer.close();
        producer.close();
        await(
                "all memory is given back",
                () -> node.stats().heldReplyBytes() == 0 && node.stats().parkedFetches() == 0);
        node.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7, 11, 12, 13, 18})
    void aParkedFetchIsAnsweredWhenItsPartitionGetsData(int version) {
        consumer.send(fetch(topic, 0, 0), version);
        awaitParked();

        write(producer, ORDERS, 1, batch("paid"));

        assertThat(values(reply())).containsExactly("paid");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFetchThatMayNotWaitForMessagesStillWaitsForMemoryToReadThem(boolean becauseARequestIsBehindIt) {
        write(producer, ORDERS, 0, batch("paid"));
        node.broker.readsFromDisk = true;
        node.broker.diskTurn = new CompletableFuture<>();
        var crowd = Stream.generate(() -> new RawClient(node.port)).limit(8).toList();
        crowd.forEach(RawClient::ping);

        if (becauseARequestIsBehindIt) {
            crowd.forEach(each -> each.send(fetch(topic, 0)));
            crowd.forEach(each -> each.send(new ApiVersionsRequestData(), 3));
        } else {
            crowd.forEach(each -> each.send(fetch(topic, 0).setMaxWaitMs(0)));
        }
        consumer.ping();
        consumer.ping();
        node.broker.diskTurn.complete(true);

        for (RawClient each : crowd) {
            assertThat(values(each.receive(FetchResponseData.class))).containsExactly("paid");
            each.close();
        }
    }

    @Test
    void aFetchIsNotEmptyThoughMemoryStaysScarce() throws InterruptedException {
        write(producer, ORDERS, 0, batch("paid"));
        node.broker.readsFromDisk = true;
        node.broker.diskTurn = new CompletableFuture<>();
        var crowd = Stream.generate(() -> new RawClient(node.port)).limit(8).toList();
        crowd.forEach(RawClient::ping);

        crowd.forEach(each -> each.send(fetch(topic, 0).setMaxWaitMs(0)));
        Thread.sleep(4000);
        node.broker.diskTurn.complete(true);

        try {
            assertThat(crowd)
                    .map(each -> each.receive(FetchResponseData.class))
                    .allMatch(reply ->
                            firstError(reply) != Errors.NONE || !values(reply).isEmpty());
        } finally {
            crowd.forEach(RawClient::close);
        }
    }

    @Test
    void aFetchWaitsItsTimeForNothing() {
        long began = System.nanoTime();

        var response = consumer.call(fetch(topic, 0).setMaxWaitMs(150), FetchResponseData.class);

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofMillis(150));
        assertThat(partitions(response))
                .singleElement()
                .extracting("highWatermark")
                .isEqualTo(0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFetchWaitsForItsMinimumOfBytes(boolean firstFromDisk) {
        write(producer, ORDERS, 0, batch("small"));
        node.broker.readsFromDisk = firstFromDisk;
        consumer.send(fetch(topic, 0).setMinBytes(1000));
        awaitParked();
        node.broker.readsFromDisk = false;

        write(producer, ORDERS, 0, batch("still small"));
        write(producer, ORDERS, 0, batch("x".repeat(1000)));

        assertThat(values(reply())).containsExactly("small", "still small", "x".repeat(1000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheFirstBatchMayExceedTheLimit(boolean fromDisk) {
        node.broker.readsFromDisk = fromDisk;
        write(producer, ORDERS, 0, batch("first"));
        write(producer, ORDERS, 0, batch("second"));
        write(producer, ORDERS, 1, batch("other"));

        consumer.send(fetch(topic, 0, 0).setMaxBytes(10));

        assertThat(values(reply())).containsExactly("first");
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 1})
    void aReplyEndsWhereACleaningHasCutABatch(byte isolationLevel) {
        write(producer, ORDERS, 0, batch("a", "b", "c"));
        node.broker.log(topic.partitionId(0)).swapIn(batch("a", "b"));
        write(producer, ORDERS, 1, batch("old"));
        InMemoryJournal.Log slow = node.broker.log(topic.partitionId(1));
        slow.isOnDisk = true;
        slow.turn = new CompletableFuture<>();
        consumer.send(fetch(topic, 0, 0).setIsolationLevel(isolationLevel));
        await("the other partition is being read", () -> node.broker.diskReads.get() > 0);

        write(producer, ORDERS, 0, batch("d"));
        slow.turn.complete(true);

        assertThat(values(reply())).containsExactly("a", "b", "old");
        assertThat(values(consumer.call(fetch(topic, 2), FetchResponseData.class)))
                .endsWith("c", "d");
    }

    @Test
    void aCommittedConsumersReplyEndsWhereAnAbortsMarkerMayHaveBeenLost() {
        write(producer, ORDERS, 0, batch("before"));
        var appended = new CompletableFuture<Object>();
        node.broker.append(
                topic, 0, Placeholder.MAY_HIDE_AN_ABORT.toMarker().toBatch(), Broker.ANY_OFFSET, appended::complete);
        appended.join();
        write(producer, ORDERS, 0, batch("after"));

        consumer.send(fetch(topic, 0).setIsolationLevel((byte) 1));
        assertThat(values(reply())).contains("before").doesNotContain("after");
        consumer.send(fetch(topic, 2).setIsolationLevel((byte) 1));
        assertThat(values(reply())).containsExactly("after");
    }

    @Test
    void aCrowdBehindASlowDiskWaitsInLineAndAnUrgentReadPassesIt() {
        write(producer, ORDERS, 0, batch("old"));
        var slowDisk = new CompletableFuture<Boolean>();
        node.broker.readsFromDisk = true;
        node.broker.diskTurn = slowDisk;
        List<RawClient> crowd =
                Stream.generate(() -> new RawClient(node.port)).limit(40).toList();
        crowd.forEach(member -> member.send(fetch(topic, 0)));
        await("some have no memory to read into", () -> node.stats().parkedFetches() > 20);
        // One that came later would count as urgent too, and take the memory that is left.
        await("all have come", () -> node.stats().parkedFetches() + node.broker.diskReads.get() == crowd.size());

        node.broker.diskTurn = CompletableFuture.completedFuture(true);
        node.broker.urgentReads = true;
        assertThat(values(consumer.call(fetch(topic, 0), FetchResponseData.class)))
                .containsExactly("old");

        node.broker.urgentReads = false;
        slowDisk.complete(true);
        assertThat(crowd)
                .allSatisfy(member -> assertThat(values(member.receive(FetchResponseData.class)))
                        .containsExactly("old"));
        crowd.forEach(RawClient::close);
    }

    @Test
    void anIncrementalFetchLooksOnlyAtWhatChanged() {
        int session = openSession(5000);
        long lookups = node.broker.leadershipLookups.get();

        consumer.send(fetch(topic).setSessionId(session).setSessionEpoch(1).setMaxWaitMs(10));
        assertThat(partitions(reply())).isEmpty();
        assertThat(node.broker.leadershipLookups).hasValue(lookups);

        consumer.send(fetch(topic).setSessionId(session).setSessionEpoch(2));
        write(producer, ORDERS, 4321, batch("paid"));
        assertThat(partitions(reply())).extracting("partitionIndex").containsExactly(4321);
        assertThat(node.broker.leadershipLookups.get() - lookups).isLessThan(5);
    }

    @Test
    void aSessionServesItsPartitionsInTurnAndForgetsThoseItIsToldTo() {
        int session = openSession(2);
        write(producer, ORDERS, 0, batch("zero"));
        write(producer, ORDERS, 1, batch("one"));

        List<String> served = new ArrayList<>();
        for (int epoch = 1; epoch <= 3; epoch++) {
            consumer.send(
                    fetch(topic).setSessionId(session).setSessionEpoch(epoch).setMaxBytes(1));
            served.addAll(values(reply()));
        }
        assertThat(served).containsExactly("zero", "one", "zero");

        var forgotten = new FetchRequestData.ForgottenTopic()
                .setTopicId(fetch(topic, 0).topics().getFirst().topicId())
                .setPartitions(List.of(1));
        consumer.send(fetch(topic).setSessionId(session).setSessionEpoch(4).setForgottenTopicsData(List.of(forgotten)));
        assertThat(values(reply())).containsExactly("zero");
    }

    @Test
    void aSessionBelongsToItsConnectionAndItsEpoch() {
        int session = openSession(1);

        var stolen = producer.call(fetch(topic).setSessionId(session).setSessionEpoch(1), FetchResponseData.class);
        var skipped = consumer.call(fetch(topic).setSessionId(session).setSessionEpoch(2), FetchResponseData.class);

        assertThat(stolen.errorCode()).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        assertThat(skipped.errorCode()).isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
    }

    @Test
    void aSessionThatWouldNotFitInMemoryIsDeclinedButServed() {
        write(producer, ORDERS, 19_999, batch("paid"));

        consumer.send(fetch(topic, new long[20_000]).setSessionEpoch(0));
        var response = reply();

        assertThat(response.sessionId()).isZero();
        assertThat(values(response)).containsExactly("paid");
        assertThat(openSession(5000)).isNotZero();
    }

    @Test
    void aConsumerWithoutASessionRepeatsItsListAtABoundedRate() {
        long startNanos = System.nanoTime();

        for (int round = 0; round <= 15; round++) {
            consumer.send(fetch(topic, new long[20_000]).setSessionEpoch(0).setMaxWaitMs(0));
            assertThat(reply().sessionId()).isZero();
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(3));
    }

    @Test
    void aNameThatIsTooLongForATopicClosesTheConnectionRatherThanBeKept() {
        var request = fetch(topic, 0).setSessionEpoch(0);
        request.topics().getFirst().setTopic("shop." + "x".repeat(30_000));

        consumer.send(request, 12);

        assertThat(consumer.isClosedByServer()).isTrue();
    }

    @Test
    void whileAHugeFetchWaitsAnotherIsTurnedAwayButSmallOnesAreServed() {
        var confirmation = new CompletableFuture<Boolean>();
        node.broker.confirmed = confirmation;
        long[] offsets = new long[30_000];
        offsets[0] = 5;
        consumer.send(fetch(topic, offsets));
        await("the offset is being checked", () -> confirmation.getNumberOfDependents() > 0);

        try (var huge = new RawClient(node.port);
                var small = new RawClient(node.port)) {
            huge.send(fetch(topic, new long[20_000]));
            assertThat(huge.isClosedByServer()).isTrue();
            assertThat(partitions(small.call(fetch(topic, new long[500]).setMaxWaitMs(0), FetchResponseData.class)))
                    .hasSize(500);
        }

        confirmation.complete(true);
        assertThat(firstError(reply())).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(openSession(5000)).isNotZero();
    }

    @Test
    void aParkedFetchLearnsAtOnceOfANewLeader() {
        node.broker.addNode(2, 1234);
        consumer.send(fetch(topic, 0));
        awaitParked();

        node.broker.setLeader(0, 2);

        var response = reply();
        assertThat(firstError(response)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(partitions(response).getFirst().currentLeader().leaderId()).isEqualTo(2);
        assertThat(response.nodeEndpoints().find(2).port()).isEqualTo(1234);
    }

    @Test
    void aConsumerThatArrivesBeforeTheNewEpochHasCommittedWaitsForIt() {
        electThisNodeAgain();
        consumer.send(fetch(topic, 0));
        awaitParked();

        node.broker.setLeader(0, InMemoryBroker.NODE);
        write(producer, ORDERS, 0, batch("paid"));

        assertThat(values(reply())).containsExactly("paid");
    }

    @Test
    void aConsumerIsRefusedIfTheNewEpochTakesLongToCommit() {
        int session = openSession(0);
        electThisNodeAgain();

        consumer.send(fetch(topic, 0).setSessionId(session).setSessionEpoch(1));
        assertThat(partitions(reply())).isEmpty();
        consumer.send(fetch(topic).setSessionId(session).setSessionEpoch(2));

        assertThat(firstError(reply())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    private void electThisNodeAgain() {
        node.broker.addNode(2, 1234);
        node.broker.setLeader(0, 2);
        node.broker.elect(0);
    }

    @Test
    void anAdriftNodeKeepsItsConsumersOnlyWhileItCanConfirmThatItLeads() {
        node.broker.setStanding(ServingState.CONTROLLER_UNREACHABLE);
        producer.send(fetch(topic, 0).setMaxWaitMs(100));
        assertThat(firstError(producer.receive(FetchResponseData.class))).isEqualTo(Errors.NONE);

        consumer.send(fetch(topic, 0));
        awaitParked();
        node.broker.depose(0);
        assertThat(firstError(reply())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(consumer.isClosedByServer()).isTrue();
    }

    @Test
    void aParkedFetchLearnsAtOnceThatItsTopicIsGone() {
        consumer.send(fetch(topic, 0));
        awaitParked();

        node.broker.change(new Change.RemoveTopic(topic.number()));

        assertThat(firstError(reply())).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
    }

    @Test
    void aParkedFetchDoesNotKeepLaterRepliesWaiting() {
        consumer.send(fetch(topic, 0));
        send(consumer, ORDERS, 1, batch("elsewhere"));

        assertThat(values(reply())).isEmpty();
        assertThat(outcome(consumer)).isEqualTo(Errors.NONE);
    }

    @Test
    void onlyAConfirmedLeaderSaysThatAnOffsetIsOutOfRange() {
        consumer.send(fetch(topic, 5));
        assertThat(firstError(reply())).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);

        node.broker.confirmed = CompletableFuture.completedFuture(false);
        node.broker.synced = CompletableFuture.completedFuture(false);
        consumer.send(fetch(topic, 5));
        assertThat(firstError(reply())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @ParameterizedTest
    @CsvSource({"0,FENCED_LEADER_EPOCH", "1,NONE", "2,UNKNOWN_LEADER_EPOCH"})
    void aClientWithAnotherLeaderEpochIsToldToRetry(int epoch, Errors expected) {
        var request = fetch(topic, 0).setMaxWaitMs(0);
        request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(epoch);

        consumer.send(request);

        assertThat(firstError(reply())).isEqualTo(expected);
    }

    /** More partitions than one fetch reads from disk must not get round the wait. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void aFailedReadGivesARetriableErrorButNotSoSoonThatTheClientSpins(int partitions) {
        for (int partition = 0; partition < partitions; partition++) {
            write(producer, ORDERS, partition, batch("old"));
        }
        node.broker.readsFromDisk = true;
        node.broker.damaged = true;
        long began = System.nanoTime();

        var response = consumer.call(fetch(topic, new long[partitions]), FetchResponseData.class);

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
        assertThat(firstError(response)).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
    }

    @Test
    void aFailedReadDoesNotKeepBackOtherPartitionsRecords() {
        write(producer, ORDERS, 0, batch("old"));
        write(producer, ORDERS, 1, batch("new"));
        node.broker.log(topic.partitionId(0)).isOnDisk = true;
        node.broker.damaged = true;

        var response = consumer.call(fetch(topic, 0, 0), FetchResponseData.class);

        assertThat(firstError(response)).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        assertThat(values(response)).containsExactly("new");
    }

    private int openSession(int partitions) {
        consumer.send(fetch(topic, new long[partitions]).setSessionEpoch(0).setMaxWaitMs(0));
        return reply().sessionId();
    }

    private FetchResponseData reply() {
        return consumer.receive(FetchResponseData.class);
    }

    private void awaitParked() {
        await("the fetch is parked", () -> node.stats().parkedFetches() == 1);
    }
}
