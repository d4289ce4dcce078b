package quire.security.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.security.Audit;
import quire.security.Tls;

/**
 * Netty's TLS, kept within a {@link RecordBudget}, and made to hold little for a stranger and to say little about one.
 *
 * <p>Once the caller is known, BoringSSL gets its data from a {@link RecordDecrypter} and a {@link RecordEncrypter}. Netty's own way
 * copies each byte once more, and takes a buffer and a trip along the pipeline for every record.
 */
public final class TlsHandler extends SslHandler {
    private static final Logger LOG = LoggerFactory.getLogger(TlsHandler.class);
    private static final int CLOSE_NOTIFY_MILLIS = 100;
    private static final int HANDSHAKE_BYTES = 32 << 10;

    private final boolean betweenNodes;
    private final BooleanSupplier isKnown;
    private final RecordBudget budget;
    private int dataBytes;
    private boolean failed;
    private @Nullable RecordDecrypter decrypter;
    private @Nullable RecordEncrypter encrypter;

    /** The last that went Netty's way, which no later one may overtake. */
    private @Nullable ChannelPromise lastWrite;

    TlsHandler(SSLEngine engine, Executor work, PortKind kind, BooleanSupplier isKnown) {
        super(engine, task -> work.execute(() -> runLimited(task)));
        this.betweenNodes = kind.isBetweenNodes();
        this.isKnown = isKnown;
        budget = new RecordBudget(kind.strangersBytes(), System::nanoTime);
        setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_MILLIS);
        // For BoringSSL Netty would keep every read's whole buffer, even if a record came a byte at a time.
        setCumulator(MERGE_CUMULATOR);
    }

    /**
     * The JDK does a handshake's arithmetic in its tasks. BoringSSL only chooses or checks a certificate there, and does
     * the rest on the loop once the task is over. So the worker then waits for the loop, or turns would cost nothing, and
     * strangers would queue on the loop in no fair order.
     */
    static TlsHandler accepting(
            SSLEngine engine, PortKind kind, UnauthenticatedConnection stranger, EventExecutor loop) {
        Executor inTurn = task -> stranger.work(() -> {
            task.run();
            if (engine instanceof ReferenceCountedOpenSslEngine) {
                FairWorkers.awaitNextRound(loop, () -> {});
            }
            return task;
        });
        var handler = new TlsHandler(engine, inTurn, kind, stranger::maySendMuch);
        handler.setHandshakeTimeoutMillis(0); // The stranger has a deadline already.
        return handler;
    }

    /** For a connection that this node makes to another's peer port. */
    public static SslHandler dialling(Tls tls, String host, int port) {
        var handler = new TlsHandler(tls.engineForDialling(host, port), tls.diallingWork(), PortKind.PEERS, () -> true);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.getNow() instanceof Channel channel) {
                tls.closeWhenDistrusted(channel, handler.engine());
            }
        });
        return handler;
    }

    private static void runLimited(Runnable handshakeStep) {
        KeyDerivationLimit.impose(KeyDerivationLimit.FOR_A_HANDSHAKE_STEP);
        try {
            handshakeStep.run();
        } finally {
            KeyDerivationLimit.lift();
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        var valve = new Valve();
        context.pipeline().addBefore(context.name(), null, valve);
        context.pipeline().addAfter(context.name(), null, new DataMeter());
        handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                valve.open(context);
            }
        });
        super.handlerAdded(context);
    }

    private boolean mayBypassNetty() {
        return engine() instanceof ReferenceCountedOpenSslEngine
                && handshakeFuture().isSuccess()
                && isKnown.getAsBoolean()
                && !failed;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        if (decrypter == null && !isKnown.getAsBoolean()) {
            try {
                budget.requireNoDebt();
            } catch (SSLException e) {
                failed = true;
                ((ByteBuf) message).release();
                throw e;
            }
        }
        if (decrypter == null && mayBypassNetty() && actualReadableBytes() == 0) {
            decrypter = new RecordDecrypter(engine(), budget);
            dataBytes = 0;
        }
        if (decrypter == null) {
            super.channelRead(context, message);
            return;
        }
        ByteBuf in = (ByteBuf) message;
        try {
            if (!failed && !engine().isInboundDone()) {
                decrypter.decrypt(context, in);
                if (engine().isInboundDone()) {
                    super.flush(context); // The answer to its goodbye.
                }
            }
        } catch (SSLException | RuntimeException e) {
            failed = true;
            throw e;
        } finally {
            in.release();
        }
    }

    /** A read that brought only part of a record is followed by another. Netty would take every read for such a one. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (decrypter == null) {
            super.channelReadComplete(context);
            return;
        }
        if (dataBytes == 0 && !context.channel().config().isAutoRead()) {
            context.read();
        }
        dataBytes = 0;
        context.fireChannelReadComplete();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) throws Exception {
        if (encrypter == null && mayBypassNetty() && (lastWrite == null || lastWrite.isDone())) {
            encrypter = new RecordEncrypter(engine());
            lastWrite = null;
        }
        if (encrypter == null) {
            lastWrite = promise.unvoid();
            super.write(context, message, lastWrite);
        } else {
            encrypter.add((ByteBuf) message, promise);
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) throws Exception {
        if (encrypter == null || encrypter.isEmpty()) {
            super.flush(context);
        } else {
            encrypter.flush(context);
        }
    }

    @Override
    public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
        if (decrypter != null) {
            decrypter.release();
        }
        dropUnflushed();
        super.handlerRemoved0(context);
    }

    private void dropUnflushed() {
        if (encrypter != null && !encrypter.isEmpty()) {
            encrypter.fail(new ClosedChannelException());
        }
    }

    /** Netty calls this for each whole record, and once more for a part of one. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (failed) {
            in.skipBytes(in.readableBytes());
            return;
        }
        boolean established = handshakeFuture().isDone();
        int before = in.readableBytes();
        dataBytes = 0;
        failed = true;
        KeyDerivationLimit.impose(
                established ? KeyDerivationLimit.FOR_A_RECORD : KeyDerivationLimit.FOR_A_HANDSHAKE_STEP);
        try {
            super.decode(context, in, out);
        } finally {
            KeyDerivationLimit.lift();
        }
        int recordBytes = before - in.readableBytes();
        if (!isKnown.getAsBoolean()) {
            if (handshakeFuture().isSuccess() && !context.channel().config().isAutoRead()) {
                // It was read before the pause, and the protocol has yet to say who sent it.
                budget.lendToStranger(recordBytes);
            } else {
                budget.chargeStranger(recordBytes);
            }
        }
        if (established && recordBytes > 0) {
            budget.chargeRecord(dataBytes);
        }
        failed = false;
    }

    /** Links count on a close to take effect at once, and their frames already show truncation. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
        dropUnflushed();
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
        // BoringSSL's own message doesn't say what was wrong with a certificate.
        Throwable detail = root.getCause() instanceof CertificateException unfit ? unfit : root;
        String reason = handshake
                ? String.valueOf(detail.getMessage())
                : root.getClass().getSimpleName();
        if (betweenNodes && handshake) {
            Audit.refusal("a would-be node", String.valueOf(context.channel().remoteAddress()), "connect", reason);
        } else {
            LOG.debug("TLS with {} failed: {}", context.channel().remoteAddress(), reason);
        }
        context.close();
    }

    private final class DataMeter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            dataBytes += ((ByteBuf) message).readableBytes();
            KeyDerivationLimit.lift(); // What the protocol does with the data is no part of this record's cost.
            context.fireChannelRead(message);
        }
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
