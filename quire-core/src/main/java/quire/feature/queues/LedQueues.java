package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueState;
import quire.feature.queues.state.Queues;
import quire.model.PieceIds;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.PieceView;

/** The queues of one journal that have workers or work, while this node leads it. The others are only rows in its state. */
final class LedQueues {
    final QueueNode node;
    final QueueBudget budget;
    final Drains drains = new Drains(this::hasNoLocks, this::tryTakeBack, this::stirQueuesOf);

    /** A move within the node waits only for the dead letters that are on their way, which would otherwise be written twice. */
    final Drains letterDrains = new Drains(
            pieceId -> queuesOf(pieceId).stream().noneMatch(ActiveQueue::isBurying), _ -> true, this::stirQueuesOf);

    private final JournalContext journal;
    private final SealedRowCutter cutter = new SealedRowCutter(this);
    private final Long2ObjectLinkedOpenHashMap<List<ActiveQueue>> byPiece = new Long2ObjectLinkedOpenHashMap<>();
    private final SequencedSet<ActiveQueue> stirred = new LinkedHashSet<>();
    private final NavigableSet<ActiveQueue> byDeadline =
            new TreeSet<>(Comparator.<ActiveQueue>comparingLong(queue -> queue.deadlineMillis)
                    .thenComparingLong(queue -> queue.route.pieceId())
                    .thenComparing(queue -> queue.group));
    private ControlLog log;
    private JournalRow row;
    private boolean isSettlingSoon;

    /** Of the groups' settings, when it last looked for parked messages that have been given a dead-letter topic. */
    private long parkedSettingsVersion = -1;

    LedQueues(QueueNode node, JournalContext journal, ControlLog log) {
        this.node = node;
        this.journal = journal;
        this.budget = new QueueBudget(journal, this::committed, node);
        this.log = log;
        this.row = journal.row();
    }

    void continueWith(ControlLog next) {
        log = next;
        row = journal.row();
        // The controller acts on nothing that was said in an earlier epoch.
        drains.endIfDrained(pieceId -> !isRoutedAway(pieceId));
    }

    ControlLog log() {
        return log;
    }

    /** As it was when the epoch began. */
    JournalRow row() {
        return row;
    }

    long nowMillis() {
        return journal.nowMillis();
    }

    /** Keeps step with the journal's time, and any thread may read it. */
    LongSupplier portableClock() {
        long offsetMillis = nowMillis() - node.context.elapsedNanos() / 1_000_000;
        return () -> node.context.elapsedNanos() / 1_000_000 + offsetMillis;
    }

    Queues committed() {
        return journal.replica().state().machine(Queues.TYPE);
    }

    @Nullable
    PieceView piece(long pieceId) {
        return journal.replica().state().partition(pieceId);
    }

    boolean serves(Route route) {
        return log.isOpen()
                && route.journal() == journal.id()
                && journal.replica().state().isOpen(route);
    }

    QueueSettings settingsOf(long pieceId, QueueState queue) {
        if (node.catalog().topicOfPartition(pieceId) instanceof Topic topic
                && SqsTopics.ownsRow(topic, queue.group())) {
            return SqsTopics.settingsOf(topic, node.catalog(), mayHaveDelayedMessages(pieceId, queue));
        }
        Map<String, String> values = node.catalog().groups().of(queue.group()).values();
        return values.isEmpty() ? QueueSettings.DEFAULTS : QueueSettings.of(values);
    }

    /** A delayed message's timestamp is its due time. So a queue needs no sweeps while no timestamp lies ahead. */
    private boolean mayHaveDelayedMessages(long pieceId, QueueState queue) {
        if (!(piece(pieceId) instanceof PieceView piece && node.host instanceof QueueHost host)) {
            return true;
        }
        long latest = piece.piece().history().stream()
                .filter(earlier -> earlier.endOffset() > queue.nextOffset())
                .mapToLong(SealedPiece::maxTimestamp)
                .reduce(piece.maxTimestamp(), Math::max);
        return queue.hasStretches() || latest > host.wallMillis();
    }

