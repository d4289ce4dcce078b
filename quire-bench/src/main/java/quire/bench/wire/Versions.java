package quire.bench.wire;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** The one version of each request that the generator speaks, so that every broker is sent the same bytes. */
final class Versions {
    static final Map<ApiKeys, Short> SPOKEN = new EnumMap<>(Map.ofEntries(
            Map.entry(ApiKeys.API_VERSIONS, (short) 4),
            Map.entry(ApiKeys.PRODUCE, (short) 13),
            Map.entry(ApiKeys.FETCH, (short) 17),
            Map.entry(ApiKeys.LIST_OFFSETS, (short) 6),
            Map.entry(ApiKeys.METADATA, (short) 12),
            Map.entry(ApiKeys.CREATE_TOPICS, (short) 7),
            Map.entry(ApiKeys.INIT_PRODUCER_ID, (short) 4),
            Map.entry(ApiKeys.FIND_COORDINATOR, (short) 4),
            Map.entry(ApiKeys.OFFSET_COMMIT, (short) 9),
            Map.entry(ApiKeys.OFFSET_FETCH, (short) 8),
            Map.entry(ApiKeys.JOIN_GROUP, (short) 9),
            Map.entry(ApiKeys.SYNC_GROUP, (short) 5),
            Map.entry(ApiKeys.HEARTBEAT, (short) 4),
            Map.entry(ApiKeys.LEAVE_GROUP, (short) 5),
            Map.entry(ApiKeys.CONSUMER_GROUP_HEARTBEAT, (short) 1)));

    private Versions() {}

    /** That of the Java client which this build is made with. */
    static ApiVersionsRequestData greeting() {
        return new ApiVersionsRequest.Builder().build(of(ApiKeys.API_VERSIONS)).data();
    }

    static short of(ApiKeys api) {
        // Only a secure cluster offers these.
        if (api == ApiKeys.SASL_HANDSHAKE || api == ApiKeys.SASL_AUTHENTICATE) {
            return 1;
        }
        return Objects.requireNonNull(SPOKEN.get(api), api.name);
    }
}
