package quire.feature.tiering.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.state.Tiers;
import quire.feature.tiering.write.UploadService;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.partition.Partition;
import quire.spi.Bucket;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/**
 * Makes and deletes one journal's backups while this node leads it. It appends nothing to the journal, so an idle cluster costs no request.
 * An idle journal in a busy cluster is saved again, since only that shows a restore that it lacks nothing.
 * A listing that leaves backups out only makes it keep more.
 */
final class JournalBackups {
    private final NodeContext node;
    private final JournalContext journal;
    private final BucketService bucket;
    private final BackupTimes times;
    private final BackupFolder folder;
    private final BackupRhythm rhythm;
    private final ForeignCopies foreignCopies;
    private final RemovalLog removals;
    private final int epoch;
    private final long epochId;
    private final AtomicLong sequence;
    private final SortedSet<BackupName> known = new TreeSet<>(BackupName.NEWEST_FIRST);
    private boolean hasListed;
    private WallTimes wallTimes;

    /** With any copies that a failed try has made since. */
    private Manifest.Legacy previous = Manifest.Legacy.NONE;

    private long previousPosition;

    private long savedPosition = -1;
    private long savedVersion;
    private long tidyAtMillis = Long.MAX_VALUE;
    private long pruneAtMillis = Long.MIN_VALUE;
    private @Nullable BackupName oldestKept;

    JournalBackups(NodeContext node, JournalContext journal, AtomicLong sequence, RemovalLog removals) {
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
        this.wallTimes = WallTimes.NONE.with(journal.nowMillis(), bucket.earliestWallMillis());
        this.foreignCopies = new ForeignCopies(node, journal, times, rhythm::hurry);
    }

    private BackupName nameOfNow() {
        return new BackupName(
                epoch, journal.replica().state().position(), journal.nowMillis(), bucket.latestWallMillis(), 0);
    }

    boolean isSavedOrGone(long copyId) {
        return !(journal.replica().state().partition(copyId) instanceof Partition copy) || previous.of(copy) != null;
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

    /** No kept backup needs an object that was retired before this position. */
    long oldestKeptPosition() {
        // An accepted loss uses positions again.
        return oldestKept == null || oldestKept.epoch() < journal.row().lossEpoch() ? 0 : oldestKept.position();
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
        } else if (now >= pruneAtMillis) {
            pruneAtMillis = now + times.pruneMillis();
            List<BackupName> old = BackupFolder.madeBy(known, now - times.keptMillis());
            if (!old.isEmpty() && !old.getFirst().equals(oldestKept) && savedPosition >= 0) {
                rhythm.run(() -> prune(old, log));
            }
        } else if (isDue) {
            rhythm.run(() -> node.service(BackupService.class).slots.run(() -> save(log)));
        }
    }

    private CompletableFuture<Void> findEarlier() {
        return folder.list()
                .thenCompose(names -> folder.readAny(names.stream().limit(1).toList(), Manifest::read)
                        .thenAcceptAsync(
                                latest -> {
                                    known.addAll(names);
                                    hasListed = true;
                                    latest.ifPresent(found -> wallTimes = wallTimes.withBackups(
                                            names,
                                            found.name(),
                                            found.contents().doubtMillis()));
                                    // After an accepted loss, its copies may hold other batches than the journal now
                                    // has at their offsets.
                                    long lossEpoch = Math.max(
                                            journal.row().lossEpoch(),
                                            node.cluster().lineage().era().number());
                                    latest.filter(found -> found.name().epoch() >= lossEpoch)
                                            .ifPresent(found -> remember(found.name(), found.contents()));
                                },
                                node.engine()));
    }

    private void remember(BackupName name, Manifest manifest) {
        previous = manifest.legacy();
        previousPosition = name.position();
    }

    /** A rebuilt map lacks what is still local, until that has been uploaded again. */
    private long stillCompleteMillis() {
        return journal.replica().state().machine(Tiers.TYPE).rebuiltPosition() < previousPosition
                ? previous.completeMillis()
                : 0;
    }

    /** A deposed leader's backup would claim to be complete without what its successor has committed. */
    private CompletableFuture<Void> save(ControlLog log) {
        long ledAtMillis = bucket.earliestWallMillis();
        return isLeading(log)
                ? log.confirm()
                        .thenComposeAsync(
                                leads -> leads && isLeading(log) ? save(ledAtMillis) : completedFuture(null),
                                node.engine())
                : completedFuture(null);
    }

    private boolean isLeading(ControlLog log) {
        return log.isOpen() && journal.replica().state().epoch() == epoch;
    }