    QueueResult attach(QueueWorker worker, Route route) {
        if (!serves(route)) {
            return QueueResult.NOT_LEADER;
        }
        if (committed().find(route.pieceId(), worker.group) instanceof QueueState state
                && !settingsOf(route.pieceId(), state).isSqs()) {
            activate(route, state).attach(worker);
            return QueueResult.OK;
        }
        return QueueResult.NO_QUEUE;
    }

    ActiveQueue activate(Route route, QueueState state) {
        if (find(route.pieceId(), state.group()) instanceof ActiveQueue known) {
            return known;
        }
        var queue = new ActiveQueue(this, route, state);
        byPiece.put(
                route.pieceId(),
                Stream.concat(queuesOf(route.pieceId()).stream(), Stream.of(queue))
                        .toList());
        node.counters.activeQueues.increment();
        stir(queue);
        return queue;
    }

    @Nullable
    ActiveQueue find(long pieceId, String group) {
        return queuesOf(pieceId).stream()
                .filter(queue -> queue.group.equals(group))
                .findFirst()
                .orElse(null);
    }

    private List<ActiveQueue> queuesOf(long pieceId) {
        return pieceId == Drains.WHOLE_JOURNAL
                ? byPiece.values().stream().flatMap(List::stream).toList()
                : byPiece.getOrDefault(pieceId, List.of());
    }

    boolean hasActiveQueues() {
        return !byPiece.isEmpty();
    }

    private void stirQueuesOf(long pieceId) {
        queuesOf(pieceId).forEach(ActiveQueue::stir);
    }

    private boolean hasNoLocks(long pieceId) {
        return queuesOf(pieceId).stream()
                        .allMatch(queue -> (queue.sqs != null || queue.isDrained()) && !queue.isBurying())
                && !(pieceId == Drains.WHOLE_JOURNAL && node.localMoves.involves(this));
    }

    /**
     * For a change that this leader has agreed to, and that hasn't come: whether deliveries may go on. The controller may commit it at any
     * time in this epoch, so it is asked for the next one. Only if it has failed, or is too old to know that request, does a queue go on
     * without its answer.
     */
    private boolean tryTakeBack(long pieceId) {
        if (isRoutedAway(pieceId)) {
            return queuesOf(pieceId).isEmpty();
        }
        if (!node.context.hearsController()
                || !node.context.cluster().versions().allows(4)) {
            return true;
        }
        // Where nothing is held up, the drain can simply stay.
        if (queuesOf(pieceId).stream().anyMatch(ActiveQueue::heedsDrains)) {
            node.context.requestOfController(new JournalRequest.TakeBack(journal.id(), row.epoch()));
        }
        return false;
    }

    private boolean isRoutedAway(long pieceId) {
        return pieceId != Drains.WHOLE_JOURNAL
                && !(node.catalog().routeOf(PieceIds.partitionOf(pieceId)) instanceof Route route
                        && route.pieceId() == pieceId);
    }

    /** For the node that takes the journal over. Deliveries must have stopped. It costs little if the locks are saved already. */
    void saveLocks() {
        queuesOf(Drains.WHOLE_JOURNAL).forEach(ActiveQueue::saveLocks);
    }

    boolean hasUnwrittenLocks() {
        return queuesOf(Drains.WHOLE_JOURNAL).stream().anyMatch(ActiveQueue::hasUnwrittenLocks);
    }

    boolean hasUncommittedLocks() {
        return queuesOf(Drains.WHOLE_JOURNAL).stream().anyMatch(ActiveQueue::hasUncommittedLocks);
    }

    /** The piece's queues go on in its successor: with their locks if this node leads that too. */
    void beforeSeal(long pieceId) {
        List<ActiveQueue> leaving = queuesOf(pieceId);
        if (leaving.isEmpty()) {
            return;
        }
        leaving.forEach(ActiveQueue::saveLocks);
        if (node.catalog().routeOf(PieceIds.partitionOf(pieceId)) instanceof Route next
                && node.ledQueuesOf(next.journal()) instanceof LedQueues target) {
            node.localMoves.begin(next, this, target, leaving);
        } else {
            endQueuesOf(pieceId);
        }
    }

    void forget(ActiveQueue queue) {
        long pieceId = queue.route.pieceId();
        List<ActiveQueue> others =
                queuesOf(pieceId).stream().filter(other -> other != queue).toList();
        if (others.isEmpty()) {
            byPiece.remove(pieceId);
        } else {
            byPiece.put(pieceId, others);
        }
        stirred.remove(queue);
        byDeadline.remove(queue);
        node.counters.activeQueues.decrement();
    }

