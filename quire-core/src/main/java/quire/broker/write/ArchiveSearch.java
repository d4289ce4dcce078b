package quire.broker.write;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.broker.LedJournal;
import quire.feature.producers.ProducerArchiveRange;
import quire.feature.producers.ProducerArchives;
import quire.feature.producers.ProducerRow;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.spi.BatchSource;

/** Looks for a forgotten producer's latest row: in the latest stretch first, though each reads only forwards. */
final class ArchiveSearch implements Search {
    private final BatchSource archives;
    private final String tenant;
    private final long producerId;
    private final ArrayDeque<ProducerArchiveRange> unread;
    private long offset;
    private long bytesRead;
    private @Nullable ProducerRow found;

    /** Some rows have expired or been given up. They may have superseded any that is older. */
    private boolean hasMetGap;

    private List<ProducerArchiveRange.Producers> unsearched = List.of();

    ArchiveSearch(BatchSource archives, ProducedBatch write, List<ProducerArchiveRange> ranges) {
        this.archives = archives;
        this.tenant = write.topic().tenant();
        this.producerId = write.batch().producerId();
        this.unread = new ArrayDeque<>(ranges);
        this.offset = ranges.getLast().startOffset();
    }

    @Override
    public boolean isFinished() {
        return unread.isEmpty();
    }

    /** Once it is finished: null if the producer has no row. */
    @Nullable
    ProducerRow found() {
        return found;
    }

    /** Once it is finished without a row: the producers of the range that has a gap, and of all older ones. */
    List<ProducerArchiveRange.Producers> unsearched() {
        return unsearched;
    }

    @Override
    public long bytesRead() {
        return bytesRead;
    }

    @Override
    public CompletableFuture<Void> runLeg(LedJournal led, Executor engine) {
        var leg = new WatchedFuture<Void>();
        readOn(engine, bytesRead + LEG_BYTES, leg);
        return leg;
    }

    private void readOn(Executor engine, long byteLimit, CompletableFuture<Void> leg) {
        if (isFinished() || bytesRead >= byteLimit) {
            leg.complete(null);
            return;
        }
        ProducerArchiveRange range = unread.getLast();
        int maxBytes = (int) Math.min(
                READ_BYTES, (range.endOffset() - offset) * (ProducerArchives.ROW_BYTES + BatchBytes.HEADER_BYTES));
        archives.read(tenant, range.extent(), offset, maxBytes, bytesRead < UNPACED_BYTES)
                .thenAcceptAsync(batches -> examine(batches, range), engine)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) {
                                readOn(engine, byteLimit, leg);
                            } else {
                                leg.completeExceptionally(failure);
                            }
                        },
                        engine);
    }

    private void examine(List<CommittedBatch> batches, ProducerArchiveRange range) {
        hasMetGap |= batches.isEmpty() || batches.getFirst().bytes().baseOffset() > offset;
        for (CommittedBatch batch : batches) {
            bytesRead += batch.bytes().length();
            for (ProducerRow row : ProducerArchives.rowsIn(batch.bytes())) {
                found = row.id() == producerId ? row : found;
            }
        }
        offset = batches.isEmpty() ? range.endOffset() : batches.getLast().endOffset();
        if (offset >= range.endOffset()) {
            if (hasMetGap) {
                unsearched =
                        unread.stream().map(ProducerArchiveRange::producers).toList();
            }
            unread.removeLast();
            if (found != null || hasMetGap) {
                unread.clear();
            } else if (!unread.isEmpty()) {
                offset = unread.getLast().startOffset();
            }
        }
    }
}
