package quire.feature.queues;

import java.util.List;
import quire.feature.queues.state.OffsetMap;
import quire.model.entry.BatchBytes;

/**
 * What a queue's own reads cost its tenant. A message is paid for when it is delivered, so a batch costs its size once, however many
 * reads it takes to hand out its messages.
 */
final class ReadCost {
    private ReadCost() {}

    static long of(List<BatchBytes> batches) {
        return batches.stream().mapToLong(BatchBytes::length).sum();
    }

    /** Of the batches that hold none of these offsets. */
    static long ofUnused(List<BatchBytes> batches, OffsetMap<?> used) {
        return of(batches.stream()
                .filter(batch -> used.firstWithin(batch.baseOffset(), batch.endOffset()) == null)
                .toList());
    }

    /** The even share of these offsets in their batches. */
    static long shareOf(List<BatchBytes> batches, OffsetMap<?> used) {
        long bytes = 0;
        for (BatchBytes batch : batches) {
            long offsets = used.within(batch.baseOffset(), batch.endOffset())
                    .mapToLong(OffsetMap.Run::count)
                    .sum();
            bytes += batch.length() * offsets / Math.max(1, batch.endOffset() - batch.baseOffset());
        }
        return bytes;
    }
}
