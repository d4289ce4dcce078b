package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Ancestry;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.Span;
import quire.flow.Work;
import quire.model.PieceIds;
import quire.model.entry.CommittedBatch;
import quire.partition.Partition;
import quire.spi.PieceView;

/**
 * A cluster that goes back to copies of its folders, with no loss accepted, uses offsets again. The history that it has left may have merged
 * the messages that both share with its own, and deleted their first objects. A {@link MapRebuild} then needs a copy of the shared ones alone.
 * An object's {@link Ancestry} shows which those are, even after a later loss. One without is judged by what this history's objects leave open.
 */
final class AbandonedExtents {
    record Start(Extent extent, long endOffset) {}

    private final LeaderTerm term;
    private final int lossEpoch;
    private final Set<Start> tried = new HashSet<>();

    /** For each object of an epoch that this log lacks, the last epoch that the two logs share. */
    private final Map<ObjectName, Integer> lastSharedEpochs = new ConcurrentHashMap<>();

    /** On the engine thread. The other methods may be called on any, and but for {@link #directoryOf} one at a time. */
    AbandonedExtents(LeaderTerm term) {
        this.term = term;
        this.lossEpoch = Math.min(term.lossEpoch(), term.epoch);
    }

    /** Empty if the object is gone or damaged, or has no messages. Only extents that have come from here can be judged. */
    CompletableFuture<List<Extent>> directoryOf(FolderListing.Found object) {
        return object.directory(term).thenCompose(directory -> {
            if (directory.isEmpty() || !isOfAnotherLog(object.name())) {
                return completedFuture(directory);
            }
            return term.bucket
                    .checked(term.bucket.bucket(), bytes -> Ancestry.read(bytes, directory))
                    .thenApply(ancestry -> {
                        lastSharedEpochs.put(object.name(), ancestry.lastSharedEpoch(term.state::epochId));
                        return directory;
                    })
                    .exceptionallyCompose(
                            failure -> Failures.isLoss(failure) ? completedFuture(List.of()) : failedFuture(failure));
        });
    }

    private boolean isOfAnotherLog(ObjectName object) {
        return object.clusterId() == term.clusterId() && term.state.epochId(object.epoch()) != object.epochId();
    }

    /** A history that an accepted loss has ended counts only if it is known to differ, since the loss itself uses no offset again. */
    boolean contains(Extent extent) {
        ObjectName object = extent.place().object();
        return isOfAnotherLog(object) && (object.epoch() >= lossEpoch || hasOtherMessages(extent));
    }

    /** Whether it has batches from after the histories parted, and this history has written to its piece since then too. */
    boolean hasOtherMessages(Extent extent) {
        long lastShared = lastSharedStamp(extent);
        return extent.span().lastEpoch() > lastShared
                && extent.piece().in(term.state) instanceof Partition piece
                && piece.lastEpoch() > lastShared;
    }

    /** As the piece's batches are stamped. A cleaned copy's never change, and have the stamps of other pieces. */
    private long lastSharedStamp(Extent extent) {
        return lastSharedEpochs.get(extent.place().object()) instanceof Integer epoch
                        && !PieceIds.isCopy(extent.piece().pieceId())
                        && extent.piece().in(term.state) instanceof PieceView piece
                ? (long) epoch + piece.piece().epochShift()
                : Long.MAX_VALUE;
    }

    boolean hasTried(Start start) {
        return tried.contains(start);
    }

    /** Stores those batches in an object of this history, and gives its directory. That is empty if any is damaged or isn't shared, or none ends there. */
    CompletableFuture<List<Extent>> copy(Start start) {
        tried.add(start);
        var writer = term.writerOf(term.newName());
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
        long lastShared = lastSharedStamp(start.extent);
        return term.bucket
                .checked(
                        term.bucket.bucket(),
                        bytes -> new ObjectReader(bytes).read(start.extent, offset.get(), readBytes))
                .thenApplyAsync(
                        batches -> {
                            for (CommittedBatch batch : batches) {
                                if (offset.get() >= start.endOffset
                                        || Span.of(batch).firstEpoch() > lastShared) {
                                    return false;
                                }
                                writer.add(start.extent.piece(), batch);
                                offset.set(batch.endOffset());
                            }
                            return !batches.isEmpty() && offset.get() < start.endOffset;
                        },
                        term.bucket.worker());
    }

    private CompletableFuture<List<Extent>> store(ObjectWriter.Written written) {
        return written.store(term.bucket).thenApply(_ -> written.extents());
    }
}
