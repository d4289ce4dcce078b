package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import quire.feature.tiering.bucket.DeletionGuard;
import quire.feature.tiering.bucket.HiddenKeys;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.feature.tiering.object.ObjectName;
import quire.model.WatchedFuture;
import quire.model.metadata.ClusterState;
import quire.spi.Bucket;

/**
 * The versions that a bucket still keeps of what a {@link TakeOver} has deleted: the predecessors' backups, and the objects of journals that
 * this cluster lacks. Each other journal sweeps its own folders.
 */
final class TakeOverRemains {
    private TakeOverRemains() {}

    static CompletableFuture<Void> erase(Bucket own, ClusterState cluster, DeletionGuard guard) {
        if (!cluster.restoration().ownsSources()) {
            return completedFuture(null);
        }
        int journals = cluster.topology().journals().size();
        return WatchedFuture.allOf(cluster.restoration().sources().stream()
                .map(source -> erase(own.under(source.prefix()), source.clusterId(), journals, guard))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static CompletableFuture<Void> erase(Bucket bucket, long clusterId, int journals, DeletionGuard guard) {
        Predicate<String> isOwnerless = key -> ObjectName.parse(key)
                .filter(name -> name.owningJournal() >= journals)
                .isPresent();
        return HiddenKeys.sweep(bucket, BackupFolder.ofCluster(clusterId), keys -> guard.delete(keys, bucket::delete))
                .thenCompose(_ -> HiddenKeys.sweep(
                        bucket,
                        PrefixOwner.nameOf(clusterId) + "/",
                        last -> isOwnerless.test(last) ? last : endOfFolder(last),
                        keys -> guard.delete(keys.stream().filter(isOwnerless).toList(), bucket::delete)));
    }

    private static String endOfFolder(String key) {
        return ObjectName.parse(key)
                .map(name -> ObjectName.folder(name.clusterId(), name.journal()) + "~")
                .orElse(key);
    }
}
