package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ReadBack;
import quire.feature.tiering.state.Retirements;
import quire.feature.tiering.state.Run;
import quire.model.metadata.Restoration;
import quire.spi.Bucket;
import quire.spi.NodeContext;

/**
 * Reads about the objects that manifests name, without a journal. Its futures complete on any thread.
 *
 * @param place the prefix of the cluster that wrote the manifests
 * @param clusterId that cluster's
 * @param sources its predecessors
 */
record SavedObjects(BucketService service, Bucket place, long clusterId, List<Restoration.Source> sources) {
    private static final int PAGE_ROWS = 4096;
    private static final int QUESTIONS_AT_ONCE = 8;

    /** Those of this node's own cluster. */
    static SavedObjects of(NodeContext node) {
        BucketService service = node.service(BucketService.class);
        return new SavedObjects(
                service,
                service.bucket(),
                node.cluster().clusterId(),
                node.cluster().restoration().sources());
    }

    private Bucket holderOf(long writerId) {
        return sources.stream()
                .filter(source -> source.clusterId() == writerId)
                .findFirst()
                .map(source -> service.bucket().under(source.prefix()))
                .orElse(place);
    }

    private Bucket holderOf(ObjectName object) {
        return holderOf(object.clusterId());
    }

    /** One at a time. Gives false if it had to pass over a run of the map that is lost or damaged. */
    CompletableFuture<Boolean> forEachExtent(Manifest manifest, Consumer<Extent> visitor) {
        CompletableFuture<Boolean> done = completedFuture(true);
        for (Run run : manifest.tiers().runs()) {
            done = done.thenCompose(isWhole -> scan(run, Extent.before(Retirements.PIECE), visitor)
                    .thenApply(_ -> isWhole)
                    .exceptionallyCompose(
                            failure -> Failures.isLoss(failure) ? completedFuture(false) : failedFuture(failure)));
        }
        return done.thenApply(isWhole -> {
            manifest.recent().forEach(directory -> directory.forEach(visitor));
            manifest.copies().forEach(copy -> copy.extents().forEach(visitor));
            return isWhole;
        });
    }

    private CompletableFuture<Void> scan(Run run, Extent last, Consumer<Extent> visitor) {
        return service.checked(() -> run.tree()
                        .scan(holderOf(run.object()), last.piece(), last.span().endOffset(), PAGE_ROWS))
                .thenCompose(rows -> {
                    rows.forEach(visitor);
                    return rows.size() < PAGE_ROWS ? completedFuture(null) : scan(run, rows.getLast(), visitor);
                });
    }

    /** From the directories of all the journal's objects and copies, in the order of their pieces and ends. */
    CompletableFuture<List<Extent>> extentsInFolders(int journal, Predicate<Extent> isWanted) {
        List<Extent> found = Collections.synchronizedList(new ArrayList<>());
        Map<String, Bucket> folders = new TreeMap<>();
        Stream.concat(Stream.of(clusterId), sources.stream().map(Restoration.Source::clusterId))
                .forEach(id -> ObjectName.folders(id, journal).forEach(folder -> folders.put(folder, holderOf(id))));
        return list(folders, _ -> true)
                .thenCompose(sizes -> AtOnce.forEach(
                        List.copyOf(sizes.entrySet()),
                        QUESTIONS_AT_ONCE,
                        service.worker(),
                        object -> new ReadBack(service, holderOf(object.getKey()))
                                .directory(object.getKey(), object.getValue())
                                .thenAccept(extents ->
                                        extents.stream().filter(isWanted).forEach(found::add))))
                .thenApply(_ -> found.stream().sorted(Extent.ORDER).toList());
    }

    private static CompletableFuture<Map<ObjectName, Long>> list(
            Map<String, Bucket> folders, Predicate<ObjectName> isWanted) {
        Map<ObjectName, Long> sizes = Collections.synchronizedMap(new LinkedHashMap<>());
        CompletableFuture<Void> listed = completedFuture(null);
        for (var folder : folders.entrySet()) {
            listed = listed.thenCompose(_ -> BackupFolder.listAll(folder.getValue(), folder.getKey()))
                    .thenAccept(all -> all.forEach(each -> ObjectName.parse(each.key())
                            .filter(isWanted)
                            .ifPresent(name -> sizes.put(name, each.sizeBytes()))));
        }
        return listed.thenApply(_ -> sizes);
    }

    /** Of those that exist. A listing may leave some out, so those are asked for by name, and their size is {@code Long.MAX_VALUE}. */
    CompletableFuture<Map<ObjectName, Long>> sizesOf(Set<ObjectName> objects) {
        Map<String, Bucket> folders = new TreeMap<>();
        objects.forEach(object -> folders.computeIfAbsent(
                ObjectName.folder(object.clusterId(), object.journal()), _ -> holderOf(object)));
        return list(folders, objects::contains)
                .thenCompose(sizes -> AtOnce.forEach(
                                objects.stream()
                                        .filter(object -> !sizes.containsKey(object))
                                        .toList(),
                                QUESTIONS_AT_ONCE,
                                service.worker(),
                                object -> holderOf(object)
                                        .get(object.key(), 0, 1)
                                        .thenRun(() -> sizes.put(object, Long.MAX_VALUE))
                                        .exceptionallyCompose(failure -> Failures.confirmsAbsence(failure)
                                                ? completedFuture(null)
                                                : failedFuture(failure)))
                        .thenApply(_ -> sizes));
    }

    /** Checks every byte of some extents of one object. */
    CompletableFuture<Void> readBack(List<Extent> extents) {
        return new ReadBack(service, holderOf(Extent.objectOf(extents))).extents(extents);
    }
}
