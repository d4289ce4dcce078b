package quire.quorum.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.WatchedFuture;
import quire.quorum.QuorumConfig;
import quire.security.Audit;
import quire.security.Tls;
import quire.security.admission.GuardedPort;
import quire.security.admission.PortKind;
import quire.security.admission.UnauthenticatedConnection;

/** Answers the other voters, with a thread for each request under way, since answers block. It outlives restarts of Ratis. */
public final class QuorumPort implements AutoCloseable {
    public interface Handler {
        QuorumFrame answer(QuorumFrame request);

        /** The voter may have died. */
        void hungUp(int voter);
    }

    private static final Logger LOG = LoggerFactory.getLogger(QuorumPort.class);
    private static final int IDLE_TIMEOUT_SECONDS = 10;
    private static final int CLOSE_MILLIS = 500;
    private static final int NOBODY = -1;

    private final QuorumConfig config;
    private final IntFunction<List<String>> hostsOf;
    private final EventLoopGroup loop = GuardedPort.newLoop("quorum-port");
    private final ExecutorService answering = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("quorum-answer").factory());
    private final CompletableFuture<Handler> handler = new WatchedFuture<>();
    private final GuardedPort port;

    /** Only once, since such a caller tries again many times a second. For the loop only. */
    private boolean hasWarnedOfVersion;

    /** @param hostsOf those at which a node with that id is known */
    public QuorumPort(QuorumConfig config, IntFunction<List<String>> hostsOf) throws IOException {
        this.hostsOf = hostsOf;
        this.config = config;
        var address = new InetSocketAddress(config.bindHost(), config.self().port());
        try {
            port = new GuardedPort(
                    PortKind.QUORUM,
                    address,
                    config.tls(),
                    loop,
                    channel -> channel.pipeline().addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS), new Calls()));
        } catch (IOException e) {
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            throw new IOException(
                    "Cannot listen on " + config.bindHost() + ":" + address.getPort() + " for the controller quorum: "
                            + e.getMessage(),
                    e);
        }
    }

    /** Requests that came earlier have waited for this. */
    public void serve(Handler requests) {
        handler.complete(requests);
    }

    @Override
    public void close() {
        port.close();
        loop.shutdownGracefully(0, CLOSE_MILLIS, TimeUnit.MILLISECONDS).awaitUninterruptibly(CLOSE_MILLIS);
        answering.shutdown();
    }

    /** One connection, which carries one exchange at a time. */
    private final class Calls extends ByteToMessageDecoder {
        private int caller = NOBODY;
        private boolean answerDue;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) throws IOException {
            if (!context.channel().isActive()) {
                in.skipBytes(in.readableBytes());
            } else if (answerDue) {
                throw new ProtocolException("A request came before the last one was answered");
            } else if (in.readableBytes() >= QuorumFrame.HEADER_BYTES) {
                ByteBuffer header =
                        in.nioBuffer(in.readerIndex(), QuorumFrame.HEADER_BYTES).slice();
                int size = QuorumFrame.sizeOf(header);
                identify(context.channel(), QuorumFrame.senderOf(header));
                if (in.readableBytes() >= size) {
                    answer(context, QuorumFrame.read(new DataInputStream(new ByteBufInputStream(in.readSlice(size)))));
                }
            }
        }

        private void identify(Channel channel, int sender) throws ProtocolException {
            if (caller != NOBODY && sender == caller) {
                return;
            }
            if (config.tls() != null
                    && (sender == config.nodeId()
                            || hostsOf.apply(sender).stream().noneMatch(host -> Tls.peerIs(channel, host)))) {
                Audit.refusal(
                        "a would-be node",
                        String.valueOf(channel.remoteAddress()),
                        "speak as controller " + sender,
                        "it has no valid certificate for that controller's host");
                throw new ProtocolException("It is not controller " + sender);
            }
            caller = sender;
            UnauthenticatedConnection.on(channel).recognise();
        }

        private void answer(ChannelHandlerContext context, QuorumFrame request) {
            answerDue = true;
            handler.thenApplyAsync(requests -> encode(requests.answer(request)), answering)
                    .whenCompleteAsync(
                            (reply, failure) -> {
                                answerDue = false;
                                if (failure == null) {
                                    context.writeAndFlush(reply);
                                } else {
                                    exceptionCaught(context, failure);
                                }
                            },
                            context.executor());
        }

        private static ByteBuf encode(QuorumFrame reply) {
            var bytes = new ByteArrayOutputStream();
            try {
                reply.write(new DataOutputStream(bytes));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return Unpooled.wrappedBuffer(bytes.toByteArray());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause.getCause() instanceof QuorumFrame.OtherVersionException other && !hasWarnedOfVersion) {
                hasWarnedOfVersion = true;
                LOG.warn("Refusing the controller at {}: {}", context.channel().remoteAddress(), other.getMessage());
            }
            LOG.debug("The connection from controller {} ended: {}", caller, cause.toString());
            context.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            int voter = caller;
            if (voter != NOBODY) {
                handler.thenAcceptAsync(requests -> requests.hungUp(voter), answering);
            }
        }
    }
}
