package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.state.Tiers;
import quire.feature.tiering.write.UploadService;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/**
 * Makes one journal's backups while this node leads it. It appends nothing to the journal, so an idle cluster writes nothing.
 * An idle journal in a busy cluster is saved again, since only that shows a restore that it lacks nothing.
 */
final class JournalBackups {
    private static final Logger LOG = LoggerFactory.getLogger(JournalBackups.class);

    /** A step of a listing takes 1,024 pieces with the usual blocks, and so about a millisecond. */
    private static final int BLOCK_BYTES_PER_PIECE = 1024;

    private final NodeContext node;
    private final JournalContext journal;
    private final BucketService bucket;
    private final BackupTimes times;
    private final BackupFolder folder;
    private final BackupRhythm rhythm;
    private final BackupOrder order;
    private final ForeignCopies foreignCopies;
    private final RemovalLog removals;
    private final BackupPruner pruner;
    private final LateCopies lateCopies = new LateCopies();
    private final int epoch;
    private final long epochId;
    private final AtomicLong sequence;
    private WallTimes wallTimes;
    private boolean hasListed;
    private boolean hasTried;

    /** Found since the latest backup began. */
    private final Set<ObjectName> lostCopies = new HashSet<>();

    /** By the id of each dropped copy that another journal waits for, the position at which it was first found to be gone. */
    private final Map<Long, Long> goneCopies = new HashMap<>();

    private Manifest.Legacy previous = Manifest.Legacy.NONE;

    private BackupName previousName = new BackupName(0, 0, 0, 0, 0);

    private long savedPosition = -1;
    private long savedVersion;
    private long tidyAtMillis = Long.MAX_VALUE;
    private long pruneAtMillis = Long.MIN_VALUE;
    private @Nullable BackupName latest;

    JournalBackups(
            NodeContext node, JournalContext journal, AtomicLong sequence, RemovalLog removals, long ledSinceMillis) {
        this.removals = removals;
        this.node = node;
        this.journal = journal;
        this.sequence = sequence;
        this.bucket = node.service(BucketService.class);
        this.times = BackupTimes.of(bucket.settings());
        this.folder =
                BackupFolder.ofJournal(bucket, bucket.bucket(), node.cluster().clusterId(), journal.id());
        this.rhythm = new BackupRhythm(times, journal::nowMillis, node.engine());
        this.epoch = journal.replica().state().epoch();
        this.epochId = journal.replica().state().epochId(epoch);
        this.order = new BackupOrder(node, folder);
        this.pruner = new BackupPruner(node, journal, folder);
        this.wallTimes = WallTimes.NONE.with(
                ledSinceMillis, bucket.earliestWallMillis() - (journal.nowMillis() - ledSinceMillis));
        this.foreignCopies = new ForeignCopies(node, journal, times, rhythm::hurry);
    }

    private BackupName nameOfNow() {
        return new BackupName(
                epoch, journal.replica().state().position(), journal.nowMillis(), bucket.latestWallMillis(), 0);
    }

    /** Whether the latest backup has each of these copies, or whatever has replaced it. The question is repeated until it has. */
    boolean hasSaved(List<Long> copyIds) {
        JournalState state = journal.replica().state();
        boolean hasAll = true;
        for (long id : copyIds) {
            hasAll &= state.partition(id) instanceof Partition copy
                    ? previous.of(copy) != null
                    : savedPosition >= goneCopies.computeIfAbsent(id, _ -> state.position())
                            && !lateCopies.include(PieceIds.partitionOf(id));
        }
        if (hasAll) {
            copyIds.forEach(goneCopies::remove);
        }
        return hasAll;
    }

    /** Whether the latest backup has the open piece, and lists nothing of the earlier one before the row's start. */
    boolean hasSavedWithout(PieceView open, SealedPiece row) {
        return previous.of(open) instanceof SavedPiece saved
                && saved.piece().history().stream()
                        .anyMatch(
                                listed -> listed.number() == row.number() && listed.startOffset() >= row.startOffset());
    }

    BackupRhythm rhythm() {
        return rhythm;
    }

    long oldestKeptPosition() {
        return pruner.oldestKeptPosition();
    }

    /** That of this leader's latest backup, or -1. */
    long savedPosition() {
        return savedPosition;
    }

