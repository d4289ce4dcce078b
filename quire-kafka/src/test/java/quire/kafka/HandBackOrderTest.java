package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.outcome;
import static quire.kafka.Requests.values;
import static quire.kafka.TestServer.await;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.Change;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;

/** Plays librdkafka without idempotence while partition 0's journal changes nodes. Its messages are numbers, all with one timestamp. */
class HandBackOrderTest {
    private static final String ORDERS = "shop.orders";
    private static final int OTHER_NODE = 2;

    private final TestServer oldLeader = new TestServer(4 << 20);
    private final TestServer newLeader = new TestServer(4 << 20);
    private final Topic topic = newLeader.broker.createTopic(ORDERS, 2);
    private final RawClient toOld = librdkafka(oldLeader);
    private final RawClient toNew = librdkafka(newLeader);

    @BeforeEach
    void introduceTheNodes() {
        oldLeader.broker.createTopic(ORDERS, 2);
        oldLeader.broker.addNode(OTHER_NODE, newLeader.port);
        oldLeader.broker.setLeader(0, OTHER_NODE);
        newLeader.broker.addNode(OTHER_NODE, oldLeader.port);
        newLeader.broker.otherFrontEnd = oldLeader.broker.ownFrontEnd;
        var topology = newLeader.broker.cluster().topology();
        newLeader.broker.change(new Change.PutJournal(topology.journal(0)
                .withInSync(
                        topology.nodes().values().stream().map(NodeInfo::member).toList())));
        newLeader.broker.setLeader(0, OTHER_NODE);
    }

    @AfterEach
    void stop() {
        toOld.close();
        toNew.close();
        oldLeader.close();
        newLeader.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingOvertakesABatchThatAHealthyOldLeaderIsLateToReadOrRefuse(boolean isUnread) throws InterruptedException {
        leaveFirstMessageBehindASlowFlush(isUnread);
        newLeader.broker.setLeader(0, InMemoryBroker.NODE);

        for (int tries = 0; tries < 4; tries++) {
            assertThat(isStored(2)).isFalse();
            Thread.sleep(60);
        }
        oldLeader.broker.holdAppends(false);
        await("the retry is stored", () -> isStored(1, 2));

        assertThat(stored()).containsExactly("1", "2");
    }

    @Test
    void theOldLeaderAnswersItsSuccessorOnceItHasAnsweredItsProducers() {
        var answered = new CompletableFuture<byte[]>();
        newLeader.broker.otherFrontEnd = question -> oldLeader
                .broker
                .ownFrontEnd
                .apply(question)
                .thenApply(answer -> {
                    answered.complete(answer);
                    return answer;
                });
        leaveFirstMessageBehindASlowFlush(true);
        newLeader.broker.setLeader(0, InMemoryBroker.NODE);
        assertThat(isStored(2)).isFalse();
        assertThat(answered).isNotDone();

        oldLeader.broker.holdAppends(false);

        await("the old leader has answered", answered::isDone);
    }

    @Test
    @ExpectedToFail(
            value = "Writes must resume, so the new leader gives up waiting",
            withExceptions = AssertionError.class)
    void nothingOvertakesABatchHoweverLongTheOldLeaderKeepsIt() {
        leaveFirstMessageBehindASlowFlush(false);
        NodeInfo old = newLeader.broker.cluster().topology().nodes().lastEntry().getValue();
        newLeader.broker.change(new Change.PutNode(old.with(NodeCondition.STALLED_DISK)));
        newLeader.broker.setLeader(0, InMemoryBroker.NODE);

        await("writes have resumed", () -> isStored(2));
        oldLeader.broker.holdAppends(false);
        await("the retry is stored", () -> isStored(1));

        assertThat(stored()).containsExactly("1", "2");
    }

    @Test
    @ExpectedToFail(
            value = "The gate opens at a retry, though a later refusal is unsent",
            withExceptions = AssertionError.class)
    void nothingOvertakesABatchWhoseRefusalWaitsBehindTheNewLeadersFlush() throws InterruptedException {
        newLeader.broker.otherFrontEnd = _ -> CompletableFuture.completedFuture(new byte[0]);
        newLeader.broker.setLeader(0, InMemoryBroker.NODE);
        assertThat(isStored(1)).isFalse();
        newLeader.broker.holdAppends(true);
        send(toNew, 1, 0);
        send(toNew, 0, 2);
        await("the flush has begun", () -> newLeader.broker.heldAppends() == 1);

        Thread.sleep(100);
        send(toNew, 0, 1, 3);
        newLeader.broker.holdAppends(false);

        assertThat(List.of(outcome(toNew), outcome(toNew), outcome(toNew)))
                .containsExactly(Errors.NONE, Errors.LEADER_NOT_AVAILABLE, Errors.LEADER_NOT_AVAILABLE);
    }

    private void leaveFirstMessageBehindASlowFlush(boolean isUnread) {
        oldLeader.broker.holdAppends(true);
        send(toOld, 1, 0);
        await("the flush has begun", () -> oldLeader.broker.heldAppends() == 1);
        if (isUnread) {
            toOld.send(new MetadataRequestData());
        }
        send(toOld, 0, 1);
    }

    private boolean isStored(int... messages) {
        send(toNew, 0, messages);
        return outcome(toNew) == Errors.NONE;
    }

    private List<String> stored() {
        return values(toNew.call(fetch(topic, 0), FetchResponseData.class));
    }

    private static void send(RawClient client, int partition, int... messages) {
        SimpleRecord[] records = IntStream.of(messages)
                .mapToObj(number -> new SimpleRecord(1, Integer.toString(number).getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        Requests.send(client, ORDERS, partition, MemoryRecords.withRecords(Compression.NONE, records));
    }

    private static RawClient librdkafka(TestServer node) {
        var client = new RawClient(node.port);
        client.send(
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2"), 3);
        client.receive(ApiVersionsResponseData.class);
        return client;
    }
}
