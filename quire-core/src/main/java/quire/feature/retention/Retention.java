package quire.feature.retention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.feature.producers.ProducerArchives;
import quire.feature.retention.LimitCheck.Due;
import quire.feature.tiering.backup.BackupPart;
import quire.feature.tiering.bucket.BucketService;
import quire.model.JournalMessage;
import quire.model.Network;
import quire.model.OffsetRange;
import quire.model.Outcome;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Catalog;
import quire.model.metadata.Member;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.ReplicaView;

/**
 * Decides when one journal's data may go. Every replica keeps the {@link RetentionSchedule}; only the leader
 * acts on it, by appending entries.
 *
 * <p>A partition's start belongs to its open piece, and a sealed piece never expires by itself. So the open piece's leader
 * asks where to trim an earlier piece, commits that, and only then tells that piece's journal to free the bytes. It goes on
 * telling until it has committed the confirmation.
 */
public final class Retention implements JournalPart {
    /** The rest stay due. */
    private static final int MAX_SEARCHES_OF_THE_BUCKET = 256;

    private final NodeContext node;
    private final JournalContext journal;
    private final ReplicaView replica;
    private final Catalog catalog;
    private final Network network;
    private final LimitCheck limitCheck;
    private final RetentionSchedule schedule;
    private final AwaitedLetters letters;
    private final HistoryTrimmer history;
    private final SealedPieceTrimmer sealed;

    /** Null unless this node leads. */
    private @Nullable HistoryDeletions deletions;

    private boolean trimming;

    /** Apart from the others, so that a bucket that is down holds up nothing else. */
    private boolean trimmingEvicted;

    Retention(NodeContext node, JournalContext journal, Network network, TrimSearches searches, LimitCheck limitCheck) {
        this.node = node;
        this.journal = journal;
        this.replica = journal.replica();
        this.catalog = node.cluster().catalog();
        this.network = network;
        this.limitCheck = limitCheck;
        this.schedule = new RetentionSchedule(replica, journal::nowMillis, catalog);
        this.letters = new AwaitedLetters(node, journal, network);
        this.history = new HistoryTrimmer(journal, catalog, limitCheck, letters);
        this.sealed = new SealedPieceTrimmer(node, journal, network, searches);
    }

    RetentionSchedule schedule() {
        return schedule;
    }

    /** Moves a partition's start up to an offset that lies in an earlier piece. Completes once the committed state shows that. */
    public CompletableFuture<Outcome> deleteHistoryBefore(Partition open, long offset) {
        return deletions == null
                ? WatchedFuture.completedFuture(Outcome.NOT_LEADER)
                : deletions.deleteBefore(open, offset);
    }

    @Override
    public void onLeadershipStarted(ControlLog log) {
        deletions = new HistoryDeletions(journal, log, network);
    }

    @Override
    public void onLeadershipEnded() {
        if (deletions instanceof HistoryDeletions ended) {
            deletions = null;
            ended.end();
        }
    }

    @Override
    public void onStateReplaced() {
        schedule.onStateReplaced();
    }

    @Override
    public void onApplied(Entry entry) {
        schedule.onApplied(entry);
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        if (log == null || !log.isOpen()) {
            return;
        }
        switch (message) {
            case TrimMessage.LocateTrims question -> sealed.locate(from.node(), question);
            case TrimMessage.TrimsLocated answer -> history.onLocated(answer, log);
            case TrimMessage.FreePieces request -> sealed.free(from.node(), request, log);
            case TrimMessage.PiecesFreed answer -> history.onFreed(answer, log);
            default -> {}
        }
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        if (deletions != null) {
            deletions.tick();
        }
        // Nothing expires without a controller's word, so there is no use in searching the disk for it.
        if (log == null || !log.isOpen() || !node.hearsController()) {
            // Nothing is done about them, but the schedule stays ready for when this node acts.
            schedule.takeDue(journal.nowMillis());
        } else if (!trimming && !limitCheck.isResting()) {
            act(log, journal.nowMillis());
        }
    }

    private void act(ControlLog log, long now) {
        List<Partition> due = schedule.takeDue(now);
        if (!due.isEmpty() && !log.isArchiving()) {
            freeArchives(due, log, now);
        }
        if (!due.isEmpty() || !replica.earlyTrims().isEmpty()) {
            actOn(due, log, now);
        }
    }

    private void freeArchives(List<Partition> due, ControlLog log, long now) {
        List<Payload.Trim> trims = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        for (Partition archive : due) {
            if (!PieceIds.isArchive(archive.id())) {
                continue;
            }
            if (!schedule.isGone(archive)
                    && ProducerArchives.trimOf(replica.state(), archive, now) instanceof Payload.Trim trim) {
                trims.add(trim);
            } else {
                deleted.add(archive.id());
            }
        }
        if (!trims.isEmpty() || !deleted.isEmpty()) {
            log.appendArchival(List.of(new Payload.Trims(trims), new Payload.DeletePartitions(deleted)));
        }
    }