    /** A bucket that fails holds up no cleaning, and none waits while this disk is short of space. */
    boolean holdsCleaningOf(long partitionId) {
        return lateCopies.holdsCleaningOf(partitionId)
                && !node.isShortOfSpace()
                && bucket.mayWrite()
                && bucket.trouble().isEmpty();
    }

    void onCleaned(long partitionId, long position) {
        if (previous.mappedPartitions().contains(partitionId)) {
            lateCopies.onMappedCleaned(position, journal.nowMillis());
        }
    }

    /** Only a first try at a backup shows whether a table is late. */
    boolean holdsPasses() {
        return !hasTried || lateCopies.needsMapSinceAfter(journal.nowMillis() - times.passesHeldMillis());
    }

    void tick(ControlLog log) {
        long now = journal.nowMillis();
        boolean isDue = (journal.replica().state().position() != savedPosition
                        || node.cluster().version() != savedVersion
                        || now >= tidyAtMillis
                        || rhythm.isHurried())
                && rhythm.noteChange();
        if (!rhythm.isReady() || !bucket.mayWrite()) {
            return;
        }
        if (!hasListed) {
            rhythm.run(this::findEarlier);
        } else if (savedPosition >= 0 && now >= pruneAtMillis) {
            // Each leader does so at once, since no retired object goes before it has.
            pruneAtMillis = now + times.pruneMillis();
            rhythm.run(() ->
                    findLosses().thenComposeAsync(_ -> pruner.prune(log, previous.namesInUse()), node.engine()));
        } else if (isDue) {
            rhythm.run(() -> node.service(BackupService.class)
                    .slots
                    .run(() -> order.findNewest()
                            .thenCompose(_ -> findLostCopies())
                            .thenCompose(_ -> save(log)))
                    .whenCompleteAsync((_, _) -> hasTried = true, node.engine()));
        }
    }

    private CompletableFuture<Void> findEarlier() {
        record Earlier(Manifest.Legacy legacy, long doubtMillis) {}
        return folder.list()
                .thenCompose(names -> folder.readAny(names.stream().limit(1).toList(), in -> {
                            Manifest manifest = Manifest.read(in);
                            return new Earlier(manifest.legacy(), manifest.doubtMillis());
                        })
                        .thenAcceptAsync(
                                read -> {
                                    names.forEach(pruner::add);
                                    hasListed = true;
                                    rhythm.inherit(0);
                                    read.ifPresent(found -> goOnFrom(
                                            found.name(),
                                            found.contents().legacy,
                                            found.contents().doubtMillis,
                                            names));
                                },
                                node.engine()));
    }

    private void goOnFrom(BackupName name, Manifest.Legacy legacy, long doubtMillis, List<BackupName> names) {
        long lackedMillis = Math.max(0, name.wallMillis() - doubtMillis - legacy.completeMillis());
        rhythm.inherit(Math.max(0, name.steadyMillis() - lackedMillis));
        // After an accepted loss, its copies may hold other batches than the journal now has at their offsets.
        boolean precedesLoss = name.epoch()
                < Math.max(
                        journal.row().lossEpoch(),
                        node.cluster().lineage().era().number());
        if (precedesLoss || isOfThisHistory(name, legacy)) {
            wallTimes = wallTimes.withBackups(
                    names.stream()
                            .filter(each -> each.history() == name.history())
                            .toList(),
                    name,
                    doubtMillis);
            if (!precedesLoss) {
                remember(name, legacy);
            }
        }
    }

    /** The same holds, with no loss accepted, if the cluster has gone back to copies of its folders. */
    private boolean isOfThisHistory(BackupName name, Manifest.Legacy legacy) {
        JournalState state = journal.replica().state();
        return name.position() <= state.position()
                && state.epochBefore(name.position()) == name.epoch()
                && legacy.namesInUse().stream().allMatch(copy -> state.epochId(copy.epoch()) == copy.epochId());
    }

    /** Of this leader's backups. */
    @Nullable
    BackupName latest() {
        return latest;
    }

