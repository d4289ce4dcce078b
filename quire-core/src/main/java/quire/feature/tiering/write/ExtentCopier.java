package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.model.WatchedFuture;
import quire.model.entry.CommittedBatch;
import quire.spi.BucketException;
import quire.spi.PieceView;

/**
 * Copies the retained batches of some objects into new ones, piece by piece, so that neighbouring extents join up. What the bucket has
 * lost is taken from the disk, if it is still there.
 */
final class ExtentCopier {
    private final LeaderTerm term;
    private final MapEdit edit;
    private final Set<ObjectName> lost;
    private final Set<ObjectName> unreadable;
    private final int objectBytes;
    private final int readBytes;
    private final Map<ObjectName, SequentialReader> sources = new HashMap<>();
    private final Set<ObjectName> missing = new HashSet<>();
    private @Nullable ObjectWriter writer;

    /** Of the next batch of the extent that is being copied. */
    private long offset;

    /**
     * @param lost have failed their checks, so any error from the bucket counts as their loss
     * @param unreadable gets each object of which some retained batches can't be had. Its other extents are still copied.
     */
    ExtentCopier(
            LeaderTerm term, MapEdit edit, List<ObjectUse> objects, Set<ObjectName> lost, Set<ObjectName> unreadable) {
        this.lost = lost;
        this.term = term;
        this.edit = edit;
        this.unreadable = unreadable;
        this.objectBytes = term.bucket.settings().objectBytes();
        this.readBytes = objectBytes / 8;
        objects.forEach(use -> sources.put(
                use.name,
                new SequentialReader(term.bucket, use.liveEnd, Math.min(readBytes, objectBytes / objects.size()))));
    }

    CompletableFuture<Void> run() {
        return new MapScan(term, edit.map.runs(), edit.map.recent())
                .whileWanted(some -> term.forEach(
                                some.stream().filter(this::isWanted).toList(), this::copy)
                        .thenApply(_ -> true))
                .thenComposeAsync(_ -> upload(), term.bucket.worker());
    }

    private boolean isWanted(Extent extent) {
        return sources.containsKey(extent.place().object())
                && retainedFrom(extent) < extent.span().endOffset();
    }

    private long retainedFrom(Extent extent) {
        return extent.piece().in(term.state) instanceof PieceView piece
                ? Math.max(piece.startOffset(), extent.span().baseOffset())
                : Long.MAX_VALUE;
    }

    private CompletableFuture<Void> copy(Extent extent) {
        long from = retainedFrom(extent);
        offset = from;
        return term.repeat(() -> offset >= extent.span().endOffset()
                ? completedFuture(false)
                : read(extent)
                        .thenComposeAsync(
                                batches -> {
                                    if (batches.isEmpty()) {
                                        unreadable.add(extent.place().object());
                                        if (offset > from) {
                                            // Half an extent can't be replaced, so the pass begins again without this
                                            // object.
                                            throw extent.place().damaged("can't be read from offset " + offset);
                                        }
                                        return completedFuture(false);
                                    }
                                    return add(extent.piece(), batches)
                                            .thenApply(
                                                    _ -> offset < extent.span().endOffset());
                                },
                                term.bucket.worker()));
    }

    /** None if neither the bucket nor the disk has the next. */
    private CompletableFuture<List<CommittedBatch>> read(Extent extent) {
        ObjectName object = extent.place().object();
        if (missing.contains(object)) {
            return completedFuture(readLocally(extent));
        }
        return Objects.requireNonNull(sources.get(object))
                .checked(bytes -> new ObjectReader(bytes).read(extent, offset, readBytes))
                .exceptionallyComposeAsync(
                        failure -> {
                            if (Failures.isNoSuchObject(failure)
                                    || (lost.contains(object) && Failures.cause(failure) instanceof BucketException)) {
                                missing.add(object);
                            }
                            return Failures.isLoss(failure) || missing.contains(object)
                                    ? completedFuture(readLocally(extent))
                                    : WatchedFuture.failedFuture(failure);
                        },
                        term.bucket.worker());
    }

    private List<CommittedBatch> readLocally(Extent extent) {
        return LocalBatches.read(
                term.journal.replica(), extent.piece(), offset, extent.span().endOffset(), readBytes);
    }

    private CompletableFuture<Void> add(PieceKey piece, List<CommittedBatch> batches) {
        if (writer == null) {
            writer = new ObjectWriter(term.newName(), term.bucket.settings().blockBytes());
        }
        for (CommittedBatch batch : batches) {
            writer.add(piece, batch);
        }
        offset = batches.getLast().endOffset();
        return writer.sizeBytes() < objectBytes ? completedFuture(null) : upload();
    }

    private CompletableFuture<Void> upload() {
        if (writer == null) {
            return completedFuture(null);
        }
        ObjectWriter.Written written = writer.finish();
        writer = null;
        return written.store(term.bucket).thenRun(() -> written.extents().forEach(edit::replaceWith));
    }
}
