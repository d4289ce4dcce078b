package quire.kafka.produce;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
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
    static final long MEMORY_MILLIS = 2000;

    private static final long MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(MEMORY_MILLIS);
    private static final int MAX_REMEMBERED = 10_000;

    /** A client can choose keys that all hash alike, and a hash table stays quick only if it can sort them. */
    private record Key(PartitionRef partition, long producerId, short epoch) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return Comparator.comparing(Key::partition)
                    .thenComparingLong(Key::producerId)
                    .thenComparingInt(Key::epoch)
                    .compare(this, other);
        }

        Key(PartitionRef partition, byte[] batch) {
            this(partition, Batches.producerId(batch), Batches.producerEpoch(batch));
        }
    }

    private record Refusal(int sequence, long atNanos) {
        boolean isRecent(long nowNanos) {
            return nowNanos - atNanos <= MEMORY_NANOS;
        }
    }

    private final LongSupplier nanoClock;
    private final Executor later;
    private Map<Key, Refusal> refusals = Map.of();
    private boolean isSweepDue;

    /** @param later runs a task on the connection's loop, after {@link #MEMORY_MILLIS} */
    RefusedBatches(LongSupplier nanoClock, Executor later) {
        this.nanoClock = nanoClock;
        this.later = later;
    }

    void remember(PartitionRef partition, byte[] batch) {
        if (Batches.producerId(batch) < 0
                || PartitionRef.isOverlong(partition.name())
                || wouldOvertake(partition, batch)
                || size() >= MAX_REMEMBERED) {
            return;
        }
        if (refusals.isEmpty()) {
            refusals = new HashMap<>();
        }
        refusals.put(new Key(partition, batch), new Refusal(Batches.baseSequence(batch), nanoClock.getAsLong()));
        sweepLater();
    }

    /** If not, the refusal is forgotten. */
    boolean wouldOvertake(PartitionRef partition, byte[] batch) {
        if (refusals.isEmpty()) {
            return false;
        }
        Key key = new Key(partition, batch);
        Refusal refusal = refusals.get(key);
        if (refusal != null
                && refusal.isRecent(nanoClock.getAsLong())
                && follows(Batches.baseSequence(batch), refusal.sequence())) {
            refusals.put(key, new Refusal(Batches.baseSequence(batch), refusal.atNanos()));
            return true;
        }
        refusals.remove(key);
        return false;
    }

    int size() {
        return refusals.size();
    }

    /** Nothing charges a connection for this memory, so it must come back whether or not the client sends more. */
    private void sweepLater() {
        if (!isSweepDue) {
            isSweepDue = true;
            later.execute(this::sweep);
        }
    }

    private void sweep() {
        long now = nanoClock.getAsLong();
        isSweepDue = false;
        refusals.values().removeIf(refusal -> !refusal.isRecent(now));
        if (refusals.isEmpty()) {
            refusals = Map.of();
        } else {
            refusals = new HashMap<>(refusals); // A table never shrinks by itself.
            sweepLater();
        }
    }

    /** Sequence numbers have 31 bits and wrap. */
    private static boolean follows(int sequence, int earlier) {
        return (sequence - earlier) << 1 > 0;
    }
}