    /** Empty if the bucket has lost it, and another backup is then made at once. */
    CompletableFuture<Optional<Manifest>> readOrSaveAgain(@Nullable BackupName name) {
        return folder.readAny(Stream.ofNullable(name).toList(), Manifest::read)
                .thenApplyAsync(
                        found -> {
                            if (found.isEmpty()) {
                                rhythm.hurry();
                            }
                            return found.map(BackupFolder.Found::contents);
                        },
                        node.engine());
    }

    /** Has the backup made again if the bucket has lost its manifest or any of its copies, or another history's outranks it. */
    private CompletableFuture<Void> findLosses() {
        return readOrSaveAgain(latest).thenCompose(_ -> order.findNewest()).thenCompose(_ -> {
            if (latest != null && order.outranks(latest)) {
                rhythm.hurry();
            }
            return findLostCopies();
        });
    }

    private CompletableFuture<Void> findLostCopies() {
        Set<ObjectName> unseen = previous.namesInUse();
        return unseen.isEmpty()
                ? completedFuture(null)
                : SavedObjects.of(node)
                        .sizesOf(unseen)
                        .thenAccept(present -> unseen.removeAll(present.keySet()))
                        .thenRunAsync(() -> copyAgain(unseen), node.engine());
    }

    List<CopyObject> savedCopies() {
        return previous.saved();
    }

    void copyAgain(Set<ObjectName> lost) {
        if (lostCopies.addAll(lost)) {
            LOG.warn(
                    "The bucket has lost or damaged {} of journal {}'s backups' copies, such as {}. They are made again.",
                    lost.size(),
                    journal.id(),
                    lost.iterator().next());
            rhythm.hurry();
        }
    }

    private void remember(BackupName name, Manifest.Legacy legacy) {
        previous = legacy;
        previousName = name;
    }

    /** A rebuilt map lacks what is still local, until that has been uploaded again. */
    private long stillCompleteMillis() {
        return journal.replica().state().machine(Tiers.TYPE).rebuiltPosition() < previousName.position()
                ? previous.completeMillis()
                : 0;
    }

    /** A deposed leader's backup would claim to be complete without what its successor has committed. */
    private CompletableFuture<Void> save(ControlLog log) {
        long ledAtMillis = bucket.earliestWallMillis();
        return isLeading(log)
                ? log.confirm()
                        .thenComposeAsync(
                                leads ->
                                        leads && isLeading(log) ? listAndSave(log, ledAtMillis) : completedFuture(null),
                                node.engine())
                : completedFuture(null);
    }

    private boolean isLeading(ControlLog log) {
        return log.isOpen() && journal.replica().state().epoch() == epoch;
    }

    private CompletableFuture<Void> listAndSave(ControlLog log, long ledAtMillis) {
        long version = node.cluster().version();
        UploadService uploads = node.service(UploadService.class);
        var listing = new PieceListing(
                journal.replica().state(),
                node.cluster().catalog(),
                id -> uploads.untieredSinceMillis(journal.id(), id));
        return listOn(listing, log, () -> save(listing, version, ledAtMillis));
    }

    /** @param next is called in the same turn as the last step */
    private CompletableFuture<Void> listOn(
            PieceListing listing, ControlLog log, Supplier<CompletableFuture<Void>> next) {
        int piecesPerStep = Math.ceilDiv(bucket.settings().blockBytes(), BLOCK_BYTES_PER_PIECE);
        if (isLeading(log) && !listing.step(piecesPerStep, journal.nowMillis())) {
            // By way of another thread, so that the engine gets to its sockets in between.
            return WatchedFuture.runAsync(() -> {}, bucket.worker())
                    .thenComposeAsync(_ -> listOn(listing, log, next), node.engine());
        }
        listing.close();
        return isLeading(log) ? next.get() : completedFuture(null);
    }

