package quire.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLHandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Netty's TLS, made to hold little for a stranger and to say little about one. */
final class TlsHandler extends SslHandler {
    private static final Logger LOG = LoggerFactory.getLogger(TlsHandler.class);
    private static final int CLOSE_NOTIFY_MILLIS = 100;
    private static final int HANDSHAKE_BYTES = 32 << 10;

    private final boolean betweenNodes;

    TlsHandler(SSLEngine engine, Executor work, boolean betweenNodes) {
        super(engine, work);
        this.betweenNodes = betweenNodes;
        setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_MILLIS);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        var valve = new Valve();
        context.pipeline().addBefore(context.name(), null, valve);
        handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                valve.open(context);
            }
        });
        super.handlerAdded(context);
    }

    /** Links count on a close to take effect at once, and their frames already show truncation. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
        if (betweenNodes) {
            context.close(promise);
        } else {
            super.close(context, promise);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Not the message of a stranger's plain text, which is a dump of it and may hold a password.
        Throwable root = Objects.requireNonNullElse(cause.getCause(), cause);
        boolean handshake = root instanceof SSLHandshakeException;
        String reason =
                handshake ? String.valueOf(root.getMessage()) : root.getClass().getSimpleName();
        if (betweenNodes && handshake) {
            Audit.refusal("a would-be node", String.valueOf(context.channel().remoteAddress()), "connect", reason);
        } else {
            LOG.debug("TLS with {} failed: {}", context.channel().remoteAddress(), reason);
        }
        context.close();
    }

    /** While a handshake waits for its thread, Netty goes on reading and keeps all that comes. This stops it. */
    private static final class Valve extends ChannelDuplexHandler {
        private long bytes;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            bytes += ((ByteBuf) message).readableBytes();
            if (isShut()) {
                context.channel().config().setAutoRead(false);
            }
            context.fireChannelRead(message);
        }

        @Override
        public void read(ChannelHandlerContext context) {
            if (!isShut()) {
                context.read();
            }
        }

        void open(ChannelHandlerContext context) {
            context.pipeline().remove(this);
            if (isShut()) {
                context.channel().config().setAutoRead(true);
            }
        }

        private boolean isShut() {
            return bytes > HANDSHAKE_BYTES;
        }
    }
}
