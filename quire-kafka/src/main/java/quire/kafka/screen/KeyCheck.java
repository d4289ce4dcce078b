package quire.kafka.screen;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Refuses a message that keeps naming the same things, or whose keys would crowd together in Kafka's collections. A few
 * repeats pass, since many APIs have a defined answer to them.
 */
final class KeyCheck extends SchemaWalk {
    /** Beyond naming everything twice. */
    private static final int SPARE_REPEATS = 256;
    /** However its keys hash, a list this short is cheap. */
    private static final int SHORT_LIST = 16;

    private static final int[] NONE = {};

    private final KeyedLists keyed;
    private final KeyBudget budget;
    /** The lists of indexes under each path. A reply may merge those of a topic that is named more than once. */
    private final Long2ObjectMap<List<int[]>> indexes = new Long2ObjectOpenHashMap<>(0);
    /** Innermost items, each known by a hash of the keys that lead to it. The seed keeps clients from aiming at it. */
    private final LongSet leaves;

    private long path = ThreadLocalRandom.current().nextLong();
    private int repeats;
    private int depth;

    /** The key last read: its name, id or index alone, and all its fields, hashed as Kafka's classes would. */
    private int nameHash;

    private int wholeHash;

    KeyCheck(ByteBuffer message, int items, KeyBudget budget, KeyedLists keyed) {
        super(message, items);
        this.keyed = keyed;
        leaves = new LongOpenHashSet(items);
        this.budget = budget;
    }

    @Override
    void list(Shape list) {
        int count = count(length(list));
        boolean isKeyed = count > 0 && keyed.contains(depth, list);
        int[] names = isKeyed ? new int[count] : NONE;
        int[] wholes = isKeyed ? new int[count] : NONE;
        long parent = path;
        depth++;
        long base = HashCommon.murmurHash3(parent + System.identityHashCode(list));
        for (int i = 0; i < count; i++) {
            path = list.key.length == 0 ? HashCommon.murmurHash3(base + i) : peekKey(list.key, base);
            if (isKeyed) {
                names[i] = nameHash;
                wholes[i] = wholeHash;
            }
            int before = leaves.size() + repeats;
            value(list.parts[0]);
            if (leaves.size() + repeats == before && !leaves.add(path)) {
                repeats++;
            }
        }
        depth--;
        path = parent;
        if (isKeyed && list.key[0] == Shape.INT32) {
            indexes.computeIfAbsent(base, _ -> new ArrayList<>(1)).add(names);
            insert(budget.byIndex(), names);
        } else if (isKeyed) {
            insert(budget.byName(), names);
            insert(budget.byWholeKey(), wholes);
        }
    }

    private static void insert(Probing tables, int[] hashes) {
        if (hashes.length > SHORT_LIST) {
            tables.insert(hashes);
        }
    }

    void check(Shape shape) {
        value(shape);
        if (repeats > leaves.size() + SPARE_REPEATS) {
            throw new ExcessiveRequestException("The request names the same items over and over.");
        }
        for (List<int[]> lists : indexes.values()) {
            if (lists.size() > 1) {
                insert(
                        budget.byMergedIndex(),
                        lists.stream().flatMapToInt(Arrays::stream).toArray());
            }
        }
    }

    /** Returns the path to the element. */
    private long peekKey(Shape[] key, long base) {
        int start = at;
        long identity = base;
        boolean named = false;
        nameHash = 0;
        wholeHash = 0;
        for (Shape field : key) {
            int hash;
            if (field.kind == Shape.Kind.STRING) {
                int length = length(field);
                int from = skip(length);
                hash = stringHash(from, length);
                if (length > 0 && !named) {
                    named = true;
                    nameHash = hash;
                    identity = mix(identity, from, length);
                }
            } else {
                int from = skip(field.bytes);
                hash = field == Shape.UUID
                        ? Long.hashCode(message.getLong(from) ^ message.getLong(from + 8))
                        : field == Shape.INT32 ? message.getInt(from) : message.get(from);
                nameHash = named || field == Shape.INT8 ? nameHash : hash;
                identity = mix(identity, from, field.bytes);
            }
            wholeHash = 31 * wholeHash + hash;
        }
        // Where versions differ in whether they give a name or an id, the one that is missing hashes as zero.
        wholeHash *= key.length == 1 ? 31 : 1;
        at = start;
        return identity;
    }

    private int stringHash(int from, int length) {
        int hash = 0;
        for (int i = from; i < from + length; i++) {
            byte next = message.get(i);
            if (next < 0) {
                return text(from, length).hashCode();
            }
            hash = 31 * hash + next;
        }
        return hash;
    }

    private long mix(long seed, int from, int length) {
        long hash = seed + length;
        int i = from;
        for (; i + Integer.BYTES <= from + length; i += Integer.BYTES) {
            hash = HashCommon.mix(hash) + message.getInt(i);
        }
        for (; i < from + length; i++) {
            hash = HashCommon.mix(hash) + message.get(i);
        }
        return HashCommon.murmurHash3(hash);
    }
}
