package quire.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Serves one Kafka API. The server advertises it, parses its requests and keeps its replies in order.
 *
 * <p>A request reaches its handler once its connection's earlier ones have finished, so it must have taken effect by the
 * time that its future completes. Only OffsetCommit requests follow each other at once, and their handler keeps their
 * order. Small requests arrive on an event loop, so a handler must neither block nor work for long. If it throws, or its
 * future fails, the client gets the Kafka error that matches the exception.
 *
 * @param maxFrameBytes a larger request closes its connection unread.
 */
public record ApiHandler(
        ApiKeys key, short minVersion, short maxVersion, int maxFrameBytes, Action<ApiMessage> action) {

    /** Turns a generated {@code *RequestData} into a {@code *ResponseData}, which may come on any thread. */
    public interface Action<R> extends BiFunction<RequestContext, R, CompletableFuture<? extends ApiMessage>> {}

    /** Serves every stable version that the codec knows. */
    public static <R extends ApiMessage> ApiHandler of(
            ApiKeys key, Class<R> requestType, int maxFrameBytes, Action<R> action) {
        return new ApiHandler(
                key,
                key.oldestVersion(),
                key.latestVersion(false),
                maxFrameBytes,
                (context, request) -> action.apply(context, requestType.cast(request)));
    }

    public ApiHandler withAction(Action<ApiMessage> replacement) {
        return new ApiHandler(key, minVersion, maxVersion, maxFrameBytes, replacement);
    }

    public ApiHandler versions(int min, int max) {
        return new ApiHandler(key, (short) min, (short) max, maxFrameBytes, action);
    }
}
