package quire.model.metadata;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.UnaryOperator;

/** Most topics and groups have the same few settings, which would otherwise take more memory than all the rest of their rows. */
final class SharedSettings {
    /** Each slot keeps the last value that hashed to it, so odd ones can't make these grow. */
    private static final int SLOTS = 1024;

    private static final AtomicReferenceArray<Map<String, String>> MAPS = new AtomicReferenceArray<>(SLOTS);
    private static final AtomicReferenceArray<CleanupPolicy> POLICIES = new AtomicReferenceArray<>(SLOTS);

    private SharedSettings() {}

    static Map<String, String> of(Map<String, String> settings) {
        return share(settings, MAPS, SharedSettings::interned);
    }

    static CleanupPolicy of(CleanupPolicy policy) {
        return share(policy, POLICIES, UnaryOperator.identity());
    }

    private static <T> T share(T value, AtomicReferenceArray<T> recent, UnaryOperator<T> toKeep) {
        int slot = HashCommon.mix(value.hashCode()) & (SLOTS - 1);
        T shared = recent.get(slot);
        if (!value.equals(shared)) {
            shared = toKeep.apply(value);
            recent.set(slot, shared);
        }
        return shared;
    }

    private static Map<String, String> interned(Map<String, String> settings) {
        Map<String, String> interned = new HashMap<>();
        settings.forEach((key, value) -> interned.put(key.intern(), value.intern()));
        return Map.copyOf(interned);
    }
}
