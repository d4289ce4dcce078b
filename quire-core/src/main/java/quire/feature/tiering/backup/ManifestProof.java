package quire.feature.tiering.backup;

import static java.util.Objects.requireNonNull;
import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import quire.feature.tiering.backup.RestoreMessage.LostSpan;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.read.TierVerifier.Fault;
import quire.model.entry.SavedPiece;

/**
 * Shows, for each piece of one manifest, that objects which are in the bucket cover its offsets from start to end. It goes by the
 * manifest's map. If a run of that is lost it goes by the objects' own directories, as the restored journal would.
 *
 * <p>A restore, a take-over and {@code quire tier verify} all rest on it. Its steps run one at a time, on any thread.
 */
final class ManifestProof {
    /**
     * @param gaps in the order of their pieces and offsets
     * @param leftOut what the restored pieces must do without: the gaps of those that were read back, and what has expired since
     */
    record Result(List<Fault> gaps, List<LostSpan> leftOut) {
        static final Result NONE = new Result(List.of(), List.of());
    }

    /** Visits the same extents each time, and gives false if it couldn't reach them all. */
    private interface Extents extends Function<Consumer<Extent>, CompletableFuture<Boolean>> {}

    private final SavedObjects objects;
    private final Map<PieceKey, SavedPiece> pieces;
    private final LongPredicate isReadBack;
    private final Predicate<Extent> hasExpired;
    private final Extents extents;
    private final boolean hasRivals;
    private final Map<PieceKey, Coverage> covered = new HashMap<>();

    /** How long each object must be. */
    private final Map<ObjectName, Long> neededBytes = new LinkedHashMap<>();

    private final Map<ObjectName, List<Extent>> toReadBack = new LinkedHashMap<>();
    private final Set<Extent> damaged = new HashSet<>();
    private final Map<PieceKey, List<Extent>> lost = new HashMap<>();

    /** The last of each piece's extents that are gone since they have expired, which is no loss. */
    private final Map<PieceKey, Extent> expired = new HashMap<>();

    private ManifestProof(
            SavedObjects objects,
            Map<PieceKey, SavedPiece> pieces,
            LongPredicate isReadBack,
            Predicate<Extent> hasExpired,
            Extents extents,
            boolean hasRivals) {
        this.objects = objects;
        this.pieces = pieces;
        this.isReadBack = isReadBack;
        this.hasExpired = hasExpired;
        this.extents = extents;
        this.hasRivals = hasRivals;
    }

    /**
     * @param isReadBack tells by its id whether every byte of a piece is checked. The others' objects need only exist, and be long enough.
     * @param hasExpired tells the extents whose objects may rightly be gone
     */
    static CompletableFuture<Result> of(
            Manifest manifest,
            int journal,
            SavedObjects objects,
            LongPredicate isReadBack,
            Predicate<Extent> hasExpired) {
        Map<PieceKey, SavedPiece> pieces = Manifest.byKey(manifest.pieces());
        var byMap = new ManifestProof(
                objects, pieces, isReadBack, hasExpired, visitor -> objects.forEachExtent(manifest, visitor), false);
        return byMap.survey()
                .thenCompose(isMapWhole -> isMapWhole
                        ? byMap.check()
                        : objects.extentsInFolders(journal, extent -> isNeeded(extent, pieces, true))
                                .thenCompose(found -> {
                                    Extents all = visitor -> {
                                        found.forEach(visitor);
                                        return completedFuture(true);
                                    };
                                    var anew = new ManifestProof(objects, pieces, isReadBack, hasExpired, all, true);
                                    return anew.survey().thenCompose(_ -> anew.check());
                                }));
    }

    /** A restored journal takes no copy that goes beyond its piece's end, and nor does a map that it makes anew. */
    private static boolean isNeeded(Extent extent, Map<PieceKey, SavedPiece> pieces, boolean mustEndWithin) {
        Span span = extent.span();
        return pieces.get(extent.piece()) instanceof SavedPiece piece
                && span.endOffset() > piece.extent().startOffset()
                && (mustEndWithin || extent.place().object().isCopy()
                        ? span.endOffset() <= piece.extent().endOffset()
                        : span.baseOffset() < piece.extent().endOffset());
    }

