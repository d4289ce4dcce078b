package quire.bench.wire;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Whom a connection logs in as, over TLS and with SCRAM-SHA-256.
 *
 * @param turns shared by all of a run's identities
 * @param salted likewise
 */
public record ClientIdentity(
        SslContext tls, String login, String password, LoginTurns turns, SaltedPasswords salted, NameStyle names) {
    public ClientIdentity as(String otherLogin, String otherPassword) {
        return new ClientIdentity(tls, otherLogin, otherPassword, turns, salted, NameStyle.unknown());
    }

    /** @param identity null for a cluster without security */
    public static NameStyle namesOf(@Nullable ClientIdentity identity) {
        return identity == null ? NameStyle.asCreated() : identity.names;
    }

    SslHandler secure(Channel channel, InetSocketAddress broker) {
        return tls.newHandler(channel.alloc(), broker.getHostString(), broker.getPort());
    }

    @Override
    public String toString() {
        return login;
    }
}
