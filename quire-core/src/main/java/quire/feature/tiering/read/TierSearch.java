package quire.feature.tiering.read;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.Span;
import quire.model.WatchedFuture;
import quire.model.entry.BatchInfo;
import quire.model.entry.BatchQuery;
import quire.spi.EvictedBatches.Slack;

/** One search of a piece's batches in the bucket. It goes from the map to an extent's table and then to a block, as far as it must. */
record TierSearch(TieredPiece piece, @Nullable Slack slack, MapLookups lookups, PartLoader loader) {
    /** Empty if the query selects no batch that begins before the end. It fails if the answer may lie among offsets that a rebuilt map lacks. */
    CompletableFuture<Optional<BatchInfo>> firstUnlessInAGap(BatchQuery query, long end) {
        return lookups.extents(piece, span -> span.endOffset() > query.offset(), 1)
                .thenCompose(listed -> {
                    boolean isSure = listed.stream()
                            .map(Extent::span)
                            .anyMatch(next -> next.baseOffset() <= query.offset()
                                    || next.firstMillis() < query.timeMillis()
                                    || next.bytesBefore() <= query.bytesBefore()
                                    || next.firstEpoch() < query.epoch());
                    return isSure ? first(query, end) : WatchedFuture.failedFuture(piece.unlisted(query.offset()));
                });
    }

    private CompletableFuture<Optional<BatchInfo>> first(BatchQuery query, long end) {
        return lookups.extents(piece, span -> selects(query, span), 1).thenCompose(extents -> {
            if (extents.isEmpty() || extents.getFirst().span().baseOffset() >= end) {
                return completedFuture(Optional.empty());
            }
            Extent extent = extents.getFirst();
            if (isCloseEnough(query, extent.span())) {
                return completedFuture(Optional.of(describe(extent.span())));
            }
            return (slack == null ? lookups.parts(piece, extent) : lookups.blocks(piece, extent))
                    .thenCompose(parts -> firstAmong(parts, query))
                    .thenCompose(found -> found.isPresent()
                            ? completedFuture(found)
                            : first(query.from(extent.span().endOffset()), end));
        });
    }

    /** A span can promise a timestamp that only its batches before the query's offset have. */
    private CompletableFuture<Optional<BatchInfo>> firstAmong(List<Extent> parts, BatchQuery query) {
        Extent part = parts.stream()
                .filter(each -> selects(query, each.span()))
                .findFirst()
                .orElse(null);
        if (part == null || isCloseEnough(query, part.span())) {
            return completedFuture(Optional.ofNullable(part).map(each -> describe(each.span())));
        }
        return loader.load(piece, List.of(part)).getFirst().batches().thenCompose(batches -> {
            Optional<Span> found = batches.stream()
                    .map(Span::of)
                    .filter(span -> selects(query, span))
                    .findFirst();
            return found.isPresent()
                    ? completedFuture(found.map(TierSearch::describe))
                    : firstAmong(parts, query.from(part.span().endOffset()));
        });
    }

    private static boolean selects(BatchQuery query, Span span) {
        return span.endOffset() > query.offset()
                && span.lastMillis() >= query.timeMillis()
                && span.bytesAfter() > query.bytesBefore()
                && span.lastEpoch() >= query.epoch()
                && span.maxTimestamp() >= query.timestamp();
    }

    private boolean isCloseEnough(BatchQuery query, Span span) {
        return slack != null
                && span.baseOffset() >= query.offset()
                && span.firstMillis() + slack.millis() >= query.timeMillis()
                && span.bytesBefore() + slack.bytes() >= query.bytesBefore();
    }

    private static BatchInfo describe(Span span) {
        return new BatchInfo(
                span.baseOffset(),
                Math.clamp(span.endOffset() - span.baseOffset(), 1, Integer.MAX_VALUE),
                (int) span.sizeBytes(),
                span.maxTimestamp(),
                span.firstMillis(),
                span.bytesBefore(),
                span.firstEpoch());
    }
}
