package quire.feature.transactions.partition;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;

/**
 * Tells by its connection whether a write may be left over from an aborted transaction. Under the older protocol it would join its
 * producer's next one, if that has the same epoch. Only a connection from before the abort can carry such a write. It is doubted once the
 * producer has written to the partition on a newer one. Closing it any sooner could hit a live connection, and kafkajs loses and repeats
 * messages when it retries.
 */
public final class LateWrites {
    /** About 4 MiB. */
    private static final int MAX_WRITERS = 1 << 15;

    private record Writer(long partitionId, long producerId, int epoch) {}

    private static final class LastAbort {
        long serial = Long.MIN_VALUE;
        long nanos;

        /** When the newest connection was opened that has carried a write since the first abort, if any has. */
        @Nullable
        Long currentFromNanos;

        boolean isSuperseded(long openedNanos) {
            return currentFromNanos != null && openedNanos - currentFromNanos < 0;
        }
    }

    private final SequencedMap<Writer, LastAbort> oldestFirst = new LinkedHashMap<>();

    void noteAbort(long partitionId, Decision abort, long nowNanos) {
        var writer = new Writer(partitionId, abort.producerId(), abort.markerEpoch());
        LastAbort last = oldestFirst.getOrDefault(writer, new LastAbort());
        if (abort.serial() <= last.serial) {
            return;
        }
        last.serial = abort.serial();
        last.nanos = nowNanos;

        oldestFirst.putLast(writer, last);
        if (oldestFirst.size() > MAX_WRITERS) {
            oldestFirst.pollFirstEntry();
        }
    }

    public void noteWrite(long partitionId, ProducerSession producer, long openedNanos) {
        if (lastAbort(partitionId, producer) instanceof LastAbort last && !last.isSuperseded(openedNanos)) {
            last.currentFromNanos = openedNanos;
        }
    }

    public boolean mayBeLate(long partitionId, ProducerSession producer, long openedNanos) {
        return lastAbort(partitionId, producer) instanceof LastAbort last
                && openedNanos - last.nanos < 0
                && last.isSuperseded(openedNanos);
    }

    private @Nullable LastAbort lastAbort(long partitionId, ProducerSession producer) {
        return oldestFirst.get(new Writer(partitionId, producer.producerId(), producer.epoch()));
    }
}
