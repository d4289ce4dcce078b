package quire.kafka.auth;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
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

/** Admits connections to a secure port, and bounds what they can take before they have logged in. */
public final class Lobby implements Visitor.Reception {
    private static final int MAX_FRAME_BYTES = 1024;
    private static final int MAX_WAITING = 2048;

    /** Once half the places are taken, no address gets more than this, so that one can't keep the others out. */
    private static final int FAIR_SHARE = 16;

    final Tls tls;
    final Logins logins;
    final Tenants tenants;
    final Routes forMembers;
    final Routes forStrangers;
    private final Accounts accounts;
    private final Map<String, Integer> waitingByOrigin = new HashMap<>();
    private int waiting;

    public Lobby(Tls tls, Tenants tenants, Accounts accounts, List<Route> routes) {
        this.tls = tls;
        this.logins = new Logins(tls, tenants);
        this.tenants = tenants;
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
    public @Nullable Visitor receive(Channel channel) {
        if (!(channel.remoteAddress() instanceof InetSocketAddress from) || !enter(from.getAddress())) {
            return null;
        }
        channel.pipeline().addLast(tls.acceptClient());
        return new Guest(this, from.getAddress(), new ConnectionAllowance(accounts));
    }

    private synchronized boolean enter(InetAddress from) {
        String origin = Logins.originOf(from);
        if (waiting >= MAX_WAITING
                || (waiting >= MAX_WAITING / 2 && waitingByOrigin.getOrDefault(origin, 0) >= FAIR_SHARE)) {
            return false;
        }
        waiting++;
        waitingByOrigin.merge(origin, 1, Integer::sum);
        return true;
    }

    /** By logging in, or by going away. */
    synchronized void exit(InetAddress from) {
        waiting--;
        waitingByOrigin.computeIfPresent(Logins.originOf(from), (_, count) -> count == 1 ? null : count - 1);
    }

    /** Null if the login has gone since its password was checked. */
    @Nullable
    Caller callerFor(Login login) {
        if (login.tenant().equals(Tenant.OPERATOR)) {
            return Caller.operator(login.name());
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
