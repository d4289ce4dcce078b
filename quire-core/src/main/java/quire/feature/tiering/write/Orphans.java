package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.Proofs;
import quire.spi.BucketException;
import quire.spi.PieceView;

/**
 * Retires the objects that a listing shows and the map doesn't, unless one may be the last sound copy of something. A {@link MapRebuild}
 * whose listing left an original out may have taken a damaged copy in its place. So where an orphan has evicted messages, and the map's object for them
 * isn't proven, that object is read first. If it is damaged, the orphan stays, and the pass mends the object from it.
 */
final class Orphans {
    /** Their directories are held together. */
    private static final int AT_ONCE = 32;

    private final LeaderTerm term;
    private final MapEdit edit;
    private final Proofs proofs;
    private final AbandonedExtents abandoned;

    /** The orphans' extents, by the map's damaged extent with which they share offsets. */
    private final Map<Extent, List<Extent>> spares = new LinkedHashMap<>();

    /** On the engine thread. The other methods may be called on any, one at a time. */
    Orphans(LeaderTerm term, MapEdit edit) {
        this.term = term;
        this.edit = edit;
        this.proofs = term.tiers().proofs();
        this.abandoned = new AbandonedExtents(term);
    }

    /** @param live the map's objects that have retained messages */
    CompletableFuture<Void> retire(List<FolderListing.Found> orphans, List<ObjectName> live) {
        if (live.stream().noneMatch(this::mayBeUnread)) {
            orphans.forEach(orphan -> edit.retire(orphan.name(), false));
            return completedFuture(null);
        }
        return term.forEach(
                orphans.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList(), this::judge);
    }

    /** One that awaits its proof is still on the disks. */
    private boolean mayBeUnread(ObjectName object) {
        return !proofs.covers(object) && !proofs.awaits(object);
    }

    private CompletableFuture<Void> judge(List<FolderListing.Found> some) {
        Map<ObjectName, List<Extent>> directories = new ConcurrentHashMap<>();
        return AtOnce.forEach(
                        some,
                        AT_ONCE,
                        term.bucket.worker(),
                        orphan -> unlessRefused(abandoned
                                .directoryOf(orphan)
                                .thenAccept(extents -> directories.put(orphan.name(), extents))))
                .thenComposeAsync(
                        _ -> {
                            List<ObjectName> read = some.stream()
                                    .map(FolderListing.Found::name)
                                    .filter(directories::containsKey)
                                    .toList();
                            return findRivals(read.stream()
                                            .flatMap(name -> directories.getOrDefault(name, List.of()).stream())
                                            .filter(this::isEvicted)
                                            .collect(Collectors.groupingBy(Extent::piece)))
                                    .thenCompose(rivals -> unlessRefused(retireUnlessNeeded(read, rivals)));
                        },
                        term.bucket.worker());
    }

    /** What the bucket refuses to show stays until the next thorough pass, and holds up nothing else. */
    private static CompletableFuture<Void> unlessRefused(CompletableFuture<Void> read) {
        return read.exceptionallyCompose(
                failure -> Failures.cause(failure) instanceof BucketException && !Failures.isUnavailable(failure)
                        ? completedFuture(null)
                        : failedFuture(failure));
    }

    private boolean isEvicted(Extent extent) {
        return extent.piece().in(term.state) instanceof PieceView piece
                && Math.max(extent.span().baseOffset(), piece.startOffset())
                        < Math.min(extent.span().endOffset(), piece.localStart());
    }

    /** The same kind of map as {@link #spares}, of the extents that may never have been read. */
    private CompletableFuture<Map<Extent, List<Extent>>> findRivals(Map<PieceKey, List<Extent>> offered) {
        Map<Extent, List<Extent>> rivals = new LinkedHashMap<>();
        return offered.isEmpty()
                ? completedFuture(rivals)
                : new MapScan(term, edit.map.runs(), edit.map.recent())
                        .forEach(listed -> offered.getOrDefault(listed.piece(), List.of()).stream()
                                .filter(other -> other.span().baseOffset()
                                                < listed.span().endOffset()
                                        && listed.span().baseOffset()
                                                < other.span().endOffset()
                                        && mayBeUnread(listed.place().object())
                                        && isEvicted(listed))
                                .forEach(other -> rivals.computeIfAbsent(listed, _ -> new ArrayList<>())
                                        .add(other)))
                        .thenApply(_ -> rivals);
    }

    private CompletableFuture<Void> retireUnlessNeeded(List<ObjectName> orphans, Map<Extent, List<Extent>> rivals) {
        var verdicts = new RivalExtents(term);
        return verdicts.read(List.copyOf(rivals.keySet())).thenRun(() -> {
            Set<ObjectName> needless = new LinkedHashSet<>(orphans);
            rivals.forEach((listed, others) -> {
                if (verdicts.isDamaged(listed)) {
                    spares.computeIfAbsent(listed, _ -> new ArrayList<>()).addAll(others);
                    others.forEach(other -> needless.remove(other.place().object()));
                }
            });
            needless.forEach(orphan -> edit.retire(orphan, false));
        });
    }

    /** The map's objects for whose sake an orphan stays. */
    List<ObjectName> damaged() {
        return spares.keySet().stream().map(extent -> extent.place().object()).toList();
    }

    /** The orphans' extents that have this offset of one of the map's. Any of them may be damaged too. */
    List<Extent> sparesOf(Extent listed, long offset) {
        return spares.getOrDefault(listed, List.of()).stream()
                .filter(spare -> spare.span().baseOffset() <= offset
                        && offset < spare.span().endOffset()
                        && !abandoned.hasOtherMessages(spare))
                .toList();
    }
}
