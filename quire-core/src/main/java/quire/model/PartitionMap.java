package quire.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map by partition id that one thread writes and any may read. It is two arrays, with no objects of its own, so it is
 * quick to fill at a restart and costs the collector little.
 *
 * <p>A slot's id is set before its first value and never changes, which is all that readers rely on. So a removal only
 * marks the slot, and the marks go when the table is next replaced.
 */
public final class PartitionMap<V> {
    private static final Object REMOVED = new Object();
    private static final int MIN_SLOTS = 16;

    private static final class Table {
        final long[] ids;
        final @Nullable Object[] values;

        Table(int slots) {
            ids = new long[slots];
            values = new Object[slots];
        }

        /** The id's slot, or the empty one that it would get. For the writer. */
        int slotOf(long id) {
            int slot = (int) HashCommon.mix(id) & (ids.length - 1);
            while (values[slot] != null && ids[slot] != id) {
                slot = (slot + 1) & (ids.length - 1);
            }
            return slot;
        }
    }

    private volatile Table table = new Table(MIN_SLOTS);
    private int size;
    private int usedSlots;

    public @Nullable V get(long partitionId) {
        Table now = table;
        // Ids differ mostly in their high bits, so they are mixed first.
        for (int hash = (int) HashCommon.mix(partitionId); ; hash++) {
            int slot = hash & (now.ids.length - 1);
            Object held = now.values[slot];
            VarHandle.acquireFence();
            if (held == null || now.ids[slot] == partitionId) {
                return valueOf(held);
            }
        }
    }

    @SuppressWarnings("unchecked")
    private @Nullable V valueOf(@Nullable Object held) {
        return held == REMOVED ? null : (V) held;
    }

    public V getOrCreate(long partitionId, LongFunction<V> create) {
        V value = get(partitionId);
        if (value == null) {
            value = create.apply(partitionId);
            put(partitionId, value);
        }
        return value;
    }

    public void put(long partitionId, V value) {
        if (3L * usedSlots >= 2L * table.ids.length) {
            rebuildFor(size);
        }
        Table now = table;
        int slot = now.slotOf(partitionId);
        Object held = now.values[slot];
        now.ids[slot] = partitionId;
        VarHandle.releaseFence();
        now.values[slot] = value;
        usedSlots += held == null ? 1 : 0;
        size += held == null || held == REMOVED ? 1 : 0;
    }

    public void remove(long partitionId) {
        Table now = table;
        int slot = now.slotOf(partitionId);
        if (valueOf(now.values[slot]) != null) {
            now.values[slot] = REMOVED;
            if (--size < now.ids.length / 16 && now.ids.length > MIN_SLOTS) {
                rebuildFor(size);
            }
        }
    }

    /** Spares a map that will hold this many the steps of growing. */
    public void expect(int count) {
        if (3L * count >= 2L * table.ids.length) {
            rebuildFor(count);
        }
    }

    private void rebuildFor(int count) {
        Table old = table;
        Table next = new Table(Math.max(MIN_SLOTS, HashCommon.arraySize(count, 0.5f)));
        for (int slot = 0; slot < old.ids.length; slot++) {
            V value = valueOf(old.values[slot]);
            if (value != null) {
                int to = next.slotOf(old.ids[slot]);
                next.ids[to] = old.ids[slot];
                next.values[to] = value;
            }
        }
        usedSlots = size;
        table = next;
    }

    /** For the writer. */
    public int size() {
        return size;
    }

    /** A copy, in no particular order. */
    public List<V> values() {
        Table now = table;
        List<V> values = new ArrayList<>(size);
        for (int slot = 0; slot < now.ids.length; slot++) {
            V value = valueOf(now.values[slot]);
            if (value != null) {
                values.add(value);
            }
        }
        VarHandle.acquireFence();
        return values;
    }
}
