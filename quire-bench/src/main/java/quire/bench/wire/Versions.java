package quire.bench.wire;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.protocol.ApiKeys;

/** The one version of each request that the generator speaks, so that every broker is sent the same bytes. */
final class Versions {
    static final Map<ApiKeys, Short> SPOKEN = new EnumMap<>(Map.of(
            ApiKeys.API_VERSIONS, (short) 3,
            ApiKeys.PRODUCE, (short) 13,
            ApiKeys.FETCH, (short) 17,
            ApiKeys.LIST_OFFSETS, (short) 6,
            ApiKeys.METADATA, (short) 12,
            ApiKeys.CREATE_TOPICS, (short) 7,
            ApiKeys.INIT_PRODUCER_ID, (short) 4,
            ApiKeys.FIND_COORDINATOR, (short) 4,
            ApiKeys.OFFSET_COMMIT, (short) 8,
            ApiKeys.OFFSET_FETCH, (short) 8));

    private Versions() {}

    static short of(ApiKeys api) {
        // Only a secure cluster offers these.
        if (api == ApiKeys.SASL_HANDSHAKE || api == ApiKeys.SASL_AUTHENTICATE) {
            return 1;
        }
        return Objects.requireNonNull(SPOKEN.get(api), api.name);
    }
}
