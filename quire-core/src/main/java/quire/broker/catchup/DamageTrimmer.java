package quire.broker.catchup;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.recovery.Salvage;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LocalJournal;
import quire.broker.scheduling.MaintenanceQueue;
import quire.feature.retention.TrimPoint;
import quire.feature.tiering.state.Tiers;
import quire.model.OffsetRange;
import quire.model.PieceIds;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;

/**
 * Gets a leader past damage in the only copy of its journal, once an operator has accepted loss. Until then nobody can
 * copy it, so nothing commits. A piece's offsets have no gaps, so {@link Placeholders} take the damaged batches' place. Where what
 * lies before them would mislead without them, the piece is instead trimmed to just after the damage, once that has been set aside.
 *
 * <p>An operator can also give up the damage in archives that no replica can mend, though the journal has all its copies. A
 * tenant can get past damaged messages by deleting them, but it can't trim an archive.
 */
public final class DamageTrimmer {
    private static final Logger LOG = LoggerFactory.getLogger(DamageTrimmer.class);

    private final LocalJournal journal;
    private final Supplier<@Nullable LeaderLog> currentLog;
    private final ClusterState cluster;
    private final Salvage salvage;
    private final MaintenanceQueue maintenance;
    private final Executor engine;
    private final UndecidedBatches undecided;

    /** The journal's loss epoch when each was first reported. An operator who has accepted a later loss was told of it. */
    private final Map<OffsetRange, Integer> known = new HashMap<>();

    private final Set<OffsetRange> givenUpRows = new LinkedHashSet<>();

    /** The store then reports the damage again, which must not start another look at it. */
    private boolean isExamining;

    public DamageTrimmer(
            LocalJournal journal,
            Supplier<@Nullable LeaderLog> currentLog,
            ClusterState cluster,
            Salvage salvage,
            MaintenanceQueue maintenance,
            Executor engine) {
        this.journal = journal;
        this.currentLog = currentLog;
        this.cluster = cluster;
        this.salvage = salvage;
        this.maintenance = maintenance;
        this.engine = engine;
        this.undecided = new UndecidedBatches(journal, salvage, maintenance, engine, this::onDamaged);
    }

    /** The same damage is reported again whenever another replica asks for it. */
    public void onDamaged(OffsetRange damaged) {
        boolean isChosen = journal.row().isChosenAfterLoss(journal.self().node());
        known.putIfAbsent(damaged, isChosen ? journal.row().lossEpoch() : -1);
        if (!isCalledFor(damaged) || evictIfTiered(damaged)) {
            return;
        }
        if (journal.replica().state().partition(damaged.partitionId()) instanceof Partition held
                && takesPlaceholders(held.id())
                && damaged.from() > held.startOffset()) {
            replace(damaged, held);
        } else {
            trimPast(damaged);
        }
    }

    /**
     * An archive doesn't, since an older row of a producer would refuse its next batch. Groups are better off with their earlier offsets
     * than with none.
     */
    private boolean takesPlaceholders(long pieceId) {
        return !PieceIds.isArchive(pieceId) && cluster.catalog().topic(Topic.numberOf(pieceId)) != null;
    }

    /** Nobody keeps a place in an archive or a groups' shard. */
    private boolean holdsMessages(long pieceId) {
        return !PieceIds.isArchive(pieceId)
                && cluster.catalog().topic(Topic.numberOf(pieceId)) instanceof Topic topic
                && !topic.name().equals(Topic.GROUPS);
    }

    private void replace(OffsetRange damaged, Partition held) {
        if (isExamining
                || !salvage.isSetAside(journal.id(), worthKeeping(damaged, damaged.from()))
                || !undecided.areSetAside(damaged)) {
            return;
        }
        isExamining = true;
        long nowMillis = journal.replica().state().timeMillis();
        var afterLast = new BatchInfo(held.nextOffset(), 0, 0, -1, nowMillis, held.bytesEver(), held.lastEpoch());
        maintenance.offer(damaged, () -> {
            try {
                List<CommittedBatch> needed = Placeholders.of(journal.replica(), damaged, afterLast).stream()
                        .filter(this::replacesWhatCannotBeRead)
                        .toList();
                if (!needed.isEmpty()) {
                    engine.execute(() -> store(needed, damaged));
                }
            } catch (IOException moreDamage) {
                // The store reports that too.
            } finally {
                engine.execute(() -> isExamining = false);
            }
        });
    }

    /** An earlier report of the same damage may have been dealt with since, or its read errors have passed. Blocks. */
    private boolean replacesWhatCannotBeRead(CommittedBatch placeholder) {
        long from = placeholder.bytes().baseOffset();
        try {
            var _ = journal.replica().read(new OffsetRange(placeholder.partitionId(), from, from + 1), 0);
            return false;
        } catch (IOException stillDamaged) {
            return true;
        }
    }

