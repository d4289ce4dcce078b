package quire.feature.queues;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueStage;
import quire.feature.queues.state.QueueState;
import quire.model.WatchedFuture;
import quire.model.metadata.AcceptedLosses;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * What compaction does about groups that have no worker: it starts their queues' clocks, which a worker's arrival stops again, and it reserves
 * the queues that they lack in added partitions.
 */
public final class QueueAttendance {
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.once(500);

    /** Whether a partition has a row for every group that will read it from its beginning. */
    public enum Roster {
        COMPLETE,
        /** It has no room for one. */
        INCOMPLETE,
        /** It has only now got one, or nobody has answered. */
        UNSETTLED
    }

    private QueueAttendance() {}

    /**
     * Reserves the queues that are missing. Only on the leader, and it completes on the engine.
     *
     * @param known the groups whose rows the caller has seen
     */
    public static CompletableFuture<Roster> completeRoster(
            NodeContext node, Topic topic, Route route, Set<String> known) {
        if (!QueueStarts.isAddedSince(0, topic, route.partitionId())) {
            return WatchedFuture.completedFuture(Roster.COMPLETE);
        }
        if (!(ledOf(node, route.journal()) instanceof LedQueues led)) {
            return WatchedFuture.completedFuture(Roster.UNSETTLED);
        }
        return led.node
                .unenrolled
                .find(topic)
                .thenCompose(found -> found.map(unenrolled -> askFirstPartition(node, topic, route, known, unenrolled))
                        .orElse(WatchedFuture.completedFuture(Roster.UNSETTLED)));
    }

    private static CompletableFuture<Roster> askFirstPartition(
            NodeContext node, Topic topic, Route route, Set<String> known, Set<String> unenrolled) {
        AcceptedLosses losses = node.cluster().acceptedLosses();
        return listGroups(node, topic, route)
                .thenCompose(reply ->
                        reply.isPresent() && ledOf(node, route.journal()) instanceof LedQueues led && led.serves(route)
                                ? adopt(led, route, reply.get(), known, unenrolled)
                                        .thenCompose(
                                                roster -> dropOvertaken(node, topic, route, reply.get(), known, losses)
                                                        .thenApply(_ -> roster))
                                : WatchedFuture.completedFuture(Roster.UNSETTLED));
    }

    private static CompletableFuture<Optional<QueueMessage.GroupsListed>> listGroups(
            NodeContext node, Topic topic, Route route) {
        int firstJournal = node.cluster().catalog().routeOf(topic, 0).journal();
        int leader = node.cluster().topology().leaderOf(firstJournal);
        if (leader == JournalRow.NOBODY) {
            return WatchedFuture.completedFuture(Optional.empty());
        }
        return node.calls()
                .ask(
                        () -> leader,
                        id -> new QueueMessage.ListGroups(firstJournal, id, route.partitionId()),
                        QueueMessage.GroupsListed.class,
                        PATIENCE);
    }

    /**
     * Asks again once rows have been reserved. A group that was listed and no longer is has been deleted meanwhile, and its deletion
     * may have passed here before its row. But a loss that was accepted meanwhile may have taken it off the list too.
     *
     * @param losses as they were before the first question
     */
    private static CompletableFuture<Void> dropOvertaken(
            NodeContext node,
            Topic topic,
            Route route,
            QueueMessage.GroupsListed before,
            Set<String> known,
            AcceptedLosses losses) {
        if (known.containsAll(before.groups())) {
            return WatchedFuture.completedFuture(null);
        }
        return listGroups(node, topic, route).thenCompose(after -> {
            List<String> gone = before.groups().stream()
                    .filter(group -> !known.contains(group)
                            && after.isPresent()
                            && !after.get().groups().contains(group))
                    .toList();
            return gone.isEmpty() ? WatchedFuture.completedFuture(null) : dropUnlessLost(node, route, gone, losses);
        });
    }

