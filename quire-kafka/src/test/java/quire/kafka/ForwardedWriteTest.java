package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.produce;
import static quire.kafka.Requests.values;
import static quire.kafka.TestServer.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Change;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.Topic;

/** A producer with {@code acks=0} writes to a node that no longer leads its partition. */
class ForwardedWriteTest {
    private static final String ALARMS = "shop.alarms";
    private static final int OTHER_NODE = 2;
    private static final List<String> MESSAGES =
            IntStream.range(0, 200).mapToObj(Integer::toString).toList();

    private final TestServer oldLeader = new TestServer(4 << 20);
    private final TestServer newLeader = new TestServer(4 << 20);
    private final Topic topic = newLeader.broker.createTopic(ALARMS, 1);
    private final RawClient producer = new RawClient(oldLeader.port);

    @BeforeEach
    void moveThePartition() {
        oldLeader.broker.createTopic(ALARMS, 1);
        oldLeader.broker.addNode(OTHER_NODE, newLeader.port);
        oldLeader.broker.setLeader(0, OTHER_NODE);
        oldLeader.broker.otherFrontEnd = newLeader.broker.ownFrontEnd;
    }

    @AfterEach
    void stop() {
        producer.close();
        oldLeader.close();
        newLeader.close();
    }

    @Test
    void everyMessageReachesTheNewLeaderInOrderAndTheConnectionStaysOpen() throws IOException {
        MESSAGES.forEach(this::send);

        assertThat(storedOnceAllIsServed()).isEqualTo(MESSAGES);
    }

    @Test
    void messagesAreStoredOnceThoughTheNewLeaderDeclinesAtFirst() throws IOException {
        var questions = new AtomicInteger();
        oldLeader.broker.otherFrontEnd = question ->
                questions.incrementAndGet() <= 2 ? declined() : newLeader.broker.ownFrontEnd.apply(question);

        MESSAGES.forEach(this::send);

        assertThat(storedOnceAllIsServed()).isEqualTo(MESSAGES);
    }

    @Test
    void aProducerThatFindsTheNewLeaderDoesNotOvertakeWhatIsStillBeingForwarded() throws IOException {
        newLeader.broker.addNode(OTHER_NODE, oldLeader.port);
        var hasAskedOldLeader = new CompletableFuture<Void>();
        newLeader.broker.otherFrontEnd = question -> {
            hasAskedOldLeader.complete(null);
            return oldLeader.broker.ownFrontEnd.apply(question);
        };
        var questions = new AtomicInteger();
        oldLeader.broker.otherFrontEnd = question -> {
            // Both servers take themselves for the same node.
            ByteBuffer.wrap(question).putInt(Integer.BYTES, OTHER_NODE);
            return questions.incrementAndGet() == 1
                    ? newLeader.broker.ownFrontEnd.apply(question)
                    : hasAskedOldLeader.thenCompose(_ -> newLeader.broker.ownFrontEnd.apply(question));
        };
        MESSAGES.subList(0, 100).forEach(this::send);
        await("the second round is on its way", () -> questions.get() == 2);

        try (var refreshed = new RawClient(newLeader.port)) {
            MESSAGES.stream().skip(100).forEach(text -> send(refreshed, text));

            assertThat(storedOnceAllIsServed()).isEqualTo(MESSAGES);
        }
    }

    @Test
    void theConnectionClosesIfTheNewLeaderTakesNothing() {
        oldLeader.broker.otherFrontEnd = _ -> declined();

        send("lost");

        assertThat(producer.isClosedByServer()).isTrue();
    }

    @Test
    void aDemotedNodeSendsItsProducersAwayInstead() {
        var own = oldLeader.broker.cluster().topology().nodes().firstEntry().getValue();
        oldLeader.broker.change(new Change.PutNode(own.with(NodeCondition.SLOW_ANSWERS)));

        send("lost");

        assertThat(producer.isClosedByServer()).isTrue();
    }

    @Test
    void aNodeThatIsDemotedForItsDiskStillForwards() throws IOException {
        var own = oldLeader.broker.cluster().topology().nodes().firstEntry().getValue();
        oldLeader.broker.change(new Change.PutNode(own.with(NodeCondition.STALLED_DISK)));

        MESSAGES.forEach(this::send);

        assertThat(storedOnceAllIsServed()).isEqualTo(MESSAGES);
    }

    private static CompletableFuture<byte[]> declined() {
        return CompletableFuture.failedFuture(new IllegalStateException("its metadata is behind"));
    }

    private void send(String text) {
        send(producer, text);
    }

    private static void send(RawClient client, String text) {
        client.send(produce(ALARMS, 0, batch(text)).setAcks((short) 0), PRODUCE_BY_NAME);
    }

    private List<String> storedOnceAllIsServed() throws IOException {
        await("all are appended", () -> newLeader.broker.log(topic.partitionId(0)).nextOffset >= MESSAGES.size());
        assertThat(producer.staysSilentFor(100)).isTrue();
        try (var consumer = new RawClient(newLeader.port)) {
            return values(consumer.call(fetch(topic, 0), FetchResponseData.class));
        }
    }
}
