package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.kafka.cluster.TopicIds;
import quire.kafka.net.Endpoint;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** What holds a fetch up must not hold up what comes in it, or behind it. */
class HeldFetchTest {
    private static final String GROUP = "acme.readers";
    private static final HeartbeatRequestData HEARTBEAT =
            new HeartbeatRequestData().setGroupId(GROUP).setMemberId("m");
    private static final byte ACCEPT = 1;

    private final SecureServer node = new SecureServer();
    private final Topic orders = node.broker.createTopic("acme.orders", 1);
    private final RawClient client = node.connectAs("acme");

    HeldFetchTest() throws IOException {}

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    private FetchResponseData oweTwentySeconds() {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, 4000L));
        Requests.write(client, orders.name(), 0, Requests.batch("x".repeat(100_000)));
        return client.call(Requests.fetch(orders, 0), FetchResponseData.class);
    }

    private ShareFetchRequestData shareFetch(int epoch, int maxWaitMillis) {
        return ShareRequests.fetch(GROUP, TopicIds.of(orders), epoch).setMaxWaitMs(maxWaitMillis);
    }

    @Test
    void aWorkerInDebtGetsNoJobsButItsAcceptancesCountAndItIsNotSilenced() {
        client.call(shareFetch(0, 0), ShareFetchResponseData.class);
        oweTwentySeconds();
        ShareFetchRequestData accepting = shareFetch(1, 200);
        var acceptance = new ShareFetchRequestData.AcknowledgementBatch().setAcknowledgeTypes(List.of(ACCEPT));
        accepting
                .topics()
                .forEach(topic ->
                        topic.partitions().forEach(each -> each.setAcknowledgementBatches(List.of(acceptance))));

        ShareFetchResponseData reply = client.call(accepting, ShareFetchResponseData.class);

        assertThat(node.broker.queues.acknowledgements).hasSize(1);
        assertThat(node.broker.queues.claims)
                .as("claims, with the one before the debt")
                .hasValue(1);
        assertThat(reply.throttleTimeMs()).isZero();
    }

    @Test
    void aWorkerThatWaitsClaimsJobsOnceTheDebtIsPaid() throws IOException {
        oweTwentySeconds();
        client.send(shareFetch(0, 60_000));
        assertThat(client.staysSilentFor(200)).isTrue();
        assertThat(node.broker.queues.claims).hasValue(0);

        node.setQuotas("acme", Map.of());

        TestServer.await("it claims", () -> node.broker.queues.claims.get() == 1);
    }

    @Test
    void aFetchInDebtIsAnsweredEmptyForAHeartbeatBehindIt() {
        oweTwentySeconds();

        client.send(Requests.fetch(orders, 0));
        client.send(HEARTBEAT);

        FetchResponseData reply = client.receive(FetchResponseData.class);
        assertThat(Requests.partitions(reply)).hasSize(1);
        assertThat(Requests.values(reply)).isEmpty();
        assertThat(client.receive(HeartbeatResponseData.class).throttleTimeMs()).isZero();
    }

    @Test
    void aConnectionThatCarriesHeartbeatsIsNotToldToKeepSilentForADebtOfReads() {
        client.call(HEARTBEAT, HeartbeatResponseData.class);

        assertThat(oweTwentySeconds().throttleTimeMs()).isZero();
    }

    /** librdkafka would time out, and lose its turn with its connection. */
    @Test
    void aFetchInDebtIsAnsweredAfterItsUsualWait() {
        oweTwentySeconds();

        FetchResponseData reply = client.call(Requests.fetch(orders, 0).setMaxWaitMs(500), FetchResponseData.class);

        assertThat(Requests.values(reply)).isEmpty();
    }

    /** Sarama sends its heartbeat only once its fetch has been answered. */
    @Test
    void aMembersFetchDoesNotWaitOutADebtThoughNoHeartbeatComesBehindIt() {
        client.call(HEARTBEAT, HeartbeatResponseData.class);
        oweTwentySeconds();

        FetchResponseData reply = client.call(Requests.fetch(orders, 0), FetchResponseData.class);

        assertThat(Requests.values(reply)).isEmpty();
    }

    @Test
    void aDebtOfRequestsHoldsUpNeitherAHeartbeatNorWhatIsAheadOfIt() {
        client.call(HEARTBEAT, HeartbeatResponseData.class);
        ConnectionAllowance other = oweTwentySecondsOfRequests();

        for (int i = 0; i < 20; i++) {
            client.send(Requests.fetch(orders, 0).setMaxWaitMs(0));
        }
        client.send(HEARTBEAT);

        for (int i = 0; i < 20; i++) {
            assertThat(client.receive(FetchResponseData.class).throttleTimeMs()).isZero();
        }
        assertThat(client.receive(HeartbeatResponseData.class).throttleTimeMs()).isZero();
        assertThat(other.waitMillis(ApiKeys.FETCH)).as("the debt that is left").isGreaterThan(2000);
    }

    @Test
    void aMembersRequestDoesNotWaitOutADebtOfRequestsThoughNoHeartbeatComesBehindIt() {
        client.call(HEARTBEAT, HeartbeatResponseData.class);
        ConnectionAllowance other = oweTwentySecondsOfRequests();

        client.call(Requests.fetch(orders, 0).setMaxWaitMs(0), FetchResponseData.class);

        assertThat(other.waitMillis(ApiKeys.FETCH)).as("the debt that is left").isGreaterThan(2000);
    }

    private ConnectionAllowance oweTwentySecondsOfRequests() {
        node.setQuotas("acme", Map.of(Quota.REQUESTS, 1L));
        var other = new ConnectionAllowance(node.server.accounts());
        other.tryConnect("acme");
        other.chargeItems(100_000);
        return other;
    }

    /** As after a fetch that had no room for a session. This pause is longer than the test would wait. */
    @Test
    void aHeartbeatDoesNotWaitOutThePauseOfARequestAheadOfIt() throws IOException {
        Endpoint pausing = (request, _) -> {
            request.pauseItsKind(Duration.ofHours(1).toMillis());
            request.reply(new ListGroupsResponseData());
        };
        List<ApiSpec> apis = List.of(
                ApiSpec.perConnection(
                        ApiKeys.LIST_GROUPS,
                        NameFields.NONE,
                        Cost.of(1000, Cost.Reply.LIKE_REQUEST),
                        OnDisconnect.SKIP,
                        (_, _) -> pausing),
                StubApi.of(
                        ApiKeys.HEARTBEAT,
                        HeartbeatRequestData.class,
                        1000,
                        (_, _) -> CompletableFuture.completedFuture(new HeartbeatResponseData())));
        try (var stubbed = new SecureServer(KafkaConfig.Limits.USUAL, apis);
                RawClient member = stubbed.connectAs("acme");
                RawClient other = stubbed.connectAs("acme")) {
            member.call(HEARTBEAT, HeartbeatResponseData.class);
            for (RawClient each : List.of(other, member)) {
                each.call(new ListGroupsRequestData(), ListGroupsResponseData.class);
                each.send(new ListGroupsRequestData());
            }
            member.send(HEARTBEAT);

            member.receive(ListGroupsResponseData.class);
            member.receive(HeartbeatResponseData.class);
            assertThat(other.staysSilentFor(100))
                    .as("the pause of one that is no member")
                    .isTrue();
        }
    }
}
