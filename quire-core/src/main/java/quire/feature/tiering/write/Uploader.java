package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.write.LocalBatches.Share;
import quire.model.Ticks;

/**
 * Copies a journal's committed batches into objects. It fills one object at a time. Several may be on their way to the bucket, and
 * they are committed in order. One that fails is sent again, unchanged, until the bucket accepts it. The {@link Prover} reads it back after its
 * commit. Before cluster version 3 there is no entry for that, so it is compared with what the bucket gives back before its commit.
 */
final class Uploader {
    /** Keeps an object's entry under about 300 KB. */
    private static final int MAX_PIECES = 8192;

    /** Bounds the journal's state while the map's runs can't be written. */
    private static final int MAX_RECENT_EXTENTS = 32_768;

    /** The same while they can't be read back. */
    private static final int MAX_UNPROVEN_OBJECTS = 128;

    /** About two milliseconds of work, of which searching the index is a twentieth, and some thousand reads for the disk to work on at once. */
    private static final int BYTES_PER_STEP = 4 << 20;

    private static final int PIECES_PER_STEP = 128;

    private final class Upload {
        final ObjectName name = term.openName();
        final boolean isProvenLater = term.service.node.cluster().versions().allows(3);
        long bytes;
        long oldestMillis = Long.MAX_VALUE;
    }

    private final LeaderTerm term;
    private final UploadBacklog backlog;
    private final int objectBytes;
    private final List<Upload> inFlight = new ArrayList<>();
    private CompletableFuture<Void> lastCommit = completedFuture(null);
    private boolean isFilling;
    private boolean isSpaceShort;

    /** One didn't count, so those behind it won't either. */
    private boolean isDraining;

    private int ticksToRest;

    Uploader(LeaderTerm term, UploadBacklog backlog) {
        this.term = term;
        this.backlog = backlog;
        this.objectBytes = term.bucket.settings().objectBytes();
    }

    long bytesInFlight() {
        return inFlight.stream().mapToLong(upload -> upload.bytes).sum();
    }

    long oldestMillis() {
        return inFlight.stream().mapToLong(upload -> upload.oldestMillis).min().orElse(Long.MAX_VALUE);
    }

    void tick(boolean isAnyReplicaShortOfSpace) {
        isSpaceShort = isAnyReplicaShortOfSpace;
        ticksToRest = Math.max(0, ticksToRest - 1);
        if (isDraining && inFlight.isEmpty()) {
            isDraining = false;
            ticksToRest = Ticks.PER_SECOND;
            backlog.putBack();
        }
        startIfDue();
    }

    private long dueBytes() {
        return isSpaceShort ? Math.ceilDiv(objectBytes, 16) : objectBytes;
    }

    private long dueMillis() {
        return term.journal.nowMillis() - term.times.uploadMillis();
    }

    private boolean isStateFull() {
        List<List<Extent>> unproven = term.tiers().proofs().unproven();
        return term.tiers().map().recentExtents() >= MAX_RECENT_EXTENTS
                || unproven.size() >= MAX_UNPROVEN_OBJECTS
                || unproven.stream().mapToInt(List::size).sum() >= MAX_RECENT_EXTENTS;
    }

    private void startIfDue() {
        if (isFilling
                || isDraining
                || ticksToRest > 0
                || !backlog.isDue(dueBytes(), dueMillis())
                || !term.log.isOpen()
                || isStateFull()) {
            return;
        }
        var upload = new Upload();
        inFlight.add(upload);
        isFilling = true;
        // The slot is free again before the commit, so a journal that can't commit holds up no other.
        CompletableFuture<List<Extent>> stored = term.service.uploads.run(() -> fillAndStore(upload));
        lastCommit = lastCommit
                .thenCompose(_ -> stored)
                .thenCompose(extents -> term.isOpen(upload.name) ? commit(upload, extents) : completedFuture(false))
                .handleAsync(
                        (counts, failure) -> {
                            inFlight.remove(upload);
                            term.close(upload.name);
                            isDraining |= failure != null || !counts;
                            if (failure != null) {
                                term.service.reportIfUnexpected(failure);
                            }
                            return null;
                        },
                        term.engine);
    }

