package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ReadBack;
import quire.flow.Work;
import quire.model.WatchedFuture;

/**
 * The extents that offer a {@link MapRebuild} the same offsets as others. What a new map leaves out is swept up, so the one that it takes
 * must have been read whole. An extent without a rival is the only copy already, and isn't read.
 */
final class RivalExtents {
    private static final int OBJECTS_AT_ONCE = 4;

    private final LeaderTerm term;
    private final Set<Extent> rivals = ConcurrentHashMap.newKeySet();
    private final Map<Extent, Boolean> isSound = new ConcurrentHashMap<>();

    RivalExtents(LeaderTerm term) {
        this.term = term;
    }

    /** @param extents of one piece, in the order of their ends */
    void findAmong(List<Extent> extents) {
        long leastLaterBase = Long.MAX_VALUE;
        for (int index = extents.size() - 1; index >= 0; index--) {
            Extent extent = extents.get(index);
            long base = extent.span().baseOffset();
            if (leastLaterBase < extent.span().endOffset()
                    || (index > 0 && base < extents.get(index - 1).span().endOffset())) {
                rivals.add(extent);
            }
            leastLaterBase = Math.min(leastLaterBase, base);
        }
    }

    boolean mustBeRead(Extent extent) {
        return rivals.contains(extent) && !isSound.containsKey(extent);
    }

    boolean isDamaged(Extent extent) {
        return !isSound.getOrDefault(extent, true);
    }

    /** Fails if the bucket does, which says nothing of the extents. */
    CompletableFuture<Void> read(List<Extent> extents) {
        Map<ObjectName, List<Extent>> byObject = extents.stream()
                .collect(Collectors.groupingBy(
                        extent -> extent.place().object(), LinkedHashMap::new, Collectors.toList()));
        return AtOnce.forEach(List.copyOf(byObject.values()), OBJECTS_AT_ONCE, term.bucket.worker(), this::judge);
    }

    /** Some of one object. After a failure each is read alone, since the others may be the only sound copies. */
    private CompletableFuture<Void> judge(List<Extent> some) {
        long bytes = some.stream().mapToLong(extent -> extent.place().length()).sum();
        return term.inTurn(Work.PROOF, bytes)
                .thenCompose(_ -> new ReadBack(term.bucket).extents(some))
                .thenRun(() -> some.forEach(extent -> isSound.put(extent, true)))
                .exceptionallyCompose(failure -> {
                    if (!Failures.isLoss(failure)) {
                        return WatchedFuture.failedFuture(failure);
                    }
                    if (some.size() > 1 && !Failures.isNoSuchObject(failure)) {
                        return term.forEach(some, extent -> judge(List.of(extent)));
                    }
                    some.forEach(extent -> isSound.put(extent, false));
                    return completedFuture(null);
                });
    }
}