    private void actOn(List<Partition> due, ControlLog log, long now) {
        List<Due<TrimPoint>> points = new ArrayList<>();
        List<CompletableFuture<Optional<Due<Payload.Trim>>>> evicted = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        var earlier = new HistoryTrimBatch(journal);
        for (Partition partition : due) {
            if (PieceIds.isArchive(partition.id())) {
                continue;
            }
            if (!(catalog.topicOfPartition(partition.id()) instanceof Topic topic)) {
                if (schedule.isGone(partition) && mayDelete(partition)) {
                    deleted.add(partition.id());
                }
                continue;
            }
            earlier.free(partition, row -> mayFree(partition, row));
            if (schedule.trimDueMillis(partition) <= now
                    && letters.limitsToTrimBy(partition, topic) instanceof RetentionLimits limits) {
                if (partition.piece().oldestRetained() == null) {
                    TrimPoint point = TrimPoint.by(replica, partition, partition.startOffset(), limits, now);
                    if (!point.needsBucket(replica, node.evicted())) {
                        points.add(new Due<>(partition.id(), limits, point));
                    } else if (!trimmingEvicted && evicted.size() < MAX_SEARCHES_OF_THE_BUCKET) {
                        // If it fails, the partition stays due.
                        evicted.add(point.locate(topic.tenant(), replica, node)
                                .handle((trim, _) -> Optional.ofNullable(trim)
                                        .map(found -> new Due<>(partition.id(), limits, found))));
                    }
                } else {
                    earlier.trim(partition, 0, limits);
                }
            }
        }
        if (!deleted.isEmpty()) {
            log.appendControl(new Payload.DeletePartitions(deleted));
        }
        history.expire(earlier.wholePieces(), log);
        earlier.sendQuestions(network);
        if (replica.earlyTrims().isEmpty()) {
            trim(points, log);
            trimEvicted(evicted, log);
        } else {
            commitEarlyTrims(log);
        }
    }

    private boolean mayFree(Partition open, SealedPiece row) {
        return node.part(journal.id(), BackupPart.class) instanceof BackupPart backups
                ? backups.mayFree(open, row)
                : BackupPart.needsNoBackupToFree(journal.id(), open, row)
                        || !node.service(BucketService.class).isMissing();
    }

    /** Nobody asked for a forgotten topic to be deleted, so it is set aside first. It stays due until then. */
    private boolean mayDelete(Partition gone) {
        return !catalog.isForgotten(Topic.numberOf(gone.id()))
                || journal.isSetAsideWhole(new OffsetRange(gone.id(), 0, Long.MAX_VALUE));
    }

    /** Only after accepted loss: the entries that trimmed these are gone, but so are the batches. */
    private void commitEarlyTrims(ControlLog log) {
        Map<Boolean, List<Payload.Trim>> bySeal = replica.earlyTrims().stream()
                .collect(Collectors.partitioningBy(
                        trim -> replica.state().partition(trim.partitionId()) instanceof Partition held
                                && held.piece().sealed()));
        trimming = true;
        log.appendControl(new Payload.TrimSealed(bySeal.getOrDefault(true, List.of())));
        log.appendControl(new Payload.Trims(bySeal.getOrDefault(false, List.of())))
                .thenRun(() -> trimming = false);
    }

    private void trim(List<Due<TrimPoint>> points, ControlLog log) {
        if (points.isEmpty()) {
            return;
        }
        trimming = true;
        commit(WatchedFuture.supplyAsync(() -> locate(points), node.maintenance()), log)
                .whenCompleteAsync((_, _) -> trimming = false, node.engine());
    }

    private void trimEvicted(List<CompletableFuture<Optional<Due<Payload.Trim>>>> searches, ControlLog log) {
        if (searches.isEmpty()) {
            return;
        }
        trimmingEvicted = true;
        var located = WatchedFuture.allOf(searches.toArray(CompletableFuture[]::new))
                .thenApply(_ -> searches.stream()
                        .flatMap(search -> search.join().stream())
                        .toList());
        commit(located, log).whenCompleteAsync((_, _) -> trimmingEvicted = false, node.engine());
    }

    private CompletableFuture<Outcome> commit(CompletableFuture<List<Due<Payload.Trim>>> located, ControlLog log) {
        return located.thenComposeAsync(limitCheck::stillDue, node.engine())
                .thenApply(trims -> trims.stream()
                        .filter(due -> letters.allowTrim(due, due.trim().startOffset(), log))
                        .map(Due::trim)
                        .toList())
                .thenCompose(trims -> trims.isEmpty()
                        ? WatchedFuture.completedFuture(Outcome.OK)
                        : log.appendControl(new Payload.Trims(trims)));
    }

    private List<Due<Payload.Trim>> locate(List<Due<TrimPoint>> points) {
        List<Due<Payload.Trim>> trims = new ArrayList<>();
        for (Due<TrimPoint> point : points) {
            try {
                trims.add(
                        new Due<>(point.pieceId(), point.limits(), point.trim().locate(replica)));
            } catch (IOException damaged) {
                // The store has reported it for repair, and the partition stays due.
            }
        }
        return trims;
    }
}
