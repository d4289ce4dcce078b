package quire.kafka.net;

import java.util.function.BiFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.kafka.ApiHandler;
import quire.kafka.Caller;

/**
 * An API that the server advertises, and its limits.
 *
 * @param maxUnanswered a connection's next request of this kind waits, unread, while so many are unanswered
 */
public record Route(
        ApiKeys key,
        short minVersion,
        short maxVersion,
        int maxFrameBytes,
        int maxUnanswered,
        BiFunction<Loop, Caller, Endpoint> endpoints) {

    private static final int MAX_UNANSWERED_BY_HANDLER = 256;

    /** Serves every stable version that the codec knows. */
    public static Route of(
            ApiKeys key, int maxFrameBytes, int maxUnanswered, BiFunction<Loop, Caller, Endpoint> endpoints) {
        return new Route(key, key.oldestVersion(), key.latestVersion(false), maxFrameBytes, maxUnanswered, endpoints);
    }

    public static Route to(ApiHandler handler) {
        Endpoint endpoint = new HandlerEndpoint(handler);
        return new Route(
                handler.key(),
                handler.minVersion(),
                handler.maxVersion(),
                handler.maxFrameBytes(),
                MAX_UNANSWERED_BY_HANDLER,
                (_, _) -> endpoint);
    }

    Route withFramesUpTo(int bytes) {
        return new Route(key, minVersion, maxVersion, bytes, maxUnanswered, endpoints);
    }

    boolean serves(short version) {
        return version >= minVersion && version <= maxVersion;
    }
}
