package quire.sqs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.net.HttpSocket;
import quire.kafka.net.share.ReplyPace;
import quire.kafka.net.share.RequestMemory;
import quire.kafka.net.share.RequestPace;
import quire.model.metadata.Login;
import quire.pacing.LateBytes;
import quire.security.admission.UnauthenticatedConnection;

/** One HTTP connection. It serves a request at a time, and closes after a refusal that has left a body unread. */
final class SqsConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(SqsConnection.class);
    private static final int MAX_LINE_BYTES = 8 << 10;
    private static final int MAX_HEADER_BYTES = 8 << 10;

    /** Each takes far more of the heap than its text does. */
    private static final int MAX_HEADERS = 100;

    private static final int MAX_PIECE_BYTES = 256 << 10;

    /** Closing with bytes unread resets the connection, and its client could lose the refusal. */
    private static final int LINGER_MILLIS = 500;

    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);

    final SqsServer server;
    final HttpSocket socket;
    final Authenticator authenticator;
    final RequestPace requestPace;
    final LateBytes lateBytes;

    private final Channel channel;
    private final ReplyPace replyPace;
    private @Nullable Tenancy tenancy;

    /** Whose signature was the last to be right. */
    private @Nullable Login provedLogin;

    private @Nullable Exchange exchange;

    private boolean isLastRequest;

    SqsConnection(SqsServer server, HttpSocket socket) {
        this.server = server;
        this.socket = socket;
        this.channel = socket.channel();
        this.requestPace = socket.newRequestPace();
        this.lateBytes = new LateBytes(UnauthenticatedConnection.on(channel).acceptedNanos());
        this.replyPace = socket.newReplyPace();
        this.authenticator = new Authenticator(
                server.tls, server.locator.catalog().tenants(), socket.loop().clock(), socket.client());
    }

    static ChannelHandler newDecoder() {
        return new HttpRequestDecoder(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_PIECE_BYTES)) {
            private int headers;

            @Override
            protected HttpMessage createMessage(String[] line) throws Exception {
                headers = 0;
                return super.createMessage(line);
            }

            @Override
            protected AsciiString splitHeaderName(byte[] text, int start, int length) {
                if (++headers > MAX_HEADERS) {
                    throw new TooLongHttpHeaderException("it has too many headers");
                }
                return super.splitHeaderName(text, start, length);
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        lateBytes.arrived(System.nanoTime(), false);
        try {
            if (message instanceof HttpRequest request) {
                begin(new RequestHead(request));
            }
            if (message instanceof HttpContent piece && exchange instanceof Exchange current) {
                current.take(piece);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    /** No SQS client pipelines, so one that does gets the first answer and a close. */
    private void begin(RequestHead head) {
        if (exchange != null || isLastRequest) {
            isLastRequest = true;
            read(false);
            return;
        }
        isLastRequest =
                !head.http().protocolVersion().equals(HttpVersion.HTTP_1_1) || !HttpUtil.isKeepAlive(head.http());
        var begun = new Exchange(this, head);
        exchange = begun;
        begun.begin();
    }

    /** Whether a request may be read at that login's cost before its signature has been checked. */
    boolean hasProved(Authenticator.Identity claimed) {
        return server.tls == null || Objects.equals(claimed.caller().login(), provedLogin) && isOf(claimed);
    }

    private boolean isOf(Authenticator.Identity identity) {
        return tenancy != null && tenancy.isFor(identity);
    }

    /**
     * Only for an identity that this connection has proved.
     *
     * @throws SqsException if the tenant may have no further connection
     */
    Tenancy tenancyFor(Authenticator.Identity identity) {
        if (identity.caller().login() instanceof Login login && !login.equals(provedLogin)) {
            provedLogin = login;
            server.audit.loggedIn(login, socket.client());
        }
        if (!isOf(identity)) {
            endTenancy();
            tenancy = Tenancy.begin(identity, socket, server.accounts);
        }
        return Objects.requireNonNull(tenancy);
    }

    private void endTenancy() {
        if (tenancy != null) {
            tenancy.end(socket);
            tenancy = null;
        }
    }

    void read(boolean isWanted) {
        if (isWanted != channel.config().isAutoRead()) {
            channel.config().setAutoRead(isWanted);
        }
    }

    void onBodyBytes(int bytes, RequestMemory.@Nullable Reservation memory) {
        requestPace.arrived(bytes, memory);
        if (tenancy == null) {
            UnauthenticatedConnection.on(channel).onRequestBytes(bytes);
        }
    }

    void askForBody() {
        channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE), channel.voidPromise());
    }

    /** @param onEnded is told whether the socket has taken all of it, or has closed first */
    void send(HttpReply reply, boolean mustClose, Consumer<Boolean> onEnded) {
        isLastRequest |= mustClose;
        ByteBuf bytes = reply.encode(
                channel.alloc(), isLastRequest, socket.loop().clock().wallMillis());
        int size = bytes.readableBytes();
        socket.countReply(size);
        replyPace.onWrite(size);
        channel.writeAndFlush(bytes).addListener(written -> {
            replyPace.onSent(size);
            requestPace.restart();
            exchange = null;
            onEnded.accept(written.isSuccess());
            if (!written.isSuccess() || (isLastRequest && !mustClose)) {
                channel.close();
            } else if (isLastRequest) {
                // An unauthenticated connection is ended if it sends much.
                read(tenancy != null);
                var _ = socket.loop().after(LINGER_MILLIS, channel::close);
            } else {
                // A request that was refused while it waited has left reading paused.
                read(true);
            }
        });
    }

    void dismiss() {
        isLastRequest = true;
        if (exchange == null) {
            channel.close();
        } else {
            exchange.hurry();
        }
    }

    /** A reply can't be made smaller than its message, so a slow reader is hurried only for other tenants' sake. */
    void onSecond() {
        boolean isOverdue =
                replyPace.isOverdue(tenancy != null && tenancy.share().replies().isExhaustedForAll())
                        || (exchange == null
                                ? requestPace.waitedSeconds()
                                        > server.limits.idleTimeout().toSeconds()
                                : exchange.isStalled());
        if (isOverdue || (exchange == null && authenticator.hasLostKey())) {
            channel.close();
        } else if (exchange != null) {
            exchange.hurryIfRevoked();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (exchange != null) {
            exchange.abandon();
        }
        endTenancy();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {} after an unexpected error", socket.client(), cause);
        }
        channel.close();
    }
}
