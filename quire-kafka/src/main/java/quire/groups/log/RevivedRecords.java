package quire.groups.log;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Follows the first pass over a shard's log. Accepted damage may have taken tombstones, so this removes from the index what the intact
 * records show to have ended.
 */
final class RevivedRecords {
    private static final class Pending {
        final byte[] key;
        final long serial;
        boolean isBeforeALoss;
        boolean isBeforeAWriteOfItsOffset;

        Pending(byte[] key, long serial) {
            this.key = key;
            this.serial = serial;
        }
    }

    private final ShardIndex index;
    private final ToLongFunction<byte[]> serialIn;

    /** Those without a tombstone so far, by their offsets' keys, and then by producer id. */
    private final Map<ByteBuffer, Map<Long, Pending>> pending = new HashMap<>();

    private final Map<Long, Long> latestSerials = new HashMap<>();
    private boolean hasMetALoss;

    /** @param serialIn reads its transaction's serial from a pending offset's value */
    RevivedRecords(ShardIndex index, ToLongFunction<byte[]> serialIn) {
        this.index = index;
        this.serialIn = serialIn;
    }

    void onLoss() {
        hasMetALoss = true;
        pending.values().forEach(rivals -> rivals.values().forEach(offset -> offset.isBeforeALoss = true));
    }

    /** Before the index gets it. */
    void onValue(byte[] key, byte[] value) {
        // A name passes between a queue's group and any other kind only by a deletion.
        if (hasMetALoss && index.hasOtherKindOfGroup(key)) {
            index.remove(RecordKeys.ofWholeGroup(RecordKeys.groupOf(key)));
        }
        if (RecordKeys.isPending(key)) {
            var offset = new Pending(key, serialIn.applyAsLong(value));
            latestSerials.merge(RecordKeys.producerOf(key), offset.serial, Math::max);
            pending.computeIfAbsent(offsetKeyOf(key), _ -> new HashMap<>()).put(RecordKeys.producerOf(key), offset);
        } else {
            onOtherRecord(key);
        }
    }

    void onTombstone(byte[] key) {
        if (RecordKeys.isPending(key)) {
            pending.computeIfPresent(offsetKeyOf(key), (_, rivals) -> {
                rivals.remove(RecordKeys.producerOf(key));
                return rivals.isEmpty() ? null : rivals;
            });
        } else {
            onOtherRecord(key);
        }
    }

    private void onOtherRecord(byte[] key) {
        if (pending.get(ByteBuffer.wrap(key)) instanceof Map<Long, Pending> rivals) {
            rivals.values().forEach(offset -> offset.isBeforeAWriteOfItsOffset = true);
        }
    }

    /**
     * A pending offset that has been committed or overtaken would undo later commits, and one of an earlier transaction would take the
     * next one's outcome. Any other is still its transaction's to decide, even if that has ended once already.
     */
    void dropEndedOffsets() {
        pending.values()
                .forEach(rivals -> rivals.forEach((producerId, offset) -> {
                    if (offset.isBeforeALoss
                            && (offset.isBeforeAWriteOfItsOffset
                                    || offset.serial < latestSerials.getOrDefault(producerId, 0L))) {
                        index.remove(offset.key);
                    }
                }));
    }

    private static ByteBuffer offsetKeyOf(byte[] pendingKey) {
        return ByteBuffer.wrap(RecordKeys.offsetKeyOf(pendingKey));
    }
}
