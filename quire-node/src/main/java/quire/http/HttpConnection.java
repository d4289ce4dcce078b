package quire.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.http.client.ApiClient;
import quire.input.InputException;
import quire.kafka.Caller;
import quire.model.WatchedFuture;
import quire.pacing.LateBytes;
import quire.pacing.SocketCancellation;
import quire.security.admission.UnauthenticatedConnection;

/** One connection, which carries one request. They are too few for keeping connections to be worth its rules. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private static final int SECONDS_TO_FINISH = 60;

    private final NodeView node;
    private final HttpRoutes routes;
    private final HttpAuthenticator authenticator;
    private final UnsentAnswers answers;

    /** Null unless a tenant has logged in. */
    private volatile @Nullable String tenant;

    HttpConnection(NodeView node, HttpRoutes routes, HttpAuthenticator authenticator, UnsentAnswers answers) {
        this.answers = answers;
        this.node = node;
        this.routes = routes;
        this.authenticator = authenticator;
    }

    /** The deadline runs from the start, so that reading a byte now and then doesn't put it off. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var deadline = context.executor().schedule(() -> context.close(), SECONDS_TO_FINISH, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> deadline.cancel(false));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        long now = System.nanoTime();
        var lateBytes =
                new LateBytes(UnauthenticatedConnection.on(context.channel()).acceptedNanos());
        lateBytes.arrived(now, false);
        int waitMillis = request.method().equals(HttpMethod.POST) ? lateBytes.millisInDoubt(now) : 0;
        if (waitMillis == 0) {
            serve(context, request);
            return;
        }
        // On the heap, so that nothing has to be released if the loop stops meanwhile.
        FullHttpRequest kept = request.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(request.content())));
        var _ = context.executor().schedule(() -> serve(context, kept), waitMillis, TimeUnit.MILLISECONDS);
    }

    private void serve(ChannelHandlerContext context, FullHttpRequest request) {
        boolean wantsBody = !request.method().equals(HttpMethod.HEAD);
        boolean isPost = request.method().equals(HttpMethod.POST);
        // The console has a form of its own, and a browser must not ask for a password as well.
        boolean isFromAScript = request.headers().contains("Sec-Fetch-Dest", "empty", false);
        var _ = WatchedFuture.completedFuture(request)
                .thenCompose(asked -> answer(asked, context))
                .exceptionally(HttpConnection::explain)
                // On the loop, which refuses it if the node is stopping.
                .thenAcceptAsync(
                        response -> send(
                                wantsBody ? held(response, isPost, context) : response,
                                wantsBody,
                                isFromAScript,
                                context),
                        context.executor())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        context.close();
                    }
                });
    }

    private Response held(Response response, boolean isPost, ChannelHandlerContext context) {
        return !(tenant instanceof String owner)
                        || answers.tryHold(owner, context.channel(), response.body().length, !isPost)
                ? response
                : Response.text(
                        ApiException.TOO_MANY_REQUESTS,
                        "this node's memory for answers is full of ones that haven't been read; try again");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private CompletableFuture<Response> answer(FullHttpRequest request, ChannelHandlerContext context) {
        if (request.decoderResult().isFailure()) {
            throw new ApiException(
                    ApiException.BAD_REQUEST, "that is not an HTTP request; Kafka's port is three lower");
        }
        String method = request.method().name().equals("HEAD")
                ? "GET"
                : request.method().name();
        // A browser won't send this type to another site without asking first, so no web page can give us orders.
        if (method.equals("POST")
                && !request.headers().get(HttpHeaderNames.CONTENT_TYPE, "").startsWith(Json.TYPE)) {
            throw new ApiException(ApiException.BAD_REQUEST, "a POST needs the header Content-Type: " + Json.TYPE);
        }
        // Once decoded, "with-topics=" from a script's unset variable would be the bare flag.
        if (method.equals("POST") && (request.uri() + "&").contains("=&")) {
            throw new ApiException(ApiException.BAD_REQUEST, "a parameter has an empty value");
        }
        try {
            var uri = new QueryStringDecoder(request.uri());
            String path = uri.path();
            Map<String, List<String>> parameters = uri.parameters();
            byte[] body = ByteBufUtil.getBytes(request.content());
            boolean isForUs = isForUs(request.headers());
            var work = new WatchedFuture<Boolean>();
            return authenticator
                    .check(context.channel(), method, path, request.headers(), work)
                    .thenCompose(pass -> {
                        tenant = pass.caller().tenant();
                        if (!isForUs) {
                            throw new ApiException(ApiException.MISDIRECTED, "that is meant for another node");
                        }
                        return routes.answer(new Request(
                                        method,
                                        path,
                                        parameters,
                                        body,
                                        pass,
                                        new SocketCancellation(context.channel())))
                                .thenApply(response -> unlessEnded(pass.caller(), response));
                    })
                    .whenComplete((_, _) -> work.complete(true));
        } catch (IllegalArgumentException e) {
            throw new ApiException(ApiException.BAD_REQUEST, "the URL is malformed");
        }
    }

    /** Its work may have caught up with a revocation that this node hadn't heard of. */
    private static Response unlessEnded(Caller caller, Response response) {
        if (!caller.isCurrent()) {
            return Response.text(ApiException.UNAUTHORIZED, "the tenant has been deleted");
        }
        return caller.tenant() != null && caller.isRevoked()
                ? Response.text(ApiException.UNAUTHORIZED, "the login has been revoked, or its tenant suspended")
                : response;
    }

    private static Response explain(Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (cause instanceof CancellationException) {
            return Response.text(ApiException.UNAVAILABLE, "the connection closed before its password was checked");
        }
        if (cause instanceof ApiException refusal) {
            return Response.text(refusal.status(), refusal.reason());
        }
        if (cause instanceof InputException misuse) {
            return Response.text(ApiException.BAD_REQUEST, String.valueOf(misuse.getMessage()));
        }
        LOG.error("An HTTP request failed", cause);
        return Response.text(HttpResponseStatus.INTERNAL_SERVER_ERROR.code(), "internal error: " + cause);
    }

    private static void send(
            Response response, boolean withBody, boolean isFromAScript, ChannelHandlerContext context) {
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                withBody ? Unpooled.wrappedBuffer(response.body()) : Unpooled.EMPTY_BUFFER);
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.type())
                .set(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
                .set(HttpHeaderNames.CONNECTION, "close")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'; form-action 'none';"
                                + " require-trusted-types-for 'script'; trusted-types 'none'")
                .set(HttpHeaderNames.X_FRAME_OPTIONS, "DENY")
                .set("x-content-type-options", "nosniff");
        if (response.status() == ApiException.UNAUTHORIZED && !isFromAScript) {
            message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Quire operators\"");
        }
        context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
    }

    private boolean isForUs(HttpHeaders headers) {
        String id = headers.get(ApiClient.MEANT_FOR);
        String cluster = headers.get(ApiClient.OF_CLUSTER);
        return (id == null || id.equals(Integer.toString(node.broker().nodeId())))
                && (cluster == null || answersFor(cluster, headers.contains(ApiClient.HAS_CONTROLLER)));
    }

    private boolean answersFor(String cluster, boolean hasController) {
        try {
            long clusterId = Long.parseLong(cluster);
            return clusterId == 0 ? node.clusterId() == 0 : node.answersFor(clusterId, hasController);
        } catch (NumberFormatException _) {
            return false;
        }
    }
}
