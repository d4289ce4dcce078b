package quire.feature.queues;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quire.feature.queues.state.QueueStage;
import quire.feature.queues.state.QueueState;
import quire.model.WatchedFuture;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * Finds the groups that have a queue in a topic, and no row in its first partition. They began at cluster version 1, when nothing
 * {@linkplain QueueStarts enrolled}, and they also come back with backups of that time. No new ones arise, so a topic that has none isn't
 * searched again. It belongs to the engine thread.
 */
final class UnenrolledGroups {
    private static final int PARTITIONS_PER_QUESTION = 256;
    private static final int MOST_TOPICS_REMEMBERED = 10_000;
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.once(500);

    /** Long enough for a deletion that has met a failover. */
    private static final long DELETION_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Sighting(Set<String> groups, long nanos) {}

    /** What the leaders have answered so far. */
    private static final class Census {
        final Set<String> groups = new TreeSet<>();
        boolean lacksAnAnswer;
    }

    private final NodeContext node;
    private final Set<Long> topicsWithout = new HashSet<>();
    private final Map<Long, Sighting> sightings = new HashMap<>();

    UnenrolledGroups(NodeContext node) {
        this.node = node;
    }

    /**
     * Gives nothing if a leader doesn't answer, or the groups have only just been found. Finds none while a node of 0.3.0 leads any of the partitions: it can't be asked, and
     * wouldn't spare those groups' jobs itself.
     */
    CompletableFuture<Optional<Set<String>>> find(Topic topic) {
        if (topicsWithout.contains(topic.number())) {
            return completedFuture(Optional.of(Set.of()));
        }
        Map<Integer, List<Long>> byJournal = new TreeMap<>();
        for (int index = 0; index < topic.partitionCount(); index++) {
            Route route = node.cluster().catalog().routeOf(topic, index);
            byJournal.computeIfAbsent(route.journal(), _ -> new ArrayList<>()).add(route.partitionId());
        }
        if (byJournal.keySet().stream().anyMatch(this::hasOlderLeader)) {
            return completedFuture(Optional.of(Set.of()));
        }
        var all = new Census();
        var enrolled = new Census();
        // A group enrols before it starts a queue, so the first partition must be the last to answer.
        return WatchedFuture.allOf(byJournal.entrySet().stream()
                        .map(each -> ask(each.getKey(), each.getValue(), all))
                        .toArray(CompletableFuture[]::new))
                .thenCompose(_ -> ask(
                        node.cluster().catalog().routeOf(topic, 0).journal(), List.of(topic.partitionId(0)), enrolled))
                .thenApply(_ -> conclude(topic, all, enrolled));
    }

    private boolean hasOlderLeader(int journal) {
        return node.cluster()
                .versions()
                .buildOf(node.cluster().topology().leaderOf(journal))
                .filter(build -> build.newest() < QueueMessage.ListQueues.FIRST_VERSION)
                .isPresent();
    }

    /** One journal's questions go one after another, so that a wide topic can't hold its leader's engine for long. */
    private CompletableFuture<Void> ask(int journal, List<Long> partitionIds, Census census) {
        List<Long> some = partitionIds.subList(0, Math.min(PARTITIONS_PER_QUESTION, partitionIds.size()));
        return node.calls()
                .ask(
                        () -> node.cluster().topology().leaderOf(journal),
                        id -> new QueueMessage.ListQueues(journal, id, some),
                        QueueMessage.GroupsListed.class,
                        PATIENCE)
                .thenCompose(reply -> {
                    reply.ifPresent(listed -> census.groups.addAll(listed.groups()));
                    census.lacksAnAnswer |= reply.isEmpty();
                    return census.lacksAnAnswer || some.size() == partitionIds.size()
                            ? completedFuture(null)
                            : ask(journal, partitionIds.subList(some.size(), partitionIds.size()), census);
                });
    }

    private Optional<Set<String>> conclude(Topic topic, Census all, Census enrolled) {
        if (all.lacksAnAnswer || enrolled.lacksAnAnswer) {
            return Optional.empty();
        }
        all.groups.removeAll(enrolled.groups);
        if (all.groups.isEmpty()) {
            if (topicsWithout.size() == MOST_TOPICS_REMEMBERED) {
                topicsWithout.clear();
            }
            topicsWithout.add(topic.number());
            sightings.remove(topic.number());
            return Optional.of(Set.of());
        }
        return haveLasted(topic, all.groups) ? Optional.of(all.groups) : Optional.empty();
    }

    /** A group that is being deleted looks the same for a moment. A row that was reserved for it would outlive it, and hold cleaning up. */
    private boolean haveLasted(Topic topic, Set<String> groups) {
        if (sightings.get(topic.number()) instanceof Sighting first
                && first.groups().containsAll(groups)) {
            return node.elapsedNanos() - first.nanos() >= DELETION_NANOS;
        }
        if (sightings.size() == MOST_TOPICS_REMEMBERED) {
            sightings.clear();
        }
        sightings.put(topic.number(), new Sighting(groups, node.elapsedNanos()));
        return false;
    }

    /** Says nothing unless it serves every one of the partitions, since a queue moves with its partition. */
    static void answer(LedQueues led, Member from, QueueMessage.ListQueues question) {
        NodeContext node = led.node.context;
        var _ = led.log()
                .confirm()
                .thenAcceptAsync(
                        leads -> groupsIn(question.partitionIds(), led)
                                .filter(_ -> leads)
                                .map(groups -> new QueueMessage.GroupsListed(question.id(), groups, List.of()))
                                .ifPresent(listed -> node.network().send(from.node(), listed)),
                        node.engine());
    }

    /** A reservation doesn't count, or it would keep itself alive after its group's deletion. */
    private static Optional<List<String>> groupsIn(List<Long> partitionIds, LedQueues led) {
        Set<String> groups = new TreeSet<>();
        for (long partitionId : partitionIds) {
            if (!(led.node.catalog().routeOf(partitionId) instanceof Route route && led.serves(route))) {
                return Optional.empty();
            }
            led.committed().of(route.pieceId()).stream()
                    .filter(row -> row.stage() != QueueStage.RESERVED)
                    .map(QueueState::group)
                    .forEach(groups::add);
        }
        return Optional.of(List.copyOf(groups));
    }
}