    private CompletableFuture<List<Extent>> fillAndStore(Upload upload) {
        var writer = term.writerOf(upload.name);
        return fill(upload, writer)
                .thenCompose(written -> store(upload, written))
                .whenComplete((_, _) -> writer.release());
    }

    private CompletableFuture<ObjectWriter.Written> fill(Upload upload, ObjectWriter writer) {
        List<Share> shares = backlog.nextObject(
                dueBytes(), dueMillis(), term.bucket.settings().largestObjectBytes(), MAX_PIECES);
        var left = new ArrayDeque<>(shares);
        return term.repeat(() -> completedFuture(copySome(left, writer)))
                .thenApplyAsync(_ -> writer.finish(), term.bucket.worker())
                .whenCompleteAsync(
                        (written, _) -> {
                            isFilling = false;
                            if (written != null) {
                                onFilled(upload, shares, written.extents());
                            }
                        },
                        term.engine);
    }

    private void onFilled(Upload upload, List<Share> shares, List<Extent> extents) {
        term.requireLeading();
        Set<PieceKey> read = new HashSet<>();
        for (Extent extent : extents) {
            backlog.take(extent);
            read.add(extent.piece());
            upload.bytes += extent.span().sizeBytes();
            upload.oldestMillis = Math.min(upload.oldestMillis, extent.span().firstMillis());
        }
        for (Share share : shares) {
            if (!read.contains(share.piece())) {
                // It is damaged here, or was trimmed. It goes to the back of the line, so that it can't keep its class
                // due.
                backlog.recount(share.piece().pieceId(), term.journal.nowMillis());
                ticksToRest = Ticks.PER_SECOND;
            }
        }
        startIfDue();
    }

    private CompletableFuture<List<Extent>> store(Upload upload, ObjectWriter.Written written) {
        List<Extent> extents = written.extents();
        return extents.isEmpty()
                ? completedFuture(extents)
                : term.repeat(() -> (upload.isProvenLater
                                        ? written.object().upload(term.bucket.bucket())
                                        : written.store(term.bucket))
                                .thenApply(_ -> false)
                                .exceptionallyComposeAsync(
                                        failure -> {
                                            term.service.reportIfUnexpected(failure);
                                            return term.pause().thenApply(_ -> true);
                                        },
                                        term.engine))
                        .thenApply(_ -> extents);
    }

    /** Gives whether the object counts. */
    private CompletableFuture<Boolean> commit(Upload upload, List<Extent> extents) {
        return extents.isEmpty()
                ? completedFuture(true)
                : term.commit(upload.isProvenLater ? TierEntry.Tiered.unproven(extents) : TierEntry.Tiered.of(extents))
                        .thenApply(_ -> extents.stream().allMatch(this::isTiered));
    }

    private boolean isTiered(Extent extent) {
        return extent.piece().in(term.state) == null
                || term.tiers().tieredOffset(extent.piece().pieceId())
                        == extent.span().endOffset();
    }

    /** One step of filling an object. Returns whether there is more to do. */
    private boolean copySome(ArrayDeque<Share> left, ObjectWriter writer) {
        List<Share> step = new ArrayList<>();
        Share last = null;
        for (long room = BYTES_PER_STEP; room > 0 && step.size() < PIECES_PER_STEP && !left.isEmpty(); ) {
            last = left.remove();
            step.add(new Share(last.piece(), last.fromOffset(), last.toOffset(), Math.min(last.maxBytes(), room)));
            room -= last.maxBytes();
        }
        if (last != null) {
            LocalBatches.Copied copied = LocalBatches.copy(term.journal.replica(), step, term.bucket.buffers(), writer)
                    .getLast();
            // Only the last can have been cut short for room.
            if (copied.bytes() > 0 && copied.bytes() < last.maxBytes() && copied.endOffset() < last.toOffset()) {
                left.addFirst(
                        new Share(last.piece(), copied.endOffset(), last.toOffset(), last.maxBytes() - copied.bytes()));
            }
        }
        return !left.isEmpty();
    }
}
