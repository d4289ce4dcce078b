package quire.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quire.model.WatchedFuture.completedFuture;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.model.metadata.Login;
import quire.model.metadata.NodeInfo;
import quire.security.Audit;
import quire.security.ClientLogin;
import quire.security.Logins;
import quire.security.Tls;
import quire.security.admission.UnauthenticatedConnection;

/**
 * Lets anybody ask about health, and load the console's files. On a secure node, all else takes a password or a console's session, except
 * that other nodes may ask for this one's reports. A tenant's is good only for what the console shows tenants.
 */
public final class HttpAuthenticator {
    /** Over two of a front door's checks. */
    private static final long DOOR_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(3500);

    private static final Set<String> OPEN_PATHS = Set.of("/health/live", "/health/serving", "/health/ready");
    private static final Set<String> FOR_NODES = Set.of(
            "/api/node",
            "/api/node/pieces",
            "/api/node/ledgers",
            "/api/node/bills",
            "/api/node/inventory",
            "/api/node/use",
            "/api/node/refusals");

    static final String LOG_IN = "POST /api/session";
    static final String LOG_OUT = "POST /api/session/end";

    public static final Set<String> FOR_TENANTS = Set.of(
            LOG_IN,
            LOG_OUT,
            "GET /api/session",
            "GET /api/search",
            "GET /api/list/topics",
            "GET /api/list/groups",
            "GET /api/list/queues",
            "GET /api/topic",
            "GET /api/topic/messages",
            "GET /api/group",
            "POST /api/group/seek",
            "GET /api/queue",
            "POST /api/queue/redrive",
            "POST /api/topic/create",
            "POST /api/queue/create",
            "POST /api/topic/send",
            "GET /api/connection",
            "GET /api/account",
            "GET /api/account/use",
            "GET /api/account/bills",
            "GET /api/account/refusals",
            "GET /api/metrics",
            "POST /api/access-key");

    /** Saving usage only hastens what a node does anyway, and a bill can't be read whole without it. */
    private static final Set<String> HARMLESS_POSTS = Set.of(LOG_IN, LOG_OUT, "POST /api/usage/save");

    private static final String BASIC = "Basic ";
    private static final String BEARER = "Bearer ";

    /**
     * @param login null unless somebody has logged in
     * @param session the token of the console's session that the request has or begins, or empty
     */
    public record Pass(
            String name, InetAddress from, @Nullable ClientLogin login, Caller caller, String session) {
        public void audit(String action, String outcome) {
            Audit.record(name, from.getHostAddress(), action, outcome);
        }
    }

    private final NodeView node;
    private final HostCheck hosts;
    private final Set<InetAddress> frontDoors;
    private final Consumer<Channel> onKnown;
    private final @Nullable Logins logins;
    private final ConsoleSessions sessions = new ConsoleSessions();
    private final TenantAdmission tenants = new TenantAdmission();
    private volatile long doorCheckNanos = System.nanoTime() - DOOR_SILENCE_NANOS;

    /** @param onKnown told, on the connection's loop, of each caller that has proved who it is or needn't */
    HttpAuthenticator(NodeView node, HostCheck hosts, Set<InetAddress> frontDoors, Consumer<Channel> onKnown) {
        this.node = node;
        this.hosts = hosts;
        this.frontDoors = frontDoors;
        this.onKnown = onKnown;
        Tls tls = node.tls();
        this.logins = tls == null
                ? null
                : new Logins(tls, node.broker().cluster().catalog().tenants());
    }

    /**
     * Throws or fails with an {@link ApiException} if the caller may not go on.
     *
     * @param work ends when the request has its answer
     */
    CompletableFuture<Pass> check(
            Channel channel, String method, String path, HttpHeaders headers, CompletableFuture<?> work) {
        InetAddress from = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        if (OPEN_PATHS.contains(path)) {
            // Or its checks would wait among strangers', and a flood of those could have it reset this node's clients.
            if (frontDoors.contains(from)) {
                doorCheckNanos = System.nanoTime();
                onKnown.accept(channel);
            }
            return completedFuture(new Pass("anonymous", from, null, Caller.NOBODY, ""));
        }
        hosts.require(headers.get(HttpHeaderNames.HOST, ""));
        if (ConsoleFiles.isFile(path)) {
            return completedFuture(new Pass("anonymous", from, null, Caller.NOBODY, ""));
        }
        // Another site couldn't read the answer, but it could have the node do the work.
        if (headers.get("Sec-Fetch-Site", "none").endsWith("-site")
                && !headers.get("Sec-Fetch-Dest", "").equals("document")) {
            throw new ApiException(ApiException.FORBIDDEN, "another site's page may not use this API");
        }
        Logins known = logins;
        if (known == null || (FOR_NODES.contains(path) && isNode(channel))) {
            onKnown.accept(channel);
            return completedFuture(new Pass(known == null ? "anonymous" : "a node", from, null, Caller.ANYONE, ""));
        }
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        String call = method + " " + path;
        CompletableFuture<Pass> identified;
        if (authorization.startsWith(BEARER)) {
            identified = completedFuture(bySession(known, authorization.substring(BEARER.length()), from, call));
        } else {
            ClientLogin given = parse(authorization);
            identified = UnauthenticatedConnection.on(channel)
                    .work(() -> byPassword(known, given, from, call))
                    .thenCompose(pass -> pass);
        }
        return identified.thenApplyAsync(
                pass -> {
                    authorise(pass, call);
                    if (pass.caller().tenant() instanceof String tenant) {
                        tenants.admit(tenant, channel, work);
                    }
                    onKnown.accept(channel);
                    return pass;
                },
                channel.eventLoop());
    }

