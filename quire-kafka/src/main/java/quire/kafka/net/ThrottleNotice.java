package quire.kafka.net;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** Sets {@code throttle_time_ms}, which nearly every response has, but under no common interface. */
final class ThrottleNotice {
    private ThrottleNotice() {}

    static void add(ApiMessage response, short version, int millis) {
        ApiKeys key = ApiKeys.forId(response.apiKey());
        // All clients share one ApiVersions response.
        if (key == ApiKeys.API_VERSIONS || key.messageType.responseSchemas()[version].get("throttle_time_ms") == null) {
            return;
        }
        try {
            response.getClass().getMethod("setThrottleTimeMs", int.class).invoke(response, millis);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the codec has changed how it names " + key + "'s throttle time", e);
        }
    }
}
