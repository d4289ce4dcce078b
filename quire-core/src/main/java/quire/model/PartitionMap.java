package quire.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A concurrent map by partition id. Ids differ mostly in bits that a plain hash table ignores, which made look-ups slower
 * the more partitions there were, so it mixes them first. The mixing is one to one.
 */
public final class PartitionMap<V> {
    private final Map<Long, V> values = new ConcurrentHashMap<>();

    public @Nullable V get(long partitionId) {
        return values.get(HashCommon.mix(partitionId));
    }

    /** For a map that only one thread writes. */
    public V getOrCreate(long partitionId, LongFunction<V> create) {
        V value = get(partitionId);
        if (value == null) {
            value = create.apply(partitionId);
            put(partitionId, value);
        }
        return value;
    }

    public void put(long partitionId, V value) {
        values.put(HashCommon.mix(partitionId), value);
    }

    public void remove(long partitionId) {
        values.remove(HashCommon.mix(partitionId));
    }

    public Collection<V> values() {
        return Collections.unmodifiableCollection(values.values());
    }
}
