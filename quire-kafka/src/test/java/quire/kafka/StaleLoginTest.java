package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.model.metadata.Change;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;
import quire.security.Scram;
import quire.security.Verifier;

/** A node that has been paused or cut off knows the logins as they were, and learns better only by a sync. */
class StaleLoginTest {
    enum Ending {
        REVOKED,
        NEW_PASSWORD,
        SUSPENDED
    }

    private final SecureServer node = new SecureServer();
    private final InMemoryBroker broker = node.broker;
    private final RawClient member = node.connectAs("acme");
    private final RawClient stranger = node.connect();
    private final Topic orders = broker.createTopic("acme.orders", 1);
    private final CompletableFuture<Boolean> sync = new CompletableFuture<>();

    StaleLoginTest() throws IOException {
        broker.synced = sync;
    }

    @AfterEach
    void close() {
        member.close();
        stranger.close();
        node.close();
    }

    @ParameterizedTest
    @EnumSource
    void aLoginThatTheSyncShowsToHaveEndedDeletesNoTopic(Ending ending) {
        assertNothingComesOf(request(ApiKeys.DELETE_TOPICS, orders.name(), 5), 5, ending);
    }

    @Test
    void aLoginThatTheSyncShowsToHaveEndedCreatesNoTopic() {
        assertNothingComesOf(request(ApiKeys.CREATE_TOPICS, "acme.late", 7), 7, Ending.REVOKED);
    }

    @Test
    void aLoginThatTheSyncShowsToHaveEndedMentionsNoTopicIntoBeing() {
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("acme.late")));
        assertNothingComesOf(request, 12, Ending.REVOKED);
    }

    @Test
    void aLoginThatTheSyncShowsToHaveEndedListsNoTopic() {
        assertNothingComesOf(new MetadataRequestData().setTopics(null), 12, Ending.REVOKED);
    }

    @Test
    void aTenantCreatesNothingWhileItsLoginCannotBeChecked() {
        sync.complete(false);

        ApiMessage reply = member.call(request(ApiKeys.CREATE_TOPICS, "acme.late", 7), ApiMessage.class);

        assertThat(SecureServer.errorsIn(reply)).containsExactly(Errors.NOT_CONTROLLER);
        assertThat(broker.cluster().catalog().topicsOf("acme")).containsExactly(orders);
    }

    @Test
    void noPasswordIsCalledWrongWithoutAController() {
        sync.complete(false);

        beginLogin("a newer password");

        assertThat(stranger.isClosedByServer()).isTrue();
    }

    @Test
    void aPasswordThatTheSyncBringsIsNotCalledWrong() {
        beginLogin("a newer password");
        awaitSync();
        end(Ending.NEW_PASSWORD);
        sync.complete(true);

        assertThat(stranger.receive(SaslAuthenticateResponseData.class).errorCode())
                .isZero();
    }

    /** kafkajs would take a hang-up for a wrong password, and stop. */
    @Test
    void aChallengeHasTheSaltOfAPasswordThatTheSyncBrings() {
        SecureServer.choose(stranger, Scram.SHA_256.mechanism());
        stranger.send(new SaslAuthenticateRequestData().setAuthBytes("n,,n=acme,r=nonce".getBytes(UTF_8)));
        awaitSync();
        end(Ending.NEW_PASSWORD);
        sync.complete(true);

        Login login = requireNonNull(broker.cluster().catalog().tenants().login("acme"));
        byte[] salt = Verifier.decode(login.verifier())
                .find(Scram.SHA_256)
                .orElseThrow()
                .salt();
        assertThat(new String(
                        stranger.receive(SaslAuthenticateResponseData.class).authBytes(), UTF_8))
                .contains(",s=" + Base64.getEncoder().encodeToString(salt));
    }

    @Test
    void aChallengeNeedsNoController() {
        sync.complete(false);
        SecureServer.choose(stranger, Scram.SHA_256.mechanism());
        stranger.send(new SaslAuthenticateRequestData().setAuthBytes("n,,n=acme,r=nonce".getBytes(UTF_8)));

        assertThat(stranger.receive(SaslAuthenticateResponseData.class).errorCode())
                .isZero();
    }

    @Test
    void aTenantThatMayHaveBeenResumedIsNotCalledSuspended() {
        end(Ending.SUSPENDED);
        sync.complete(false);

        beginLogin(SecureServer.PASSWORD);

        assertThat(stranger.isClosedByServer()).isTrue();
    }

    @Test
    void aRightPasswordNeedsNoController() {
        assertThat(SecureServer.logIn(stranger, "acme", SecureServer.PASSWORD)).isEqualTo(Errors.NONE);
    }

    private void assertNothingComesOf(ApiMessage request, int version, Ending ending) {
        member.send(request, version);
        awaitSync();
        end(ending);
        sync.complete(true);

        assertThat(member.isClosedByServer()).isTrue();
        assertThat(broker.ask(() -> broker.cluster().catalog().topicsOf("acme")).join())
                .containsExactly(orders);
    }

    private static ApiMessage request(ApiKeys key, String topic, int version) {
        return Trespasses.request(key, new Trespasses.Target(topic, Uuid.ZERO_UUID, ""), version);
    }

    private void beginLogin(String password) {
        SecureServer.choose(stranger, "PLAIN");
        stranger.send(new SaslAuthenticateRequestData().setAuthBytes(("\0acme\0" + password).getBytes(UTF_8)));
    }

    private void awaitSync() {
        TestServer.await("the request waits for the controller", () -> broker.syncsAsked.get() > 0);
    }

    private void end(Ending ending) {
        Tenant row = requireNonNull(broker.cluster().catalog().tenants().named("acme"));
        switch (ending) {
            case REVOKED -> broker.putTenant("acme", List.of(), Map.of());
            case NEW_PASSWORD ->
                broker.putTenant(
                        "acme",
                        List.of(new Login(
                                "acme", Verifier.of("a newer password").encode())),
                        Map.of());
            case SUSPENDED -> broker.change(new Change.PutTenant(row.withSuspension(true)));
        }
    }
}
