package quire.bench.load;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import quire.bench.wire.BatchBuilder;

/**
 * One partition's side of the idempotent producer: the messages that are due and not yet acknowledged.
 *
 * <p>It keeps only their due times; payloads are generated each time they are sent. A batch keeps its bounds and its timestamp once it
 * has been sent, since the broker knows a retry by them. After a failure nothing more is sent until every batch in
 * flight has been answered, and then the unacknowledged ones go again in order.
 */
final class SendQueue {
    /** Brokers remember a producer's last five batches. */
    static final int MAX_IN_FLIGHT = 5;

    static final class Batch {
        final long firstSequence;
        final int count;
        final long timestamp = System.currentTimeMillis();
        private boolean inFlight;
        private boolean acknowledged;
        private long baseOffset;

        private Batch(long firstSequence, int count) {
            this.firstSequence = firstSequence;
            this.count = count;
        }
    }

    interface Acknowledgements {
        void acknowledged(long dueNanos, long offset);
    }

    private final ArrayDeque<Batch> unresolved = new ArrayDeque<>(1);
    /** A ring, indexed by sequence. */
    private long[] dueNanos = new long[1];

    private long acknowledgedUpTo;
    private long batchedUpTo;
    private long end;
    private int inFlight;
    private boolean recovering;
    private short epoch;
    private long epochStart;

    void add(long due) {
        if (end - acknowledgedUpTo == dueNanos.length) {
            long[] larger = new long[dueNanos.length * 2];
            for (long sequence = acknowledgedUpTo; sequence < end; sequence++) {
                larger[(int) (sequence & (larger.length - 1))] = due(sequence);
            }
            dueNanos = larger;
        }
        dueNanos[(int) (end++ & (dueNanos.length - 1))] = due;
    }

    long due(long sequence) {
        return dueNanos[(int) (sequence & (dueNanos.length - 1))];
    }

    boolean isEmpty() {
        return acknowledgedUpTo == end;
    }

    boolean isInFlight() {
        return inFlight > 0;
    }

    long unbatched() {
        return end - batchedUpTo;
    }

    boolean canSend() {
        if (recovering) {
            return false;
        }
        // Kafka takes any sequence from a producer that it doesn't know,
        // so a second batch could overtake a refused first.
        int window = acknowledgedUpTo == epochStart ? 1 : MAX_IN_FLIGHT;
        return inFlight < window && (retry() != null || (unbatched() > 0 && unresolved.size() < window));
    }

    /** When the oldest message that {@link #send} would take was due. */
    long nextDueNanos() {
        Batch retry = retry();
        return due(retry == null ? batchedUpTo : retry.firstSequence);
    }

    /** Takes the next batch. Call only if {@link #canSend}. */
    Batch send(int maxMessages) {
        Batch batch = retry();
        if (batch == null) {
            batch = new Batch(batchedUpTo, (int) Math.min(maxMessages, unbatched()));
            batchedUpTo += batch.count;
            unresolved.add(batch);
        }
        batch.inFlight = true;
        inFlight++;
        return batch;
    }

    private @Nullable Batch retry() {
        if (unresolved.size() > inFlight) {
            for (Batch batch : unresolved) {
                if (!batch.inFlight && !batch.acknowledged) {
                    return batch;
                }
            }
        }
        return null;
    }

    BatchBuilder.Stamp stamp(long producerId, Batch batch) {
        return new BatchBuilder.Stamp(
                producerId, epoch, (int) ((batch.firstSequence - epochStart) & Integer.MAX_VALUE), batch.timestamp);
    }

    /** Reports messages strictly in order: a batch that succeeds behind a failed one is held until that one does. */
    void acknowledged(Batch batch, long baseOffset, Acknowledgements listener) {
        batch.acknowledged = true;
        batch.baseOffset = baseOffset;
        landed(batch);
        for (Batch head; (head = unresolved.peek()) != null && head.acknowledged; unresolved.remove()) {
            for (int i = 0; i < head.count; i++) {
                listener.acknowledged(due(acknowledgedUpTo++), head.baseOffset < 0 ? -1 : head.baseOffset + i);
            }
        }
    }

    void failed(Batch batch) {
        recovering = true;
        landed(batch);
    }

    /**
     * The broker didn't expect this sequence. Behind a failed batch that is normal. At the head, the broker has
     * forgotten us, and we start a new epoch as stock clients do.
     *
     * @return whether a new epoch was started
     */
    boolean sequenceRefused(Batch batch) {
        boolean forgotten = batch == unresolved.peek();
        if (forgotten) {
            epoch++;
            epochStart = batch.firstSequence;
        }
        failed(batch);
        return forgotten;
    }

    private void landed(Batch batch) {
        batch.inFlight = false;
        if (--inFlight == 0) {
            recovering = false;
        }
    }
}
