package quire.broker.write;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.broker.LedJournal;
import quire.feature.producers.RecordFingerprint;
import quire.model.OffsetGaps;
import quire.model.RetryStyle;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.CleanerHost;

/** Looks for a repeat's original among a partition's committed batches. */
final class LogSearch implements Search {
    private static final int FIRST_STEP_BACK = 16;

    private record Range(long from, long end) {}

    private final Topic topic;
    private final Route route;
    private final Predicate<BatchBytes> isWanted;
    private final CleanerHost inflater;
    private final int recordCount;

    /** Latest first, though the log reads only forwards within each. */
    private final ArrayDeque<Range> unread = new ArrayDeque<>();

    private @Nullable BatchBytes found;
    private @Nullable BatchBytes undigested;
    private OptionalInt foundMessages = OptionalInt.empty();
    private long foundFingerprint = RetryStyle.NO_FINGERPRINT;

    /** Of a retry, as it was sent, that {@link #compareMessages} has shown to be a copy. */
    private OptionalLong provenCopy = OptionalLong.empty();

    private long bytesRead;
    /** Let go of once it is done, since a search is kept for minutes. */
    private @Nullable CompletableFuture<List<CommittedBatch>> reading;

    private long readingFrom;

    private LogSearch(ProducedBatch write, CleanerHost inflater) {
        this.inflater = inflater;
        this.recordCount = write.batch().recordCount();
        this.topic = write.topic();
        this.route = write.route();
        this.isWanted = holdsSequenceOf(write.batch());
    }

    /**
     * For the stored batch that has a repeat's first sequence number, in ever longer steps back.
     *
     * @param latestOffset where it is if nobody else wrote to the partition; other writers make it earlier
     */
    static LogSearch forOriginal(ProducedBatch repeat, long latestOffset, CleanerHost inflater) {
        var search = new LogSearch(repeat, inflater);
        for (long end = latestOffset + 1, step = FIRST_STEP_BACK; end > 0; end -= step, step *= 2) {
            search.unread.add(new Range(end - step, end));
        }
        return search;
    }

    private static Predicate<BatchBytes> holdsSequenceOf(BatchBytes repeat) {
        long producerId = repeat.producerId();
        short epoch = repeat.producerEpoch();
        int sequence = repeat.baseSequence();
        return batch -> batch.producerId() == producerId
                && batch.producerEpoch() == epoch
                && ((sequence - batch.baseSequence()) & Integer.MAX_VALUE) < batch.recordCount();
    }

    @Override
    public boolean isFinished() {
        return unread.isEmpty();
    }

    /** Once it is finished: the batch's header, or null if no such batch is retained. */
    @Nullable
    BatchBytes found() {
        return found;
    }

    /** The header of what it has found, if that is this batch's original. */
    @Nullable
    BatchBytes originalOf(ProducedBatch write) {
        BatchBytes batch = write.batch();
        boolean isCopy = found != null
                && hasFoundSequencesOf(batch)
                && (batch.isCopyOf(found.fingerprint())
                        || provenCopy.equals(
                                OptionalLong.of(write.retry().style().fingerprintOf(batch)))
                        || (foundFingerprint != RetryStyle.NO_FINGERPRINT
                                && foundFingerprint == write.retry().style().fingerprint())
                        || (foundMessages.isPresent() && foundMessages.equals(RecordFingerprint.checksum(batch))));
        return isCopy ? found : null;
    }

    private boolean hasFoundSequencesOf(BatchBytes batch) {
        return found != null
                && batch.baseSequence() == found.baseSequence()
                && batch.recordCount() == found.recordCount();
    }

    /**
     * Prepares {@link #originalOf} for a retry that came without a digest, and that its topic's settings have rewritten otherwise than
     * its original. For any other it is complete at once.
     */
    CompletableFuture<Void> compareMessages(ProducedBatch write, Executor engine) {
        BatchBytes batch = write.batch();
        if (foundFingerprint == RetryStyle.NO_FINGERPRINT || !hasFoundSequencesOf(batch) || originalOf(write) != null) {
            return WatchedFuture.completedFuture(null);
        }
        return digest(batch)
                .thenAcceptAsync(
                        fingerprint -> {
                            if (fingerprint == foundFingerprint) {
                                provenCopy =
                                        OptionalLong.of(write.retry().style().fingerprintOf(batch));
                            }
                        },
                        engine);
    }

