package quire.kafka.api.fetch;

import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import quire.kafka.net.InFlightRequest;

/** The answer to an incremental fetch that has no news. It is encoded at once, so one serves all of a loop's sessions. */
final class EmptyReply {
    private final FetchResponseData response = new FetchResponseData();
    private final ObjectSerializationCache sizes = new ObjectSerializationCache();

    void send(InFlightRequest request, int sessionId) {
        // The last client may have been throttled.
        request.reply(response.setSessionId(sessionId).setThrottleTimeMs(0), sizes);
    }
}
