package quire.partition;

import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import quire.model.Batches;

/**
 * Producers whose batch this replica turned away just now. If such a producer is unknown and could start anywhere,
 * accepting its next, pipelined batch would put the two in the wrong order. It outlives any one leadership.
 *
 * <p>The memory fades, because the producer may have sent the batch again to another replica and gone on from there.
 */
public final class TurnedAway {
    private static final int REFUSALS_KEPT = 256;
    private static final long MEMORY_NANOS = 5_000_000_000L;

    private record Refusal(int sequence, long atNanos) {}

    private final LinkedHashMap<ProducerKey, Refusal> earliest = new LinkedHashMap<>();
    private final LongSupplier elapsedNanos;

    public TurnedAway(LongSupplier elapsedNanos) {
        this.elapsedNanos = elapsedNanos;
    }

    public void note(long partitionId, byte[] batch) {
        ProducerKey key = new ProducerKey(partitionId, Batches.producerId(batch));
        if (key.producerId() >= 0 && !wouldOvertake(key, Batches.baseSequence(batch))) {
            earliest.put(key, new Refusal(Batches.baseSequence(batch), elapsedNanos.getAsLong()));
            if (earliest.size() > REFUSALS_KEPT) {
                earliest.pollFirstEntry();
            }
        }
    }

    /** If not, the refusal is forgotten. */
    boolean wouldOvertake(ProducerKey key, int sequence) {
        Refusal refusal = earliest.get(key);
        if (refusal != null
                && sequence > refusal.sequence()
                && elapsedNanos.getAsLong() - refusal.atNanos() < MEMORY_NANOS) {
            return true;
        }
        earliest.remove(key);
        return false;
    }
}