    @Override
    public long bytesRead() {
        return bytesRead;
    }

    @Override
    public CompletableFuture<Void> runLeg(LedJournal led, Executor engine) {
        var leg = new WatchedFuture<Void>();
        readOn(led, engine, bytesRead + LEG_BYTES, leg);
        return leg.thenCompose(_ -> digestFound(engine));
    }

    /** Whatever this retry needs, since the search is kept for later ones, and a setting may change before them. */
    private CompletableFuture<Void> digestFound(Executor engine) {
        if (!(undigested instanceof BatchBytes batch)) {
            return WatchedFuture.completedFuture(null);
        }
        undigested = null;
        return digest(batch).thenAcceptAsync(fingerprint -> foundFingerprint = fingerprint, engine);
    }

    /** The engine has no time to inflate a batch. One that can't be read is left to its header. */
    private CompletableFuture<Long> digest(BatchBytes batch) {
        return WatchedFuture.supplyAsync(() -> inflater.format().fingerprintOfMessages(batch), inflater.worker())
                .exceptionally(_ -> RetryStyle.NO_FINGERPRINT);
    }

    private void readOn(LedJournal led, Executor engine, long byteLimit, CompletableFuture<Void> leg) {
        long start = startOfOriginals(led, route.pieceId());
        OffsetGaps gaps = led.gaps(route.pieceId());
        while (!unread.isEmpty()
                && gaps.skip(Math.max(start, unread.getFirst().from()))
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
        long from = gaps.skip(Math.max(start, unread.getFirst().from()));
        // What was written lately is mostly still in memory, and on a slow disk a few reads would hold its producer
        // up for long.
        if (bytesRead < UNPACED_BYTES
                && led.readFresh(route.pieceId(), from, READ_BYTES, ByteBuffer::allocate) instanceof ByteBuffer fresh) {
            while (fresh.hasRemaining()) {
                BatchBytes batch = new BatchBytes(new byte[BatchBytes.sizeAt(fresh)]);
                fresh.get(batch.array());
                examine(batch);
            }
            readOn(led, engine, byteLimit, leg);
            return;
        }
        var read = bytesRead < UNPACED_BYTES
                ? led.readForWrite(topic, route, from, READ_BYTES)
                : led.read(topic, route, from, READ_BYTES);
        reading = read;
        readingFrom = from;
        read.whenCompleteAsync(
                (batches, failure) -> {
                    reading = null;
                    if (failure != null) {
                        leg.completeExceptionally(failure);
                    } else if (batches.isEmpty() && from >= startOfOriginals(led, route.pieceId())) {
                        leg.completeExceptionally(new IllegalStateException("can't read offset " + from));
                    } else {
                        batches.forEach(batch -> examine(batch.bytes()));
                        readOn(led, engine, byteLimit, leg);
                    }
                },
                engine);
    }

    /** The replicas that have dropped a piece refuse to read it, which leaves the read with whichever is too slow to have. */
    @Override
    public void skipIfDeleted(LedJournal led) {
        if (reading != null && readingFrom < startOfOriginals(led, route.pieceId())) {
            reading.complete(List.of());
        }
    }

    /** To a search, a batch that has been compacted is as good as deleted. */
    static long startOfOriginals(LedJournal led, long pieceId) {
        return Math.max(led.startOffset(pieceId), led.cleanedEnd(pieceId));
    }

    private void examine(BatchBytes batch) {
        bytesRead += batch.length();
        unread.push(
                new Range(batch.baseOffset() + batch.recordCount(), unread.pop().end()));
        if (isWanted.test(batch)) {
            found = new BatchBytes(Arrays.copyOf(batch.array(), BatchBytes.HEADER_BYTES));
            foundMessages = RecordFingerprint.checksum(batch);
            foundFingerprint = RetryStyle.NO_FINGERPRINT;
            provenCopy = OptionalLong.empty();
            undigested = batch.recordCount() == recordCount ? batch : null;
        }
    }
}
