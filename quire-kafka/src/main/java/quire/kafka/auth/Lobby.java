package quire.kafka.auth;

import io.netty.channel.socket.SocketChannel;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.kafka.cluster.Directory;
import quire.kafka.net.Endpoint;
import quire.kafka.net.Exchange;
import quire.kafka.net.Route;
import quire.kafka.net.Routes;
import quire.kafka.net.Visitor;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.model.Login;
import quire.model.Tenant;
import quire.model.Tenants;
import quire.security.Logins;
import quire.security.Tls;
import quire.security.admission.Stranger;

/** Receives a secure port's connections after their handshakes, and says what they may ask before they have logged in. */
public final class Lobby implements Visitor.Reception {
    private static final int MAX_FRAME_BYTES = 1024;

    final Directory directory;
    final Logins logins;
    final Tenants tenants;
    final Routes forMembers;
    final Routes forStrangers;
    private final Accounts accounts;

    public Lobby(Tls tls, Directory directory, Accounts accounts, List<Route> routes) {
        this.directory = directory;
        this.tenants = directory.catalog().tenants();
        this.logins = new Logins(tls, tenants);
        this.accounts = accounts;
        Route handshake = login(
                ApiKeys.SASL_HANDSHAKE, (exchange, body) -> guestOf(exchange).choose(exchange, body));
        Route authenticate = login(
                ApiKeys.SASL_AUTHENTICATE, (exchange, body) -> guestOf(exchange).prove(exchange, body));
        forMembers = new Routes(Stream.concat(routes.stream(), Stream.of(handshake, authenticate))
                .toList());
        forStrangers =
                forMembers.only(Set.of(ApiKeys.API_VERSIONS, handshake.key(), authenticate.key()), MAX_FRAME_BYTES);
    }

    @Override
    public Visitor receive(SocketChannel channel) {
        Stranger stranger = Stranger.on(channel);
        return new Guest(this, stranger, stranger.call().from().getAddress(), new ConnectionAllowance(accounts));
    }

    /** Null if the login has gone since its password was checked. */
    @Nullable
    Caller callerFor(Login login) {
        if (login.tenant().equals(Tenant.OPERATOR)) {
            return Caller.operator(login.name(), () -> logins.isCurrent(login));
        }
        Tenant tenant = tenants.named(login.tenant());
        return tenant != null && tenant.logins().contains(login) ? Caller.tenant(login.name(), tenant, tenants) : null;
    }

    private static Route login(ApiKeys key, Endpoint endpoint) {
        return new Route(key, (short) 0, key.latestVersion(false), MAX_FRAME_BYTES, 1, (_, _) -> endpoint);
    }

    private static Guest guestOf(Exchange exchange) {
        return (Guest) exchange.visitor();
    }
}
