package quire.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, which carries one request. They are too few for keeping connections to be worth its rules. */
final class Exchange extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

    private final Routes routes;
    private boolean asked;

    Exchange(Routes routes) {
        this.routes = routes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (asked) {
            return;
        }
        asked = true;
        CompletableFuture<Response> answer;
        try {
            answer = routes.answer(parse(request));
        } catch (RuntimeException e) {
            answer = CompletableFuture.failedFuture(e);
        }
        answer.exceptionally(Exchange::explain).thenAccept(response -> send(response, context));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private static Request parse(FullHttpRequest request) {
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
        try {
            var uri = new QueryStringDecoder(request.uri());
            return new Request(method, uri.path(), uri.parameters());
        } catch (IllegalArgumentException e) {
            throw new ApiException(ApiException.BAD_REQUEST, "the URL is malformed");
        }
    }

    private static Response explain(Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (cause instanceof ApiException refusal) {
            return Response.text(refusal.status(), refusal.reason());
        }
        LOG.error("An HTTP request failed", cause);
        return Response.text(HttpResponseStatus.INTERNAL_SERVER_ERROR.code(), "internal error: " + cause);
    }

    private static void send(Response response, ChannelHandlerContext context) {
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body()));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.type())
                .set(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
                .set(HttpHeaderNames.CONNECTION, "close")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; img-src 'self' data:")
                .set("x-content-type-options", "nosniff");
        context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
    }
}
