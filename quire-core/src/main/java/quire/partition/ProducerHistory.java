package quire.partition;

import org.jspecify.annotations.Nullable;
import quire.model.Batches;

/**
 * A producer's last five batches in one partition. Immutable.
 *
 * @param position of the entry with the latest batch
 * @param timeMillis that entry's journal time
 * @param batches oldest first, two numbers each: base sequence and record count packed together, then base offset
 */
record ProducerHistory(short epoch, long position, long timeMillis, long[] batches) {
    static final int BATCHES_KEPT = 5;
    static final long NOT_SEEN = -1;

    static ProducerHistory after(@Nullable ProducerHistory before, byte[] batch, long position, long timeMillis) {
        short epoch = Batches.producerEpoch(batch);
        long[] earlier = before == null || before.epoch != epoch ? new long[0] : before.batches;
        int kept = Math.min(earlier.length, 2 * (BATCHES_KEPT - 1));
        long[] batches = new long[kept + 2];
        System.arraycopy(earlier, earlier.length - kept, batches, 0, kept);
        batches[kept] = sequences(batch);
        batches[kept + 1] = Batches.baseOffset(batch);
        return new ProducerHistory(epoch, position, timeMillis, batches);
    }

    /** The base offset that an earlier copy of this batch was given, or {@link #NOT_SEEN}. */
    long offsetOfOriginal(byte[] batch) {
        for (int i = 0; i < batches.length; i += 2) {
            if (batches[i] == sequences(batch)) {
                return batches[i + 1];
            }
        }
        return NOT_SEEN;
    }

    /**
     * If the batch comes before all that are remembered, the highest base offset that an earlier copy of it can have.
     * Otherwise {@link #NOT_SEEN}.
     */
    long latestOffsetOfForgotten(byte[] batch) {
        int recordsBefore = ((int) (batches[0] >>> 32) - Batches.baseSequence(batch)) & Integer.MAX_VALUE;
        boolean mayBeForgotten = batches.length == 2 * BATCHES_KEPT
                && recordsBefore >= Batches.recordCount(batch)
                && recordsBefore <= Math.min(batches[1], Integer.MAX_VALUE / 2);
        return mayBeForgotten ? batches[1] - recordsBefore : NOT_SEEN;
    }

    /** Sequences wrap to zero after the largest int. */
    int nextSequence() {
        long last = batches[batches.length - 2];
        return ((int) (last >>> 32) + (int) last) & Integer.MAX_VALUE;
    }

    private static long sequences(byte[] batch) {
        return (long) Batches.baseSequence(batch) << 32 | Batches.recordCount(batch);
    }
}
