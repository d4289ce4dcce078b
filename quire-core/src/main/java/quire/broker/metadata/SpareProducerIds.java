package quire.broker.metadata;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The ids that a node keeps for when no controller gives it any. One tenant may have a fifth of what the others leave. */
final class SpareProducerIds {
    /** No id is used twice only while the count stays behind the clock, which passes so many in 64 ms. See {@code IdFloors}. */
    static final int COUNT = 1 << 20;

    private static final int LEFT_FOR_EACH_TAKEN = 4;

    private final Map<String, Integer> takenByTenant = new HashMap<>();
    private long next;
    private long limit;

    boolean isLow() {
        return limit - next < COUNT / 2;
    }

    void refill(long first) {
        next = first;
        limit = first + COUNT;
    }

    void endOutage() {
        takenByTenant.clear();
    }

    /** @param tenant null for a caller that is trusted */
    OptionalLong take(@Nullable String tenant) {
        long taken = tenant == null ? 0 : takenByTenant.getOrDefault(tenant, 0);
        if (limit - next <= taken * LEFT_FOR_EACH_TAKEN) {
            return OptionalLong.empty();
        }
        if (tenant != null) {
            takenByTenant.merge(tenant, 1, Integer::sum);
        }
        return OptionalLong.of(next++);
    }
}
