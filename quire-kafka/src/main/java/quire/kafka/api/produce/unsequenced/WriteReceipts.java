package quire.kafka.api.produce.unsequenced;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The offsets of forwarded batches that are stored, but that the old leader has refused in order to send their client here. Each
 * answers one retry, so it doesn't matter in which order the retries come. Any thread may call it.
 */
final class WriteReceipts {
    static final int MAX_KEPT = 50_000;

    /** Java's client gives a batch up after two minutes, and usually retries at once. */
    static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(2);

    private record Batch(long partitionId, long fingerprint) {}

    /** A producer can send the very same batch twice in a millisecond. */
    private record Offsets(ArrayDeque<Long> unclaimed, long sinceNanos) {}

    private final LongSupplier nanos;

    /** The oldest first. */
    private final SequencedMap<Batch, Offsets> kept = new LinkedHashMap<>();

    private volatile int count;

    WriteReceipts(LongSupplier nanos) {
        this.nanos = nanos;
    }

    synchronized boolean has(long partitionId, long fingerprint) {
        return kept.containsKey(new Batch(partitionId, fingerprint));
    }

    synchronized void add(long partitionId, long fingerprint, long offset) {
        kept.computeIfAbsent(
                        new Batch(partitionId, fingerprint), _ -> new Offsets(new ArrayDeque<>(1), nanos.getAsLong()))
                .unclaimed()
                .add(offset);
        count++;
        forgetOld();
    }

    OptionalLong take(long partitionId, long fingerprint) {
        return count == 0 ? OptionalLong.empty() : take(new Batch(partitionId, fingerprint));
    }

    private synchronized OptionalLong take(Batch batch) {
        forgetOld();
        if (!(kept.get(batch) instanceof Offsets offsets)) {
            return OptionalLong.empty();
        }
        if (offsets.unclaimed().size() == 1) {
            kept.remove(batch);
        }
        count--;
        return OptionalLong.of(offsets.unclaimed().remove());
    }

    private synchronized void forgetOld() {
        while (count > MAX_KEPT
                || (count > 0
                        && nanos.getAsLong() - kept.firstEntry().getValue().sinceNanos() > KEPT_NANOS)) {
            count -= kept.pollFirstEntry().getValue().unclaimed().size();
        }
    }
}