    private CompletableFuture<Void> save(long ledAtMillis) {
        BackupName name = nameOfNow();
        long version = node.cluster().version();
        rhythm.onBegun();
        long earliestMillis = bucket.earliestWallMillis();
        boolean mayTellMore = node.cluster().versions().allows(2);
        List<Partition> leftOut = foreignCopies.waiting(previous);
        long lackedSinceMillis = leftOut.stream()
                .mapToLong(Partition::bornMillis)
                .reduce(node.service(UploadService.class).untieredSinceMillis(journal.id()), Math::min);
        long completeMillis = lackedSinceMillis == Long.MAX_VALUE
                ? ledAtMillis
                : Math.min(
                        ledAtMillis,
                        Math.max(
                                stillCompleteMillis(),
                                wallTimes
                                        .with(name.steadyMillis(), earliestMillis)
                                        .at(lackedSinceMillis)));
        var draft = new ManifestDraft(
                journal,
                node.cluster().catalog(),
                bucket.settings(),
                completeMillis,
                leftOut.stream().map(Partition::id).collect(Collectors.toSet()),
                previous,
                mayTellMore ? Math.max(0, name.wallMillis() - earliestMillis) : 0,
                mayTellMore ? removals.snapshot(node.cluster().catalog()) : Removals.UNKNOWN);
        List<CopyObject> made = new ArrayList<>();
        return new PieceCopier(bucket, journal.replica(), this::newName, name.steadyMillis(), draft.missing(), made)
                .run()
                .thenCompose(_ -> folder.write(name, draft.completedBy(made, sequence.get())::write))
                .whenCompleteAsync(
                        (written, _) -> {
                            Manifest manifest = draft.completedBy(made, sequence.get());
                            if (written == null) {
                                tidyAtMillis = name.steadyMillis();
                                previous = new Manifest.Legacy(
                                        previous.completeMillis(), previous.whole(), manifest.copies());
                                return;
                            }
                            remember(name, manifest);
                            savedVersion = version;
                            known.add(written);
                            savedPosition = name.position();
                            tidyAtMillis = draft.tidyAtMillis();
                            rhythm.onSaved(name);
                        },
                        node.engine())
                .thenAccept(_ -> {});
    }

    private ObjectName newName() {
        return new ObjectName(
                node.cluster().clusterId(),
                ObjectName.copiesOf(journal.id()),
                epoch,
                epochId,
                sequence.getAndIncrement());
    }

    /** A deposed leader, or one that hasn't heard of an accepted loss, must delete nothing. */
    private CompletableFuture<Void> prune(List<BackupName> old, ControlLog log) {
        return node.barrier()
                .sync()
                .thenCombine(log.confirm(), Boolean::logicalAnd)
                .thenComposeAsync(
                        isCurrent -> {
                            if (!isCurrent || node.cluster().acceptedLosses().holdsDeletions()) {
                                return completedFuture(null);
                            }
                            List<CopyObject> inUse = previous.copies();
                            List<BackupName> needless =
                                    old.subList(Math.max(1, old.size() - Bucket.MAX_KEYS), old.size());
                            return folder.read(old.getFirst(), Manifest::read)
                                    .thenCompose(oldest -> folder.delete(needless)
                                            .thenCompose(_ -> deleteCopies(old.getFirst(), oldest, inUse)))
                                    .thenRunAsync(
                                            () -> {
                                                needless.forEach(known::remove);
                                                oldestKept = old.getFirst();
                                            },
                                            node.engine());
                        },
                        node.engine());
    }

    /** Each backup uses only its predecessor's copies and new ones, so one that the oldest had dropped is in none that is kept. */
    private CompletableFuture<Void> deleteCopies(BackupName name, Manifest oldest, List<CopyObject> inUse) {
        Set<ObjectName> needed = Stream.concat(oldest.copies().stream(), inUse.stream())
                .map(CopyObject::name)
                .collect(Collectors.toSet());
        String copies = ObjectName.folder(node.cluster().clusterId(), ObjectName.copiesOf(journal.id()));
        return BackupFolder.listAll(bucket.bucket(), copies).thenCompose(listed -> {
            List<String> keys = listed.stream()
                    .flatMap(each -> ObjectName.parse(each.key()).stream())
                    .filter(copy -> copy.epoch() < name.epoch()
                            || (copy.epoch() == name.epoch() && copy.sequence() < oldest.nextSequence()))
                    .filter(copy -> !needed.contains(copy))
                    .limit(Bucket.MAX_KEYS)
                    .map(ObjectName::key)
                    .toList();
            return keys.isEmpty() ? completedFuture(null) : bucket.bucket().delete(keys);
        });
    }
}
