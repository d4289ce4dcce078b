package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.DeletionGuard;
import quire.feature.tiering.bucket.HiddenKeys;
import quire.feature.tiering.object.ObjectName;
import quire.spi.Bucket;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/** Deletes a journal's old backups and their copies while this node leads it. A listing that leaves backups out only makes it keep more. */
final class BackupPruner {
    private final NodeContext node;
    private final JournalContext journal;
    private final BucketService bucket;
    private final BackupFolder folder;
    private final SortedSet<BackupName> known = new TreeSet<>(BackupName.NEWEST_FIRST);
    private @Nullable BackupName oldestKept;
    private long sweepAtMillis;

    BackupPruner(NodeContext node, JournalContext journal, BackupFolder folder) {
        this.node = node;
        this.journal = journal;
        this.bucket = node.service(BucketService.class);
        this.folder = folder;
    }

    void add(BackupName backup) {
        known.add(backup);
        if (oldestKept != null && oldestKept.history() < backup.history()) {
            oldestKept = null;
        }
    }

    /** No kept backup needs an object that was retired before this position. */
    long oldestKeptPosition() {
        // An accepted loss uses positions again.
        return oldestKept == null || oldestKept.epoch() < journal.row().lossEpoch() ? 0 : oldestKept.position();
    }

    /** @param inUse the copies that the next backup may use */
    CompletableFuture<Void> prune(ControlLog log, Set<ObjectName> inUse) {
        List<BackupName> old = BackupFolder.madeBy(
                known, journal.nowMillis() - bucket.settings().backupMillis());
        // Another history's positions and copies say nothing of this one's.
        if (old.isEmpty() || old.getFirst().history() < known.getFirst().history()) {
            return completedFuture(null);
        }
        BackupName kept = old.getFirst();
        var guard = new DeletionGuard(node, log::confirm);
        if (!kept.equals(oldestKept)) {
            return guard.ifAllowed(() -> deleteAllButFirst(old, inUse, guard));
        }
        return journal.nowMillis() < sweepAtMillis
                ? completedFuture(null)
                : folder.read(kept, Manifest::read)
                        .thenCompose(oldest -> sweep(kept, needlessCopies(kept, oldest, inUse), guard));
    }

    private CompletableFuture<Void> deleteAllButFirst(
            List<BackupName> old, Set<ObjectName> inUse, DeletionGuard guard) {
        BackupName kept = old.getFirst();
        List<BackupName> needless = old.subList(Math.max(1, old.size() - Bucket.MAX_KEYS), old.size());
        return folder.read(kept, Manifest::read)
                .thenApply(oldest -> needlessCopies(kept, oldest, inUse))
                .thenCompose(copies -> folder.delete(needless)
                        .thenCompose(_ -> BackupFolder.listAll(bucket.bucket(), folderOfCopies()))
                        .thenApply(listed ->
                                listed.stream().map(Bucket.Listed::key).toList())
                        .thenCompose(keys -> bucket.deleteWhatCanBe(copies.apply(keys)))
                        .thenCompose(_ -> sweep(kept, copies, guard)))
                .thenRunAsync(
                        () -> {
                            needless.forEach(known::remove);
                            oldestKept = kept;
                        },
                        node.engine());
    }

    private CompletableFuture<Void> sweep(
            BackupName kept, UnaryOperator<List<String>> needlessCopies, DeletionGuard guard) {
        return HiddenKeys.sweep(
                        bucket.bucket(),
                        folderOfCopies(),
                        keys -> guard.delete(needlessCopies.apply(keys), bucket::deleteWhatCanBe))
                .thenCompose(_ -> folder.eraseHiddenBefore(kept, guard))
                .thenRunAsync(
                        () -> sweepAtMillis = journal.nowMillis()
                                + BackupTimes.of(bucket.settings()).sweepMillis(),
                        node.engine());
    }

    private String folderOfCopies() {
        return ObjectName.folder(node.cluster().clusterId(), ObjectName.copiesOf(journal.id()));
    }

    /** Picks them from keys. Each backup uses only its predecessor's copies and new ones, so one that the oldest had dropped is in none that is kept. */
    private static UnaryOperator<List<String>> needlessCopies(BackupName name, Manifest oldest, Set<ObjectName> inUse) {
        Set<ObjectName> needed = oldest.copies().stream().map(CopyObject::name).collect(Collectors.toSet());
        return keys -> keys.stream()
                .flatMap(key -> ObjectName.parse(key).stream())
                .filter(copy -> copy.epoch() < name.epoch()
                        || (copy.epoch() == name.epoch() && copy.sequence() < oldest.nextSequence()))
                .filter(copy -> !needed.contains(copy) && !inUse.contains(copy))
                .limit(Bucket.MAX_KEYS)
                .map(ObjectName::key)
                .toList();
    }
}
