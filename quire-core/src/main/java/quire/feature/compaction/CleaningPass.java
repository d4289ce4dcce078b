package quire.feature.compaction;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.feature.queues.QueueAttendance;
import quire.model.Outcome;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.CleanerHost;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/**
 * Cleans one partition once, on its leader.
 *
 * <ol>
 *   <li>It finds how much is old enough to clean, and gives up if that isn't worth a pass.
 *   <li>It reads those messages for their keys ({@link KeyScan}).
 *   <li>It reads the partition from its start, or the stretch that has room ({@link PassPlanner}), and appends the survivors to new copies ({@link CopyWriter}).
 *   <li>Once a controller has confirmed the topic's policy, it commits the swap. Retention then frees the sources.
 * </ol>
 *
 * <p>Until the swap no client can tell that it has begun, so any failure just ends it. It has one read or one write under way at a
 * time. Its steps run on the engine thread, but for those that look inside batches.
 */
final class CleaningPass {
    private static final long MAX_REST_MILLIS = 600_000;

    private static final int SCANNED_STEPS_PER_READ = 4;

    /** The pass can't go on, and nothing is wrong that another one won't get past. */
    static final class Abandoned extends RuntimeException {
        Abandoned(String reason) {
            super(reason, null, false, false);
        }
    }

    private final NodeContext node;
    private final CleanerHost host;
    private final JournalContext journal;
    private final ControlLog log;
    private final Topic topic;
    private final Route route;
    private final Partition open;
    private final CleaningRules rules;
    private final PieceSnapshot before;
    private final long stableOffset;
    private final PartitionWalker walker;
    private final LatestOffsets latest;
    private final QueuedJobs jobs;
    private final CopyRoom room;
    private boolean lacksAQueue;

    /** By piece, the limit before which the last pass found nothing new but aborted messages. */
    private final Map<Long, Long> deadEnds;

    private long scannedBytes;
    private long rereadBytes;
    private long writtenBytes;

    CleaningPass(
            NodeContext node,
            JournalContext journal,
            ControlLog log,
            Topic topic,
            Route route,
            Partition open,
            Map<Long, Long> deadEnds,
            long roomFoundEarlier) {
        this.node = node;
        this.host = node.cleanerHost();
        this.room = new CopyRoom(log, host, roomFoundEarlier);
        this.journal = journal;
        this.log = log;
        this.topic = topic;
        this.route = route;
        this.open = open;
        this.deadEnds = deadEnds;
        this.rules = new CleaningRules(topic.cleanup());
        this.before = PieceSnapshot.of(open, journal);
        this.stableOffset = node.partitions().stableOffset(route);
        this.walker =
                new PartitionWalker(node, topic, route, open, stableOffset, () -> log.isOpen() && isStillAllowed());
        this.latest = new LatestOffsets(host.keyMapBytes());
        this.jobs = new QueuedJobs(journal, node.cluster().catalog(), open.id());
    }

    /** Whether it ended early, and left the rest to another pass. */
    boolean hadTooManyKeys() {
        return latest.hasOverflowed();
    }

    /** A queue may lack room for a week, and each look costs another journal a round. So the rests grow with the wait. */
    long restForQueuesMillis() {
        return lacksAQueue ? Math.clamp((before.nowMillis() - before.oldestDirtyMillis()) / 2, 0, MAX_REST_MILLIS) : 0;
    }

    /** See {@link CopyRoom#found}. */
    long roomFound() {
        return room.found();
    }

    /** Of uncleaned messages. */
    long scannedBytes() {
        return scannedBytes;
    }

    /** For the copies, from the partition's start. */
    long rereadBytes() {
        return rereadBytes;
    }

    long writtenBytes() {
        return writtenBytes;
    }

    /** Gives false if there was too little to clean. Completes on any thread. */
    CompletableFuture<Boolean> run() {
        QueueAttendance.noteUnattended(node, journal.id(), open.id(), host.queuePatienceMillis());
        return WatchedFuture.supplyAsync(this::findCleanable, host.worker())
                .thenComposeAsync(
                        cleanable -> rules.callsForPass(
                                        before,
                                        isDeadEnd(cleanable) ? 0 : cleanable.bytes(),
                                        jobs,
                                        jobs.unexaminedOffset())
                                ? cleanIfQueuesAreKnown(cleanable)
                                : WatchedFuture.completedFuture(false),
                        node.engine());
    }

