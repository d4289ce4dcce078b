package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.flow.Work;
import quire.model.entry.CommittedBatch;

/**
 * A cluster that goes back to copies of its folders, with no loss accepted, uses offsets again. The history that it has left may have merged
 * the messages that both share with its own, and deleted their first objects. A {@link MapRebuild} then needs a copy of the shared ones alone.
 */
final class AbandonedExtents {
    record Start(Extent extent, long endOffset) {}

    private final LeaderTerm term;
    private final int lossEpoch;
    private final Set<Start> tried = new HashSet<>();

    /** On the engine thread. The other methods may be called on any, one at a time. */
    AbandonedExtents(LeaderTerm term) {
        this.term = term;
        this.lossEpoch = Math.min(term.lossEpoch(), term.epoch);
    }

    /** A history that an accepted loss has ended doesn't count, since none of its offsets is used again. */
    boolean contains(Extent extent) {
        ObjectName object = extent.place().object();
        return object.clusterId() == term.clusterId()
                && object.epoch() >= lossEpoch
                && term.state.epochId(object.epoch()) != object.epochId();
    }

    boolean hasTried(Start start) {
        return tried.contains(start);
    }

    /** Stores those batches in an object of this history, and gives its directory. That is empty if they are damaged or no batch ends there. */
    CompletableFuture<List<Extent>> copy(Start start) {
        tried.add(start);
        var writer = new ObjectWriter(term.newName(), term.bucket);
        var offset = new AtomicLong(start.extent.span().baseOffset());
        return term.inTurn(Work.PROOF, start.extent.place().length())
                .thenCompose(_ -> term.repeat(() -> copySome(start, offset, writer)))
                .thenApply(_ -> offset.get() == start.endOffset)
                .exceptionallyCompose(
                        failure -> Failures.isLoss(failure) ? completedFuture(false) : failedFuture(failure))
                .thenCompose(isWhole -> isWhole ? store(writer.finish()) : completedFuture(List.<Extent>of()))
                .whenComplete((_, _) -> writer.release());
    }

    private CompletableFuture<Boolean> copySome(Start start, AtomicLong offset, ObjectWriter writer) {
        int readBytes = term.bucket.settings().blockBytes();
        return term.bucket
                .checked(
                        term.bucket.bucket(),
                        bytes -> new ObjectReader(bytes).read(start.extent, offset.get(), readBytes))
                .thenApplyAsync(
                        batches -> {
                            for (CommittedBatch batch : batches) {
                                if (offset.get() < start.endOffset) {
                                    writer.add(start.extent.piece(), batch);
                                    offset.set(batch.endOffset());
                                }
                            }
                            return !batches.isEmpty() && offset.get() < start.endOffset;
                        },
                        term.bucket.worker());
    }

    private CompletableFuture<List<Extent>> store(ObjectWriter.Written written) {
        return written.store(term.bucket).thenApply(_ -> written.extents());
    }
}