    private static CompletableFuture<Void> dropUnlessLost(
            NodeContext node, Route route, List<String> groups, AcceptedLosses losses) {
        return node.barrier()
                .sync()
                .thenAcceptAsync(
                        isCurrent -> {
                            if (isCurrent
                                    && node.cluster().acceptedLosses().equals(losses)
                                    && ledOf(node, route.journal()) instanceof LedQueues led
                                    && led.serves(route)) {
                                groups.forEach(group -> led.log()
                                        .appendControl(new QueueEntry.DropQueue(
                                                route.pieceId(), group, QueueEntry.TICKET_FOR_RESERVED)));
                            }
                        },
                        node.engine());
    }

    private static CompletableFuture<Roster> adopt(
            LedQueues led, Route route, QueueMessage.GroupsListed listed, Set<String> known, Set<String> unenrolled) {
        Set<String> groups = new LinkedHashSet<>(listed.groups());
        groups.addAll(unenrolled);
        long pieceId = route.pieceId();
        for (QueueState queue : led.committed().of(pieceId)) {
            // Its group's deletion has overtaken it.
            if (queue.stage() == QueueStage.RESERVED
                    && queue.isAbandonedAt(led.nowMillis())
                    && !groups.contains(queue.group())) {
                led.log()
                        .appendControl(
                                new QueueEntry.DropQueue(pieceId, queue.group(), QueueEntry.TICKET_FOR_RESERVED));
            }
        }
        CompletableFuture<Roster> roster = WatchedFuture.completedFuture(Roster.COMPLETE);
        for (String group : groups) {
            if (!known.contains(group)) {
                roster = roster.thenCombine(
                        reserve(led, route, group, listed.abandoned().contains(group)),
                        (soFar, next) -> soFar == Roster.COMPLETE ? next : soFar);
            }
        }
        return roster;
    }

    /** An abandoned group's row only counts what is removed, so it holds nothing up for want of room. */
    private static CompletableFuture<Roster> reserve(LedQueues led, Route route, String group, boolean isAbandoned) {
        long patienceMillis = isAbandoned ? 1 : led.node.context.cleanerHost().queuePatienceMillis();
        return new OrderExecutor(led, group, QueueEntry.TICKET_FOR_RESERVED)
                .appendRow(route, new QueueEntry.ReserveQueue(route.pieceId(), group, led.nowMillis() + patienceMillis))
                .thenApply(status -> status.result() != QueueResult.TOO_MANY
                        ? Roster.UNSETTLED
                        : isAbandoned ? Roster.COMPLETE : Roster.INCOMPLETE);
    }

    /** The question starts their clocks too, since this partition may never be cleaned. */
    static void answer(LedQueues led, Member from, QueueMessage.ListGroups question) {
        NodeContext node = led.node.context;
        var _ = led.log()
                .confirm()
                .thenAcceptAsync(
                        leads -> {
                            if (leads
                                    && led.node.catalog().topicOfPartition(question.partitionId())
                                            instanceof Topic topic) {
                                Route first = led.node.catalog().routeOf(topic, 0);
                                if (led.serves(first)) {
                                    noteUnattended(
                                            node,
                                            first.journal(),
                                            first.pieceId(),
                                            node.cleanerHost().queuePatienceMillis());
                                    node.network().send(from.node(), list(led, topic, first, question));
                                }
                            }
                        },
                        node.engine());
    }

    private static QueueMessage.GroupsListed list(
            LedQueues led, Topic topic, Route first, QueueMessage.ListGroups question) {
        List<QueueState> rows = led.committed().of(first.pieceId()).stream()
                .filter(row -> QueueStarts.isAddedSince(row.enrolledPartitions(), topic, question.partitionId()))
                .toList();
        return new QueueMessage.GroupsListed(
                question.id(),
                rows.stream().map(QueueState::group).toList(),
                rows.stream()
                        .filter(row -> row.isAbandonedAt(led.nowMillis()))
                        .map(QueueState::group)
                        .toList());
    }

    private static @Nullable LedQueues ledOf(NodeContext node, int journal) {
        return node.part(journal, JournalQueues.class) instanceof JournalQueues part ? part.led() : null;
    }

    /** Only on the leader. */
    public static void noteUnattended(NodeContext node, int journal, long pieceId, long patienceMillis) {
        if (ledOf(node, journal) instanceof LedQueues led) {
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