    private boolean isDeadEnd(PieceSnapshot.Cleanable cleanable) {
        return deadEnds.getOrDefault(open.id(), -1L) == cleanable.endOffset();
    }

    private PieceSnapshot.Cleanable findCleanable() {
        try {
            return before.cleanable(rules, Math.min(stableOffset, jobs.unexaminedOffset()), journal.replica());
        } catch (IOException damaged) {
            // The store has reported it for repair.
            throw new Abandoned(damaged.toString());
        }
    }

    private CompletableFuture<Boolean> cleanIfQueuesAreKnown(PieceSnapshot.Cleanable cleanable) {
        return QueueAttendance.completeRoster(node, topic, route, jobs.groups()).thenCompose(roster -> {
            lacksAQueue = roster == QueueAttendance.Roster.INCOMPLETE;
            return roster == QueueAttendance.Roster.COMPLETE ? clean(cleanable) : WatchedFuture.completedFuture(false);
        });
    }

    private CompletableFuture<Boolean> clean(PieceSnapshot.Cleanable cleanable) {
        KeyScan scan = scanUpTo(cleanable.endOffset());
        long tombstonesFrom = Math.min(rules.tombstonesFrom(before), jobs.unexaminedOffset());
        var survivors =
                new Survivors(latest, jobs, tombstonesFrom, before.cleaning().leftoversTo());
        return recallLeftovers(survivors).thenCompose(_ -> scanKeys(scan)).thenCompose(_ -> {
            // A copy can't end on aborted messages, so it may find that it would end where the last one did.
            boolean gainsAnything = scan.endOffset() > before.piece().cleanedEnd()
                    || rules.callsForPass(before, 0, jobs, jobs.unexaminedOffset());
            deadEnds.compute(
                    open.id(), (_, _) -> gainsAnything || scan.hasMetYoungBatch() ? null : cleanable.endOffset());
            return gainsAnything
                    ? planner(survivors)
                            .choose(scan)
                            .thenCompose(fitting -> copy(fitting, survivors))
                            .thenApply(_ -> true)
                    : WatchedFuture.completedFuture(false);
        });
    }

    private KeyScan scanUpTo(long limit) {
        return new KeyScan(before, limit, topic.cleanup().minLagMillis(), host.format(), latest);
    }

    private PassPlanner planner(Survivors survivors) {
        return new PassPlanner(
                before,
                survivors,
                room,
                host,
                this::reread,
                limit -> {
                    KeyScan part = scanUpTo(limit);
                    return scanKeys(part).thenApply(_ -> part);
                },
                other -> other < journal.topology().journals().size()
                        && journal.topology()
                                .journal(other)
                                .replicas()
                                .containsAll(journal.row().replicas()),
                node.cluster().versions().allows(3));
    }

    private CompletableFuture<Void> recallLeftovers(Survivors survivors) {
        return reread(
                before.firstLeftover(),
                offset -> offset < before.piece().cleanedEnd(),
                (batches, from, _) -> WatchedFuture.runAsync(
                        () -> survivors.recallKeys(batches, from, host.format()), host.worker()));
    }

    private CompletableFuture<Void> reread(long start, LongPredicate goesOnAt, PartitionWalker.Step step) {
        return walker.walk(start, goesOnAt, SCANNED_STEPS_PER_READ * host.stepBytes(), (batches, from, aborts) -> {
            rereadBytes += sizeOf(batches);
            return step.take(batches, from, aborts);
        });
    }

    private CompletableFuture<Void> scanKeys(KeyScan scan) {
        return walker.walk(
                before.dirtyOffset(),
                offset -> offset < before.own().endOffset() && !scan.hasStopped(),
                SCANNED_STEPS_PER_READ * host.stepBytes(),
                (batches, from, aborts) -> {
                    scannedBytes += sizeOf(batches);
                    return WatchedFuture.runAsync(() -> scan.add(batches, from, aborts), host.worker());
                });
    }

