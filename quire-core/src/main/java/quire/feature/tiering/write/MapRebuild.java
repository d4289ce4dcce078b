package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.TierMap;
import quire.model.WatchedFuture;
import quire.partition.Partition;
import quire.spi.PieceView;

/**
 * Makes a journal's map anew from its objects' directories. That is needed if the bucket has lost a run, or if an accepted loss has
 * left a state that doesn't know all the objects for which batches were evicted.
 *
 * <p>Any object may be used, even one that never counted: only committed batches are uploaded, and no offset is used twice, unless a history has been {@linkplain AbandonedExtents abandoned}. But it may
 * have been rejected as damaged, so it must be read before it displaces its {@linkplain RivalExtents rivals}. The new map covers what has been evicted, as far back as each piece's objects go. What is still on the disks is uploaded again.
 *
 * <p>A listing may leave objects out. So a map with {@linkplain MapGaps gaps} takes several listings that agree, and counts as damaged still: no pass
 * sweeps up what it lacks, and the objects are looked for again.
 */
final class MapRebuild {
    /** A copy is newer than what it has replaced, and so isn't about to be deleted by an earlier leader. */
    private static final Comparator<Extent> BY_AGE = Comparator.comparing(
            extent -> extent.place().object(),
            Comparator.comparingInt(ObjectName::epoch).thenComparingLong(ObjectName::sequence));

    private static final int UNUSABLE = Integer.MAX_VALUE;
    private static final int DIRECTORIES_AT_ONCE = 32;

    private final LeaderTerm term;
    private final Map<PieceKey, List<Extent>> found = new TreeMap<>();
    private final Map<PieceKey, List<Extent>> chains = new TreeMap<>();
    private final Set<ObjectName> listed = new HashSet<>();

    /** Those that gave no directory: runs, and objects that are damaged or whose reads were. */
    private final List<FolderListing.Found> blanks = new ArrayList<>();

    private FolderListing.@Nullable Found lastRead;
    private final BucketDamage damage;
    private final RivalExtents rivals;
    private final AbandonedExtents abandoned;
    private final List<AbandonedExtents.Start> startsToCopy = new ArrayList<>();
    private long storedBytes;
    private long unfoundOffsets;

    MapRebuild(LeaderTerm term, BucketDamage damage) {
        this.term = term;
        this.damage = damage;
        this.rivals = new RivalExtents(term);
        this.abandoned = new AbandonedExtents(term);
    }

    /** A new map has all that is local uploaded again, so the old one gets another try: the bucket may only have had a bad spell. */
    CompletableFuture<Void> run() {
        return gapsInOldMap().thenCompose(gaps -> gaps == 0 ? completedFuture(null) : rebuild(gaps));
    }

