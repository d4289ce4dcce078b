package quire.bucket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;

/**
 * One request and its answer. The request's body is sent from where it lies, a piece at a time, and a successful answer's body can be
 * put where it is wanted. A call that doesn't end cleanly closes its connection before it ends, so that it never outlives its buffers.
 * All but {@link #runOn} runs on the connection's loop.
 */
final class HttpCall extends SimpleChannelInboundHandler<HttpObject> {
    /** The name of the handler before which a call goes. */
    static final String LAST_HANDLER = "between-calls";

    /** What is encrypted and given to the socket at once. It stays in the processor's cache, and other calls get their turns. */
    private static final int PIECE_BYTES = 256 << 10;

    /** How much must have arrived for Linux to wake the loop. Without it, a download wakes it for every record of 16 KiB. */
    private static final IntegerUnixChannelOption SO_RCVLOWAT =
            new IntegerUnixChannelOption("SO_RCVLOWAT", /* level= */ 1, /* optname= */ 18);

    /** Several times what TLS may have read from the socket and not yet passed on. */
    private static final int MAX_UNDECRYPTED_BYTES = 64 << 10;

    /** Several times a full page of the longest keys. */
    private static final int MAX_GATHERED_BYTES = 8 << 20;

    /**
     * @param dateMillis parsed on the loop, since Netty makes a parser for each thread that asks
     * @param body empty if it went to the call's {@link Download}
     */
    record Answer(int status, HttpHeaders headers, @Nullable Long dateMillis, byte[] body) {
        boolean isSuccess() {
            return HttpStatusClass.SUCCESS.contains(status);
        }
    }

    private final HttpRequest head;
    private final ArrayDeque<ByteBuffer> unsent = new ArrayDeque<>();
    private final @Nullable Download into;
    private final Duration deadline;
    private final Duration longestSilence;
    private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
    private final CompletableFuture<Answer> result = new WatchedFuture<>();
    private @Nullable Future<?> timer;
    private @Nullable HttpResponse response;

    /** Of the answer's body. It isn't positive if the length is unknown. */
    private long bytesToCome;

    private boolean wakesForPieces;
    private long lastProgressNanos;
    private boolean isSent;
    private boolean isOver;

    /**
     * @param into takes a successful answer's body
     * @param longestSilence ends it before its deadline, if no byte has gone or come for so long
     */
    HttpCall(
            HttpRequest head,
            List<ByteBuffer> body,
            @Nullable Download into,
            Duration deadline,
            Duration longestSilence) {
        this.longestSilence = longestSilence;
        this.head = head;
        this.into = into;
        this.deadline = deadline;
        body.stream().filter(ByteBuffer::hasRemaining).forEach(part -> unsent.add(part.duplicate()));
    }

    HttpRequest head() {
        return head;
    }

