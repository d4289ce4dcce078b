package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.model.metadata.Acl;
import quire.model.metadata.Change;
import quire.model.metadata.Login;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.Topic;
import quire.security.Verifier;

class StaleAclsTest {
    static Stream<ApiMessage> requests() {
        return Stream.of(
                new FindCoordinatorRequestData().setCoordinatorKeys(List.of("acme.billing")),
                new HeartbeatRequestData().setGroupId("acme.billing"),
                new ShareFetchRequestData().setGroupId("acme.workers").setMemberId("one"),
                new InitProducerIdRequestData().setTransactionalId(null));
    }

    @ParameterizedTest
    @MethodSource("requests")
    void aRightThatTheNodeHasYetToHearOfIsNotRefused(ApiMessage request) throws IOException {
        try (var node = new SecureServer()) {
            var restricted =
                    new Login("acme.app", Verifier.of(SecureServer.PASSWORD).encode(), false, true);
            node.broker.putTenant("acme", List.of(restricted), Map.of());
            try (RawClient app = node.connectAs("acme.app")) {
                var sync = new CompletableFuture<Boolean>();
                node.broker.synced = sync;
                long asked = node.broker.syncsAsked.get();
                var reply = CompletableFuture.supplyAsync(
                        () -> app.call(request, ApiMessage.class), Thread::startVirtualThread);
                TestServer.await(
                        "it is answered, or waits for the controller",
                        () -> reply.isDone() || node.broker.syncsAsked.get() > asked);

                allow(node, Acl.ANY);
                sync.complete(true);

                assertThat(SecureServer.errorsIn(reply.join()))
                        .noneMatch(error -> error.exception() instanceof AuthorizationException);
            }
        }
    }

    @Test
    void aCommitThatWaitsToHearOfARightIsNotOvertaken() throws IOException {
        try (var node = new SecureServer()) {
            Topic orders = node.broker.createTopic("acme.orders", 1);
            Topic secrets = node.broker.createTopic("acme.secrets", 1);
            node.addRestricted("acme.app", false);
            allow(node, "orders");
            try (RawClient app = node.connectAs("acme.app")) {
                assertThat(SecureServer.commit(app, "acme.billing", orders)).isEmpty();
                var sync = new CompletableFuture<Boolean>();
                node.broker.synced = sync;
                long started = node.server.stats().requests();

                app.send(commit(7, orders, secrets), 9);
                app.send(commit(8, orders), 9);
                TestServer.await(
                        "the first has begun", () -> node.server.stats().requests() > started);
                assertThat(app.staysSilentFor(300)).isTrue();
                sync.complete(true);

                assertThat(SecureServer.errorsIn(app.receive(OffsetCommitResponseData.class)))
                        .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
                assertThat(SecureServer.errorsIn(app.receive(OffsetCommitResponseData.class)))
                        .isEmpty();
                app.send(new OffsetFetchRequestData().setGroupId("acme.billing").setTopics(null), 7);
                assertThat(app.receive(OffsetFetchResponseData.class)
                                .topics()
                                .getFirst()
                                .partitions()
                                .getFirst()
                                .committedOffset())
                        .isEqualTo(8);
            }
        }
    }

    @Test
    void aListingOfOffsetsIncludesATopicThatWasJustGranted() throws IOException {
        try (var node = new SecureServer()) {
            Topic orders = node.broker.createTopic("acme.orders", 1);
            node.addRestricted("acme.app", false);
            allow(node, "other");
            try (RawClient owner = node.connectAs("acme");
                    RawClient app = node.connectAs("acme.app")) {
                assertThat(SecureServer.commit(owner, "acme.billing", orders)).isEmpty();
                var sync = new CompletableFuture<Boolean>();
                node.broker.synced = sync;
                long asked = node.broker.syncsAsked.get();

                app.send(new OffsetFetchRequestData().setGroupId("acme.billing").setTopics(null), 7);
                var reply = CompletableFuture.supplyAsync(
                        () -> app.receive(OffsetFetchResponseData.class), Thread::startVirtualThread);
                TestServer.await(
                        "it is answered, or waits for the controller",
                        () -> reply.isDone() || node.broker.syncsAsked.get() > asked);
                allow(node, "orders");
                sync.complete(true);

                assertThat(reply.join().topics()).hasSize(1);
            }
        }
    }

    @Test
    void aLoginThatTheNodeHasYetToHearOfIsAcceptedOnTheSameConnection() throws IOException {
        try (var node = new SecureServer();
                RawClient app = node.connect()) {
            var sync = new CompletableFuture<Boolean>();
            node.broker.synced = sync;
            long asked = node.broker.syncsAsked.get();
            Thread.startVirtualThread(() -> {
                TestServer.await("the node asks the controller", () -> node.broker.syncsAsked.get() > asked);
                node.addRestricted("acme.app", false);
                sync.complete(true);
            });

            assertThat(SecureServer.logIn(app, "acme.app", SecureServer.PASSWORD))
                    .isEqualTo(Errors.NONE);
        }
    }

    /** And all groups. */
    private static void allow(SecureServer node, String topic) {
        long id = node.broker.cluster().catalog().tenants().idOf("acme").value();
        node.broker.change(new Change.PutAcls(new TenantAcls(
                "acme",
                id,
                List.of(
                        new Acl(
                                ResourceType.GROUP.code(),
                                Acl.ANY,
                                false,
                                Acl.ANY,
                                Acl.ANY,
                                AclOperation.ALL.code(),
                                true),
                        new Acl(
                                ResourceType.TOPIC.code(),
                                topic,
                                false,
                                Acl.ANY,
                                Acl.ANY,
                                AclOperation.ALL.code(),
                                true)))));
    }

    private static OffsetCommitRequestData commit(long offset, Topic... topics) {
        return new OffsetCommitRequestData()
                .setGroupId("acme.billing")
                .setTopics(Stream.of(topics)
                        .map(topic -> new OffsetCommitRequestTopic()
                                .setName(topic.name())
                                .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset))))
                        .toList());
    }
}
