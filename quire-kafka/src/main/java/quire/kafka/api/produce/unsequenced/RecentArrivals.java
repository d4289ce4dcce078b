package quire.kafka.api.produce.unsequenced;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.kafka.FrontEndClock;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topology;

/** Which partitions have just come to this node, and whether their old leaders have answered what they were sent. */
final class RecentArrivals {
    private final Broker broker;
    private final LongPredicate hasJustMoved;
    private final RecentTakeovers takeovers;
    private final OldLeaders oldLeaders;

    RecentArrivals(Broker broker, FrontEndClock clock, LongPredicate hasJustMoved) {
        this.broker = broker;
        this.hasJustMoved = hasJustMoved;
        this.oldLeaders = new OldLeaders(broker, clock);
        this.takeovers = new RecentTakeovers(
                broker.nodeId(),
                this::topology,
                node -> oldLeaders.whenAnswered(node, OldLeaders.ANY_TOPIC),
                clock::nanos);
        broker.listen(takeovers);
        broker.listen(oldLeaders);
    }

    /** Whether the partition is coming here from another node, or came so lately that its producers may still be following it. */
    boolean hasJustArrived(Route route) {
        return takeovers.isRecent(route.journal()) || hasJustMovedHere(route);
    }

    private boolean hasJustMovedHere(Route route) {
        return route.hasMoved()
                && topology().journal(route.from()).leader() != broker.nodeId()
                && broker.led(route.journal()) instanceof LedJournal journal
                && (!journal.serves(route) || hasJustMoved.test(route.partitionId()));
    }

    /** For a partition that {@link #hasJustArrived}: whether its last leader may not even have refused its batches yet. */
    boolean isStillArriving(Route route) {
        return takeovers.isUnfinished(route.journal())
                || !(broker.led(route.journal()) instanceof LedJournal journal && journal.serves(route));
    }

    /** For a partition that {@link #hasJustArrived}. Some may be nobody. */
    List<Integer> oldLeadersOf(Route route) {
        int source = hasJustMovedHere(route) ? topology().journal(route.from()).leader() : JournalRow.NOBODY;
        return List.of(takeovers.oldLeaderOf(route.journal()), source);
    }

    /** See {@link OldLeaders#whenAnswered}. */
    CompletableFuture<Void> whenNodesHaveAnswered(List<Integer> nodes, long topic) {
        return WatchedFuture.allOf(
                nodes.stream().map(node -> oldLeaders.whenAnswered(node, topic)).toArray(CompletableFuture<?>[]::new));
    }

    private Topology topology() {
        return broker.cluster().topology();
    }
}
