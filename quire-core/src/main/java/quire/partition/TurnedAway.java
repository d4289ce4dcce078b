package quire.partition;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import quire.model.Batches;

/**
 * Producers whose batch this replica turned away just now. If such a producer is unknown and could start anywhere,
 * accepting its next, pipelined batch would put the two in the wrong order. It outlives any one leadership.
 *
 * <p>The memory fades, because the producer may have sent the batch again to another replica and gone on from there.
 */
public final class TurnedAway {
    private static final int REFUSALS_KEPT = 2048;

    /** A tenant can have its batches refused at will, and must not be able to push out another's. */
    private static final int KEPT_PER_TENANT = 256;

    private static final long MEMORY_NANOS = 5_000_000_000L;

    private static final long ARRIVAL_NANOS = 1_000_000_000L;

    private record Refusal(String tenant, int sequence, long atNanos) {}

    private final LinkedHashMap<ProducerKey, Refusal> earliest = new LinkedHashMap<>();
    private final Map<String, SequencedSet<ProducerKey>> byTenant = new HashMap<>();
    private final LinkedHashMap<Long, Long> arrivals = new LinkedHashMap<>();
    private final LongSupplier elapsedNanos;

    public TurnedAway(LongSupplier elapsedNanos) {
        this.elapsedNanos = elapsedNanos;
    }

    public void note(String tenant, long partitionId, byte[] batch) {
        ProducerKey key = new ProducerKey(partitionId, Batches.producerId(batch));
        if (key.producerId() >= 0 && !wouldOvertake(key, Batches.baseSequence(batch))) {
            earliest.put(key, new Refusal(tenant, Batches.baseSequence(batch), elapsedNanos.getAsLong()));
            SequencedSet<ProducerKey> own = byTenant.computeIfAbsent(tenant, _ -> new LinkedHashSet<>());
            own.add(key);
            if (own.size() > KEPT_PER_TENANT) {
                forget(own.getFirst());
            } else if (earliest.size() > REFUSALS_KEPT) {
                forget(earliest.firstEntry().getKey());
            }
        }
    }

    /** The piece has just been continued here. Its last leader may have turned any producer's batch away. */
    void noteArrival(long pieceId) {
        long nowNanos = elapsedNanos.getAsLong();
        while (!arrivals.isEmpty() && nowNanos - arrivals.firstEntry().getValue() >= ARRIVAL_NANOS) {
            arrivals.pollFirstEntry();
        }
        arrivals.putLast(pieceId, nowNanos);
    }

    /** A batch that is refused here is sent again only after those before it, so a short while is enough. */
    boolean hasJustArrived(long pieceId) {
        return arrivals.get(pieceId) instanceof Long atNanos && elapsedNanos.getAsLong() - atNanos < ARRIVAL_NANOS;
    }

    /** If not, the refusal is forgotten. */
    boolean wouldOvertake(ProducerKey key, int sequence) {
        Refusal refusal = earliest.get(key);
        if (refusal != null
                && sequence > refusal.sequence()
                && elapsedNanos.getAsLong() - refusal.atNanos() < MEMORY_NANOS) {
            return true;
        }
        forget(key);
        return false;
    }

    private void forget(ProducerKey key) {
        if (earliest.remove(key) instanceof Refusal refusal) {
            byTenant.computeIfPresent(refusal.tenant(), (_, own) -> own.remove(key) && own.isEmpty() ? null : own);
        }
    }
}
