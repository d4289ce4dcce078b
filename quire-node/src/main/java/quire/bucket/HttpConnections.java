package quire.bucket;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import quire.pacing.Transport;
import quire.security.TlsLibrary;
import software.amazon.awssdk.http.SystemPropertyTlsKeyManagersProvider;

/**
 * Connections to one endpoint, each of which carries one call at a time. There are as many as there are calls, so callers bound them.
 * A server's certificate must be for its name, and be trusted by the JDK's trust store.
 */
final class HttpConnections implements AutoCloseable {
    /** S3 closes a connection that has been idle for about 20 s, which a request might cross on its way. */
    private static final int IDLE_SECONDS = 10;

    private static final int MAX_READ_BYTES = 256 << 10;

    /** A loop encrypts about 1 GB/s, and a core of the node has use for about a tenth of that. */
    private static final int CORES_PER_LOOP = 8;

    /** Compared by identity, so that the timer of an earlier rest doesn't end a later one. */
    private static final class Idle {
        final Channel channel;

        Idle(Channel channel) {
            this.channel = channel;
        }
    }

    private final HttpRoute route;
    private final TlsLibrary library;
    private final Duration connectTimeout;
    private final EventLoopGroup loops;
    private final Deque<Idle> idle = new ConcurrentLinkedDeque<>();
    private final Map<SslProvider, SslContext> contexts = new EnumMap<>(SslProvider.class);

    HttpConnections(HttpRoute route, TlsLibrary library, Duration connectTimeout) {
        this.route = route;
        this.library = library;
        this.connectTimeout = connectTimeout;
        this.loops = new MultiThreadIoEventLoopGroup(
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_LOOP),
                new DefaultThreadFactory("bucket", /* daemon= */ true),
                Transport.BEST.io());
    }

    /** Blocks. Even if it fails, nothing touches the call's buffers afterwards. */
    HttpCall.Answer call(HttpCall call) throws IOException {
        route.address(call.head());
        Channel channel = takeIdle() instanceof Channel open ? open : connect();
        HttpCall.Answer answer = call.runOn(channel);
        if (channel.isActive()) {
            var rest = new Idle(channel);
            idle.addFirst(rest);
            var _ = channel.eventLoop().schedule(() -> closeIfStill(rest), IDLE_SECONDS, TimeUnit.SECONDS);
        }
        return answer;
    }

    private @Nullable Channel takeIdle() {
        while (idle.pollFirst() instanceof Idle rest) {
            if (rest.channel.isActive()) {
                return rest.channel;
            }
        }
        return null;
    }

    private void closeIfStill(Idle rest) {
        if (idle.removeLastOccurrence(rest)) {
            var _ = rest.channel.close();
        }
    }

    private Channel connect() throws IOException {
        if (!route.isEncrypted()) {
            return connect(null);
        }
        if (library == TlsLibrary.BORINGSSL && OpenSsl.isAvailable()) {
            try {
                return connect(context(SslProvider.OPENSSL));
            } catch (SSLException e) {
                // The JDK makes the same checks, but takes more kinds of key, such as P-521 and Ed25519.
                if (e instanceof SslHandshakeTimeoutException) {
                    throw e;
                }
            }
        }
        return connect(context(SslProvider.JDK));
    }

    /** Made when it is first needed, since reading the trust store would delay the node's start. */
    private synchronized SslContext context(SslProvider provider) throws SSLException {
        SslContext context = contexts.get(provider);
        if (context == null) {
            var builder = SslContextBuilder.forClient().sslProvider(provider).endpointIdentificationAlgorithm("HTTPS");
            if (SystemPropertyTlsKeyManagersProvider.create().keyManagers() instanceof KeyManager[] own) {
                builder.keyManager(own[0]);
            }
            context = builder.build();
            contexts.put(provider, context);
        }
        return context;
    }

    private Channel connect(@Nullable SslContext context) throws IOException {
        InetSocketAddress remote = route.remote();
        ProxyHandler tunnel = route.tunnel();
        SslHandler tls =
                context == null ? null : context.newHandler(ByteBufAllocator.DEFAULT, route.host(), route.port());
        ChannelFuture connected = new Bootstrap()
                .group(loops)
                .channel(Transport.BEST.dialling())
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) connectTimeout.toMillis())
                .option(ChannelOption.TCP_NODELAY, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(2048, 16 << 10, MAX_READ_BYTES))
                .handler(handlers(tunnel, tls))
                .connect(remote);
        try {
            await(connected);
            if (tunnel != null) {
                await(tunnel.connectFuture());
            }
            if (tls != null) {
                await(tls.handshakeFuture());
            }
            return connected.channel();
        } catch (IOException e) {
            var _ = connected.channel().close();
            throw e;
        }
    }

    private ChannelInitializer<Channel> handlers(@Nullable ProxyHandler tunnel, @Nullable SslHandler tls) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (tunnel != null) {
                    tunnel.setConnectTimeoutMillis(connectTimeout.toMillis());
                    channel.pipeline().addLast(tunnel);
                }
                if (tls != null) {
                    tls.setHandshakeTimeoutMillis(connectTimeout.toMillis());
                    channel.pipeline().addLast(tls);
                }
                var decoding =
                        new HttpDecoderConfig().setMaxChunkSize(MAX_READ_BYTES).setMaxHeaderSize(64 << 10);
                channel.pipeline()
                        .addLast(new HttpClientCodec(decoding, false, /* failOnMissingResponse= */ false))
                        .addLast(HttpCall.LAST_HANDLER, new BetweenCalls());
            }
        };
    }

    private static void await(Future<?> step) throws IOException {
        if (step.awaitUninterruptibly().cause() instanceof Throwable failure) {
            throw failure instanceof IOException io ? io : new IOException(failure);
        }
    }

    /** Whatever comes while no call is under way ends the connection, so that it can't pass for the next call's answer. */
    private static final class BetweenCalls extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object unasked) {
            ReferenceCountUtil.release(unasked);
            HttpCall.cut(context.channel());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            HttpCall.cut(context.channel());
        }
    }

    @Override
    public void close() {
        var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
}
