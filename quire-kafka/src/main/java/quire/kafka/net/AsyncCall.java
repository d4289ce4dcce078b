package quire.kafka.net;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.Caller;
import quire.kafka.cluster.StaleMetadataException;
import quire.kafka.names.Namespace;
import quire.kafka.names.Translation;
import quire.kafka.net.share.ReplyMemory;
import quire.kafka.screen.ExcessiveRequestException;
import quire.kafka.screen.Screen;
import quire.kafka.spec.Cost;
import quire.model.TokenBucket;
import quire.model.WatchedFuture;

/**
 * Serves a request whose answer comes as a future. Whichever of the request and the reply is large is dealt with in the
 * caller's background queue, where a reply waits until there is memory for it.
 */
final class AsyncCall {
    private static final Logger LOG = LoggerFactory.getLogger(AsyncCall.class);
    private static final int LARGE_REQUEST_BYTES = 16 << 10;
    private static final int LARGE_REPLY_BYTES = 1 << 20;
    private static final long MAX_REPLY_BYTES = Runtime.getRuntime().maxMemory() / 4;
    private static final int REPORTS_PER_SECOND = 1;
    private static final TokenBucket REPORTS = new TokenBucket(System.nanoTime());

    private final InFlightRequest request;
    /** From which to word an error. */
    private volatile ByteBuffer body;

    private final Namespace namespace;
    /** Null unless {@link #body} has been given full names, which the reply must lose. */
    private volatile @Nullable Translation translation;

    AsyncCall(InFlightRequest request, ByteBuffer body) {
        this.request = request;
        namespace = request.session().caller().namespace();
        this.body = ByteBuffer.allocate(body.remaining()).put(body).flip();
    }

    void start(boolean largeAnyway, Function<ByteBuffer, CompletableFuture<? extends ApiMessage>> handler) {
        if (!largeAnyway && body.remaining() < LARGE_REQUEST_BYTES) {
            call(handler);
            return;
        }
        request.expectLargeReply();
        request.holdOthersBack();
        request.inBackground(() -> {
            unlessAbandoned(() -> call(handler));
            request.loop().execute(request::letOthersStart);
        });
    }

    private void call(Function<ByteBuffer, CompletableFuture<? extends ApiMessage>> handler) {
        CompletableFuture<? extends ApiMessage> answer;
        try {
            if (namespace.isShort()) {
                translateRequest();
            }
            answer = handler.apply(body);
        } catch (ExcessiveRequestException e) {
            answer = WatchedFuture.failedFuture(e);
        }
        if (!answer.isDone() && request.channel.route.cost().reply() == Cost.Reply.AWAITS_MEMBERS) {
            body = Screen.of(request.header().apiKey(), request.version()).excerpt(body);
            request.loop().execute(request::waitForOtherClients);
        }
        answer.whenComplete((response, failure) -> {
            if (failure != null && Errors.maybeUnwrapException(failure) instanceof StaleMetadataException stale) {
                request.loop().execute(() -> request.giveUp(stale.toString()));
                return;
            }
            Caller caller = request.context().caller();
            if (caller.isRevoked() && !caller.isChangingOwnLogin()) {
                request.loop().execute(() -> request.giveUp("its login has been revoked"));
                return;
            }
            Runnable reply = () -> unlessAbandoned(() -> reply(failure == null ? response : errorReply(failure)));
            if (!request.isLarge()) {
                request.loop().execute(reply);
            } else if (request.isInBackground()) {
                // At once, so that half-finished replies don't pile up in the queue.
                reply.run();
            } else {
                request.inBackground(reply);
            }
        });
    }

    private void translateRequest() {
        ApiRoute route = request.channel.route;
        var names = new Translation(namespace, route.names(), route.key(), request.version());
        body = names.ofRequest(body, route.cost().maxFrameBytes());
        translation = names;
    }

    private Reply encode(ApiMessage response, ObjectSerializationCache sizes, int bytes) {
        return translation instanceof Translation names
                ? request.encodeEdited(response, sizes, bytes, full -> names.ofReply(response.getClass(), full, body))
                : request.encode(response, sizes, bytes);
    }

    private void reply(ApiMessage response) {
        try {
            var sizes = new ObjectSerializationCache();
            int bytes = response.size(sizes, request.version());
            if (bytes > (request.allowance().isTenants() ? ReplyMemory.LARGEST_BYTES : MAX_REPLY_BYTES)) {
                reply(errorReply(new ExcessiveRequestException(
                        "The reply would have %d bytes. Ask for less at a time.".formatted(bytes))));
            } else if (!request.isInBackground() && isTooMuchForNow(bytes)) {
                request.inBackground(() -> unlessAbandoned(() -> reply(response)));
            } else {
                request.finishFromAnyThread(encode(response, sizes, bytes));
            }
        } catch (RuntimeException e) {
            report("Could not encode the reply to {}", e);
            throw e;
        }
    }

    private boolean isTooMuchForNow(int bytes) {
        return bytes > LARGE_REPLY_BYTES
                || (bytes > ReplyMemory.LIGHT_BYTES && request.replies().isExhausted());
    }

    private ApiMessage errorReply(Throwable failure) {
        Throwable cause = Errors.maybeUnwrapException(failure);
        if (!(cause instanceof ApiException)) {
            report("Could not serve {}", cause);
        }
        return Codec.errorReply(request, body, cause);
    }

    /** A client that has found a way to cause one can do so with every request, and must not fill the disk that way. */
    private void report(String problem, Throwable cause) {
        synchronized (REPORTS) {
            if (REPORTS.waitMillis(REPORTS_PER_SECOND, System.nanoTime()) > 0) {
                return;
            }
            REPORTS.spend(1, REPORTS_PER_SECOND, System.nanoTime());
        }
        LOG.error(problem, request.header().apiKey(), cause);
    }

    private void unlessAbandoned(Runnable step) {
        if (request.isAbandoned()) {
            request.finishFromAnyThread(null);
            return;
        }
        try {
            step.run();
        } catch (RuntimeException e) {
            request.loop().execute(() -> request.giveUp(e.toString()));
        }
    }
}
