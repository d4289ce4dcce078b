package quire.feature.queues;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueState;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/** Lets compaction start the clock of the queues that have no worker. A worker's arrival stops it again. */
public final class QueueAttendance {
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.once(500);

    private QueueAttendance() {}

    /**
     * The groups whose queues are still spared in a topic's first partition, or empty if that isn't known just now. They will read any added partition from
     * its beginning, but get a queue there only when a worker comes. Only from cluster version 2 on.
     */
    public static CompletableFuture<Optional<List<String>>> groupsOfFirstPartition(NodeContext node, Topic topic) {
        Route first = node.cluster().catalog().routeOf(topic, 0);
        int leader = node.cluster().topology().leaderOf(first.journal());
        return leader == JournalRow.NOBODY
                ? WatchedFuture.completedFuture(Optional.empty())
                : node.calls()
                        .ask(
                                () -> leader,
                                id -> new QueueMessage.ListGroups(first.journal(), id, first.partitionId()),
                                QueueMessage.GroupsListed.class,
                                PATIENCE)
                        .thenApply(reply -> reply.map(QueueMessage.GroupsListed::groups));
    }

    /** The question starts their clocks too, since this partition may never be cleaned. */
    static void answer(LedQueues led, Member from, QueueMessage.ListGroups question) {
        NodeContext node = led.node.context;
        var _ = led.log()
                .confirm()
                .thenAcceptAsync(
                        leads -> {
                            if (leads
                                    && led.node.catalog().routeOf(question.partitionId()) instanceof Route route
                                    && led.serves(route)) {
                                noteUnattended(
                                        node,
                                        route.journal(),
                                        route.pieceId(),
                                        node.cleanerHost().queuePatienceMillis());
                                List<String> groups = led.committed().of(route.pieceId()).stream()
                                        .filter(queue -> !queue.isAbandonedAt(led.nowMillis()))
                                        .map(QueueState::group)
                                        .toList();
                                node.network().send(from.node(), new QueueMessage.GroupsListed(question.id(), groups));
                            }
                        },
                        node.engine());
    }

    /** Only on the leader, and from cluster version 2 on. */
    public static void noteUnattended(NodeContext node, int journal, long pieceId, long patienceMillis) {
        if (node.part(journal, JournalQueues.class) instanceof JournalQueues part
                && part.led() instanceof LedQueues led) {
            for (QueueState queue : led.committed().of(pieceId)) {
                if (!queue.isUnattended()
                        && !(led.find(pieceId, queue.group()) instanceof ActiveQueue active && active.hasWorkers())) {
                    led.log()
                            .appendControl(new QueueEntry.NoteUnattended(
                                    pieceId, queue.group(), led.nowMillis() + patienceMillis));
                }
            }
        }
    }
}
