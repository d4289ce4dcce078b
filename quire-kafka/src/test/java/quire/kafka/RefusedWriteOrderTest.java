package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.outcome;
import static quire.kafka.Requests.produce;
import static quire.kafka.Requests.send;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.kafka.compat.ClientSoftware;
import quire.model.Outcome;

/** What follows a refused batch that has no sequence numbers. */
class RefusedWriteOrderTest {
    private static final String ORDERS = "shop.orders";

    private final TestServer node = new TestServer();
    private final RawClient client = new RawClient(node.port);
    private final MemoryRecords first = batch("first");

    @BeforeEach
    void create() {
        node.broker.createTopic(ORDERS, 2);
    }

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    @Test
    void librdkafkasNextBatchIsRefusedAndItsConnectionClosed() {
        greetAs("librdkafka");
        refuseFirst();

        assertThat(write(client, ORDERS, 0, batch("second"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

        assertThat(client.isClosedByServer()).isTrue();
        try (var next = new RawClient(node.port)) {
            send(next, ORDERS, 0, first);
            assertThat(Requests.acknowledgement(next).baseOffset()).isZero();
        }
    }

    @Test
    void theSameBatchAgainIsTakenWithoutAClose() {
        greetAs("librdkafka");
        refuseFirst();

        assertThat(write(client, ORDERS, 1, batch("elsewhere"))).isEqualTo(Errors.NONE);
        assertThat(write(client, ORDERS, 0, first)).isEqualTo(Errors.NONE);
        assertThat(write(client, ORDERS, 0, batch("second"))).isEqualTo(Errors.NONE);
    }

    @Test
    void aClientThatAwaitsEachAnswerMayGoOnWithAnotherBatch() {
        refuseFirst();

        assertThat(write(client, ORDERS, 0, batch("second"))).isEqualTo(Errors.NONE);
    }

    @Test
    void anyClientThatOverlapsItsWritesGetsEveryAnswerBeforeTheClose() {
        refuseFirst();
        node.broker.holdAppends(true);
        send(client, ORDERS, 1, batch("elsewhere"));
        send(client, ORDERS, 0, batch("second"));
        await("both have reached the engine", () -> node.broker.heldAppends() == 2);

        node.broker.holdAppends(false);

        assertThat(outcome(client)).isEqualTo(Errors.NONE);
        assertThat(outcome(client)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "The first of them is refused, and the connection closed, which may cut the refusal off",
            withExceptions = {AssertionError.class, UncheckedIOException.class})
    void javasRetriesAreStoredInTheirFirstOrderThoughTheyComeInReverse() {
        refuseThreeOfJavas();
        node.broker.isDiskFull = false;

        sendAll("third", "second", "first", "fourth");

        assertThat(Stream.generate(() -> Requests.acknowledgement(client).baseOffset())
                        .limit(4))
                .containsExactly(2L, 1L, 0L, 3L);
    }

    private void refuseThreeOfJavas() {
        greetAs(ClientSoftware.JAVA_NAME);
        node.broker.isDiskFull = true;
        node.broker.holdAppends(true);
        sendAll("first", "second", "third");
        await("all have reached the engine", () -> node.broker.heldAppends() == 3);
        node.broker.holdAppends(false);
        assertThat(List.of(outcome(client), outcome(client), outcome(client))).doesNotContain(Errors.NONE);
    }

    private void sendAll(String... messages) {
        Stream.of(messages).forEach(message -> send(client, ORDERS, 0, batch(message)));
    }

    @Test
    void theEngineIsToldTheRequestsTimeoutAndOfAHangUp() {
        client.send(produce(ORDERS, 0, first).setTimeoutMs(12_345), Requests.PRODUCE_BY_NAME);
        outcome(client);
        var retry = node.broker.lastRetry;
        assertThat(retry.timeoutMillis()).isEqualTo(12_345);

        client.close();

        await(
                "the hang-up is seen",
                () -> retry.connection() != null && retry.connection().isOver());
    }

    private void refuseFirst() {
        node.broker.appendFault = _ -> Outcome.UNAVAILABLE;
        assertThat(write(client, ORDERS, 0, first)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        node.broker.appendFault = _ -> Outcome.OK;
    }

    private void greetAs(String name) {
        client.send(new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion("2"), 3);
        client.receive(ApiVersionsResponseData.class);
    }
}
