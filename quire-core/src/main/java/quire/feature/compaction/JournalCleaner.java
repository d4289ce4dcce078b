package quire.feature.compaction;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.tiering.backup.BackupPart;
import quire.model.Headroom;
import quire.model.PieceIds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;

/**
 * Finds one journal's partitions that are due for cleaning, and drops the copies of passes that came to nothing. Every replica keeps
 * track of both, and only the leader acts.
 */
final class JournalCleaner implements JournalPart {
    private static final Logger LOG = LoggerFactory.getLogger(JournalCleaner.class);
    private static final int PARTITIONS_PER_TICK = 2000;

    /** Between a partition's passes. Storage also tells a copy from a dropped one with its id by their times. */
    private static final long REST_MILLIS = 1000;

    /** A pass that keeps failing takes only a small part of the cleaner's time. */
    private static final int REST_PER_WASTED_MILLI = 2;

    private static final long REST_AFTER_ERROR_MILLIS = Duration.ofMinutes(10).toMillis();

    private final NodeContext node;
    private final JournalContext journal;
    private final Catalog catalog;
    private final Cleaner cleaner;
    private final CleaningSchedule schedule = new CleaningSchedule();

    /** By id, when each was last written to. */
    private final Map<Long, Long> unfinishedCopies = new TreeMap<>();

    private final Map<Long, Long> deadEnds = new HashMap<>();

    /** By piece, for those whose last pass ran out of room. See {@link CopyRoom#found}. */
    private final Map<Long, Long> roomsFound = new HashMap<>();

    private @Nullable ControlLog log;

    /** Where the log ended when this leader last finished a pass or dropped a copy. */
    private long appendedEnd;

    JournalCleaner(NodeContext node, JournalContext journal, Cleaner cleaner) {
        this.node = node;
        this.journal = journal;
        this.catalog = node.cluster().catalog();
        this.cleaner = cleaner;
        onStateReplaced();
    }

    @Override
    public void onStateReplaced() {
        JournalState state = journal.replica().state();
        unfinishedCopies.clear();
        for (Partition held : state.partitions()) {
            onChanged(held.id(), state.timeMillis());
        }
    }

    @Override
    public void onApplied(Entry entry) {
        long now = entry.timeMillis();
        if (entry.payload() instanceof Payload.Batch batch) {
            onChanged(batch.partitionId(), now);
            return;
        }
        switch (entry.payload()) {
            case Payload.OpenCopy open -> onChanged(open.copyId(), now);
            case Payload.SwapInCopies swap -> {
                swap.copies()
                        .forEach(copy ->
                                onChanged(PieceIds.of(PieceIds.partitionOf(swap.pieceId()), copy.number()), now));
                onChanged(swap.pieceId(), now);
            }
            // Less that is clean may leave enough that isn't.
            case Payload.TrimHistory(var trims) -> trims.forEach(trim -> onChanged(trim.pieceId(), now));
            case Payload.Trims(var trims) -> trims.forEach(trim -> onChanged(trim.partitionId(), now));
            case Payload.ContinuePieces(var handoffs) ->
                handoffs.forEach(handoff -> onChanged(handoff.route().pieceId(), now));
            case Payload.RestorePieces(var pieces) -> pieces.forEach(piece -> onChanged(piece.id(), now));
            case Payload.SealPieces(var ids) -> {
                ids.forEach(schedule::forget);
                ids.forEach(deadEnds::remove);
                ids.forEach(roomsFound::remove);
            }
            case Payload.DeletePartitions(var ids) -> {
                ids.forEach(schedule::forget);
                ids.forEach(deadEnds::remove);
                ids.forEach(roomsFound::remove);
                ids.forEach(unfinishedCopies::remove);
            }
            default -> {}
        }
    }

    private void onChanged(long id, long nowMillis) {
        if (!PieceIds.isAnnex(id)) {
            if (cleaner.compacts(id) && !schedule.isHeld(id)) {
                schedule.dueBy(id, dueMillis(id));
            }
        } else if (PieceIds.isCopy(id)) {
            boolean isUnfinished = journal.replica().state().partition(id) instanceof Partition copy
                    && !copy.piece().sealed();
            unfinishedCopies.compute(id, (_, _) -> isUnfinished ? nowMillis : null);
        }
    }

    @Override
    public void onRoutedHere(Route route) {
        reconsider(route.pieceId());
    }

    /** The piece's topic has changed, or has only now become known. */
    void reconsider(long pieceId) {
        schedule.forget(pieceId);
        schedule.dueBy(pieceId, dueMillis(pieceId));
    }