    /** Has the queue settled once the engine has seen all its waiting input, so that one entry carries many acknowledgements. */
    void stir(ActiveQueue queue) {
        stirred.add(queue);
        if (!isSettlingSoon) {
            isSettlingSoon = true;
            node.context.engine().execute(() -> {
                isSettlingSoon = false;
                settle();
            });
        }
    }

    void settle() {
        while (!stirred.isEmpty()) {
            stirred.removeFirst().settle();
        }
    }

    /** Has the queue settled at this time, or sooner. */
    void wakeBy(ActiveQueue queue, long millis) {
        if (millis < queue.deadlineMillis) {
            byDeadline.remove(queue);
            queue.deadlineMillis = millis;
            byDeadline.add(queue);
        }
    }

    void onApplied(Payload payload) {
        if (payload instanceof Payload.SealPieces(var ids)) {
            ids.forEach(pieceId -> node.localMoves.onSealed(this, PieceIds.partitionOf(pieceId)));
        } else if (payload instanceof Payload.ContinuePieces(var handoffs)) {
            handoffs.forEach(handoff -> node.localMoves.onContinued(this, handoff.route()));
            if (handoffs.stream()
                    .flatMap(handoff -> committed().of(handoff.route().pieceId()).stream())
                    .anyMatch(QueueState::hasParked)) {
                parkedSettingsVersion = -1;
            }
        }
        if (byPiece.isEmpty()) {
            return;
        }
        if (payload instanceof Payload.Batch batch) {
            byPiece.getOrDefault(batch.partitionId(), List.of()).forEach(ActiveQueue::onMessages);
        } else if (payload instanceof Payload.DeletePartitions(var ids)) {
            ids.forEach(this::endQueuesOf);
        } else if (payload instanceof Payload.SealPieces(var ids)) {
            ids.forEach(this::endQueuesOf);
        } else if (payload instanceof QueueEntry.NoteUnattended note) {
            node.context.engine().execute(() -> queuesOf(note.pieceId()).forEach(ActiveQueue::showAttendance));
        } else if (payload instanceof QueueEntry entry && !(entry instanceof QueueEntry.UpdateQueue)) {
            queuesOf(entry.pieceId()).forEach(ActiveQueue::endIfReplaced);
        }
    }

    void endQueuesOf(long pieceId) {
        byPiece.getOrDefault(pieceId, List.of()).forEach(ActiveQueue::end);
    }

    void tick() {
        long nowMillis = nowMillis();
        drains.tick(nowMillis);
        letterDrains.tick(nowMillis);
        if (log.isOpen()) {
            cutter.tick();
            committed().piecesWithDying().forEach(pieceId -> activateIf(pieceId, QueueState::hasDying));
            if (parkedSettingsVersion != node.catalog().groups().version()) {
                parkedSettingsVersion = node.catalog().groups().version();
                committed().piecesWithParked().forEach(this::resumeBurialsOfParked);
            }
        }
        while (!byDeadline.isEmpty() && byDeadline.getFirst().deadlineMillis <= nowMillis) {
            ActiveQueue due = byDeadline.removeFirst();
            due.deadlineMillis = Deliveries.NEVER;
            stir(due);
        }
    }

    private void resumeBurialsOfParked(long pieceId) {
        activateIf(
                pieceId,
                state -> state.hasParked()
                        && !settingsOf(pieceId, state).deadLetterTopic().isEmpty());
    }

    /** Dead letters are owed whether or not any worker comes. */
    private void activateIf(long pieceId, Predicate<QueueState> owesLetters) {
        if (node.catalog().routeOf(PieceIds.partitionOf(pieceId)) instanceof Route route
                && route.pieceId() == pieceId
                && serves(route)) {
            committed().of(pieceId).stream()
                    .filter(owesLetters)
                    .forEach(state -> activate(route, state).refresh());
        }
    }

    void end() {
        queuesOf(Drains.WHOLE_JOURNAL).forEach(ActiveQueue::end);
        node.localMoves.onLeadershipEnded(this);
    }
}
