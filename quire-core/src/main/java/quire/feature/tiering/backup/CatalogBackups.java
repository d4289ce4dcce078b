package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.DeletionGuard;
import quire.feature.tiering.bucket.NodeMarks;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Topology;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/**
 * Makes and deletes the backups of the metadata. The leader of journal 0 does so, by that journal's clock. While there is no such leader
 * one node stands in, and its clock goes on from the latest backup's.
 */
final class CatalogBackups {
    private final NodeContext node;
    private final LongSupplier clock;
    private final BucketService bucket;
    private final BackupTimes times;
    private final BackupFolder folder;
    private final BackupRhythm rhythm;
    private long savedVersion = -1;
    private final BackupOrder order;
    private final boolean standsIn;

    /** What the backups' times are ahead of this saver's clock. */
    private long aheadMillis;

    private long pruneAtMillis = Long.MIN_VALUE;
    private @Nullable BackupName latest;
    private boolean isRetired;
    private boolean hasSeenMark;

    static CatalogBackups ofFirstJournal(NodeContext node, JournalContext journal) {
        return new CatalogBackups(node, journal::nowMillis, false);
    }

    static CatalogBackups standingIn(NodeContext node) {
        long beganNanos = node.elapsedNanos();
        return new CatalogBackups(node, () -> TimeUnit.NANOSECONDS.toMillis(node.elapsedNanos() - beganNanos), true);
    }

    private CatalogBackups(NodeContext node, LongSupplier clock, boolean standsIn) {
        this.standsIn = standsIn;
        this.node = node;
        this.clock = clock;
        this.bucket = node.service(BucketService.class);
        this.times = BackupTimes.of(bucket.settings());
        this.folder =
                BackupFolder.ofCatalog(bucket, bucket.bucket(), node.cluster().clusterId());
        this.rhythm = new BackupRhythm(times, clock, node.engine());
        this.order = new BackupOrder(node, folder);
    }

    BackupRhythm rhythm() {
        return rhythm;
    }

    /** It may still be waiting for the controller, whose answer would have it and its successor write under one name. */
    void retire() {
        isRetired = true;
    }

    void tick() {
        boolean isDue = node.cluster().version() != savedVersion && rhythm.noteChange();
        if (!rhythm.isReady() || !bucket.mayWrite()) {
            return;
        }
        if (latest != null && clock.getAsLong() >= pruneAtMillis) {
            pruneAtMillis = clock.getAsLong() + times.pruneMillis();
            rhythm.run(() -> findLoss().thenCompose(_ -> prune()));
        } else if (isDue) {
            long askedAtMillis = bucket.earliestWallMillis();
            rhythm.run(() -> order.findNewest().thenCompose(newest -> {
                newest.filter(_ -> latest == null).ifPresent(this::goOnFrom);
                return whenCurrent(() -> saveOnceMarked(askedAtMillis));
            }));
        }
    }

    private void goOnFrom(BackupName newest) {
        if (standsIn) {
            aheadMillis = Math.max(aheadMillis, newest.steadyMillis() - clock.getAsLong());
        }
        rhythm.inherit(newest.steadyMillis() - aheadMillis);
    }

    /** Gives whether the bucket has lost the latest backup, which is then made again. */
    CompletableFuture<Boolean> findLoss() {
        BackupName name = latest;
        return folder.readAny(Stream.ofNullable(name).toList(), _ -> true)
                .thenCompose(found -> order.findNewest().thenApply(_ -> {
                    if (name != null && (found.isEmpty() || order.outranks(name))) {
                        savedVersion = -1;
                    }
                    return name != null && found.isEmpty();
                }));
    }

    private CompletableFuture<Void> whenCurrent(Supplier<CompletableFuture<Void>> step) {
        return node.barrier()
                .sync()
                .thenCompose(isCurrent -> isCurrent && !isRetired
                        ? step.get()
                        : failedFuture(new CancellationException("no controller answers")));
    }

    /** Whoever restores a finalised cluster must find that it was one, or a {@link TakeOver} would take it for one of 0.2.0. */
    private CompletableFuture<Void> saveOnceMarked(long askedAtMillis) {
        if (hasSeenMark) {
            return save(askedAtMillis);
        }
        return new NodeMarks(bucket.bucket(), node.cluster().clusterId())
                .ensureFinalised()
                .thenComposeAsync(
                        _ -> {
                            hasSeenMark = true;
                            return whenCurrent(() -> save(askedAtMillis));
                        },
                        node.engine());
    }

    private CompletableFuture<Void> save(long askedAtMillis) {
        ClusterState cluster = node.cluster();
        BackupName name = order.place(new BackupName(
                cluster.lineage().era().number(), cluster.version(), ownMillis(), bucket.latestWallMillis(), 0));
        // Without a key, whoever reads the bucket could guess passwords at leisure.
        SavedCatalog saved = SavedCatalog.of(
                cluster, bucket.catalogSecret().length > 0, Math.max(0, name.wallMillis() - askedAtMillis));
        return folder.write(name, saved::write)
                .thenAcceptAsync(
                        written -> {
                            latest = written;
                            savedVersion = name.position();
                            rhythm.onSaved(name.steadyMillis() - aheadMillis, Long.MAX_VALUE);
                        },
                        node.engine());
    }

    /** Two replicas save side by side until they have seen each other's keys. Each has its own milliseconds, so that they never share a name. */
    private long ownMillis() {
        Topology topology = node.cluster().topology();
        int self = node.config().self().node();
        List<Integer> savers = standsIn
                ? List.copyOf(topology.nodes().keySet())
                : topology.journal(0).replicas();
        long now = clock.getAsLong() + aheadMillis + (standsIn ? savers.size() : 0);
        return now - Math.floorMod(now - savers.indexOf(self), savers.size());
    }

    private CompletableFuture<Void> prune() {
        var guard = new DeletionGuard(node, () -> completedFuture(!isRetired));
        long keptFromMillis = clock.getAsLong() + aheadMillis - times.keptMillis();
        return folder.list()
                .thenApply(names -> BackupFolder.madeBy(names, keptFromMillis))
                .thenCompose(old -> old.isEmpty()
                        ? completedFuture(null)
                        : guard.delete(old.subList(1, old.size()), folder::delete)
                                .thenCompose(_ -> folder.eraseHiddenBefore(old.getFirst(), guard)))
                .thenCompose(_ -> TakeOverRemains.erase(bucket.bucket(), node.cluster(), guard));
    }
}
