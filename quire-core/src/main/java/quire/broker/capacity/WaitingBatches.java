package quire.broker.capacity;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * One tenant's batches that wait for this node's {@link Allowance}, oldest first: about one for each journal. Counts are made for
 * the oldest, and no other may spend what it needs, or a stream to one journal would take every grant.
 */
final class WaitingBatches {
    /** A batch that waits is asked about at every tick. One that no longer is has been answered or dropped. */
    private static final int FORGOTTEN_AFTER_TICKS = 2;

    private record Batch(int bytes, long askedTick) {}

    private final SequencedMap<Long, Batch> byPartition = new LinkedHashMap<>(0);

    void note(long partitionId, int bytes, long tick) {
        byPartition.put(partitionId, new Batch(bytes, tick));
    }

    void remove(long partitionId) {
        byPartition.remove(partitionId);
    }

    /** The size of the oldest, or 0 if there is none or it is this partition's. */
    int reservedAgainst(long partitionId, long tick) {
        while (!byPartition.isEmpty()) {
            var oldest = byPartition.firstEntry();
            if (tick - oldest.getValue().askedTick() <= FORGOTTEN_AFTER_TICKS) {
                return oldest.getKey() == partitionId ? 0 : oldest.getValue().bytes();
            }
            byPartition.pollFirstEntry();
        }
        return 0;
    }
}