    boolean isCheckedByAFrontDoor() {
        return System.nanoTime() - doorCheckNanos < DOOR_SILENCE_NANOS;
    }

    private boolean isNode(Channel channel) {
        return Stream.concat(
                        node.controllers().values().stream(),
                        node.broker().cluster().topology().nodes().values().stream()
                                .map(NodeInfo::address))
                .anyMatch(address -> Tls.peerIs(channel, address.host()));
    }

    private Pass bySession(Logins logins, String token, InetAddress from, String call) {
        if (sessions.find(token) instanceof ConsoleSessions.Session session
                && logins.isCurrent(session.stored())
                && logins.callerFor(session.stored(), from) instanceof Caller caller) {
            if (call.equals(LOG_OUT)) {
                sessions.close(token);
            }
            return new Pass(session.given().name(), from, session.given(), caller, token);
        }
        throw new ApiException(ApiException.UNAUTHORIZED, "the session has ended; log in again");
    }

    /** This node may not have heard of a tenant's new password yet, so it makes sure before it refuses one. */
    private CompletableFuture<Pass> byPassword(Logins logins, ClientLogin given, InetAddress from, String call) {
        Logins.Claim claim = logins.claim(given.name());
        Logins.Verdict verdict = logins.judge(claim, from, verifier -> verifier.acceptsPassword(given.password()));
        boolean needsController = (verdict == Logins.Verdict.WRONG || verdict == Logins.Verdict.SUSPENDED)
                && !Logins.isOperator(claim.name());
        CompletableFuture<Boolean> certain = needsController
                ? node.broker().sync().thenApply(isCurrent -> isCurrent && logins.stillHolds(verdict, claim))
                : completedFuture(true);
        return certain.thenApply(isCertain -> {
            if (!isCertain) {
                throw new ApiException(
                        ApiException.UNAVAILABLE, "this node isn't sure that it knows the latest logins; try again");
            }
            return passFor(verdict, logins, claim, given, from, call);
        });
    }

    private Pass passFor(
            Logins.Verdict verdict,
            Logins logins,
            Logins.Claim claim,
            ClientLogin given,
            InetAddress from,
            String call) {
        return switch (verdict) {
            case WRONG -> throw new ApiException(ApiException.UNAUTHORIZED, "wrong login or password");
            case SUSPENDED ->
                throw new ApiException(ApiException.UNAUTHORIZED, "an operator has suspended this tenant");
            case TOO_MANY_FAILURES ->
                throw new ApiException(ApiException.TOO_MANY_REQUESTS, "too many failed logins; try again soon");
            case UNSURE ->
                throw new ApiException(
                        ApiException.UNAVAILABLE,
                        "this node hasn't been able to read its operators' file lately; try again");
            case ACCEPTED -> {
                Login login = Objects.requireNonNull(claim.login());
                if (!(logins.callerFor(login, from) instanceof Caller caller)) {
                    throw new ApiException(ApiException.UNAUTHORIZED, "the login has just been revoked");
                }
                yield new Pass(
                        given.name(), from, given, caller, call.equals(LOG_IN) ? sessions.open(given, login) : "");
            }
        };
    }

    private static void authorise(Pass pass, String call) {
        if (!pass.caller().isUnrestricted()) {
            if (!FOR_TENANTS.contains(call)) {
                Audit.refusal(
                        pass.name(), pass.from().getHostAddress(), "use the HTTP API: " + call, "not an operator");
                throw new ApiException(ApiException.FORBIDDEN, "only an operator may do that");
            }
        } else if (!pass.caller().mayDoAnything() && !call.startsWith("GET ") && !HARMLESS_POSTS.contains(call)) {
            Audit.refusal(
                    pass.name(),
                    pass.from().getHostAddress(),
                    "change something through the HTTP API: " + call,
                    "read-only");
            throw new ApiException(ApiException.FORBIDDEN, pass.name() + " is read-only");
        }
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
