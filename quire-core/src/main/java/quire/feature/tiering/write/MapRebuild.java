package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.TierEntry;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.PieceView;

/**
 * Makes a journal's map anew from its objects' directories. That is needed if the bucket has lost a run, or if an accepted loss has
 * left a state that doesn't know all the objects for which batches were evicted.
 *
 * <p>Any object may be used, even one that never counted: only committed batches are uploaded, and no offset is used twice. The new
 * map covers what has been evicted, or isn't committed at all. What is still on the disks is uploaded again.
 */
final class MapRebuild {
    /** A copy is newer than what it has replaced, and so isn't about to be deleted by an earlier leader. */
    private static final Comparator<Extent> BY_AGE = Comparator.comparing(
            extent -> extent.place().object(),
            Comparator.comparingInt(ObjectName::epoch).thenComparingLong(ObjectName::sequence));

    private final LeaderTerm term;
    private final Map<PieceKey, List<Extent>> found = new TreeMap<>();
    private final Map<PieceKey, List<Extent>> chains = new TreeMap<>();
    private long storedBytes;

    MapRebuild(LeaderTerm term) {
        this.term = term;
    }

    /** A new map has all that is local uploaded again, so the old one gets another try: the bucket may only have had a bad spell. */
    CompletableFuture<Void> run() {
        return term.tiers().lacksEvictedBatches()
                ? rebuild()
                : new MapScan(term, term.tiers().map().runs(), List.of())
                        .forEach(_ -> {})
                        .exceptionallyCompose(failure -> Failures.cause(failure) instanceof MapDamagedException
                                ? rebuild()
                                : WatchedFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> rebuild() {
        var out = new RunUploads(term);
        return FolderListing.forEachPage(term, _ -> true, page -> term.forEach(page, this::readDirectory))
                .thenComposeAsync(
                        _ -> {
                            term.state.partitions().stream()
                                    .filter(Partition::hasEvicted)
                                    .forEach(this::chain);
                            Set<ObjectName> used = chains.values().stream()
                                    .flatMap(List::stream)
                                    .map(extent -> extent.place().object())
                                    .collect(Collectors.toSet());
                            return term.forEach(found.keySet(), piece -> {
                                write(piece, used, out);
                                return out.uploadIfFull();
                            });
                        },
                        term.bucket.worker())
                .thenCompose(_ -> out.finish())
                .thenComposeAsync(
                        runs -> term.commitNewMap(new TierEntry.MapRebuilt(runs, storedBytes, unusualEnds())),
                        term.engine);
    }

    private CompletableFuture<?> readDirectory(FolderListing.Found object) {
        return term.bucket
                .checked(() -> new ObjectReader(term.bucket.bucket()).directory(object.name(), object.sizeBytes()))
                .exceptionallyCompose(failure ->
                        Failures.isLoss(failure) ? completedFuture(List.of()) : WatchedFuture.failedFuture(failure))
                .thenAccept(extents ->
                        extents.forEach(extent -> found.computeIfAbsent(extent.piece(), _ -> new ArrayList<>())
                                .add(extent)));
    }

    /** Finds extents that follow each other exactly, from the piece's start to its local start. */
    private void chain(Partition piece) {
        long localStart = piece.localStart();
        long start = piece.startOffset();
        NavigableMap<Long, Extent> byEnd = new TreeMap<>();
        found.getOrDefault(PieceKey.of(piece), List.of()).stream()
                .sorted(Extent.ORDER.thenComparing(BY_AGE))
                .filter(extent ->
                        extent.span().endOffset() > start && extent.span().baseOffset() < localStart)
                // A restored piece is all evicted, so a predecessor's extent that goes further has messages that were
                // lost.
                .filter(extent -> extent.place().object().clusterId() == term.clusterId()
                        || extent.span().endOffset() <= localStart)
                .forEachOrdered(extent -> {
                    if (extent.span().baseOffset() <= start
                            || byEnd.containsKey(extent.span().baseOffset())) {
                        byEnd.put(extent.span().endOffset(), extent);
                    }
                });
        Extent last = byEnd.tailMap(localStart).values().stream()
                .max(BY_AGE)
                .orElseThrow(() -> new MapDamagedException("no object has offset %d of %s"
                        .formatted(byEnd.isEmpty() ? start : byEnd.lastKey(), describe(piece))));
        List<Extent> chain = new ArrayList<>(List.of(last));
        while (chain.getLast().span().baseOffset() > start) {
            chain.add(Objects.requireNonNull(byEnd.get(chain.getLast().span().baseOffset())));
        }
        chains.put(PieceKey.of(piece), chain.reversed());
    }

    private String describe(Partition piece) {
        return term.service.node.cluster().catalog().topicOfPartition(piece.id()) instanceof Topic topic
                ? topic.name() + "-" + topic.indexOf(piece.id())
                : "a deleted topic";
    }

    /** The used objects' dead extents are listed too, where they fit, so that they are reclaimed and erased. */
    private void write(PieceKey piece, Set<ObjectName> used, RunUploads out) {
        List<Extent> chain = chains.getOrDefault(piece, List.of());
        long deadEnd = !chain.isEmpty()
                ? chain.getFirst().span().baseOffset()
                : piece.in(term.state) instanceof PieceView held ? held.startOffset() : Long.MAX_VALUE;
        List<Extent> rows = new ArrayList<>();
        for (Extent extent : found.getOrDefault(piece, List.of()).stream()
                .sorted(Extent.ORDER)
                .toList()) {
            if (used.contains(extent.place().object())
                    && extent.span().endOffset() <= deadEnd
                    && (rows.isEmpty()
                            || rows.getLast().span().endOffset()
                                    <= extent.span().baseOffset())) {
                rows.add(extent);
            }
        }
        rows.addAll(chain);
        for (Extent row : rows) {
            out.add(row);
            storedBytes += row.span().sizeBytes();
        }
    }

    private List<TierEntry.PieceEnd> unusualEnds() {
        List<TierEntry.PieceEnd> ends = new ArrayList<>();
        chains.forEach((piece, chain) -> {
            Span last = chain.getLast().span();
            if (piece.in(term.state) instanceof PieceView held
                    && (last.endOffset() > held.localStart() || term.tiers().tieredOffset(held.id()) == 0)) {
                ends.add(new TierEntry.PieceEnd(
                        held.id(),
                        Math.min(last.endOffset(), held.nextOffset()),
                        Math.min(last.bytesAfter(), held.bytesEver())));
            }
        });
        return ends;
    }
}