    private CompletableFuture<Void> save(PieceListing listing, long version, long ledAtMillis) {
        BackupName name = order.place(nameOfNow());
        rhythm.onBegun();
        previous = previous.without(lostCopies);
        lostCopies.clear();
        Manifest.Legacy before = previous;
        BackupName nameBefore = previousName;
        long earliestMillis = bucket.earliestWallMillis();
        var snapshot = ManifestDraft.Snapshot.of(
                journal,
                listing,
                foreignCopies.waiting(listing.cleanedPieces(), before),
                Math.max(0, name.wallMillis() - earliestMillis),
                removals.snapshot(node.cluster().catalog()));
        WallTimes readings = wallTimes.with(name.steadyMillis(), earliestMillis);
        long stillCompleteMillis = stillCompleteMillis();
        LongUnaryOperator completeMillis = lackedSinceMillis -> lackedSinceMillis == Long.MAX_VALUE
                ? ledAtMillis
                : Math.min(ledAtMillis, Math.max(stillCompleteMillis, readings.at(lackedSinceMillis)));
        CompletableFuture<Void> proven = node.service(UploadService.class).whenProven(journal.id());
        return WatchedFuture.supplyAsync(
                        () -> new ManifestDraft(snapshot, bucket.settings(), completeMillis, before), bucket.worker())
                .thenComposeAsync(
                        draft -> write(name, version, ledAtMillis, draft, nameBefore, proven), bucket.worker());
    }

    /**
     * For the bucket's worker.
     *
     * @param proven completes once all the uploads that the draft names have been read back
     */
    private CompletableFuture<Void> write(
            BackupName name,
            long version,
            long ledAtMillis,
            ManifestDraft draft,
            BackupName nameBefore,
            CompletableFuture<Void> proven) {
        List<ManifestDraft.Uncopied> missing = draft.missing();
        var copier = new PieceCopier(bucket, journal.replica(), this::newName, name.steadyMillis(), missing);
        long endNanos = node.elapsedNanos() + TimeUnit.MILLISECONDS.toNanos(times.copyingMillis());
        return copier.run(() -> node.elapsedNanos() - endNanos < 0)
                .thenComposeAsync(
                        _ -> draft.completedBy(
                                copier.made,
                                sequence.get(),
                                copier.late(),
                                () -> folder.read(nameBefore, Manifest::read),
                                SavedObjects.of(node)),
                        bucket.worker())
                .thenCompose(manifest -> proven.thenComposeAsync(
                                _ -> node.cluster().versions().allows(3)
                                        ? folder.writeDeflated(name, manifest::write)
                                        : folder.write(name, manifest::write),
                                bucket.worker())
                        .thenApply(written -> new BackupFolder.Found<>(written, manifest.legacy())))
                .whenCompleteAsync(
                        (written, _) -> {
                            if (lateCopies.update(missing, copier.late(), written != null) || copier.hasMore()) {
                                rhythm.hurry();
                            }
                            if (written != null) {
                                onSaved(written.name(), written.contents(), version);
                                rhythm.onSaved(name.steadyMillis(), lackedSinceMillis(name, draft, ledAtMillis));
                                lateCopies.onSaved(
                                        name,
                                        !previous.mappedAmong(copier.late()).isEmpty(),
                                        rhythm.unsavedSinceMillis());
                            }
                            previous = previous.withCopies(draft.copiesWith(copier.made));
                            tidyAtMillis = written != null && lateCopies.isEmpty()
                                    ? draft.tidyAtMillis()
                                    : name.steadyMillis();
                        },
                        node.engine())
                .thenAccept(_ -> {});
    }

    private void onSaved(BackupName name, Manifest.Legacy legacy, long version) {
        remember(name, legacy);
        latest = name;
        savedVersion = version;
        goneCopies.values().removeIf(position -> position <= savedPosition);
        savedPosition = name.position();
        pruner.add(name);
    }

    /** The journal time of the oldest change that a backup which has just been saved lacks, or {@code Long.MAX_VALUE}. */
    private long lackedSinceMillis(BackupName name, ManifestDraft draft, long ledAtMillis) {
        long since = journal.replica().state().position() > name.position() ? name.steadyMillis() : Long.MAX_VALUE;
        if (draft.lackedSinceMillis() < Long.MAX_VALUE) {
            // Either may be far too early: the one after a restart, and the other among wrong clocks.
            long byStatedTime = name.steadyMillis() - (ledAtMillis - previous.completeMillis());
            since = Math.min(since, Math.max(draft.lackedSinceMillis(), byStatedTime));
        }
        return lateCopies.isEmpty() ? since : Math.min(since, rhythm.unsavedSinceMillis());
    }

    private ObjectName newName() {
        return new ObjectName(
                node.cluster().clusterId(),
                ObjectName.copiesOf(journal.id()),
                epoch,
                epochId,
                sequence.getAndIncrement());
    }
}
