package quire.feature.producers;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;

/**
 * A producer's last five batches in one partition. Immutable.
 *
 * @param position of the entry with the latest batch
 * @param timeMillis that entry's journal time
 * @param run how many records it has written without a gap in their sequence, up to {@link #LONGEST_RUN}
 * @param maxTimestamp the greatest that it has put on a message
 * @param batches oldest first, three numbers each: base sequence and record count packed together, base offset, and
 *     the {@linkplain RetryStyle#fingerprint fingerprint of its messages}, or else {@linkplain BatchBytes#fingerprint of its header}
 */
record ProducerHistory(short epoch, long position, long timeMillis, int run, long maxTimestamp, long[] batches) {
    static final int BATCHES_KEPT = 5;
    static final int BATCH_WORDS = 3;
    static final long NOT_SEEN = -1;

    /** Of a batch that the oldest release stored. As then, any batch with its sequences is taken for a copy. */
    private static final long ANY_MESSAGES = -1;

    /** Sequences wrap, so one that is further back than this is taken to be ahead. */
    static final int LONGEST_RUN = Integer.MAX_VALUE / 2;

    static ProducerHistory after(
            @Nullable ProducerHistory before, BatchBytes batch, long fingerprint, long position, long timeMillis) {
        short epoch = batch.producerEpoch();
        long[] earlier = before == null || before.epoch != epoch ? new long[0] : before.batches;
        int kept = Math.min(earlier.length, BATCH_WORDS * (BATCHES_KEPT - 1));
        long[] batches = new long[kept + BATCH_WORDS];
        System.arraycopy(earlier, earlier.length - kept, batches, 0, kept);
        batches[kept] = sequences(batch);
        batches[kept + 1] = batch.baseOffset();
        batches[kept + 2] = fingerprint == RetryStyle.NO_FINGERPRINT ? batch.fingerprint() : fingerprint;
        boolean follows = before != null && before.epoch == epoch && before.nextSequence() == batch.baseSequence();
        long run = (before != null && follows ? before.run : 0L) + batch.recordCount();
        long maxTimestamp = Math.max(before == null ? Long.MIN_VALUE : before.maxTimestamp, batch.maxTimestamp());
        return new ProducerHistory(
                epoch, position, timeMillis, (int) Math.min(run, LONGEST_RUN), maxTimestamp, batches);
    }

    static ProducerHistory handedOff(ProducerRow producer, long position, long nowMillis) {
        long[] batches = producer.batches().stream().mapToLong(Long::longValue).toArray();
        return new ProducerHistory(
                (short) producer.epoch(),
                position,
                nowMillis - producer.silentMillis(),
                producer.run(),
                producer.maxTimestamp(),
                batches);
    }

    ProducerRow toHandOff(long producerId, long nowMillis) {
        return new ProducerRow(
                producerId,
                epoch,
                Arrays.stream(batches).boxed().toList(),
                run,
                Math.max(0, nowMillis - timeMillis),
                maxTimestamp);
    }

    /** Only what the oldest release's checkpoints hold, so that replicas agree whether they replay its batch or load it. */
    ProducerHistory withoutDetails() {
        long[] plain = batches.clone();
        plain[plain.length - 1] = ANY_MESSAGES;
        return new ProducerHistory(epoch, position, timeMillis, 0, Long.MAX_VALUE, plain);
    }

    /** Only the batches that lie in a range of offsets. It then vouches for no others. */
    ProducerHistory within(long from, long to) {
        long[] kept = IntStream.iterate(0, i -> i < batches.length, i -> i + BATCH_WORDS)
                .filter(i -> batches[i + 1] >= from && batches[i + 1] + (int) batches[i] <= to)
                .flatMap(i -> IntStream.range(i, i + BATCH_WORDS))
                .mapToLong(i -> batches[i])
                .toArray();
        return new ProducerHistory(epoch, position, timeMillis, 0, maxTimestamp, kept);
    }

    private long latestOffset() {
        return batches[batches.length - BATCH_WORDS + 1];
    }

    long endOffset() {
        return latestOffset() + (int) batches[batches.length - BATCH_WORDS];
    }

    /** Whether the batch starts before the next sequence. */
    boolean hasPassed(BatchBytes batch) {
        return recordsSince(batch) > 0 && recordsSince(batch) <= LONGEST_RUN;
    }

    /** Whether the batch leaves no gap after one of these. Once sequences have been reused, the latest needn't be the furthest. */
    boolean hasReached(BatchBytes batch) {
        for (int i = 0; i < batches.length; i += BATCH_WORDS) {
            if (((sequenceAfter(batches[i]) - batch.baseSequence()) & Integer.MAX_VALUE) <= LONGEST_RUN) {
                return true;
            }
        }
        return false;
    }

    /** For a batch that it has passed: whether all the sequence numbers since its first are stored. */
    boolean isInRun(BatchBytes batch) {
        return recordsSince(batch) <= run;
    }

    private int recordsSince(BatchBytes batch) {
        return (nextSequence() - batch.baseSequence()) & Integer.MAX_VALUE;
    }

    /** The base offset that the latest copy of this batch was given, or {@link #NOT_SEEN}. */
    long offsetOfOriginal(BatchBytes batch, long fingerprint) {
        for (int i = batches.length - BATCH_WORDS; i >= 0; i -= BATCH_WORDS) {
            if (batches[i] == sequences(batch) && isCopy(batch, fingerprint, batches[i + 2])) {
                return batches[i + 1];
            }
        }
        return NOT_SEEN;
    }

    private static boolean isCopy(BatchBytes batch, long fingerprint, long remembered) {
        return remembered == ANY_MESSAGES
                || (fingerprint != RetryStyle.NO_FINGERPRINT && fingerprint == remembered)
                || batch.isCopyOf(remembered);
    }

    /** Whether the batch starts at the same sequence as the latest. */
    boolean latestStartsLike(BatchBytes batch) {
        return (int) (batches[batches.length - BATCH_WORDS] >>> 32) == batch.baseSequence();
    }

    /** The base offset of the latest batch with just this one's sequences, whatever its messages, or {@link #NOT_SEEN}. */
    long offsetOfSameSequences(BatchBytes batch) {
        for (int i = batches.length - BATCH_WORDS; i >= 0; i -= BATCH_WORDS) {
            if (batches[i] == sequences(batch)) {
                return batches[i + 1];
            }
        }
        return NOT_SEEN;
    }

    /**
     * If the batch comes before all that are remembered, the highest base offset that an earlier copy of it can have.
     * Otherwise {@link #NOT_SEEN}.
     */
    long latestOffsetOfForgotten(BatchBytes batch) {
        int recordsBefore = ((int) (batches[0] >>> 32) - batch.baseSequence()) & Integer.MAX_VALUE;
        boolean mayBeForgotten =
                recordsBefore >= batch.recordCount() && recordsBefore <= Math.min(batches[1], LONGEST_RUN);
        return mayBeForgotten ? batches[1] - recordsBefore : NOT_SEEN;
    }

    /** Sequences wrap to zero after the largest int. */
    int nextSequence() {
        return sequenceAfter(batches[batches.length - BATCH_WORDS]);
    }

    private static int sequenceAfter(long sequences) {
        return ((int) (sequences >>> 32) + (int) sequences) & Integer.MAX_VALUE;
    }

    private static long sequences(BatchBytes batch) {
        return (long) batch.baseSequence() << 32 | batch.recordCount();
    }
}