    /** Blocks. The channel is still active afterwards only if it can take another call. */
    Answer runOn(Channel channel) throws IOException {
        channel.eventLoop().execute(() -> begin(channel));
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
        }
    }

    private void begin(Channel channel) {
        if (!channel.isActive()) {
            fail(channel, new EOFException("the server has closed the connection"));
            return;
        }
        lastProgressNanos = System.nanoTime();
        watchTime(channel, lastProgressNanos);
        // A server may refuse a request before it has all of it, and close. The write then fails, but the reason can
        // still be read.
        channel.config().setOption(ChannelOption.AUTO_CLOSE, false);
        channel.pipeline().addBefore(LAST_HANDLER, null, this);
        var _ = channel.write(head);
        sendNextPiece(channel);
    }

    private void watchTime(Channel channel, long beganNanos) {
        long now = System.nanoTime();
        Duration taken = Duration.ofNanos(now - beganNanos);
        long leftNanos =
                Math.min(deadline.minus(taken).toNanos(), longestSilence.toNanos() - (now - lastProgressNanos));
        if (leftNanos > 0) {
            timer = channel.eventLoop().schedule(() -> watchTime(channel, beganNanos), leftNanos, TimeUnit.NANOSECONDS);
        } else {
            fail(channel, new SocketTimeoutException("gave up after " + taken.toSeconds() + " s"));
        }
    }

    private void sendNextPiece(Channel channel) {
        if (isOver) {
            return;
        }
        ByteBuf piece = Unpooled.EMPTY_BUFFER;
        if (unsent.peek() instanceof ByteBuffer part) {
            int count = Math.min(PIECE_BYTES, part.remaining());
            piece = Unpooled.wrappedBuffer(part.slice(part.position(), count));
            if (!part.position(part.position() + count).hasRemaining()) {
                unsent.remove();
            }
        }
        boolean isLast = unsent.isEmpty();
        var _ = channel.writeAndFlush(isLast ? new DefaultLastHttpContent(piece) : new DefaultHttpContent(piece))
                .addListener(written -> {
                    lastProgressNanos = System.nanoTime();
                    if (written.isSuccess() && isLast) {
                        isSent = true;
                    } else if (written.isSuccess()) {
                        // Not at once, or a fast server would keep the loop from all other calls.
                        var _ = channel.eventLoop().schedule(() -> sendNextPiece(channel), 0, TimeUnit.SECONDS);
                    } else if (!(written.cause() instanceof IOException)) {
                        fail(channel, written.cause());
                    }
                });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        if (isOver) {
            return;
        }
        lastProgressNanos = System.nanoTime();
        if (message.decoderResult().isFailure()) {
            throw new ProtocolException("the answer is cut short, or isn't HTTP");
        }
        if (message instanceof HttpResponse first && first.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            response = first;
            bytesToCome = HttpUtil.getContentLength(first, 0L);
        }
        if (message instanceof HttpContent content && response instanceof HttpResponse first) {
            bytesToCome -= content.content().readableBytes();
            boolean fits = take(content.content(), first);
            wakeForPieces(
                    context.channel(),
                    bytesToCome > PIECE_BYTES + MAX_UNDECRYPTED_BYTES && !(content instanceof LastHttpContent));
            if (!fits || content instanceof LastHttpContent) {
                succeed(context.channel(), first, fits && isSent && HttpUtil.isKeepAlive(first));
            }
        }
    }

    private void wakeForPieces(Channel channel, boolean isWanted) {
        if (isWanted != wakesForPieces && channel instanceof EpollSocketChannel) {
            try {
                channel.config().setOption(SO_RCVLOWAT, isWanted ? PIECE_BYTES : 1);
            } catch (ChannelException _) {
                // The connection has closed, or this is a sandbox that lacks the option.
            }
            wakesForPieces = isWanted;
        }
    }

    /** Returns whether all of it was wanted. */
    private boolean take(ByteBuf bytes, HttpResponse first) throws ProtocolException {
        if (into != null && first.status().codeClass() == HttpStatusClass.SUCCESS) {
            return into.take(bytes);
        }
        if (gathered.size() + bytes.readableBytes() > MAX_GATHERED_BYTES) {
            throw new ProtocolException("the answer is longer than " + MAX_GATHERED_BYTES + " bytes");
        }
        gathered.writeBytes(ByteBufUtil.getBytes(bytes));
        return true;
    }

    private void succeed(Channel channel, HttpResponse first, boolean keepsConnection) {
        var answer = new Answer(
                first.status().code(),
                first.headers(),
                first.headers().getTimeMillis(HttpHeaderNames.DATE),
                gathered.toByteArray());
        end(channel, keepsConnection, () -> result.complete(answer));
    }

    private void fail(Channel channel, Throwable failure) {
        end(channel, false, () -> result.completeExceptionally(failure));
    }

    private void end(Channel channel, boolean keepsConnection, Runnable tell) {
        if (isOver) {
            return;
        }
        isOver = true;
        if (timer != null) {
            timer.cancel(false);
        }
        if (keepsConnection) {
            channel.pipeline().remove(this);
            // After whatever else has come with the answer, which closes the connection.
            channel.eventLoop().execute(tell);
        } else {
            cut(channel);
            var _ = channel.closeFuture().addListener(_ -> tell.run());
        }
    }

    /** Closes it at once. TLS would first wait to send what is queued. */
    static void cut(Channel channel) {
        if (channel.pipeline().firstContext() instanceof ChannelHandlerContext nextToSocket) {
            var _ = nextToSocket.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(context.channel(), new EOFException("the server has closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        fail(context.channel(), failure);
    }
}
