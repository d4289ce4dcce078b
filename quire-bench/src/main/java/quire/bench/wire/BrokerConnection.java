package quire.bench.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/**
 * One socket to a broker, with requests pipelined and answered in order. It is used only on its event loop.
 *
 * <p>It greets as Apache Kafka's Java client, since a broker may treat the clients that it knows differently. So it must also behave as that
 * one does: it sends nothing while it is throttled, hangs up at a timeout, and is given each retry as the very same batch.
 *
 * <p>It never reconnects. When it breaks, or its oldest request times out, every waiting request is answered with
 * null, in order and never from inside {@code send}, and its owner makes a new one.
 */
public final class BrokerConnection {
    private static final String CLIENT_ID = "quire-bench";
    private static final byte[] CLIENT_ID_BYTES = CLIENT_ID.getBytes(StandardCharsets.UTF_8);
    private static final int HEADER_BYTES = 15 + CLIENT_ID_BYTES.length;
    private static final AdaptiveRecvByteBufAllocator READ_SIZES = new AdaptiveRecvByteBufAllocator(512, 2048, 1 << 20);

    /** Receives a response, whose records are valid only during the call, or null if the connection failed. */
    public interface Reply<T extends ApiMessage> {
        void accept(@Nullable T response);
    }

    private record Waiting<T extends ApiMessage>(int correlationId, long sentNanos, T response, Reply<T> reply) {
        void read(ByteBuffer frame) {
            ApiKeys api = ApiKeys.forId(response.apiKey());
            short version = Versions.of(api);
            var in = new ByteBufferAccessor(frame);
            if (new ResponseHeaderData(in, api.responseHeaderVersion(version)).correlationId() != correlationId) {
                throw new BenchException("a broker answered " + api.name + " out of order");
            }
            response.read(in, version);
        }

        int throttleMillis() {
            return switch (response) {
                case ProduceResponseData written -> written.throttleTimeMs();
                case FetchResponseData fetched -> fetched.throttleTimeMs();
                default -> 0;
            };
        }

        void deliver() {
            reply.accept(response);
        }
    }

    /** A request that waits for the connection to open, or for its throttle time to pass. */
    private record Held(Waiting<?> waiting, ByteBuf frame) {}

    private final EventLoop loop;
    private final long timeoutNanos;
    private final Consumer<Throwable> onBug;
    private final Channel channel;
    private final ArrayDeque<Waiting<?>> waiting = new ArrayDeque<>(8);
    private final ArrayDeque<Held> held = new ArrayDeque<>(2);
    private final @Nullable ClientIdentity identity;

    /** Completes when the connection is ready for requests, or has failed. */
    private final Promise<Boolean> settled;

    private int nextCorrelationId;
    private boolean connected;

    /** Whether one of {@link #waiting} is part of the login or the greeting, of which the owner knows nothing. */
    private boolean isOpening;

    private long throttledUntilNanos = System.nanoTime();
    private boolean closed;
    private boolean watchingTimeout;

    /**
     * @param identity null for a cluster without security
     * @param onBug told of a response that can't be parsed, or that its receiver threw at */
    public BrokerConnection(
            EventLoop loop,
            InetSocketAddress broker,
            @Nullable ClientIdentity identity,
            Duration timeout,
            Consumer<Throwable> onBug) {
        this.loop = loop;
        this.timeoutNanos = timeout.toNanos();
        this.onBug = onBug;
        this.identity = identity;
        settled = loop.newPromise();
        ChannelFuture registering = new Bootstrap()
                .group(loop)
                .channel(ClientNetwork.channelType())
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
                .handler(new Frames())
                .register();
        channel = registering.channel();
        registering.addListener(outcome -> {
            if (!outcome.isSuccess()) {
                close();
            } else if (identity == null) {
                connect(broker);
            } else {
                identity.turns().await(broker, () -> connect(broker));
            }
        });
    }

    private Promise<Boolean> connect(InetSocketAddress broker) {
        if (!closed) {
            if (identity != null) {
                channel.pipeline().addFirst(identity.secure(channel, broker));
            }
            channel.connect(broker).addListener(outcome -> {
                if (!outcome.isSuccess()) {
                    close();
                }
            });
        }
        return settled;
    }

    private void greet() {
        sendOpening(Versions.greeting(), new ApiVersionsResponseData(), _ -> {
            connected = true;
            settled.trySuccess(true);
            sendHeld();
        });
    }

    /** Goes ahead of the held requests. {@code next} isn't run if the connection fails. */
    <T extends ApiMessage> void sendOpening(ApiMessage request, T response, Consumer<T> next) {
        if (closed) {
            return;
        }
        isOpening = true;
        write(encode(request, response, answer -> {
            isOpening = false;
            if (answer != null) {
                next.accept(answer);
            }
        }));
        watchTimeout();
    }

    private void sendHeld() {
        while (!held.isEmpty() && maySend()) {
            write(held.remove());
        }
    }

