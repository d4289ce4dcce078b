package quire.feature.queues.delivery;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;

/** Those of the messages in some batches, in the order of their offsets. Nothing else lies before {@link #endOffset}. */
public final class Timestamps {
    /** The engine goes through them in one task. */
    private static final int MAX_MESSAGES = 16_384;

    final LongArrayList offsets = new LongArrayList();
    final LongArrayList values = new LongArrayList();
    long endOffset;

    /** No further message lies before this offset. */
    public void reach(long offset) {
        endOffset = offset;
    }

    public long endOffset() {
        return endOffset;
    }

    /** Gives each offset with its timestamp. */
    public void forEach(LongLongBiConsumer action) {
        for (int i = 0; i < offsets.size(); i++) {
            action.accept(offsets.getLong(i), values.getLong(i));
        }
    }

    public boolean isFull() {
        return offsets.size() >= MAX_MESSAGES;
    }

    public void add(long offset, long timestamp) {
        offsets.add(offset);
        values.add(timestamp);
        endOffset = offset + 1;
    }
}
