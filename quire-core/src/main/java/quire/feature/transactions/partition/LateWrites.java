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
 *
 * <p>A node hears only of the aborts that it carries out. So there may have been one just before it began to lead, or first met the producer.
 */
final class LateWrites {
    /** About 8 MiB. */
    private static final int MAX_WRITERS = 1 << 16;

    private record Writer(long partitionId, long producerId, int epoch) {}

    private static final class LastAbort {
        long serial = Long.MIN_VALUE;
        long nanos;

        /** When the newest connection was opened that has carried a write, if any has. */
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
        remember(writer, last);
    }

    void noteWrite(long partitionId, ProducerSession producer, long openedNanos, long nowNanos) {
        var writer = new Writer(partitionId, producer.producerId(), producer.epoch());
        LastAbort last = oldestFirst.get(writer);
        if (last == null) {
            last = new LastAbort();
            last.nanos = nowNanos;
        }
        if (!last.isSuperseded(openedNanos)) {
            last.currentFromNanos = openedNanos;
        }
        remember(writer, last);
    }

    private void remember(Writer writer, LastAbort last) {
        oldestFirst.putLast(writer, last);
        if (oldestFirst.size() > MAX_WRITERS) {
            oldestFirst.pollFirstEntry();
        }
    }

    boolean mayBeLate(long partitionId, ProducerSession producer, long openedNanos, long leadsSinceNanos) {
        return oldestFirst.get(new Writer(partitionId, producer.producerId(), producer.epoch()))
                        instanceof LastAbort last
                && (openedNanos - last.nanos < 0 || openedNanos - leadsSinceNanos < 0)
                && last.isSuperseded(openedNanos);
    }
}
