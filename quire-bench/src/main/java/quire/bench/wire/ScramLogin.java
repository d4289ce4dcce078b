package quire.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** The client's side of a login. */
final class ScramLogin {
    static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final Pattern CHALLENGE = Pattern.compile("r=([^,]+),s=([^,]+),i=(\\d+).*");

    private final ClientIdentity identity;
    private final BrokerConnection connection;
    private final EventLoop loop;
    private final String opening;

    ScramLogin(ClientIdentity identity, BrokerConnection connection, EventLoop loop) {
        this.loop = loop;
        this.identity = identity;
        this.connection = connection;
        opening = "n=" + identity.login() + ",r=" + UUID.randomUUID();
    }

    /** {@code done} isn't run if the connection fails. */
    void start(Runnable done) {
        connection.sendOpening(
                new SaslHandshakeRequestData().setMechanism(MECHANISM.mechanismName()),
                new SaslHandshakeResponseData(),
                _ -> say("n,," + opening, challenge -> answer(challenge, proof -> say(proof, _ -> done.run()))));
    }

    private void say(String message, Consumer<String> next) {
        connection.sendOpening(
                new SaslAuthenticateRequestData().setAuthBytes(message.getBytes(UTF_8)),
                new SaslAuthenticateResponseData(),
                reply -> {
                    if (reply.errorCode() != 0) {
                        throw new BenchException("could not log in as " + identity + ": " + reply.errorMessage());
                    }
                    next.accept(new String(reply.authBytes(), UTF_8));
                });
    }

    private void answer(String challenge, Consumer<String> next) {
        Matcher parts = CHALLENGE.matcher(challenge);
        if (!parts.matches()) {
            throw new BenchException("the broker's SCRAM challenge is malformed");
        }
        var recipe = new SaltedPasswords.Recipe(identity.password(), parts.group(2), Integer.parseInt(parts.group(3)));
        identity.salted().derive(recipe, loop, salted -> next.accept(prove(challenge, parts.group(1), salted)));
    }

    private String prove(String challenge, String nonce, byte[] saltedPassword) {
        try {
            var scram = new ScramFormatter(MECHANISM);
            byte[] key = scram.clientKey(saltedPassword);
            String closing = "c=biws,r=" + nonce;
            byte[] signature = scram.hmac(
                    scram.storedKey(key),
                    String.join(",", opening, challenge, closing).getBytes(UTF_8));
            return closing + ",p=" + Base64.getEncoder().encodeToString(scram.xor(key, signature));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA-256", e);
        }
    }
}