    private boolean maySend() {
        return connected && System.nanoTime() - throttledUntilNanos >= 0;
    }

    private void throttleFor(int millis) {
        long until = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        if (until - throttledUntilNanos > 0) {
            throttledUntilNanos = until;
            loop.schedule(this::sendHeld, millis, TimeUnit.MILLISECONDS);
        }
    }

    private void write(Held request) {
        waiting.add(request.waiting);
        channel.writeAndFlush(request.frame, channel.voidPromise());
    }

    public boolean isClosed() {
        return closed;
    }

    public int inFlight() {
        return waiting.size() + held.size() - (isOpening ? 1 : 0);
    }

    /** Sends a request. {@code response} is an empty message of the answering type, to be filled in. */
    public <T extends ApiMessage> void send(ApiMessage request, T response, Reply<T> reply) {
        submit(encode(request, response, reply));
    }

    /** Sends a request whose body is written straight into the socket's buffer. */
    public <T extends ApiMessage> void send(
            ApiKeys api, int maxBodyBytes, Consumer<ByteBuffer> body, T response, Reply<T> reply) {
        submit(encode(api, maxBodyBytes, body, response, reply));
    }

    private void submit(Held request) {
        if (closed) {
            request.frame.release();
            loop.execute(() -> request.waiting.reply.accept(null));
            return;
        }
        held.add(request);
        sendHeld();
        watchTimeout();
    }

    private <T extends ApiMessage> Held encode(ApiMessage request, T response, Reply<T> reply) {
        ApiKeys api = ApiKeys.forId(request.apiKey());
        short version = Versions.of(api);
        var cache = new ObjectSerializationCache();
        return encode(
                api,
                request.size(cache, version),
                out -> request.write(new ByteBufferAccessor(out), cache, version),
                response,
                reply);
    }

    private <T extends ApiMessage> Held encode(
            ApiKeys api, int maxBodyBytes, Consumer<ByteBuffer> body, T response, Reply<T> reply) {
        int capacity = HEADER_BYTES + maxBodyBytes;
        ByteBuf frame = PooledByteBufAllocator.DEFAULT.directBuffer(capacity);
        ByteBuffer out = frame.nioBuffer(0, capacity).slice();
        out.putInt(0).putShort(api.id).putShort(Versions.of(api)).putInt(nextCorrelationId);
        out.putShort((short) CLIENT_ID_BYTES.length).put(CLIENT_ID_BYTES);
        if (api != ApiKeys.SASL_HANDSHAKE && api != ApiKeys.SASL_AUTHENTICATE) {
            out.put((byte) 0); // No tagged fields.
        }
        body.accept(out);
        out.putInt(0, out.position() - Integer.BYTES);
        frame.writerIndex(out.position());
        return new Held(new Waiting<>(nextCorrelationId++, System.nanoTime(), response, reply), frame);
    }

    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        for (Held request; (request = held.poll()) != null; ) {
            request.frame.release();
            waiting.add(request.waiting);
        }
        if (!loop.isShuttingDown()) {
            loop.execute(this::failWaiting);
        }
    }

    private void failWaiting() {
        settled.trySuccess(false);
        if (channel.isRegistered()) {
            channel.close();
        }
        for (Waiting<?> request; (request = waiting.poll()) != null; ) {
            request.reply.accept(null);
        }
    }

    /** One timer for the oldest request, rather than one for each. Time spent throttled doesn't count. */
    private void watchTimeout() {
        Waiting<?> oldest =
                held.isEmpty() || (connected && !waiting.isEmpty()) ? waiting.peek() : held.element().waiting;
        if (watchingTimeout || oldest == null || closed) {
            return;
        }
        long now = System.nanoTime();
        long leftNanos = timeoutNanos - Math.min(now - oldest.sentNanos, now - throttledUntilNanos);
        if (leftNanos <= 0) {
            close();
            return;
        }
        watchingTimeout = true;
        loop.schedule(
                () -> {
                    watchingTimeout = false;
                    watchTimeout();
                },
                leftNanos,
                TimeUnit.NANOSECONDS);
    }

    private final class Frames extends ByteToMessageDecoder {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (identity == null) {
                greet();
            } else {
                new ScramLogin(identity, BrokerConnection.this, loop).start(BrokerConnection.this::greet);
            }
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
            while (!closed && in.readableBytes() >= Integer.BYTES) {
                int size = in.getInt(in.readerIndex());
                if (in.readableBytes() - Integer.BYTES < size) {
                    return;
                }
                try {
                    waiting.element().read(in.nioBuffer(in.readerIndex() + Integer.BYTES, size));
                    in.skipBytes(Integer.BYTES + size);
                    Waiting<?> answered = waiting.remove();
                    if (answered.throttleMillis() > 0) {
                        throttleFor(answered.throttleMillis());
                    }
                    answered.deliver();
                } catch (RuntimeException bug) {
                    onBug.accept(bug);
                    close();
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                onBug.accept(cause);
            }
            close();
        }
    }
}
