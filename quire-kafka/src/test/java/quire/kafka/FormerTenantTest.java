package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Change;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantId;
import quire.model.metadata.Topic;

/** Connections that outlast their login or their tenant. The next tenant has the same name, and even the same password. */
class FormerTenantTest {
    private final SecureServer node = new SecureServer();
    private final CountedTraffic counted = new CountedTraffic(node.server, node.broker);
    private final InMemoryBroker broker = node.broker;
    private final RawClient old = node.connectAs("acme");

    FormerTenantTest() throws IOException {}

    @AfterEach
    void close() {
        old.close();
        node.close();
    }

    @Test
    void aRevokedLoginStartsNoFurtherRequest() {
        broker.putTenant("acme", List.of(), Map.of());

        old.send(Trespasses.request(ApiKeys.CREATE_TOPICS, new Trespasses.Target("acme.late", Uuid.ZERO_UUID, ""), 7));

        assertThat(old.isClosedByServer()).isTrue();
        assertThat(broker.cluster().catalog().topicsOf("acme")).isEmpty();
    }

    @Test
    void norDoesItsWaitingFetchGetWhatIsWrittenAfterwards() {
        Topic topic = broker.createTopic("acme.orders", 1);
        old.send(Requests.fetch(topic, 0));
        TestServer.await("the fetch is parked", () -> node.server.stats().parkedFetches() == 1);

        broker.putTenant("acme", List.of(), Map.of());
        broker.append(
                topic, 0, new BatchBytes(Utils.toArray(Requests.batch("secret").buffer())), 0, _ -> {});

        assertThat(valuesUnlessClosed()).isEmpty();
    }

    /** A revoked login's connections are closed once a second. */
    private List<String> valuesUnlessClosed() {
        try {
            return Requests.values(old.receive(FetchResponseData.class));
        } catch (UncheckedIOException _) {
            return List.of();
        }
    }

    @Test
    void aDeletedTenantsConnectionDoesNotBecomeItsNamesakes() {
        replaceTenant();
        Topic topic = broker.createTopic("acme.orders", 1);

        Requests.send(old, topic.name(), 0, Requests.batch("from the past"));

        assertThat(old.isClosedByServer()).isTrue();
        assertThat(broker.log(topic.partitionId(0)).nextOffset).isZero();
    }

    @Test
    void aRequestThatWasWaitingCannotReachTheNamesakesTopic() {
        CompletableFuture<Boolean> sync =
                sendAndHold(new DeleteTopicsRequestData().setTopicNames(List.of("acme.orders")), 5);
        replaceTenant();
        Topic topic = broker.createTopic("acme.orders", 1);

        sync.complete(true);

        awaitEnd();
        assertThat(broker.cluster().catalog().topicsOf("acme")).containsExactly(topic);
    }

    @Test
    void aRequestThatWasWaitingCannotCreateATopicThatWouldOutliveItsTenant() {
        CompletableFuture<Boolean> sync = sendAndHold(
                new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("acme.late"))), 12);
        broker.change(new Change.RemoveTenant("acme"));

        sync.complete(true);

        awaitEnd();
        assertThat(broker.cluster().catalog().topicsOf("acme")).isEmpty();
    }

    @Test
    void aCreationTellsTheControllerWhichTenantAsked() {
        old.call(
                Trespasses.request(ApiKeys.CREATE_TOPICS, new Trespasses.Target("acme.a", Uuid.ZERO_UUID, ""), 7),
                ApiMessage.class);

        assertThat(broker.lastCreatorId)
                .isEqualTo(broker.cluster().catalog().tenants().idOf("acme").value());
    }

    @Test
    void theNamesakeStartsWithAnEmptyAccount() {
        old.ping();
        old.ping();
        replaceTenant();

        assertThat(counted.of("acme").requests()).isZero();
        try (RawClient fresh = node.connectAs("acme")) {
            fresh.ping();
            assertThat(counted.of("acme").requests()).isOne();
            assertThat(node.server.accounts().connections("acme")).isOne();
        }
    }

    @Test
    void withAuthenticationOffADeletedTenantDoesNotPayForReadsOfItsNamesLaterTopics() {
        try (TestServer open = new TestServer();
                RawClient client = new RawClient(open.port)) {
            var counts = new CountedTraffic(open.server, open.broker);
            Topic first = open.broker.createTopic("acme.first", 1);
            long firstBytes = writeAndRead(client, first, "old");
            open.broker.change(new Change.RemoveTopic(first.number()));
            open.broker.change(new Change.RemoveTenant("acme"));

            long laterBytes = writeAndRead(client, open.broker.createTopic("acme.later", 1), "newer");
            TenantId adopting =
                    open.broker.cluster().catalog().tenants().idOf("acme").afterCreation(400);
            open.broker.change(new Change.PutTenant(Tenant.unlisted("acme").withId(adopting)));

            assertThat(counts.of("acme~0").bytesOut()).isEqualTo(firstBytes);
            assertThat(counts.of("acme").bytesOut()).isEqualTo(laterBytes);
        }
    }

    private static long writeAndRead(RawClient client, Topic topic, String value) {
        Requests.write(client, topic.name(), 0, Requests.batch(value));
        assertThat(Requests.values(client.call(Requests.fetch(topic, 0), FetchResponseData.class)))
                .containsExactly(value);
        return Requests.batch(value).sizeInBytes();
    }

    private void replaceTenant() {
        broker.change(new Change.RemoveTenant("acme"));
        node.setQuotas("acme", Map.of());
    }

    private CompletableFuture<Boolean> sendAndHold(ApiMessage request, int version) {
        var sync = new CompletableFuture<Boolean>();
        broker.synced = sync;
        long asked = broker.syncsAsked.get();
        old.send(request, version);
        TestServer.await("the request waits for the controller", () -> broker.syncsAsked.get() > asked);
        return sync;
    }

    private void awaitEnd() {
        while (!old.isClosedByServer()) {
            // The reply may come first.
        }
    }
}
