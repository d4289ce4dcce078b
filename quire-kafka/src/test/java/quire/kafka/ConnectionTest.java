package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.outcome;
import static quire.kafka.Requests.produce;
import static quire.kafka.Requests.send;
import static quire.kafka.Requests.values;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.broker.ServingState;
import quire.kafka.KafkaConfig.Limits;
import quire.kafka.KafkaConfig.NewTopics;
import quire.model.metadata.Topic;

/** What happens to clients that misbehave, to their neighbours, and to all of them when the node can't serve. */
class ConnectionTest {
    private static final String ORDERS = "shop.orders";
    private static final int MEMORY_BYTES = 2 << 20;

    private final TestServer node =
            new TestServer(MEMORY_BYTES, StubApi.of(ApiKeys.HEARTBEAT, HeartbeatRequestData.class, 1024, (_, _) -> {
                throw Errors.NOT_COORDINATOR.exception();
            }));
    private final Topic topic = node.broker.createTopic(ORDERS, 1);
    private final List<RawClient> clients = new ArrayList<>();

    @AfterEach
    void stop() {
        node.broker.holdAppends(false);
        clients.forEach(RawClient::close);
        await(
                "all memory is given back",
                () -> node.stats().heldRequestBytes() + node.stats().heldReplyBytes() == 0);
        node.close();
    }

