package quire.broker.admission;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.broker.LedJournal;
import quire.model.Batches;
import quire.model.CommittedBatch;
import quire.model.ForgottenStretch;
import quire.model.Route;
import quire.model.Topic;

/** Looks for the last batch of some kind among a partition's committed ones, a leg at a time. For the engine thread. */
final class LogSearch {
    static final int LEG_BYTES = 64 << 20;

    private static final int READ_BYTES = 256 << 10;

    /** Beyond this it is a backlog like a consumer's, and must spare other producers. */
    private static final int UNPACED_BYTES = 2 * READ_BYTES;

    private static final int FIRST_STEP_BACK = 16;
    private static final int NEAR_OFFSETS = 128;

    private record Range(long from, long end) {}

    private final Topic topic;
    private final Route route;
    private final Predicate<byte[]> isWanted;
    /** Latest first, though the log reads only forwards within each. */
    private final ArrayDeque<Range> unread = new ArrayDeque<>();

    private byte @Nullable [] found;
    private long bytesRead;

    private LogSearch(ProducedBatch write, Predicate<byte[]> isWanted) {
        this.topic = write.topic();
        this.route = write.route();
        this.isWanted = isWanted;
    }

    /**
     * For the stored batch that has a repeat's first sequence number, in ever longer steps back.
     *
     * @param latestOffset where it is if nobody else wrote to the partition; other writers make it earlier
     */
    static LogSearch forOriginal(ProducedBatch repeat, long latestOffset) {
        long producerId = Batches.producerId(repeat.batch());
        short epoch = Batches.producerEpoch(repeat.batch());
        int sequence = Batches.baseSequence(repeat.batch());
        var search = new LogSearch(
                repeat,
                batch -> Batches.producerId(batch) == producerId
                        && Batches.producerEpoch(batch) == epoch
                        && ((sequence - Batches.baseSequence(batch)) & Integer.MAX_VALUE) < Batches.recordCount(batch));
        for (long end = latestOffset + 1, step = FIRST_STEP_BACK; end > 0; end -= step, step *= 2) {
            search.unread.add(new Range(end - step, end));
        }
        return search;
    }

    /** For the latest batch of a producer that may have been forgotten. */
    static LogSearch forProducer(ProducedBatch write, List<ForgottenStretch> stretches) {
        long producerId = Batches.producerId(write.batch());
        var search = new LogSearch(write, batch -> Batches.producerId(batch) == producerId);
        for (ForgottenStretch stretch : stretches) {
            // One read is likely to cover both, and on a slow disk it is the number of reads that counts.
            boolean isNear = !search.unread.isEmpty()
                    && stretch.startOffset() - search.unread.getFirst().end() < NEAR_OFFSETS;
            search.unread.push(
                    new Range(isNear ? search.unread.pop().from() : stretch.startOffset(), stretch.endOffset()));
        }
        return search;
    }

    boolean isFinished() {
        return unread.isEmpty();
    }

    /** Once it is finished: the batch's header, or null if no such batch is retained. */
    byte @Nullable [] found() {
        return found;
    }

    long bytesRead() {
        return bytesRead;
    }

    /** Completes on the engine thread. After a failure, too, the next leg goes on where this one stopped. */
    CompletableFuture<Void> runLeg(LedJournal led, Executor engine) {
        var leg = new CompletableFuture<Void>();
        readOn(led, engine, bytesRead + LEG_BYTES, leg);
        return leg;
    }

    private void readOn(LedJournal led, Executor engine, long byteLimit, CompletableFuture<Void> leg) {
        long start = led.startOffset(route.pieceId());
        while (!unread.isEmpty()
                && Math.max(start, unread.getFirst().from())
                        >= unread.getFirst().end()) {
            unread.removeFirst();
            if (found != null) {
                unread.clear();
            }
        }
        if (isFinished() || bytesRead >= byteLimit) {
            leg.complete(null);
            return;
        }
        long from = Math.max(start, unread.getFirst().from());
        var read = bytesRead < UNPACED_BYTES
                ? led.readForWrite(topic, route, from, READ_BYTES)
                : led.read(topic, route, from, READ_BYTES);
        read.whenCompleteAsync(
                (batches, failure) -> {
                    if (failure != null) {
                        leg.completeExceptionally(failure);
                    } else if (batches.isEmpty() && from >= led.startOffset(route.pieceId())) {
                        leg.completeExceptionally(new IllegalStateException("can't read offset " + from));
                    } else {
                        batches.forEach(this::examine);
                        readOn(led, engine, byteLimit, leg);
                    }
                },
                engine);
    }

    private void examine(CommittedBatch batch) {
        bytesRead += batch.bytes().length;
        unread.push(new Range(batch.endOffset(), unread.pop().end()));
        if (isWanted.test(batch.bytes())) {
            found = Arrays.copyOf(batch.bytes(), Batches.HEADER_BYTES);
        }
    }
}
