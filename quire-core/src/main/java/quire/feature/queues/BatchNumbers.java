package quire.feature.queues;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.spi.NodeContext;

/**
 * Makes this node an idempotent producer of the batches that it sends to other nodes' partitions, so that each is stored once however
 * often it is sent, and to whichever leader.
 *
 * <p>A producer id has one batch under way at a time, and each batch begins a new producer epoch. So batches may overtake each other,
 * and one that is never stored leaves no gap. An id stays with its partition, where it is one row however often it is used.
 */
final class BatchNumbers {
    /** Beyond this many, those of the partitions that were written longest ago are forgotten. */
    private static final int MAX_SPARE = 32_768;

    record BatchNumber(long producerId, short epoch) {
        void stamp(BatchBytes batch) {
            batch.beginProducerEpoch(producerId, epoch);
        }
    }

    private final NodeContext node;
    private final SequencedMap<Long, ArrayDeque<BatchNumber>> spareByPartition = new LinkedHashMap<>(16, 0.75f, true);
    private int spareCount;

    BatchNumbers(NodeContext node) {
        this.node = node;
    }

    /** Empty if the node can get no producer id just now. */
    CompletableFuture<Optional<BatchNumber>> take(String tenant, long partitionId) {
        if (spareByPartition.get(partitionId) instanceof ArrayDeque<BatchNumber> spare) {
            BatchNumber number = spare.removeLast();
            spareCount--;
            if (spare.isEmpty()) {
                spareByPartition.remove(partitionId);
            }
            return WatchedFuture.completedFuture(Optional.of(number));
        }
        return node.newProducerId(tenant)
                .thenApply(id ->
                        id.isPresent() ? Optional.of(new BatchNumber(id.getAsLong(), (short) 0)) : Optional.empty());
    }

    /** The batch with this number is stored. Any other's id is left unused, in case it was the reason for a refusal. */
    void onStored(long partitionId, BatchNumber used) {
        if (used.epoch == Short.MAX_VALUE) {
            return;
        }
        spareByPartition
                .computeIfAbsent(partitionId, _ -> new ArrayDeque<>(1))
                .add(new BatchNumber(used.producerId, (short) (used.epoch + 1)));
        if (++spareCount > MAX_SPARE) {
            spareCount -= spareByPartition.pollFirstEntry().getValue().size();
        }
    }
}
