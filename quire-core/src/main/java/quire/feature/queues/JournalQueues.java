package quire.feature.queues;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.moves.protocol.MoveMessage;
import quire.feature.queues.state.Queues;
import quire.model.JournalMessage;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;

/** One replica's part in queues. Only a leader has anything to do, and all that is in {@link LedQueues}. */
final class JournalQueues implements JournalPart {
    private final QueueNode node;
    private final JournalContext journal;
    private @Nullable LedQueues led;

    JournalQueues(QueueNode node, JournalContext journal) {
        this.node = node;
        this.journal = journal;
    }

    @Nullable
    LedQueues led() {
        return led;
    }

    long weight() {
        return journal.replica().state().machine(Queues.TYPE).weight()
                + (led == null ? 0 : led.budget.uncommittedBytes());
    }

    @Override
    public void onLeadershipStarted(ControlLog log) {
        if (led == null) {
            led = new LedQueues(node, journal, log);
        } else {
            led.continueWith(log);
        }
    }

    /** A leader that goes straight on in the next epoch, as when a follower is replaced, keeps its log and so its locks too. */
    @Override
    public void onLeadershipEnded() {
        if (led instanceof LedQueues ended
                && !(journal.row().continuesLeadershipOf(ended.row())
                        && journal.row().isLedBy(journal.self()))) {
            led = null;
            ended.end();
        }
    }

    @Override
    public void onApplied(Entry entry) {
        if (led != null) {
            led.onApplied(entry.payload());
        }
    }

    @Override
    public void onLeaderTurn(ControlLog log) {
        if (led != null) {
            led.settle();
        }
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        if (led != null && log != null) {
            led.tick();
        }
    }

    @Override
    public boolean hasRunningWaits() {
        return led != null && led.committed().hasRunningWaits();
    }

    @Override
    public void onRoutedAway(Route route, boolean isLeading) {
        if (led != null && route.offsetFloor() != 0) {
            // A jump may have passed over some numbers, and then no seal follows.
            for (int step = 1; step <= Math.min(route.piece(), PieceIds.LATER_SLOTS - 1); step++) {
                led.endQueuesOf(PieceIds.of(route.partitionId(), route.piece() - step));
            }
        }
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        if (message instanceof QueueMessage.OrderQueues request
                && led != null
                && led.log().isOpen()) {
            var _ = new OrderExecutor(led, request.group(), request.ticket())
                    .execute(request.orders())
                    .thenAccept(statuses -> node.context
                            .network()
                            .send(from.node(), new QueueMessage.QueuesOrdered(request.id(), statuses)));
        } else if (message instanceof QueueMessage.ListGroups question && led != null) {
            QueueAttendance.answer(led, from, question);
        } else if (message instanceof QueueMessage.ListQueues question && led != null) {
            UnenrolledGroups.answer(led, from, question);
        }
    }

    @Override
    public CompletableFuture<Boolean> beforeMove(long pieceId, Leaving how) {
        return led == null || led.committed().of(pieceId).isEmpty()
                ? WatchedFuture.completedFuture(true)
                : drain(led, pieceId, how);
    }

    @Override
    public void beforeSeal(long pieceId) {
        if (led != null) {
            led.beforeSeal(pieceId);
        }
    }

    @Override
    public CompletableFuture<Boolean> beforeHandover(Leaving how) {
        if (!(led instanceof LedQueues leaving)) {
            return WatchedFuture.completedFuture(true);
        }
        boolean isForced = how == Leaving.FORCED
                || (journal.row().leaving() == journal.self().node() && node.context.isShortOfSpace());
        return drain(leaving, Drains.WHOLE_JOURNAL, isForced ? Leaving.FORCED : how)
                .thenApply(mayGo -> {
                    if (mayGo) {
                        leaving.saveLocks();
                    }
                    return mayGo && !leaving.hasUnwrittenLocks();
                });
    }

    /** A stopping node lends nothing, since its locks are saved already. */
    @Override
    public boolean isHeldUpByStop() {
        return led != null && led.hasActiveQueues();
    }

    private CompletableFuture<Boolean> drain(LedQueues queues, long pieceId, Leaving how) {
        if (how == Leaving.WITHIN_NODE) {
            return queues.letterDrains.force(pieceId, journal.nowMillis());
        }
        if (how == Leaving.FORCED) {
            return queues.drains.force(pieceId, journal.nowMillis());
        }
        return queues.drains.attempt(pieceId, journal.nowMillis()).thenApply(mayGo -> {
            if (!mayGo && node.context.cluster().versions().allows(3)) {
                List<Long> partitionIds =
                        pieceId == Drains.WHOLE_JOURNAL ? List.of() : List.of(PieceIds.partitionOf(pieceId));
                node.context.tellController(
                        new MoveMessage.Stay(journal.id(), journal.row().epoch(), partitionIds));
            }
            return mayGo;
        });
    }
}
