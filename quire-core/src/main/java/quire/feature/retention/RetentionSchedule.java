package quire.feature.retention;

import static quire.feature.retention.TrimMessage.TrimQuery.NO_LIMIT;

import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import quire.feature.producers.ProducerArchives;
import quire.model.PieceIds;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.partition.DueQueue;
import quire.partition.Partition;
import quire.spi.ReplicaView;

/**
 * When retention must next look at each of a journal's pieces. Every replica keeps it, so that a promoted follower has it
 * ready. Pieces that aren't due are never visited.
 */
final class RetentionSchedule {
    private static final int PARTITIONS_PER_TICK = 2000;
    private static final long RECHECK_MILLIS = 1000;
    private static final long NEVER = Long.MAX_VALUE;

    private final ReplicaView replica;
    private final LongSupplier clock;
    private final Catalog catalog;

    /** All but first pieces, and all annexes. No route names those that are sealed, but a topic's have neighbouring ids. */
    private final LongSortedSet laterPieces = new LongRBTreeSet();

    private DueQueue queue = new DueQueue();

    RetentionSchedule(ReplicaView replica, LongSupplier clock, Catalog catalog) {
        this.replica = replica;
        this.clock = clock;
        this.catalog = catalog;
        rescheduleAll();
    }

    /** The replica has jumped to another state, so the partitions in the schedule are no longer its own. */
    void onStateReplaced() {
        queue = new DueQueue();
        laterPieces.clear();
        rescheduleAll();
    }

    int pieces() {
        return replica.state().partitionCount();
    }

    void rescheduleAll() {
        replica.state().partitions().forEach(this::add);
    }

    private void add(Partition partition) {
        if (partition.piece().number() > 0 || PieceIds.isAnnex(partition.id())) {
            laterPieces.add(partition.id());
        }
        dueBy(partition, dueMillis(partition));
    }

    void onApplied(Entry entry) {
        switch (entry.payload()) {
            case Payload.Batch(long id, BatchBytes _) when PieceIds.isArchive(id) -> onOpened(id);
            case Payload.Batch batch -> {
                if (replica.state().partition(batch.partitionId()) instanceof Partition grown) {
                    dueBy(grown, trimDueMillis(grown));
                }
            }
            case Payload.Trims(var trims) -> trims.forEach(trim -> onTrimmed(trim.partitionId()));
            case Payload.TrimHistory(var trims) -> trims.forEach(trim -> onTrimmed(trim.pieceId()));
            case Payload.RecordHoles(var holes) -> holes.forEach(hole -> onTrimmed(hole.pieceId()));
            case Payload.OpenCopy open -> onOpened(open.copyId());
            case Payload.SwapInCopies swap -> {
                onTrimmed(swap.pieceId());
                reconsider(swap.pieceId());
            }
            case Payload.OpenPartitions(var ids) -> ids.forEach(this::onOpened);
            case Payload.RestorePieces(var pieces) -> pieces.forEach(piece -> onOpened(piece.id()));
            case Payload.ContinuePieces(var handoffs) ->
                handoffs.forEach(handoff -> onOpened(handoff.route().pieceId()));
            case Payload.DeletePartitions(var ids) -> ids.forEach(this::onDeleted);
            default -> {}
        }
    }

    private void onDeleted(long id) {
        laterPieces.remove(id);
        reconsider(PieceIds.archiveOf(id));
    }

    private void onTrimmed(long pieceId) {
        reconsider(PieceIds.archiveOf(pieceId));
        if (replica.state().partition(pieceId) instanceof Partition partition && hasUnfreed(partition)) {
            queue.dueBy(partition, 0);
        }
    }

    private void onOpened(long pieceId) {
        if (replica.state().partition(pieceId) instanceof Partition partition) {
            add(partition);
        }
    }

    /** The piece's topic has changed, or is gone. */
    void reconsider(long pieceId) {
        if (replica.state().partition(pieceId) instanceof Partition partition) {
            dueBy(partition, dueMillis(partition));
        }
    }