    private CompletableFuture<Integer> gapsInOldMap() {
        if (term.tiers().lacksEvictedBatches()) {
            return completedFuture(UNUSABLE);
        }
        TierMap map = term.tiers().map();
        return WatchedFuture.supplyAsync(() -> new MapGaps(term), term.bucket.worker())
                .thenCompose(gaps -> new MapScan(term, map.runs(), map.recent())
                        .forEach(gaps::onListed)
                        .thenApply(_ -> gaps.count()))
                .exceptionallyCompose(failure -> Failures.cause(failure) instanceof MapDamagedException
                        ? completedFuture(UNUSABLE)
                        : WatchedFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> rebuild(int oldGaps) {
        return FolderListing.forEachPage(term, _ -> true, this::readDirectories)
                .thenCompose(_ -> readBlanksAgain())
                .thenComposeAsync(_ -> chainSoundExtents(), term.bucket.worker())
                .thenComposeAsync(
                        gaps -> {
                            boolean isSure = gaps.count() == 0 || mayHaveGaps();
                            CompletableFuture<Void> made =
                                    isSure && gaps.count() < oldGaps ? commit() : completedFuture(null);
                            return made.thenRun(gaps::requireNone);
                        },
                        term.engine);
    }

    private boolean mayHaveGaps() {
        return damage.confirmsUnfound(unfoundOffsets, listed) && !chains.isEmpty();
    }

    private CompletableFuture<MapGaps> chainSoundExtents() {
        MapGaps gaps = chainAll();
        if (!startsToCopy.isEmpty()) {
            return term.forEach(
                            List.copyOf(startsToCopy),
                            start -> abandoned.copy(start).thenAccept(this::offer))
                    .thenComposeAsync(_ -> chainSoundExtents(), term.bucket.worker());
        }
        List<Extent> unread = chains.values().stream()
                .flatMap(List::stream)
                .filter(rivals::mustBeRead)
                .toList();
        return unread.isEmpty()
                ? completedFuture(gaps)
                : rivals.read(unread)
                        .thenComposeAsync(
                                _ -> unread.stream().anyMatch(rivals::isDamaged)
                                        ? chainSoundExtents()
                                        : completedFuture(gaps),
                                term.bucket.worker());
    }

    private MapGaps chainAll() {
        chains.clear();
        startsToCopy.clear();
        unfoundOffsets = 0;
        term.state.partitions().stream().filter(Partition::hasEvicted).forEach(this::chain);
        var gaps = new MapGaps(term);
        chains.values().forEach(chain -> chain.forEach(gaps::onListed));
        return gaps;
    }

    private CompletableFuture<Void> commit() {
        var out = new RunUploads(term);
        return WatchedFuture.supplyAsync(
                        () -> chains.values().stream()
                                .flatMap(List::stream)
                                .map(extent -> extent.place().object())
                                .collect(Collectors.toSet()),
                        term.bucket.worker())
                .thenCompose(used -> term.forEach(found.keySet(), piece -> {
                    write(piece, used, out);
                    return out.uploadIfFull();
                }))
                .thenCompose(_ -> out.finish())
                .thenComposeAsync(
                        runs -> term.commitNewMap(new TierEntry.MapRebuilt(runs, storedBytes, unusualEnds())),
                        term.engine);
    }

    private CompletableFuture<?> readDirectories(List<FolderListing.Found> objects) {
        objects.forEach(object -> listed.add(object.name()));
        return AtOnce.forEach(
                objects,
                DIRECTORIES_AT_ONCE,
                term.bucket.worker(),
                object -> abandoned.directoryOf(object).thenAccept(extents -> onFound(object, extents)));
    }

    /**
     * A sound object that is passed over would leave a damaged one without a rival, and so unread. So each blank gets another try, which
     * counts only if an object that was read before can still be read after it.
     */
    private CompletableFuture<Void> readBlanksAgain() {
        List<FolderListing.Found> again = List.copyOf(blanks);
        if (again.isEmpty() || !(lastRead instanceof FolderListing.Found witness)) {
            return completedFuture(null);
        }
        return readDirectories(again).thenCompose(_ -> witness.directory(term)).thenAccept(extents -> {
            if (extents.isEmpty()) {
                throw new MapDamagedException("the bucket no longer gives back " + witness.name());
            }
        });
    }

    private synchronized void onFound(FolderListing.Found object, List<Extent> extents) {
        if (extents.isEmpty()) {
            blanks.add(object);
        } else {
            lastRead = object;
        }
        offer(extents);
    }

    private synchronized void offer(List<Extent> extents) {
        extents.forEach(extent ->
                found.computeIfAbsent(extent.piece(), _ -> new ArrayList<>()).add(extent));
    }

    /** Finds extents that follow each other exactly up to the piece's local start, from its start or as near to that as any do. */
    private void chain(Partition piece) {
        long localStart = piece.localStart();
        long start = piece.startOffset();
        List<Extent> offered = found.getOrDefault(PieceKey.of(piece), List.of()).stream()
                .sorted(Extent.ORDER.thenComparing(BY_AGE))
                .filter(extent ->
                        extent.span().endOffset() > start && extent.span().baseOffset() < localStart)
                // A restored piece is all evicted, so a predecessor's extent that goes further has messages that were
                // lost.
                .filter(extent -> extent.place().object().clusterId() == term.clusterId()
                        || extent.span().endOffset() <= localStart)
                .toList();
        rivals.findAmong(offered);
        List<Extent> sound =
                offered.stream().filter(extent -> !rivals.isDamaged(extent)).toList();
        // Another history may give only what lies before all that this one has.
        long ownFrom = chainedFrom(
                link(sound.stream().filter(extent -> !abandoned.contains(extent)), start, localStart),
                start,
                localStart);
        Predicate<Extent> isUsable = extent -> !abandoned.contains(extent)
                || (extent.span().endOffset() <= ownFrom && !abandoned.hasOtherMessages(extent));
        sound.stream()
                .filter(extent -> abandoned.contains(extent)
                        && Math.max(start, extent.span().baseOffset()) < ownFrom
                        && ownFrom < extent.span().endOffset())
                .map(extent -> new AbandonedExtents.Start(extent, ownFrom))
                .filter(each -> !abandoned.hasTried(each))
                .forEach(startsToCopy::add);
        List<Extent> chain = link(sound.stream().filter(isUsable), start, localStart);
        unfoundOffsets += chainedFrom(chain, start, localStart) - start;
        if (!chain.isEmpty()) {
            chains.put(PieceKey.of(piece), chain);
        }
    }

    private static long chainedFrom(List<Extent> chain, long start, long localStart) {
        return chain.isEmpty()
                ? localStart
                : Math.max(start, chain.getFirst().span().baseOffset());
    }

    /** @param extents in the order of their ends */
    private static List<Extent> link(Stream<Extent> extents, long start, long localStart) {
        record Link(Extent extent, long chainedFrom) {}
        Comparator<Link> byWorth =
                Comparator.comparingLong(Link::chainedFrom).reversed().thenComparing(Link::extent, BY_AGE);
        NavigableMap<Long, Link> byEnd = new TreeMap<>();
        extents.forEachOrdered(extent -> {
            long base = extent.span().baseOffset();
            long from = byEnd.get(base) instanceof Link before ? before.chainedFrom() : Math.max(base, start);
            byEnd.merge(extent.span().endOffset(), new Link(extent, from), BinaryOperator.maxBy(byWorth));
        });
        List<Extent> chain = new ArrayList<>();
        for (Link link =
                        byEnd.tailMap(localStart).values().stream().max(byWorth).orElse(null);
                link != null;
                link = byEnd.get(link.extent().span().baseOffset())) {
            chain.add(link.extent());
        }
        return chain.reversed();
    }

    /** The used objects' dead extents are listed too, where they fit, so that they are reclaimed and erased. */
    private void write(PieceKey piece, Set<ObjectName> used, RunUploads out) {
        List<Extent> chain = chains.getOrDefault(piece, List.of());
        long deadEnd = Math.min(
                chain.isEmpty() ? Long.MAX_VALUE : chain.getFirst().span().baseOffset(),
                piece.in(term.state) instanceof PieceView held ? held.startOffset() : Long.MAX_VALUE);
        List<Extent> rows = new ArrayList<>();
        for (Extent extent : found.getOrDefault(piece, List.of()).stream()
                .sorted(Extent.ORDER.thenComparing(BY_AGE))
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
