package quire.kafka.auth;

import io.netty.channel.socket.SocketChannel;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.ApiRoute;
import quire.kafka.net.ApiRoutes;
import quire.kafka.net.ClientSession;
import quire.kafka.net.Endpoint;
import quire.kafka.net.InFlightRequest;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.spec.Cost;
import quire.model.metadata.Tenants;
import quire.security.Logins;
import quire.security.Tls;
import quire.security.admission.UnauthenticatedConnection;

/** Receives a secure port's connections after their handshakes, and says what they may ask before they have logged in. */
public final class SaslGate implements ClientSession.Reception {
    private static final int MAX_FRAME_BYTES = 1024;

    final PartitionLocator locator;
    final Logins logins;
    final Tenants tenants;
    final ApiRoutes forMembers;
    final ApiRoutes forStrangers;
    private final Accounts accounts;

    public SaslGate(Tls tls, PartitionLocator locator, Accounts accounts, List<ApiRoute> routes) {
        this.locator = locator;
        this.tenants = locator.catalog().tenants();
        this.logins = new Logins(tls, tenants);
        this.accounts = accounts;
        ApiRoute handshake = login(
                ApiKeys.SASL_HANDSHAKE, (request, body) -> guestOf(request).choose(request, body));
        ApiRoute authenticate = login(
                ApiKeys.SASL_AUTHENTICATE, (request, body) -> guestOf(request).prove(request, body));
        forMembers = new ApiRoutes(Stream.concat(routes.stream(), Stream.of(handshake, authenticate))
                .toList());
        forStrangers =
                forMembers.only(Set.of(ApiKeys.API_VERSIONS, handshake.key(), authenticate.key()), MAX_FRAME_BYTES);
    }

    @Override
    public ClientSession receive(SocketChannel channel) {
        UnauthenticatedConnection stranger = UnauthenticatedConnection.on(channel);
        return new SaslSession(this, stranger, stranger.call().from().getAddress(), new ConnectionAllowance(accounts));
    }

    private static ApiRoute login(ApiKeys key, Endpoint endpoint) {
        return ApiRoute.forGreeting(
                key, key.latestVersion(false), Cost.of(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST), endpoint);
    }

    private static SaslSession guestOf(InFlightRequest request) {
        return (SaslSession) request.session();
    }
}