    /** The same for all the pieces here that aren't their partitions' first, and the archives, that have this one of a topic's numbers. */
    void reconsiderLaterPieces(long topicNumber) {
        if (!laterPieces.isEmpty()) {
            long lowest = PieceIds.lowestOf(topicNumber);
            long end = PieceIds.lowestOf(topicNumber + 1);
            laterPieces.subSet(lowest, end).forEach((long id) -> reconsider(id));
            laterPieces
                    .subSet(PieceIds.lowestCopyOf(topicNumber), PieceIds.lowestCopyOf(topicNumber + 1))
                    .forEach((long id) -> reconsider(id));
            laterPieces
                    .subSet(PieceIds.archiveOf(lowest), PieceIds.archiveOf(end))
                    .forEach((long id) -> reconsider(id));
        }
    }

    private void dueBy(Partition partition, long millis) {
        if (millis != NEVER) {
            queue.dueBy(partition, millis);
        }
    }

    private long dueMillis(Partition partition) {
        return dueMillis(partition, clock.getAsLong());
    }

    private long dueMillis(Partition partition, long nowMillis) {
        if (PieceIds.isArchive(partition.id()) && catalog.topicOfPartition(PieceIds.ownerOf(partition.id())) != null) {
            return ProducerArchives.dueMillis(replica.state(), partition, nowMillis);
        }
        return hasUnfreed(partition) ? 0 : trimDueMillis(partition);
    }

    private boolean hasUnfreed(Partition partition) {
        return !partition.piece().sealed()
                && !HistoryTrimBatch.unfreedPieces(replica.state(), partition).isEmpty();
    }

    /** A little after the limit is passed, so that a busy partition is trimmed in steps and not batch by batch. */
    long trimDueMillis(Partition partition) {
        Topic topic = catalog.topicOfPartition(partition.id());
        if (topic == null) {
            return isGone(partition) ? 0 : clock.getAsLong() + RECHECK_MILLIS;
        }
        SealedPiece earlier = partition.piece().oldestRetained();
        // A copy is no partition even before it is sealed, and can't be swapped in once it is trimmed.
        if (partition.piece().sealed() || PieceIds.isCopy(partition.id()) || (earlier == null && partition.isEmpty())) {
            return NEVER;
        }
        RetentionLimits limits = RetentionLimits.of(topic, catalog);
        if (limits.bytes() != NO_LIMIT
                && partition.retainedBytesWithHistory() - limits.bytes() > limits.bytes() / 16
                && partition.isWorthTrimmingTo(limits.bytes())) {
            return 0;
        }
        long oldest = earlier == null ? partition.oldestMillis() : earlier.oldestMillis();
        long age = limits.ageMillis();
        return age == NO_LIMIT ? NEVER : oldest + age + Math.max(RECHECK_MILLIS / 4, age / 32);
    }

    /** A replica may get a partition's batches before the metadata that tells of the partition. */
    boolean isGone(Partition partition) {
        return catalog.topicOfPartition(PieceIds.ownerOf(partition.id())) == null
                && Topic.numberOf(partition.id()) < catalog.nextTopicNumber();
    }

    /** Each is looked at again soon, in case nothing comes of this time. */
    List<Partition> takeDue(long now) {
        List<Partition> due = new ArrayList<>();
        for (int i = 0; i < PARTITIONS_PER_TICK && queue.pollDue(now) instanceof Partition partition; i++) {
            // One that has been deleted leaves the schedule here.
            if (replica.state().partition(partition.id()) != partition) {
                continue;
            }
            long dueMillis = dueMillis(partition, now);
            if (dueMillis <= now) {
                due.add(partition);
            } else {
                dueBy(partition, dueMillis);
            }
        }
        due.forEach(partition -> queue.dueBy(partition, now + RECHECK_MILLIS));
        return due;
    }
}