    private void store(List<CommittedBatch> placeholders, OffsetRange damaged) {
        long id = damaged.partitionId();
        if (isCalledFor(damaged)
                && placeholders.stream().allMatch(journal.replica().state()::hasApplied)) {
            logLoss(
                    id,
                    placeholders.getFirst().bytes().baseOffset(),
                    placeholders.getLast().endOffset());
            journal.replica().storeCopies(placeholders);
        }
    }

    private void trimPast(OffsetRange damaged) {
        long start = CopySource.comingStarts(journal.replica()).getOrDefault(damaged.partitionId(), 0L);
        if (!salvage.isSetAside(journal.id(), worthKeeping(damaged, start))) {
            return;
        }
        TrimPoint point = TrimPoint.at(journal.replica(), damaged.partitionId(), damaged.to());
        maintenance.offer(this, () -> {
            try {
                Payload.Trim trim = point.locate(journal.replica());
                engine.execute(() -> append(trim, damaged));
            } catch (IOException moreDamage) {
                // The store reports that too.
            }
        });
    }

    /** Nothing need be given up of the damaged batches that the bucket is known to have. Any others are reported again. */
    private boolean evictIfTiered(OffsetRange damaged) {
        JournalState state = journal.replica().state();
        if (!(state.partition(damaged.partitionId()) instanceof Partition held)) {
            return false;
        }
        Payload.Eviction eviction = state.machine(Tiers.TYPE).upToUnproven(held);
        if (eviction.localStart() <= damaged.from() || !(currentLog.get() instanceof LeaderLog log)) {
            return false;
        }
        if (CopySource.comingStarts(journal.replica()).getOrDefault(damaged.partitionId(), 0L)
                < eviction.localStart()) {
            log.appendEvenIfClosed(new Payload.Evictions(List.of(eviction)));
        }
        return true;
    }

    /** All damage that has been reported is mended or gone. */
    void onMended() {
        known.clear();
        undecided.forget();
        givenUpRows.clear();
    }

    /** Returns whether any of it is in an archive, and this node leads. The rows before it go too, since it may supersede them. */
    boolean giveUpArchivesAmong(List<OffsetRange> unmended) {
        List<OffsetRange> rows = unmended.stream()
                .filter(range -> PieceIds.isArchive(range.partitionId()))
                .toList();
        if (rows.isEmpty() || currentLog.get() == null) {
            return false;
        }
        givenUpRows.addAll(rows);
        return true;
    }

    /** While there is damage. */
    void tick() {
        givenUpRows.removeIf(
                rows -> currentLog.get() == null || journal.replica().startOffset(rows.partitionId()) >= rows.to());
        givenUpRows.stream().filter(this::isCalledFor).findFirst().ifPresent(this::onDamaged);
    }

    /** The operator has given up the damage that was known. What shows only now may be read errors that pass. */
    private OffsetRange worthKeeping(OffsetRange damaged, long from) {
        long id = damaged.partitionId();
        long to = known.getOrDefault(damaged, Integer.MAX_VALUE) < journal.row().lossEpoch()
                ? damaged.from()
                : damaged.to();
        return new OffsetRange(id, Math.min(from, to), to);
    }

    private boolean isCalledFor(OffsetRange damaged) {
        long id = damaged.partitionId();
        return currentLog.get() != null
                && (journal.row().isChosenAfterLoss(journal.self().node()) || givenUpRows.contains(damaged))
                && journal.replica().localStart(id) < damaged.to()
                && CopySource.comingStarts(journal.replica()).getOrDefault(id, 0L) < damaged.to();
    }

    private void append(Payload.Trim trim, OffsetRange damaged) {
        if (isCalledFor(damaged) && currentLog.get() instanceof LeaderLog log) {
            long id = trim.partitionId();
            logLoss(id, journal.replica().state().startOffset(id), trim.startOffset());
            if (holdsMessages(id) && journal.replica().state().partition(id) instanceof Partition held) {
                SealedPiece survivor = held.asSealedPiece(journal.id())
                        .cutAt(
                                trim.startOffset(),
                                held.bytesEver() - trim.bytesBefore(),
                                trim.oldestMillis(),
                                trim.startEpoch());
                log.appendEvenIfClosed(new Payload.RecordHoles(List.of(new Payload.Hole(id, survivor))));
            }
            // One does nothing. Which one depends on a seal that may be among the uncommitted entries.
            log.appendEvenIfClosed(new Payload.Trims(List.of(trim)));
            log.appendEvenIfClosed(new Payload.TrimSealed(List.of(trim)));
        }
    }

    private void logLoss(long id, long from, long to) {
        Topic topic = cluster.catalog().topic(Topic.numberOf(id));
        LOG.warn(
                "Giving up offsets {} to {} of {}{}-{}: journal {} has no intact copy of the last of them",
                from,
                to - 1,
                PieceIds.isArchive(id) ? "the archive of forgotten producers of " : "",
                topic == null ? "a deleted topic" : topic.name(),
                topic == null ? "?" : topic.indexOf(PieceIds.ownerOf(id)),
                journal.id());
    }
}
