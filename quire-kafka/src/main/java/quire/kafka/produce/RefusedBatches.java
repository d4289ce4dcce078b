package quire.kafka.produce;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import quire.kafka.cluster.PartitionRef;
import quire.model.Batches;

/**
 * Keeps an idempotent producer's pipelined batches behind one that the front end refused.
 *
 * <p>The engine never saw the refused batch. If the topic or the leadership arrived just after it, the engine would
 * take the next one as a new producer's first, or call it out of order, which is fatal to librdkafka. So later batches
 * are refused too, until the producer goes back and sends any of them again. It goes back to its oldest unanswered batch,
 * which needn't be the first that was refused here: another leader may have taken that one meanwhile.
 */
final class RefusedBatches {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_REMEMBERED = 10_000;

    private record Key(PartitionRef partition, long producerId, short epoch) {
        Key(PartitionRef partition, byte[] batch) {
            this(partition, Batches.producerId(batch), Batches.producerEpoch(batch));
        }
    }

    private Map<Key, Refusal> refusals = Map.of();
    private long latestNanos;

    private record Refusal(int sequence, long atNanos) {}

    void remember(PartitionRef partition, byte[] batch) {
        if (Batches.producerId(batch) < 0 || wouldOvertake(partition, batch) || refusals.size() >= MAX_REMEMBERED) {
            return;
        }
        if (refusals.isEmpty()) {
            refusals = new HashMap<>();
        }
        latestNanos = System.nanoTime();
        refusals.put(new Key(partition, batch), new Refusal(Batches.baseSequence(batch), latestNanos));
    }

    /** If not, the refusal is forgotten. */
    boolean wouldOvertake(PartitionRef partition, byte[] batch) {
        if (refusals.isEmpty()) {
            return false;
        }
        long now = System.nanoTime();
        if (now - latestNanos > MEMORY_NANOS) {
            refusals = Map.of();
            return false;
        }
        Key key = new Key(partition, batch);
        Refusal refusal = refusals.get(key);
        if (refusal != null
                && now - refusal.atNanos() <= MEMORY_NANOS
                && follows(Batches.baseSequence(batch), refusal.sequence())) {
            refusals.put(key, new Refusal(Batches.baseSequence(batch), refusal.atNanos()));
            return true;
        }
        refusals.remove(key);
        return false;
    }

    /** Sequence numbers have 31 bits and wrap. */
    private static boolean follows(int sequence, int earlier) {
        return (sequence - earlier) << 1 > 0;
    }
}
