package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.model.WatchedFuture;
import quire.model.entry.BatchView;
import quire.spi.BucketException;
import quire.spi.PieceView;

/**
 * Copies the retained batches of some objects into new ones, piece by piece, so that neighbouring extents join up. What the bucket has
 * lost is taken from the disk or an orphan, if it is still there. It reads ahead, and fills the next object while earlier ones are uploaded.
 */
final class ExtentCopier {
    /** Beside the one that is being filled. */
    private static final int UPLOADS_AT_ONCE = 2;

    private static final int MAX_WAITING_EXTENTS = 32_768;

    private final LeaderTerm term;
    private final MapEdit edit;
    private final Orphans orphans;
    private final Set<ObjectName> lost;
    private final Set<ObjectName> unreadable;
    private final int objectBytes;
    private final int readBytes;
    private final Set<ObjectName> sources;
    private final ExtentPrefetch prefetch;
    private final ArrayDeque<CompletableFuture<List<Extent>>> uploads = new ArrayDeque<>();
    private final List<Extent> waiting = new ArrayList<>();
    private long waitingBytes;
    private final Set<ObjectName> missing = new HashSet<>();
    private @Nullable ObjectWriter writer;

    /** Of the next batch of the extent that is being copied. */
    private long offset;

    /**
     * @param lost have failed their checks, so any error from the bucket counts as their loss
     * @param unreadable gets each object of which some retained batches can't be had. Its other extents are still copied.
     */
    ExtentCopier(
            LeaderTerm term,
            MapEdit edit,
            Orphans orphans,
            List<ObjectUse> objects,
            Set<ObjectName> lost,
            Set<ObjectName> unreadable) {
        this.lost = lost;
        this.term = term;
        this.edit = edit;
        this.orphans = orphans;
        this.unreadable = unreadable;
        this.objectBytes = term.bucket.settings().objectBytes();
        this.readBytes = objectBytes / 8;
        this.sources = objects.stream().map(use -> use.name).collect(Collectors.toSet());
        this.prefetch = new ExtentPrefetch(term.bucket, missing::contains, lost::contains);
    }

