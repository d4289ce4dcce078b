package quire.kafka.net;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.RequestContext;
import quire.kafka.cluster.StaleMetadataException;
import quire.kafka.quota.ConnectionAllowance;

/** One request's place in its connection's order of replies. For the loop's thread only, unless stated. */
public final class Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
    private static final int LARGE_REQUEST_BYTES = 16 << 10;

    final Lane lane;
    private final Connection connection;
    private final RequestHeader header;
    private int chargedBytes;
    private boolean finished;
    private @Nullable Reply reply;
    private volatile boolean large;

    Exchange(Connection connection, Lane lane, RequestHeader header, int chargedBytes) {
        this.connection = connection;
        this.lane = lane;
        this.header = header;
        this.chargedBytes = chargedBytes;
    }

    public RequestHeader header() {
        return header;
    }

    public short version() {
        return header.apiVersion();
    }

    public Visitor visitor() {
        return connection.visitor;
    }

    public ConnectionAllowance allowance() {
        return connection.allowance;
    }

    public Loop loop() {
        return connection.loop;
    }

    /** Any thread may call this. */
    public RequestContext context() {
        Executor background = loop().background();
        return new RequestContext(
                header,
                connection.client,
                visitor().caller().principal(),
                large ? background : loop(),
                background,
                allowance(),
                connection::isConnected);
    }

    /** Has the reply encoded in the background. Any thread may call this. */
    public void expectLargeReply() {
        large = true;
    }

    /** Takes over any {@link PooledRecords} in the response. */
    public void reply(ApiMessage response) {
        reply(response, version());
    }

    void reply(ApiMessage response, short version) {
        finish(encode(response, version));
    }

    private Reply encode(ApiMessage response, short version) {
        int throttleMillis = allowance().waitMillis(header.apiKey());
        if (throttleMillis > 0) {
            ThrottleNotice.add(response, version, throttleMillis);
            loop().counters.throttled.increment();
        }
        return Reply.encode(header, response, version, loop().allocator());
    }

    /** See {@link Visitor#sendsBareSasl}. */
    public void replyBare(byte[] token) {
        finish(Reply.bare(token, loop().allocator()));
    }

    public void finishWithoutReply() {
        finish(null);
    }

    /** Stops charging the connection for the request, because nothing of it is kept. */
    public void releaseRequest() {
        lane.release(chargedBytes);
        chargedBytes = 0;
    }

    /** Keeps the connection's later requests from starting until {@link #letOthersStart}. */
    public void holdOthersBack() {
        connection.hold(true);
    }

    public void letOthersStart() {
        connection.hold(false);
    }

    /** Closes the connection once the replies that are ready have been sent. Any thread may call this. */
    public void dismissClient() {
        loop().execute(connection::dismiss);
    }

    /**
     * Answers with what {@code start} gives for a copy of the body. It runs in the background if the request is large,
     * and throws only if the request is malformed.
     */
    public void handle(
            ByteBuffer body, boolean largeAnyway, Function<ByteBuffer, CompletableFuture<? extends ApiMessage>> start) {
        ByteBuffer kept = ByteBuffer.allocate(body.remaining()).put(body).flip();
        if (!largeAnyway && kept.remaining() < LARGE_REQUEST_BYTES) {
            replyWhenDone(start.apply(kept), kept);
            return;
        }
        large = true;
        holdOthersBack();
        loop().background().execute(() -> {
            try {
                replyWhenDone(start.apply(kept), kept);
            } catch (RuntimeException e) {
                giveUp(e);
            }
            loop().execute(this::letOthersStart);
        });
    }

    private void replyWhenDone(CompletableFuture<? extends ApiMessage> future, ByteBuffer body) {
        future.whenComplete((response, failure) -> {
            if (large) {
                loop().background().continueWith(() -> encode(response, failure, body));
            } else {
                loop().execute(() -> encode(response, failure, body));
            }
        });
    }

    private void encode(ApiMessage response, @Nullable Throwable failure, ByteBuffer body) {
        if (failure != null && Errors.maybeUnwrapException(failure) instanceof StaleMetadataException stale) {
            giveUp(stale);
            return;
        }
        try {
            ApiMessage message = failure == null ? response : errorReply(failure, body);
            Reply encoded = encode(message, version());
            loop().execute(() -> finish(encoded));
        } catch (RuntimeException e) {
            LOG.warn("Could not encode the reply to {}", header, e);
            giveUp(e);
        }
    }

    private ApiMessage errorReply(Throwable failure, ByteBuffer body) {
        Throwable cause = Errors.maybeUnwrapException(failure);
        if (!(cause instanceof ApiException)) {
            LOG.error("Could not serve {}", header, cause);
        }
        return Codec.errorReply(header, body, cause);
    }

    private void giveUp(RuntimeException cause) {
        loop().execute(() -> {
            connection.drop(cause.toString());
            finishWithoutReply();
        });
    }

    private void finish(@Nullable Reply encoded) {
        finished = true;
        reply = encoded;
        releaseRequest();
        connection.finished(this);
    }

    boolean isFinished() {
        return finished;
    }

    @Nullable
    Reply encodedReply() {
        return reply;
    }
}
