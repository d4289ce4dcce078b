package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.ReadBack;
import quire.feature.tiering.state.Retirements;
import quire.feature.tiering.state.Run;
import quire.model.entry.SavedPiece;
import quire.model.metadata.Restoration;
import quire.model.metadata.Topic;
import quire.spi.Bucket;

/**
 * Reads about the objects that manifests name, without a journal. Its futures complete on any thread.
 *
 * @param place the prefix of the cluster that wrote the manifests
 * @param sources its predecessors
 */
record SavedObjects(BucketService service, Bucket place, List<Restoration.Source> sources) {
    private static final int PAGE_ROWS = 4096;
    private static final int QUESTIONS_AT_ONCE = 8;

    private Bucket holderOf(ObjectName object) {
        return sources.stream()
                .filter(source -> source.clusterId() == object.clusterId())
                .findFirst()
                .map(source -> service.bucket().under(source.prefix()))
                .orElse(place);
    }

    /** One at a time. A run of the map that is lost is passed over, since a restored journal makes its map anew from the objects. */
    CompletableFuture<Void> forEachExtent(Manifest manifest, Consumer<Extent> visitor) {
        manifest.recent().forEach(directory -> directory.forEach(visitor));
        manifest.copies().forEach(copy -> copy.extents().forEach(visitor));
        CompletableFuture<Void> done = completedFuture(null);
        for (Run run : manifest.tiers().runs()) {
            done = done.thenCompose(_ -> scan(run, Extent.before(Retirements.PIECE), visitor))
                    .exceptionallyCompose(
                            failure -> Failures.isLoss(failure) ? completedFuture(null) : failedFuture(failure));
        }
        return done;
    }

    private CompletableFuture<Void> scan(Run run, Extent last, Consumer<Extent> visitor) {
        return service.checked(() -> run.tree()
                        .scan(holderOf(run.object()), last.piece(), last.span().endOffset(), PAGE_ROWS))
                .thenCompose(rows -> {
                    rows.forEach(visitor);
                    return rows.size() < PAGE_ROWS ? completedFuture(null) : scan(run, rows.getLast(), visitor);
                });
    }

    /**
     * What a manifest needs, and the bucket can't give.
     *
     * @param examples by topic number, an object that held some of its messages
     * @param readBack all such extents of the pieces that were read back
     * @param expired the last of each piece's extents that are gone since they have expired, which is no loss
     */
    record Losses(SortedMap<Long, ObjectName> examples, List<Extent> readBack, Map<PieceKey, Extent> expired) {
        static Losses none() {
            return new Losses(new TreeMap<>(), new ArrayList<>(), new TreeMap<>());
        }

        /** What the restored pieces must do without. All that lies before an expired extent goes with it. */
        List<Extent> leftOut() {
            return Stream.concat(readBack.stream(), expired.values().stream().map(Losses::fromTheBeginning))
                    .toList();
        }

        private static Extent fromTheBeginning(Extent last) {
            return new Extent(last.piece(), Extent.before(last.piece()).span().through(last.span()), last.place(), 0);
        }

        private void add(Extent extent, boolean isReadBack) {
            examples.putIfAbsent(
                    Topic.numberOf(extent.piece().pieceId()), extent.place().object());
            if (isReadBack) {
                readBack.add(extent);
            }
        }
    }

    /**
     * @param isReadBack tells by its id whether every byte of a piece is checked. The others' objects need only exist.
     * @param hasExpired tells the extents whose objects may rightly be gone
     */
    CompletableFuture<Losses> lossesOf(Manifest manifest, LongPredicate isReadBack, Predicate<Extent> hasExpired) {
        Map<PieceKey, SavedPiece> pieces = Manifest.byKey(manifest.pieces());
        Predicate<Extent> isNeeded = extent -> pieces.get(extent.piece()) instanceof SavedPiece piece
                && extent.span().endOffset() > piece.extent().startOffset()
                && extent.span().baseOffset() < piece.extent().endOffset();
        Set<ObjectName> unseen = new LinkedHashSet<>();
        Map<ObjectName, List<Extent>> unread = new LinkedHashMap<>();
        Losses losses = Losses.none();
        return forEachExtent(manifest, extent -> {
                    if (isNeeded.test(extent)) {
                        unseen.add(extent.place().object());
                        if (isReadBack.test(extent.piece().pieceId())) {
                            unread.computeIfAbsent(extent.place().object(), _ -> new ArrayList<>())
                                    .add(extent);
                        }
                    }
                })
                .thenCompose(_ -> removePresent(unseen, this::holderOf, service.worker()))
                .thenCompose(_ -> unseen.isEmpty()
                        ? completedFuture(null)
                        : forEachExtent(manifest, extent -> {
                            if (!unseen.contains(extent.place().object()) || !isNeeded.test(extent)) {
                                return;
                            }
                            if (hasExpired.test(extent)) {
                                losses.expired.merge(extent.piece(), extent, BinaryOperator.maxBy(Extent.ORDER));
                            } else {
                                losses.add(
                                        extent, isReadBack.test(extent.piece().pieceId()));
                            }
                        }))
                .thenCompose(_ -> {
                    unread.keySet().removeAll(unseen);
                    CompletableFuture<Void> done = completedFuture(null);
                    for (List<Extent> extents : unread.values()) {
                        done = done.thenCompose(_ -> findDamage(extents, losses));
                    }
                    return done;
                })
                .thenApply(_ -> losses);
    }

    /** Among some extents of one object, which other partitions' may lie between. */
    private CompletableFuture<Void> findDamage(List<Extent> extents, Losses losses) {
        return new ReadBack(service, holderOf(extents.getFirst().place().object()))
                .extents(extents)
                .exceptionallyCompose(failure -> {
                    if (!Failures.isLoss(failure)) {
                        return failedFuture(failure);
                    }
                    if (extents.size() == 1) {
                        losses.add(extents.getFirst(), true);
                        return completedFuture(null);
                    }
                    int half = extents.size() / 2;
                    return findDamage(extents.subList(0, half), losses)
                            .thenCompose(_ -> findDamage(extents.subList(half, extents.size()), losses));
                });
    }

    /** A listing may leave some out, so those are asked for by name. */
    static CompletableFuture<Void> removePresent(
            Set<ObjectName> objects, Function<ObjectName, Bucket> holders, Executor worker) {
        Map<String, Bucket> folders = new TreeMap<>();
        objects.forEach(object -> folders.computeIfAbsent(
                ObjectName.folder(object.clusterId(), object.journal()), _ -> holders.apply(object)));
        CompletableFuture<Void> listed = completedFuture(null);
        for (var folder : folders.entrySet()) {
            listed = listed.thenCompose(_ -> BackupFolder.listAll(folder.getValue(), folder.getKey()))
                    .thenAccept(all ->
                            all.forEach(each -> ObjectName.parse(each.key()).ifPresent(objects::remove)));
        }
        Set<ObjectName> unlisted = Collections.synchronizedSet(objects);
        return listed.thenCompose(_ -> AtOnce.forEach(
                List.copyOf(objects),
                QUESTIONS_AT_ONCE,
                worker,
                object -> holders.apply(object)
                        .get(object.key(), 0, 1)
                        .thenRun(() -> unlisted.remove(object))
                        .exceptionallyCompose(failure ->
                                Failures.confirmsAbsence(failure) ? completedFuture(null) : failedFuture(failure))));
    }
}