    CompletableFuture<Void> run() {
        return new MapScan(term, edit.map.runs(), edit.map.recent())
                .whileWanted(some -> gather(some).thenApply(_ -> true))
                .thenCompose(_ -> copyWaiting())
                .thenComposeAsync(_ -> upload(), term.bucket.worker())
                .thenCompose(_ -> awaitUploads(0))
                .whenComplete((_, _) -> {
                    prefetch.release();
                    if (writer != null) {
                        writer.release();
                    }
                })
                // Or the next pass would take its memory while this one's uploads still hold theirs.
                .exceptionallyCompose(failure -> WatchedFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new))
                        .handle((_, _) -> failure)
                        .thenCompose(WatchedFuture::failedFuture));
    }

    /** Small extents wait until there are enough for large GETs. */
    private CompletableFuture<Void> gather(List<Extent> some) {
        for (Extent extent : some) {
            if (isWanted(extent)) {
                waiting.add(extent);
                waitingBytes += extent.place().length();
            }
        }
        return waitingBytes < prefetch.roundBytes() && waiting.size() < MAX_WAITING_EXTENTS
                ? completedFuture(null)
                : copyWaiting();
    }

    private CompletableFuture<Void> copyWaiting() {
        List<Extent> extents = List.copyOf(waiting);
        waiting.clear();
        waitingBytes = 0;
        return prefetch.expect(extents).thenCompose(_ -> term.forEach(extents, this::copy));
    }

    private boolean isWanted(Extent extent) {
        return sources.contains(extent.place().object())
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
        // A restored map may list batches beyond a piece's end. Its last extent must go on ending where it does.
        if (writer != null && from == term.state.nextOffset(extent.piece().pieceId())) {
            writer.endExtent();
        }
        return term.repeat(() -> offset >= extent.span().endOffset()
                ? completedFuture(false)
                : copySome(extent).thenCompose(hasCopied -> {
                    if (!hasCopied) {
                        return onNoBatch(extent, from).thenApply(_ -> false);
                    }
                    return (writer().sizeBytes() < objectBytes ? WatchedFuture.<Void>completedFuture(null) : upload())
                            .thenApply(_ -> offset < extent.span().endOffset());
                }));
    }

    /** A batch that has been trimmed since the copy began isn't on the disk either, but is no loss. */
    private CompletableFuture<Void> onNoBatch(Extent extent, long from) {
        boolean isTrimmed = retainedFrom(extent) > offset;
        if (!isTrimmed) {
            unreadable.add(extent.place().object());
        }
        if (offset > from) {
            // Half an extent can't be replaced, so the pass begins again, without this object if it is unreadable.
            throw extent.place().damaged("can't be read from offset " + offset);
        }
        return isTrimmed ? copy(extent) : completedFuture(null);
    }

    /** Completes on the worker, with false if nothing has the next batch. */
    private CompletableFuture<Boolean> copySome(Extent extent) {
        List<Extent> spares = orphans.sparesOf(extent, offset);
        CompletableFuture<Boolean> copied = missing.contains(extent.place().object())
                ? completedFuture(copyLocally(extent))
                : prefetch.read(extent, offset)
                        .thenCompose(batches -> batches.isEmpty() ? readAlone(extent) : completedFuture(batches))
                        .thenApplyAsync(batches -> add(extent, batches) || copyLocally(extent), term.bucket.worker());
        for (Extent spare : spares) {
            copied = copied.thenCompose(hasCopied -> hasCopied
                    ? completedFuture(true)
                    : readAlone(spare).thenApplyAsync(batches -> add(extent, batches), term.bucket.worker()));
        }
        return copied;
    }

    /** Returns whether there were any. Those from a spare may go on beyond the extent. */
    private boolean add(Extent extent, List<BatchView> batches) {
        for (BatchView batch : batches) {
            if (offset < extent.span().endOffset()) {
                writer().add(extent.piece(), batch);
                offset = batch.endOffset();
            }
        }
        return !batches.isEmpty();
    }

    /** None if the bucket has lost them. */
    private CompletableFuture<List<BatchView>> readAlone(Extent extent) {
        ObjectName object = extent.place().object();
        return term.bucket
                .checked(term.bucket.bucket(), bytes -> new ObjectReader(bytes).read(extent, offset, readBytes))
                .thenApply(batches -> batches.stream().map(BatchView::of).toList())
                .exceptionallyCompose(failure -> {
                    if (Failures.isNoSuchObject(failure)
                            || (lost.contains(object) && Failures.cause(failure) instanceof BucketException)) {
                        missing.add(object);
                    }
                    return Failures.isLoss(failure) || missing.contains(object)
                            ? completedFuture(List.of())
                            : WatchedFuture.failedFuture(failure);
                });
    }

    private boolean copyLocally(Extent extent) {
        var share = new LocalBatches.Share(extent.piece(), offset, extent.span().endOffset(), readBytes);
        LocalBatches.Copied copied = LocalBatches.copy(term.journal.replica(), share, term.bucket.buffers(), writer());
        offset = copied.endOffset();
        return copied.bytes() > 0;
    }

    private ObjectWriter writer() {
        if (writer == null) {
            writer = term.writerOf(term.newName());
        }
        return writer;
    }

    /** Completes once another object may be filled. */
    private CompletableFuture<Void> upload() {
        if (writer instanceof ObjectWriter full) {
            ObjectWriter.Written written = full.finish();
            writer = null;
            uploads.add((written.extents().isEmpty() ? completedFuture(null) : written.store(term.bucket))
                    .whenComplete((_, _) -> full.release())
                    .thenApply(_ -> written.extents()));
        }
        return awaitUploads(UPLOADS_AT_ONCE);
    }

    private CompletableFuture<Void> awaitUploads(int mayRemain) {
        return uploads.size() <= mayRemain
                ? completedFuture(null)
                : uploads.remove().thenCompose(extents -> {
                    extents.forEach(edit::replaceWith);
                    return awaitUploads(mayRemain);
                });
    }
}