    private CompletableFuture<Void> copy(PassPlanner.Stretch stretch, Survivors survivors) {
        KeyScan scan = stretch.scan();
        long start = Math.max(open.firstMessageOffset(), before.piece().gaps().skip(stretch.keptBefore()));
        long end = stretch.end();
        boolean keepsCopies = stretch.keptBefore() > 0 || stretch.keptUntil() > 0;
        survivors.relyOnNoSuccessor(offset -> (offset < start || offset >= end) && before.isElsewhere(offset));
        survivors.cleanUpTo(scan.endOffset());
        survivors.leaveUnjudged(scan.unscannedFrom(), end);
        var writer = new CopyWriter(
                route.partitionId(),
                start,
                end,
                survivors,
                host,
                topic.batchLimit(),
                freeNumbers(),
                bytesPerCopy(stretch));
        return keepAsIs(0, stretch.keptBefore(), survivors)
                .thenCompose(_ ->
                        walker.walk(start, offset -> offset < end, host.stepBytes(), (batches, from, aborts) -> {
                            rereadBytes += sizeOf(batches);
                            return WatchedFuture.supplyAsync(() -> writer.pack(batches, from, aborts), host.worker())
                                    .thenComposeAsync(this::append, node.engine());
                        }))
                .thenCompose(_ -> keepAsIs(end, stretch.keptUntil(), survivors))
                .thenCompose(_ -> node.barrier().sync())
                .thenCompose(isCurrent -> {
                    // This node's catalog may lack a change that has been confirmed, and no ping shows that it doesn't.
                    require(isCurrent && isStillAllowed(), "its topic's policy is in doubt");
                    require(
                            !writer.copies().isEmpty()
                                    && writer.copies().getLast().endOffset() == end,
                            "its messages have gone meanwhile");
                    return swapIn(new Payload.SwapInCopies(
                            journal.id(),
                            open.id(),
                            writer.copies(),
                            before.piece().gaps(),
                            scan.trims(),
                            scan.remainders(),
                            scan.written(),
                            keepsCopies ? 0 : survivors.tombstonesFrom(),
                            survivors.lastTombstone(),
                            survivors.leftoversFrom(),
                            survivors.leftoversTo(),
                            survivors.renewedFrom(),
                            stretch.keptBefore(),
                            stretch.keptUntil()));
                });
    }

    private long bytesPerCopy(PassPlanner.Stretch stretch) {
        return stretch.mergesCopies() || !node.cluster().versions().allows(3)
                ? Long.MAX_VALUE
                : PassPlanner.bytesPerCopy(before, host);
    }

    private CompletableFuture<Void> keepAsIs(long start, long end, Survivors survivors) {
        return reread(
                start,
                offset -> offset < end,
                (batches, from, _) -> WatchedFuture.runAsync(
                        () -> survivors.keepAsIs(batches, from, end, host.format()), host.worker()));
    }

    /** The queues are looked at again at the entry's turn, so that none can start between the two. */
    private CompletableFuture<Void> swapIn(Payload.SwapInCopies swap) {
        Payload.CopyRange last = swap.copies().getLast();
        List<Payload> entries = new ArrayList<>();
        return appendAtTurn(() -> {
                    if (jobs.isStillCompleteBefore(last.endOffset())) {
                        entries.add(swap);
                        entries.addAll(jobs.expiries(last.number()));
                    }
                    return entries;
                })
                .thenRun(() -> require(!entries.isEmpty(), "a queue has come to need its messages"));
    }

    /** They begin at the journal's position, so that a late message about a dropped copy can't be taken for one about a new one. */
    private List<Integer> freeNumbers() {
        JournalState state = journal.replica().state();
        Set<Long> listed = open.piece().history().stream()
                .map(row -> PieceIds.of(route.partitionId(), row.number()))
                .collect(Collectors.toSet());
        int first = Integer.MIN_VALUE + (int) (state.position() % (1 << 30));
        return IntStream.range(first, first + PieceIds.COPY_SLOTS)
                .filter(number -> {
                    long id = PieceIds.of(route.partitionId(), number);
                    return !listed.contains(id) && state.partition(id) == null;
                })
                .boxed()
                .toList();
    }

    private CompletableFuture<Void> append(List<Payload> entries) {
        if (entries.isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        writtenBytes += entries.stream().mapToLong(Payload::sizeBytes).sum();
        require(room.allows(writtenBytes), "the disks are short of space");
        return appendAtTurn(() -> entries);
    }

    private CompletableFuture<Void> appendAtTurn(Supplier<List<Payload>> entries) {
        return log.appendForTenant(topic.tenant(), route, entries)
                .thenAccept(outcome -> require(outcome == Outcome.OK, "an append has ended with " + outcome));
    }

    private boolean isStillAllowed() {
        return node.cluster().catalog().topicOfPartition(open.id()) instanceof Topic now
                && now.cleanup().allowsCleaningBy(topic.cleanup());
    }

    private static long sizeOf(List<CommittedBatch> batches) {
        return batches.stream().mapToLong(batch -> batch.bytes().length()).sum();
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new Abandoned(otherwise);
        }
    }
}
