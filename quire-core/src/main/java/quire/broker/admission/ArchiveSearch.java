package quire.broker.admission;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.broker.LedJournal;
import quire.model.Batches;
import quire.model.CommittedBatch;
import quire.model.ForgottenStretch;
import quire.model.Handoff;
import quire.partition.Archives;

/** Looks for a forgotten producer's latest row: in the latest stretch first, though each reads only forwards. */
final class ArchiveSearch implements Search {
    private final ArchiveReader archives;
    private final String tenant;
    private final long producerId;
    private final ArrayDeque<ForgottenStretch> unread;
    private long offset;
    private long bytesRead;
    private Handoff.@Nullable Producer found;

    /** Some rows have expired or been given up. They may have superseded any that is older. */
    private boolean hasMetGap;

    ArchiveSearch(ArchiveReader archives, ProducedBatch write, List<ForgottenStretch> stretches) {
        this.archives = archives;
        this.tenant = write.topic().tenant();
        this.producerId = Batches.producerId(write.batch());
        this.unread = new ArrayDeque<>(stretches);
        this.offset = stretches.getLast().startOffset();
    }

    @Override
    public boolean isFinished() {
        return unread.isEmpty();
    }

    /** Once it is finished: null if the producer has no row. */
    Handoff.@Nullable Producer found() {
        return found;
    }

    @Override
    public long bytesRead() {
        return bytesRead;
    }

    @Override
    public CompletableFuture<Void> runLeg(LedJournal led, Executor engine) {
        var leg = new CompletableFuture<Void>();
        readOn(engine, bytesRead + LEG_BYTES, leg);
        return leg;
    }

    private void readOn(Executor engine, long byteLimit, CompletableFuture<Void> leg) {
        if (isFinished() || bytesRead >= byteLimit) {
            leg.complete(null);
            return;
        }
        ForgottenStretch stretch = unread.getLast();
        int maxBytes = (int)
                Math.min(READ_BYTES, (stretch.endOffset() - offset) * (Archives.ROW_BYTES + Batches.HEADER_BYTES));
        archives.read(tenant, stretch, offset, maxBytes, bytesRead < UNPACED_BYTES)
                .thenAcceptAsync(batches -> examine(batches, stretch), engine)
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

    private void examine(List<CommittedBatch> batches, ForgottenStretch stretch) {
        hasMetGap |= batches.isEmpty() || Batches.baseOffset(batches.getFirst().bytes()) > offset;
        for (CommittedBatch batch : batches) {
            bytesRead += batch.bytes().length;
            for (Handoff.Producer row : Archives.rowsIn(batch.bytes())) {
                found = row.id() == producerId ? row : found;
            }
        }
        offset = batches.isEmpty() ? stretch.endOffset() : batches.getLast().endOffset();
        if (offset >= stretch.endOffset()) {
            unread.removeLast();
            if (found != null || hasMetGap) {
                unread.clear();
            } else if (!unread.isEmpty()) {
                offset = unread.getLast().startOffset();
            }
        }
    }
}
