package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.acknowledgement;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.outcome;
import static quire.kafka.Requests.values;
import static quire.kafka.TestServer.await;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.kafka.compat.ClientSoftware;
import quire.model.metadata.Change;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;

/** Plays Java's producer or kafkajs, without idempotence and with several requests in flight, while its partition changes leader. */
class OverlappingWriteTest {
    private static final String ORDERS = "shop.orders";
    private static final int OTHER_NODE = 2;
    private static final int FORWARDED_WRITES = 5;

    private final TestServer oldLeader = new TestServer(4 << 20);
    private final TestServer newLeader = new TestServer(4 << 20);
    private final Topic topic = newLeader.broker.createTopic(ORDERS, 1);
    private final Topic oldTopic = oldLeader.broker.createTopic(ORDERS, 1);
    private final RawClient toOld = java(oldLeader);
    private final RawClient toNew = java(newLeader);
    private final AtomicInteger rounds = new AtomicInteger();
    private volatile CompletableFuture<Void> network = CompletableFuture.completedFuture(null);

    @BeforeEach
    void introduceTheNodes() {
        oldLeader.broker.addNode(OTHER_NODE, newLeader.port);
        newLeader.broker.addNode(OTHER_NODE, oldLeader.port);
        newLeader.broker.otherFrontEnd = oldLeader.broker.ownFrontEnd;
        oldLeader.broker.otherFrontEnd = question -> {
            rounds.incrementAndGet();
            return network.thenCompose(_ -> newLeader.broker.ownFrontEnd.apply(asFromOtherNode(question)));
        };
    }

    @AfterEach
    void stop() {
        toOld.close();
        toNew.close();
        oldLeader.close();
        newLeader.close();
    }

    @Test
    void aHealthyOldLeaderAcknowledgesWithTheNewLeadersOffsets() {
        sendDuringTheHandover("first", "second");
        send(toOld, "third");

        assertThat(offsets(toOld, 3)).containsExactly(0L, 1L, 2L);
        assertThat(stored()).containsExactly("first", "second", "third");
    }

    @Test
    void soDoesOneThatHasTheMemoryForOnlyOneOfItsRequestsAtATime() {
        String large = "x".repeat(900_000);
        oldLeader.broker.holdAppends(true);
        var sent = CompletableFuture.runAsync(() -> send(toOld, large, large));
        await(
                "the first waits, and the second for memory",
                () -> oldLeader.broker.heldAppends() == 1 && oldLeader.stats().bytesIn() > large.length() + 1000);

        handOverOnceHeld(1);

        assertThat(offsets(toOld, 2)).containsExactly(0L, 1L);
        sent.join();
    }