    static Stream<Named<byte[]>> nonsense() {
        return Stream.of(
                Named.of("HTTP", "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII)),
                Named.of("a negative length", new byte[] {-1, -1, -1, -1}),
                Named.of(
                        "a huge frame",
                        prefix(Integer.MAX_VALUE, ApiKeys.PRODUCE.id, 9).array()),
                Named.of(
                        "a frame too large for its API",
                        prefix(2000, ApiKeys.HEARTBEAT.id, 0).array()),
                Named.of("an unknown API", prefix(10, 999, 0).array()),
                Named.of(
                        "a version that the codec has dropped",
                        prefix(10, ApiKeys.PRODUCE.id, 0).array()),
                Named.of("a missing body", prefix(10, ApiKeys.METADATA.id, 1).array()),
                Named.of(
                        "an endless list",
                        ByteBuffer.allocate(18)
                                .put(prefix(14, ApiKeys.METADATA.id, 1).array())
                                .putInt(Integer.MAX_VALUE)
                                .array()),
                Named.of(
                        "a million empty names",
                        ByteBuffer.allocate(2_000_018)
                                .put(prefix(2_000_014, ApiKeys.METADATA.id, 1).array())
                                .putInt(1_000_000)
                                .array()));
    }

    @ParameterizedTest
    @MethodSource("nonsense")
    void nonsenseClosesOnlyItsOwnConnection(byte[] bytes) {
        RawClient neighbour = connect();
        RawClient vandal = connect();

        vandal.write(bytes);

        assertThat(vandal.isClosedByServer()).isTrue();
        assertThat(write(neighbour, ORDERS, 0, batch("fine"))).isEqualTo(Errors.NONE);
    }

    @Test
    void damagedRequestsLeakNothing() {
        Random random = new Random(1);
        for (int i = 0; i < 600; i++) {
            try (RawClient vandal = new RawClient(node.port)) {
                byte[] frame = i % 2 == 0
                        ? vandal.frame(produce(ORDERS, 0, batch("a")), PRODUCE_BY_NAME)
                        : vandal.frame(fetch(topic, 0), 12);
                frame[random.nextInt(frame.length)] = (byte) random.nextInt();
                vandal.write(frame);
            }
        }

        connect().ping();
        await(
                "the vandals have gone",
                () -> node.stats().connections() == 1 && node.stats().parkedFetches() == 0);
    }

    @Test
    void aRequestMayArriveOneByteAtATime() {
        RawClient client = connect();

        for (byte each : client.frame(produce(ORDERS, 0, batch("x".repeat(5000))), PRODUCE_BY_NAME)) {
            client.write(new byte[] {each});
        }

        assertThat(outcome(client)).isEqualTo(Errors.NONE);
    }

    @Test
    void anUnsupportedOrFailedRequestGetsAKafkaError() {
        RawClient client = connect();

        assertThat(client.call(new EndTxnRequestData(), EndTxnResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.UNSUPPORTED_VERSION.code());
        assertThat(client.call(new HeartbeatRequestData(), HeartbeatResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.NOT_COORDINATOR.code());
    }

    @Test
    void aNewerClientIsToldWhichVersionsToUse() {
        RawClient client = connect();

        client.write(Arrays.copyOf(prefix(11, ApiKeys.API_VERSIONS.id, 99).array(), 15));

        var versions = new ApiVersionsResponseData(
                new ByteBufferAccessor(client.receiveFrame().position(4)), (short) 0);
        assertThat(versions.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
        assertThat(versions.apiKeys().find(ApiKeys.PRODUCE.id).minVersion()).isZero();
    }

    @Test
    void aFloodIsPausedWhileAQuietTenantIsServed() {
        node.broker.holdAppends(true);
        List<CompletableFuture<Void>> floods = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            RawClient flooder = connect();
            floods.add(CompletableFuture.runAsync(() -> flood(flooder), Thread::startVirtualThread));
        }
        await("memory has run out", () -> node.stats().pausedConnections() > 0);

        RawClient quiet = connect();
        quiet.send(produce(ORDERS, 0, batch("quiet")), PRODUCE_BY_NAME);
        await("the quiet write has reached the engine", () -> node.broker.holdsBatchSmallerThan(100));
        assertThat(node.stats().heldRequestBytes()).isLessThan(MEMORY_BYTES + 400_000);

        node.broker.holdAppends(false);
        assertThat(floods).allSatisfy(flood -> assertThat(flood).succeedsWithin(TestServer.PATIENCE));
    }

    private static void flood(RawClient client) {
        MemoryRecords large = batch("x".repeat(300_000));
        IntStream.range(0, 10).forEach(_ -> send(client, ORDERS, 0, large));
        IntStream.range(0, 10).forEach(_ -> assertThat(outcome(client)).isEqualTo(Errors.NONE));
    }

    @Test
    void aWriteWhoseLaterStepFailsClosesItsConnectionInsteadOfHanging() {
        node.broker.synced = CompletableFuture.failedFuture(new ArithmeticException());
        RawClient client = connect();

        send(client, "shop.unknown", 0, batch("lost"));

        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void aBareLengthReservesNoMemory() {
        for (int i = 0; i < 20; i++) {
            connect().write(prefix(30 << 20, ApiKeys.PRODUCE.id, 9).array());
        }
        await("the lengths have come", () -> node.stats().bytesIn() == 20 * 14);

        assertThat(node.stats().heldRequestBytes()).isZero();
    }

    @Test
    void consumersThatNeverReadAreBoundedAndThenDropped() {
        RawClient quiet = connect();
        write(quiet, ORDERS, 0, batch("x".repeat(900_000)));
        write(quiet, ORDERS, 0, batch("small"));
        for (int i = 0; i < 6; i++) {
            RawClient deaf = connect();
            IntStream.range(0, 40).forEach(_ -> deaf.send(fetch(topic, 0)));
        }
        await("memory has run out", () -> node.stats().heldReplyBytes() >= MEMORY_BYTES);

        assertThat(values(quiet.call(fetch(topic, 1), FetchResponseData.class))).containsExactly("small");
        await("one of them is dropped", () -> {
            assertThat(node.stats().heldReplyBytes()).isLessThan(MEMORY_BYTES + 1_000_000);
            return node.stats().droppedConnections() > 0;
        });
    }

    @Test
    void silentConnectionsAreClosedButALongPollIsNot() {
        try (var strict = new TestServer(Duration.ofSeconds(2), Duration.ofSeconds(1));
                var polling = new RawClient(strict.port);
                var idle = new RawClient(strict.port);
                var unfinished = new RawClient(strict.port)) {
            polling.send(fetch(strict.broker.createTopic(ORDERS, 1), 0));
            unfinished.write(prefix(100, ApiKeys.PRODUCE.id, 9).array());

            assertThat(unfinished.isClosedByServer()).isTrue();
            assertThat(idle.isClosedByServer()).isTrue();
            assertThat(strict.stats().parkedFetches()).isOne();
        }
    }

    @Test
    void anIsolatedNodeTurnsClientsAwayUntilItIsBack() {
        RawClient early = connect();
        early.ping();

        node.broker.setStanding(ServingState.ISOLATED);
        assertThat(early.isClosedByServer()).isTrue();
        assertThat(connect().isClosedByServer()).isTrue();

        node.broker.setStanding(ServingState.SERVING);
        connect().ping();
    }

    @Test
    void anAdriftNodeSendsAwayOnlyAClientThatKeepsAskingForMetadata() {
        node.broker.setStanding(ServingState.CONTROLLER_UNREACHABLE);
        RawClient content = connect();
        RawClient lost = connect();

        content.call(new MetadataRequestData(), MetadataResponseData.class);
        IntStream.range(0, 3).forEach(_ -> lost.call(new MetadataRequestData(), MetadataResponseData.class));

        assertThat(lost.isClosedByServer()).isTrue();
        assertThat(write(content, ORDERS, 0, batch("fine"))).isEqualTo(Errors.NONE);
    }

    @Test
    void closingSendsTheRepliesThatAreDecided() {
        try (var leaving = new TestServer();
                var consumer = new RawClient(leaving.port)) {
            consumer.send(fetch(leaving.broker.createTopic(ORDERS, 1), 0));
            await("the fetch is parked", () -> leaving.stats().parkedFetches() == 1);
            leaving.broker.addNode(2, 1234);

            leaving.broker.setLeader(0, 2);
            leaving.server.close();

            assertThat(consumer.receive(FetchResponseData.class).nodeEndpoints().find(2))
                    .isNotNull();
            assertThat(consumer.isClosedByServer()).isTrue();
        }
    }

    @Test
    void aPortInUseIsReportedInOneLine() {
        var config = TestServer.config(node.port, new NewTopics(false, 1), Limits.USUAL);

        assertThatThrownBy(() -> KafkaServer.start(
                        config, node.broker, () -> new QuorumView(1, 1, 1, Map.of()), List.of(), null))
                .isInstanceOf(IOException.class)
                .hasMessageMatching("cannot listen for clients on 127.0.0.1:" + node.port + ": .*in use");
    }

    private RawClient connect() {
        clients.add(new RawClient(node.port));
        return clients.getLast();
    }

    /** A frame's length, and a header with no client id. */
    private static ByteBuffer prefix(int length, int apiKey, int version) {
        return ByteBuffer.allocate(14)
                .putInt(length)
                .putShort((short) apiKey)
                .putShort((short) version)
                .putInt(1)
                .putShort((short) -1);
    }
}
