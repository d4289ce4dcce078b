package quire.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import quire.model.Login;
import quire.model.Tenant;
import quire.model.Tenants;
import quire.security.Audit;
import quire.security.ClientLogin;
import quire.security.Logins;
import quire.security.Tls;

/** Lets anybody ask about health. On a secure node, all else takes an operator's password or a node's certificate. */
final class Doorkeeper {
    private static final Set<String> OPEN_PATHS = Set.of("/health/live", "/health/ready");
    private static final String BASIC = "Basic ";

    /** @param login null unless a password was given */
    record Pass(String name, InetAddress from, @Nullable ClientLogin login) {
        void audit(String action, String outcome) {
            Audit.record(name, from.getHostAddress(), action, outcome);
        }
    }

    private final @Nullable Tls tls;
    private final @Nullable Logins logins;

    Doorkeeper(@Nullable Tls tls, Tenants tenants) {
        this.tls = tls;
        this.logins = tls == null ? null : new Logins(tls, tenants);
    }

    /** Fails with an {@link ApiException} if the caller may not go on. */
    CompletableFuture<Pass> check(Channel channel, String path, String authorization) {
        InetAddress from = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        if (tls == null || logins == null || OPEN_PATHS.contains(path)) {
            return completedFuture(new Pass("anonymous", from, null));
        }
        try {
            var node = channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerPrincipal();
            return completedFuture(new Pass("node " + node.getName(), from, null));
        } catch (SSLPeerUnverifiedException _) {
            Logins known = logins;
            return CompletableFuture.supplyAsync(() -> operator(known, parse(authorization), from), tls.operatorWork());
        }
    }

    private static Pass operator(Logins logins, ClientLogin given, InetAddress from) {
        return switch (logins.judge(
                logins.claim(given.name()), from, verifier -> verifier.acceptsPassword(given.password()))) {
            case WRONG, SUSPENDED -> throw new ApiException(ApiException.UNAUTHORIZED, "wrong login or password");
            case TOO_MANY_FAILURES ->
                throw new ApiException(ApiException.TOO_MANY_REQUESTS, "too many failed logins; try again soon");
            case ACCEPTED -> {
                if (!Login.tenantOf(given.name()).equals(Tenant.OPERATOR)) {
                    Audit.refusal(given.name(), from.getHostAddress(), "use the HTTP API", "not an operator");
                    throw new ApiException(ApiException.FORBIDDEN, "only an operator may do that");
                }
                yield new Pass(given.name(), from, given);
            }
        };
    }

    private static ClientLogin parse(String authorization) {
        try {
            if (authorization.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
                String[] pair = new String(Base64.getDecoder().decode(authorization.substring(BASIC.length())), UTF_8)
                        .split(":", 2);
                return new ClientLogin(pair[0], pair.length > 1 ? pair[1] : "", null);
            }
        } catch (IllegalArgumentException _) {
            // As good as none.
        }
        throw new ApiException(ApiException.UNAUTHORIZED, "this needs an operator's login");
    }
}
