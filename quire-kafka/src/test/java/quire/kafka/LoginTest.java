package quire.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.kafka.SecureServer.PASSWORD;
import static quire.kafka.SecureServer.logIn;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.Change;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.security.Verifier;

class LoginTest {
    private final SecureServer node = new SecureServer();

    LoginTest() throws IOException {}

    @AfterEach
    void stop() {
        node.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"})
    void theJavaClientLogsInWithTheRightPasswordOnly(String mechanism) throws Exception {
        node.broker.createTopic("acme.orders", 1);
        Map<String, Object> settings = node.clientSettings("acme");
        settings.put("sasl.mechanism", mechanism);
        try (Admin admin = Admin.create(settings)) {
            assertThat(admin.listTopics().names().get()).containsExactly("acme.orders");
        }
        settings.computeIfPresent(
                "sasl.jaas.config", (_, line) -> line.toString().replace("horse", "house"));
        try (Admin admin = Admin.create(settings)) {
            assertThatThrownBy(admin.listTopics().names()::get).hasCauseInstanceOf(SaslAuthenticationException.class);
        }
    }

    @Test
    void anUnknownLoginShowsASteadySaltOfItsOwnJustAsARealOneDoes() {
        assertThat(challenge("ghost")).isEqualTo(challenge("ghost")).isNotEqualTo(challenge("spectre"));
    }

    @Test
    void madeUpSaltsLookLikeOursOrNowAndThenLikeThoseOfKafkasClient() {
        int ours = challenge("acme").length();
        List<String> challenges =
                IntStream.range(0, 200).mapToObj(i -> challenge("ghost" + i)).toList();

        assertThat(challenges)
                .filteredOn(each -> each.length() != ours)
                .hasSizeBetween(1, 60)
                .map(each -> new String(Base64.getDecoder().decode(each.substring(2, each.indexOf(','))), UTF_8))
                .allMatch(salt -> salt.matches("[0-9a-z]{20,26}"));
    }

    private String challenge(String login) {
        try (RawClient client = node.connect()) {
            SecureServer.choose(client, "SCRAM-SHA-256");
            return new String(
                            SecureServer.say(client, "n,,n=" + login + ",r=abc").authBytes(), UTF_8)
                    .split(",", 2)[1];
        }
    }

    @Test
    void beforeALoginAnyOtherRequestAndAnyLargeFrameCloseTheConnection() {
        try (RawClient asking = node.connect();
                RawClient large = node.connect()) {
            asking.ping();
            asking.send(new MetadataRequestData());
            large.write(ByteBuffer.allocate(8)
                    .putInt(2000)
                    .putShort(ApiKeys.SASL_AUTHENTICATE.id)
                    .array());

            assertThat(asking.isClosedByServer()).isTrue();
            assertThat(large.isClosedByServer()).isTrue();
            assertThat(node.server.stats().droppedConnections()).isEqualTo(2);
        }
    }

    @Test
    void aRequestSentBehindAWrongPasswordIsNeverServed() {
        try (RawClient client = node.connect()) {
            SecureServer.choose(client, "PLAIN");
            client.send(new SaslAuthenticateRequestData().setAuthBytes("\0acme\0wrong".getBytes(UTF_8)));
            client.send(new SaslAuthenticateRequestData().setAuthBytes(("\0acme\0" + PASSWORD).getBytes(UTF_8)));

            assertThat(SecureServer.errorsIn(client.receive(ApiMessage.class)))
                    .containsExactly(Errors.SASL_AUTHENTICATION_FAILED);
            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    @Test
    void afterTheFirstVersionOfTheHandshakeTheLoginIsSentBare() throws Exception {
        String mechanism = "SCRAM-SHA-512";
        SaslClient scram = new ScramSaslClient(ScramMechanism.forMechanismName(mechanism), callbacks -> {
            for (Callback callback : callbacks) {
                switch (callback) {
                    case NameCallback name -> name.setName("acme");
                    case PasswordCallback password -> password.setPassword(PASSWORD.toCharArray());
                    default -> {}
                }
            }
        });
        try (RawClient client = node.connect()) {
            client.send(new SaslHandshakeRequestData().setMechanism(mechanism), 0);
            assertThat(client.receive(SaslHandshakeResponseData.class).errorCode())
                    .isZero();
            byte[] token = scram.evaluateChallenge(new byte[0]);
            while (!scram.isComplete()) {
                client.write(bare(token));
                token = scram.evaluateChallenge(client.receiveFrame().array());
            }
            assertThat(client.call(new MetadataRequestData(), MetadataResponseData.class)
                            .brokers())
                    .hasSize(1);
        }
    }

    @Test
    void aWrongPasswordSentBareClosesTheConnection() {
        try (RawClient client = node.connect()) {
            client.send(new SaslHandshakeRequestData().setMechanism("PLAIN"), 0);
            assertThat(client.receive(SaslHandshakeResponseData.class).errorCode())
                    .isZero();
            client.write(bare("\0acme\0wrong".getBytes(UTF_8)));
            client.send(new MetadataRequestData());
            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    private static byte[] bare(byte[] token) {
        return ByteBuffer.allocate(4 + token.length)
                .putInt(token.length)
                .put(token)
                .array();
    }

    @Test
    void aConnectionThatNeverLogsInIsClosed() {
        try (RawClient client = node.connect()) {
            client.ping();
            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    @Test
    void aNewPasswordOrARevocationClosesOnlyThatLoginsConnections() {
        Tenant acme =
                Objects.requireNonNull(node.broker.cluster().catalog().tenants().named("acme"));
        Tenant both = acme.with(new Login("acme.next", Verifier.of(PASSWORD).encode()));
        node.broker.change(new Change.PutTenant(both));
        try (RawClient old = node.connectAs("acme");
                RawClient next = node.connectAs("acme.next");
                RawClient late = node.connect()) {
            node.broker.change(new Change.PutTenant(both.without("acme")));
            assertThat(old.isClosedByServer()).isTrue();
            assertThat(logIn(late, "acme", PASSWORD)).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
            next.ping();

            node.broker.change(new Change.PutTenant(
                    both.with(new Login("acme.next", Verifier.of("another").encode()))));
            assertThat(next.isClosedByServer()).isTrue();
        }
    }
}
