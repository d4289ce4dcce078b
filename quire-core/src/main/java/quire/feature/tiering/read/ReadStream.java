package quire.feature.tiering.read;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.read.PartLoader.Part;
import quire.model.TenantBudget;
import quire.model.entry.CommittedBatch;

/**
 * The parts that lie ahead of one consumer, downloaded or under way. Its window is a multiple of what the consumer has taken so far.
 * So a single look-up reads nothing ahead, and what is thrown away stays in proportion to what the tenant's quota has seen.
 */
final class ReadStream {
    private static final int AHEAD_PER_BYTE_TAKEN = 4;

    /** A sparse piece needs a GET for each. */
    private static final int MAX_EXTENTS_AHEAD = 32;

    /** With a smaller share than this, a stream downloads only while its consumer waits. */
    private static final int LEAST_EXTENTS_AHEAD = 2;

    /**
     * What all streams share.
     *
     * @param refillBytes a large window is topped up by at least this much, so that its GETs are large
     */
    record Supplies(MapLookups lookups, PartLoader loader, TenantBudget budget, long maxWindowBytes, int refillBytes) {}

    private final TieredPiece piece;
    private final Supplies supplies;
    private final ArrayDeque<Part> ahead = new ArrayDeque<>();
    private CompletableFuture<Void> planning = completedFuture(null);
    private long offset;
    private long plannedEnd;
    private long heldBytes;
    private long takenBytes;
    private boolean isClosed;

    ReadStream(TieredPiece piece, long offset, Supplies supplies) {
        this.piece = piece;
        this.supplies = supplies;
        this.offset = offset;
        this.plannedEnd = offset;
    }

    /** Where the next read begins. */
    long offset() {
        return offset;
    }

    /**
     * Completes once {@link #take} has a batch to give.
     *
     * @param readers how many are waiting for the bucket, with this one
     */
    CompletableFuture<?> prepare(int maxBytes, int readers) {
        if (!ahead.isEmpty()) {
            return ahead.element().batches();
        }
        if (!planning.isDone()) {
            return planning.thenCompose(_ -> prepare(maxBytes, readers));
        }
        planning = plan(
                Math.min(Math.max(maxBytes, windowBytes()), supplies.maxWindowBytes()),
                Math.max(1, extentsEach(readers)),
                true);
        return planning.thenCompose(_ -> ahead.isEmpty()
                ? failedFuture(piece.unlisted(offset))
                : ahead.element().batches());
    }

    /** The batches that have come, as far as they fit, but always the first. */
    List<CommittedBatch> take(int maxBytes) {
        List<CommittedBatch> batches = new ArrayList<>();
        long limit = takenBytes + maxBytes;
        long end = piece.endOffset();
        while (ahead.peek() instanceof Part next && next.batches().state() == Future.State.SUCCESS) {
            for (CommittedBatch batch : next.batches().resultNow()) {
                if (batch.endOffset() <= offset) {
                    continue;
                }
                if ((takenBytes + batch.bytes().length() > limit || offset >= end) && !batches.isEmpty()) {
                    return batches;
                }
                batches.add(batch);
                takenBytes += batch.bytes().length();
                offset = batch.endOffset();
            }
            hold(-heapBytes(ahead.remove().extent()));
        }
        return batches;
    }

    /** A read's first part is downloaded whatever the budget says, so what is left of it may be more than can be kept. */
    boolean isWorthKeeping() {
        return offset < piece.localStart()
                && (ahead.size() != 1 || supplies.budget().hasRoom(piece.tenant(), 0));
    }

    /** A crowd shares the node's requests, so that each reader gets its first records before any gets its later ones. */
    private static int extentsEach(int readers) {
        return Math.min(MAX_EXTENTS_AHEAD, Downloads.MAX_REQUESTS / Math.max(1, readers));
    }

    /** @param readers how many others are waiting for the bucket */
    void readAhead(int readers) {
        int extents = extentsEach(readers);
        long window = windowBytes();
        if (planning.isDone()
                && plannedEnd < piece.localStart()
                && window - heldBytes >= Math.min(supplies.refillBytes(), window / 2)
                && extents >= LEAST_EXTENTS_AHEAD
                && objectsUnderWay() <= extents / 2) {
            planning = plan(window, extents - objectsUnderWay(), false);
        }
    }

    private long windowBytes() {
        return Math.min(AHEAD_PER_BYTE_TAKEN * takenBytes, supplies.maxWindowBytes());
    }

    private int objectsUnderWay() {
        return (int) ahead.stream()
                .filter(part -> !part.batches().isDone())
                .map(part -> part.extent().place().object())
                .distinct()
                .count();
    }

    private CompletableFuture<Void> plan(long window, int mostExtents, boolean isAwaited) {
        long from = plannedEnd;
        return supplies.lookups()
                .extents(piece, span -> span.endOffset() > from, mostExtents)
                .thenCompose(extents -> {
                    // The tables are asked for side by side, and a window early, so that no refill waits for one.
                    CompletableFuture<Void> planned = completedFuture(null);
                    long bytes = 0;
                    for (int i = 0; i < extents.size() && bytes <= 2 * window; i++) {
                        Span span = extents.get(i).span();
                        var parts = supplies.lookups().parts(piece, extents.get(i));
                        planned = planned.thenCompose(_ -> span.baseOffset() <= plannedEnd
                                ? parts.thenAccept(all -> add(all, window, isAwaited))
                                : completedFuture(null));
                        bytes += estimateBytes(span, from);
                    }
                    // What lies further on fails only the read that gets there.
                    return planned.exceptionallyCompose(
                            failure -> plannedEnd > from ? completedFuture(null) : failedFuture(failure));
                });
    }

    private static long estimateBytes(Span span, long from) {
        long offsets = span.endOffset() - span.baseOffset();
        return span.sizeBytes() * Math.min(offsets, span.endOffset() - from) / offsets;
    }

    /** Takes only parts that go on from the last without a gap. */
    private void add(List<Extent> parts, long window, boolean isAwaited) {
        List<Extent> chosen = new ArrayList<>();
        for (Extent part : parts) {
            if (part.span().endOffset() <= plannedEnd) {
                continue;
            }
            long bytes = heapBytes(part);
            boolean fits = heldBytes + bytes <= window && supplies.budget().hasRoom(piece.tenant(), bytes);
            if (isClosed
                    || part.span().baseOffset() > plannedEnd
                    || plannedEnd >= piece.localStart()
                    || !(fits || (isAwaited && heldBytes == 0))) {
                break;
            }
            chosen.add(part);
            hold(bytes);
            plannedEnd = part.span().endOffset();
        }
        ahead.addAll(supplies.loader().load(piece, chosen));
    }

    private static long heapBytes(Extent part) {
        return part.place().length() + PartLoader.HEAP_BYTES_PER_PART;
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        supplies.budget().hold(piece.tenant(), bytes);
    }

    void close() {
        isClosed = true;
        ahead.clear();
        hold(-heldBytes);
    }
}