    private long dueMillis(long pieceId) {
        return catalog.topicOfPartition(pieceId) instanceof Topic topic
                        && topic.cleanup().compacts()
                        && journal.replica().state().partition(pieceId) instanceof Partition open
                        && !open.piece().sealed()
                ? new CleaningRules(topic.cleanup()).dueMillis(PieceSnapshot.of(open, journal))
                : CleaningRules.NEVER;
    }

    @Override
    public void onLeadershipStarted(ControlLog started) {
        log = started;
        appendedEnd = 0;
    }

    @Override
    public void onLeadershipEnded() {
        log = null;
        deadEnds.clear();
        roomsFound.clear();
    }

    @Override
    public void tick(@Nullable ControlLog led) {
        if (led == null || !led.isOpen()) {
            return;
        }
        long now = journal.nowMillis();
        if (!unfinishedCopies.isEmpty()) {
            dropAbandonedCopies(led, now);
        }
        // Nothing is swapped in without a controller's word.
        for (int i = 0; i < PARTITIONS_PER_TICK && node.hearsController(); i++) {
            OptionalLong next = schedule.poll(now);
            if (next.isEmpty()) {
                break;
            }
            offerIfDue(next.getAsLong(), now);
        }
    }

    private void offerIfDue(long pieceId, long now) {
        long due = dueMillis(pieceId);
        if (due <= now
                && catalog.topicOfPartition(pieceId) instanceof Topic topic
                && journal.replica().state().partition(pieceId) instanceof Partition open) {
            schedule.hold(pieceId);
            cleaner.offer(topic.tenant(), this, pieceId, open.retainedBytesWithHistory());
        } else {
            schedule.dueBy(pieceId, due);
        }
    }

    /** A swap that has timed out may yet commit, and no drop may follow it. So all that a pass appended must have been applied. */
    private void dropAbandonedCopies(ControlLog led, long now) {
        if (journal.replica().state().position() < appendedEnd) {
            return;
        }
        List<Long> abandoned = unfinishedCopies.entrySet().stream()
                .filter(copy ->
                        copy.getValue() + REST_MILLIS < now && !cleaner.isCleaning(PieceIds.partitionOf(copy.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        if (!abandoned.isEmpty()) {
            led.appendControl(new Payload.DeletePartitions(abandoned));
            appendedEnd = journal.replica().end();
        }
    }

    /** It is the partition's turn. Null if it can't be cleaned here after all. {@link #onPassEnded} must follow otherwise. */
    @Nullable
    CleaningPass passFor(long pieceId) {
        if (log != null
                && log.isOpen()
                && !node.cluster().audit().routesInDoubt()
                && dueMillis(pieceId) <= journal.nowMillis()
                && catalog.topicOfPartition(pieceId) instanceof Topic topic
                && catalog.routeOf(PieceIds.partitionOf(pieceId)) instanceof Route route
                && route.journal() == journal.id()
                && route.pieceId() == pieceId
                && !(node.part(journal.id(), BackupPart.class) instanceof BackupPart backups
                        && backups.holdsCleaningOf(route.partitionId()))
                && journal.replica().state().partition(pieceId) instanceof Partition open) {
            return new CleaningPass(
                    node, journal, log, topic, route, open, deadEnds, roomsFound.getOrDefault(pieceId, Headroom.AMPLE));
        }
        schedule.restUntil(pieceId, journal.nowMillis() + REST_MILLIS);
        return null;
    }

    void onPassEnded(
            long pieceId, boolean hasCleaned, CleaningPass pass, @Nullable Throwable failure, long tookMillis) {
        long rest = 0;
        if (catalog.topicOfPartition(pieceId) instanceof Topic topic) {
            if (failure instanceof CleaningPass.Abandoned) {
                LOG.debug("Cleaning {}-{} is put off, since {}", topic, topic.indexOf(pieceId), failure.getMessage());
                rest = REST_PER_WASTED_MILLI * tookMillis;
            } else if (failure != null) {
                LOG.warn("{}-{} can't be cleaned, and keeps all its messages", topic, topic.indexOf(pieceId), failure);
                rest = REST_AFTER_ERROR_MILLIS;
            } else if (!hasCleaned) {
                rest = Math.max(pass.restForQueuesMillis(), new CleaningRules(topic.cleanup()).recheckMillis());
            }
        }
        if (hasCleaned) {
            roomsFound.remove(pieceId);
        } else if (pass.roomFound() != Headroom.AMPLE) {
            roomsFound.put(pieceId, pass.roomFound());
        }
        if (log != null) {
            appendedEnd = journal.replica().end();
        }
        // The rest lets new messages gather, but a backlog of keys is there already.
        long leastRest = hasCleaned && pass.hadTooManyKeys() ? 0 : REST_MILLIS;
        schedule.restUntil(pieceId, journal.nowMillis() + Math.max(leastRest, rest));
    }
}