    private CompletableFuture<Boolean> forEachNeeded(Consumer<Extent> visitor) {
        covered.clear();
        return extents.apply(extent -> {
            if (isNeeded(extent, pieces, hasRivals)) {
                visitor.accept(extent);
            }
        });
    }

    /** It takes every object for sound, so that a map whose objects are is read only once. */
    private CompletableFuture<Boolean> survey() {
        return forEachNeeded(extent -> {
            ObjectName object = extent.place().object();
            neededBytes.merge(object, (long) extent.place().end(), Math::max);
            if (isReadBack.test(extent.piece().pieceId())) {
                toReadBack.computeIfAbsent(object, _ -> new ArrayList<>()).add(extent);
            }
            coverageOf(extent.piece()).add(extent.span());
        });
    }

    private Coverage coverageOf(PieceKey piece) {
        return covered.computeIfAbsent(piece, _ -> new Coverage(requireNonNull(pieces.get(piece)), hasRivals));
    }

    private CompletableFuture<Result> check() {
        return objects.sizesOf(neededBytes.keySet()).thenCompose(sizes -> {
            toReadBack.keySet().retainAll(sizes.keySet());
            CompletableFuture<Void> read = completedFuture(null);
            for (List<Extent> some : toReadBack.values()) {
                read = read.thenCompose(_ -> findDamage(some));
            }
            boolean areAllThere = neededBytes.entrySet().stream()
                    .allMatch(needed -> sizes.getOrDefault(needed.getKey(), 0L) >= needed.getValue());
            return read.thenCompose(_ -> areAllThere && damaged.isEmpty()
                            ? completedFuture(true)
                            : forEachNeeded(extent -> judge(extent, sizes)))
                    .thenApply(_ -> result());
        });
    }

    /** Among some extents of one object, which other partitions' may lie between. */
    private CompletableFuture<Void> findDamage(List<Extent> some) {
        return objects.readBack(some).exceptionallyCompose(failure -> {
            if (!Failures.isLoss(failure)) {
                return failedFuture(failure);
            }
            if (some.size() == 1) {
                damaged.add(some.getFirst());
                return completedFuture(null);
            }
            int half = some.size() / 2;
            return findDamage(some.subList(0, half)).thenCompose(_ -> findDamage(some.subList(half, some.size())));
        });
    }

    private void judge(Extent extent, Map<ObjectName, Long> sizes) {
        ObjectName object = extent.place().object();
        if (sizes.getOrDefault(object, 0L) >= extent.place().end() && !damaged.contains(extent)) {
            coverageOf(extent.piece()).add(extent.span());
        } else if (!sizes.containsKey(object) && hasExpired.test(extent)) {
            expired.merge(extent.piece(), extent, BinaryOperator.maxBy(Extent.ORDER));
        } else {
            lost.computeIfAbsent(extent.piece(), _ -> new ArrayList<>()).add(extent);
        }
    }

    private Result result() {
        var result = new Result(new ArrayList<>(), new ArrayList<>());
        pieces.forEach((key, saved) -> {
            long start = saved.extent().startOffset();
            if (expired.get(key) instanceof Extent last) {
                // All that lies before it goes with it.
                Span span = last.span();
                start = span.endOffset();
                result.leftOut.add(new LostSpan(saved.id(), 0, 0, start, span.bytesAfter(), span.lastEpoch()));
            }
            for (LostSpan gap : coverageOf(key).gapsFrom(start)) {
                result.gaps.add(new Fault(saved.id(), gap.from(), gap.to(), causeOf(key, gap)));
                if (isReadBack.test(saved.id())) {
                    result.leftOut.add(gap);
                }
            }
        });
        return result;
    }

    private String causeOf(PieceKey piece, LostSpan gap) {
        return lost.getOrDefault(piece, List.of()).stream()
                .filter(extent ->
                        extent.span().endOffset() > gap.from() && extent.span().baseOffset() < gap.to())
                .findFirst()
                .map(extent -> "the bucket has lost or damaged objects, such as "
                        + extent.place().object())
                .orElse(
                        hasRivals
                                ? "the bucket has lost or damaged their objects, and a run of the map"
                                : "the map of the bucket doesn't list them");
    }
}
