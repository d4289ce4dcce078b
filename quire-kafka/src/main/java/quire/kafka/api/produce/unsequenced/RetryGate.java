package quire.kafka.api.produce.unsequenced;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quire.kafka.cluster.PartitionLocator;

/**
 * Keeps librdkafka's messages in order across a move or a handover when they have no sequence numbers. One connection has one.
 *
 * <p>That client turns to a new leader as soon as any metadata names it, though a batch may still be on its way back from the old one,
 * refused. But after a refusal it pauses the partition, and then goes on from its oldest message. So the new leader refuses its batches
 * until the old one has answered everything, and then until it sees one begin where a refused one did.
 * The other stock clients retry each batch by itself, so a refusal would only reorder them.
 */
final class RetryGate {
    /** Half the client's usual pause. Any sooner, a batch with the same timestamp may have been sent before the refusal was read. */
    static final long PAUSE_NANOS = MILLISECONDS.toNanos(50);
    /** A producer may give up a refused message, or choose timestamps in which no retry can be seen. */
    static final long PATIENCE_NANOS = MILLISECONDS.toNanos(2000);

    static final int MAX_KEPT = 1024;
    private static final long KEPT_NANOS = MILLISECONDS.toNanos(2L * PartitionLocator.RECENT_MILLIS);

    private static final class Refusals {
        final long firstNanos;
        final int leaderEpoch;
        final CompletableFuture<Void> oldLeaderAnswered;
        long lastNanos;
        /** Of the message with which a retry is expected to begin, and when that was first refused. */
        long timestamp;

        long timestampNanos;
        boolean isOver;
        /** The old leader may still have been holding a batch. */
        boolean isEarly;

        Refusals(int leaderEpoch, long timestamp, long nanos, CompletableFuture<Void> oldLeaderAnswered) {
            this.oldLeaderAnswered = oldLeaderAnswered;
            isEarly = !oldLeaderAnswered.isDone();
            this.leaderEpoch = leaderEpoch;
            this.timestamp = timestamp;
            firstNanos = nanos;
            lastNanos = nanos;
            timestampNanos = nanos;
        }
    }

    private final LinkedHashMap<Long, Refusals> byPartition = new LinkedHashMap<>();
    private final LongSupplier nanos;

    RetryGate(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** For a partition whose move isn't done. However long that takes, the retry that counts is one of a later refusal. */
    boolean admitsEarly(long partitionId, int leaderEpoch, Supplier<CompletableFuture<Void>> oldLeader) {
        if (byPartition.get(partitionId) instanceof Refusals earlier) {
            earlier.isEarly = true;
        }
        if (admits(partitionId, leaderEpoch, true, 0, oldLeader)) {
            return true;
        }
        byPartition.lastEntry().getValue().isEarly = true;
        return false;
    }

    /**
     * @param timestamp of the batch's first message
     * @param oldLeader asked at the first batch, when the client has stopped sending to it
     */
    boolean admits(
            long partitionId,
            int leaderEpoch,
            boolean hasJustArrived,
            long timestamp,
            Supplier<CompletableFuture<Void>> oldLeader) {
        if (byPartition.isEmpty() && !hasJustArrived) {
            return true;
        }
        long now = nanos.getAsLong();
        while (!byPartition.isEmpty() && now - byPartition.firstEntry().getValue().firstNanos > KEPT_NANOS) {
            byPartition.pollFirstEntry();
        }
        Refusals refusals = byPartition.get(partitionId);
        // If it moves on between two journals here, the batches that were refused are still owed.
        Refusals owed = refusals != null && (refusals.leaderEpoch == leaderEpoch || !hasJustArrived) ? refusals : null;
        if (owed != null && !owed.isEarly) {
            owed.isOver = owed.isOver || isRetry(owed, timestamp, now);
            return owed.isOver;
        }
        if (refusals == null && (!hasJustArrived || byPartition.size() == MAX_KEPT)) {
            return true;
        }
        byPartition.putLast(
                partitionId,
                new Refusals(leaderEpoch, timestamp, now, owed == null ? oldLeader.get() : owed.oldLeaderAnswered));
        return false;
    }

    private static boolean isRetry(Refusals refusals, long timestamp, long now) {
        boolean isRepeat = timestamp == refusals.timestamp;
        if (!isRepeat && (timestamp < refusals.timestamp || now - refusals.lastNanos >= PAUSE_NANOS)) {
            // It may begin with what the old leader refused, but timestamps needn't rise, so only its return shows
            // that.
            refusals.timestamp = timestamp;
            refusals.timestampNanos = now;
        }
        refusals.lastNanos = now;
        return (isRepeat && now - refusals.timestampNanos >= PAUSE_NANOS) || now - refusals.firstNanos > PATIENCE_NANOS;
    }
}