    @Test
    void aProducerThatAwaitsEachAnswerIsRefusedAtOnce() {
        oldLeader.broker.setLeader(0, OTHER_NODE);

        send(toOld, "first");

        assertThat(outcome(toOld)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(rounds).hasValue(0);
    }

    @Test
    void aStoppingLeaderSendsTheProducerOnAndItsRetriesMayComeInAnyOrder() {
        oldLeader.broker.change(new Change.PutNode(oldNode().with(NodeInfo.Liveness.STOPPING)));
        sendDuringTheHandover("first", "second");
        assertThat(List.of(outcome(toOld), outcome(toOld))).containsOnly(Errors.NOT_LEADER_OR_FOLLOWER);

        send(toNew, "second", "third", "first");

        assertThat(offsets(toNew, 3)).containsExactly(1L, 2L, 0L);
        assertThat(stored()).containsExactly("first", "second", "third");
    }

    @Test
    void aStoppingLeaderClosesOnlyOnceItHasForwardedThem() {
        oldLeader.server.beginStop();
        oldLeader.broker.change(new Change.PutNode(oldNode().with(NodeInfo.Liveness.STOPPING)));
        network = new CompletableFuture<>();
        sendDuringTheHandover("first", "second");
        await("a round is on its way", () -> rounds.get() > 0);
        network.completeOnTimeout(null, 1, TimeUnit.SECONDS);

        oldLeader.server.close();

        assertThat(List.of(outcome(toOld), outcome(toOld))).containsOnly(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(stored()).containsExactly("first", "second");
    }

    @Test
    void aRetryThatComesBackToADemotedLeaderIsNotStoredAgain() {
        oldLeader.broker.change(new Change.PutNode(oldNode().with(NodeCondition.SLOW_WRITES)));
        sendDuringTheHandover("first", "second");
        send(toOld, "first");
        assertThat(List.of(outcome(toOld), outcome(toOld), outcome(toOld))).containsOnly(Errors.NOT_LEADER_OR_FOLLOWER);

        send(toNew, "second", "first");

        assertThat(offsets(toNew, 2)).containsExactly(1L, 0L);
        assertThat(stored()).containsExactly("first", "second");
    }

    @Test
    void batchesThatAreAlikeAreEachStored() {
        oldLeader.broker.change(new Change.PutNode(oldNode().with(NodeInfo.Liveness.STOPPING)));
        sendDuringTheHandover("tick", "tick");
        assertThat(List.of(outcome(toOld), outcome(toOld))).containsOnly(Errors.NOT_LEADER_OR_FOLLOWER);

        send(toNew, "tick", "tick", "tick");

        assertThat(offsets(toNew, 3)).containsExactly(0L, 1L, 2L);
    }

    @Test
    void aProducerThatFindsTheNewLeaderWaitsForWhatIsStillBeingForwarded() {
        sendDuringTheHandover("first", "second");
        offsets(toOld, 2);
        network = new CompletableFuture<>();
        newLeader.broker.otherFrontEnd = question -> {
            network.complete(null);
            return oldLeader.broker.ownFrontEnd.apply(question);
        };

        send(toOld, "third");
        send(toNew, "fourth");

        assertThat(offsets(toNew, 1)).containsExactly(3L);
    }

    /** As in a rolling restart, where each node has lately been both. */
    @Test
    void itWaitsEvenIfTheOldLeaderHasLatelyHadAForwarderOfItsOwn() throws InterruptedException {
        forwardTheOtherWay();
        sendDuringTheHandover("first", "second");
        offsets(toOld, 2);
        var isAsked = new CompletableFuture<Void>();
        network = isAsked.thenRunAsync(() -> {}, CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS));
        // For longer than a client is taken to have stayed with a node.
        Thread.sleep(400);
        int roundsBefore = rounds.get();

        send(toOld, "third");
        await("the old leader asks the new one", () -> rounds.get() > roundsBefore);
        send(toNew, "fourth");
        isAsked.complete(null);

        offsets(toOld, 1);
        offsets(toNew, 1);
        assertThat(stored()).containsExactly("first", "second", "third", "fourth");
    }

    private void forwardTheOtherWay() {
        newLeader.broker.otherFrontEnd = question -> oldLeader.broker.ownFrontEnd.apply(asFromOtherNode(question));
        newLeader.broker.holdAppends(true);
        send(toNew, "long ago", "long ago too");
        await("both wait for the handover", () -> newLeader.broker.heldAppends() == 2);
        newLeader.broker.setLeader(0, OTHER_NODE);
        newLeader.broker.holdAppends(false);
        offsets(toNew, 2);
        newLeader.broker.setLeader(0, InMemoryBroker.NODE);
    }

    /** Both servers take themselves for the same node. */
    private static byte[] asFromOtherNode(byte[] question) {
        ByteBuffer fields = ByteBuffer.wrap(question);
        if (fields.getInt() == FORWARDED_WRITES) {
            fields.putInt(OTHER_NODE);
        }
        return question;
    }

    @Test
    void aPartitionThatComesBackTakesNothingAheadOfWhatWasBeingForwarded() {
        network = new CompletableFuture<>();
        sendDuringTheHandover("first", "second");
        await("a round is on its way", () -> rounds.get() == 1);
        newLeader.broker.setLeader(0, OTHER_NODE);
        oldLeader.broker.setLeader(0, InMemoryBroker.NODE);

        send(toOld, "third");
        await("the third has been read", () -> oldLeader.server.stats().requests() >= 4);
        network.complete(null);

        assertThat(offsets(toOld, 3)).containsExactly(0L, 1L, 2L);
        assertThat(values(toOld.call(fetch(oldTopic, 0), FetchResponseData.class)))
                .containsExactly("first", "second", "third");
    }

    @Test
    void aHealthyOldLeaderForwardsForKafkajsToo() {
        assertThat(answersToKafkajs()).containsOnly(Errors.NONE);
        assertThat(stored()).containsExactly("first", "second");
    }

    @Test
    @ExpectedToFail(
            value = "Its retries can't be recognised, and newer sends overtake them",
            withExceptions = AssertionError.class)
    void aStoppingLeaderLeavesNoSendOfKafkajsToBeOvertaken() {
        oldLeader.broker.change(new Change.PutNode(oldNode().with(NodeInfo.Liveness.STOPPING)));

        answersToKafkajs();
        send(toNew, "third");

        assertThat(offsets(toNew, 1)).containsExactly(2L);
    }

    @Test
    void aBatchIsAcknowledgedIfItsRetryWouldGoToAThirdLeader() {
        oldLeader.broker.change(new Change.PutNode(oldNode().with(NodeInfo.Liveness.STOPPING)));
        oldLeader.broker.addNode(OTHER_NODE + 1, newLeader.port);
        network = new CompletableFuture<>();
        sendDuringTheHandover("first", "second");
        await("a round is on its way", () -> rounds.get() > 0);

        oldLeader.broker.setLeader(0, OTHER_NODE + 1);
        network.complete(null);

        assertThat(outcome(toOld)).isEqualTo(Errors.NONE);
    }

    @Test
    @ExpectedToFail(
            value = "Only a refusal sends its client on, and nothing shows that it never retries",
            withExceptions = AssertionError.class)
    void aStoppingLeaderCallsNoStoredBatchRefused() {
        oldLeader.broker.change(new Change.PutNode(oldNode().with(NodeInfo.Liveness.STOPPING)));

        sendDuringTheHandover("first", "second");

        assertThat(List.of(outcome(toOld), outcome(toOld))).containsOnly(Errors.NONE);
    }

    private List<Errors> answersToKafkajs() {
        try (var kafkajs = new RawClient(oldLeader.port)) {
            oldLeader.broker.holdAppends(true);
            for (String message : List.of("first", "second")) {
                var records = MemoryRecords.withRecords(
                        Compression.NONE, /* partitionLeaderEpoch= */ 0, Requests.records(message));
                kafkajs.send(Requests.produce(ORDERS, 0, records), 7);
            }
            handOverOnceHeld(2);
            return List.of(outcome(kafkajs), outcome(kafkajs));
        }
    }

    private NodeInfo oldNode() {
        return oldLeader.broker.cluster().topology().nodes().firstEntry().getValue();
    }

    private void sendDuringTheHandover(String... messages) {
        oldLeader.broker.holdAppends(true);
        send(toOld, messages);
        handOverOnceHeld(messages.length);
    }

    private void handOverOnceHeld(int writes) {
        await("all wait for the handover", () -> oldLeader.broker.heldAppends() == writes);
        oldLeader.broker.setLeader(0, OTHER_NODE);
        oldLeader.broker.holdAppends(false);
    }

    private static void send(RawClient client, String... messages) {
        Stream.of(messages).forEach(message -> Requests.send(client, ORDERS, 0, batch(message)));
    }

    private static List<Long> offsets(RawClient client, int answers) {
        return Stream.generate(() -> acknowledgement(client).baseOffset())
                .limit(answers)
                .toList();
    }

    private List<String> stored() {
        return values(toNew.call(fetch(topic, 0), FetchResponseData.class));
    }

    private static RawClient java(TestServer node) {
        var client = new RawClient(node.port);
        client.send(
                new ApiVersionsRequestData()
                        .setClientSoftwareName(ClientSoftware.JAVA_NAME)
                        .setClientSoftwareVersion("4"),
                3);
        client.receive(ApiVersionsResponseData.class);
        return client;
    }
}
