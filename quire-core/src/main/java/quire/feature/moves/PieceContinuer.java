package quire.feature.moves;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quire.feature.moves.protocol.MoveMessage.Handoffs;
import quire.feature.moves.protocol.MoveMessage.WantHandoffs;
import quire.model.Network;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;

/** Asks for the handoffs of the partitions that have been routed to this journal, and commits each as a new piece. */
final class PieceContinuer {
    private static final int MAX_PER_QUESTION = 2000;

    private final JournalContext journal;
    private final Catalog catalog;
    private final ClusterState cluster;
    private final Network network;

    /** The routes, by partition, whose pieces the committed state lacks. */
    private final Map<Long, Route> awaited = new LinkedHashMap<>();

    private final Set<Route> unasked = new LinkedHashSet<>();

    /** By the present leadership. An entry that has timed out may still commit, so it is never appended again. */
    private final Set<Route> appended = new HashSet<>();

    private int retries;

    PieceContinuer(JournalContext journal, ClusterState cluster, Network network) {
        this.journal = journal;
        this.catalog = cluster.catalog();
        this.cluster = cluster;
        this.network = network;
    }

    void reconsiderAll() {
        awaited.clear();
        unasked.clear();
        catalog.routesInto(journal.id()).forEach(this::reconsider);
    }

    /** The route has been committed, or its piece has. On a follower, either may be the first to arrive. */
    void reconsider(Route route) {
        if (isAwaited(route)) {
            awaited.put(route.partitionId(), route);
            unasked.add(route);
        } else {
            forget(route);
        }
    }

    private boolean isAwaited(Route route) {
        return route.journal() == journal.id()
                && route.equals(catalog.routes().get(route.partitionId()))
                && !(journal.replica().state().partition(route.pieceId()) instanceof Partition held
                        && held.piece().number() >= route.piece());
    }

    private void forget(Route route) {
        awaited.remove(route.partitionId(), route);
        unasked.remove(route);
        appended.remove(route);
    }

    /** Topics may have been deleted, and a follower's partitions may have moved on. */
    void forgetOutdated() {
        if (!awaited.isEmpty()) {
            awaited.values().stream()
                    .filter(route -> !isAwaited(route))
                    .toList()
                    .forEach(this::forget);
        }
    }

    List<Route> awaited() {
        return List.copyOf(awaited.values());
    }

    boolean awaits(long partitionId) {
        return !awaited.isEmpty() && awaited.containsKey(partitionId);
    }

    /** Whether this leader has yet to get the route's handoff. */
    boolean lacks(Route route) {
        return isAwaited(route) && !appended.contains(route);
    }

    /** All that earlier leaders appended has been applied by now, or is gone for good. */
    void beginLeadership() {
        appended.clear();
        unasked.addAll(awaited.values());
    }

    /** The source's leader is the first to apply a seal. */
    void act() {
        if (!unasked.isEmpty()) {
            bySource(unasked).forEach((source, routes) -> {
                JournalRow row = journal.topology().journal(source);
                ask(row.hasLeader() ? row.leader() : row.preferredLeader(), row, routes);
            });
            unasked.clear();
        }
    }

    /** Tries the source's replicas in turn. */
    void askAgain() {
        if (!awaited.isEmpty()) {
            retries++;
            bySource(awaited.values()).forEach((source, routes) -> {
                JournalRow row = journal.topology().journal(source);
                ask(row.replicas().get(Math.floorMod(retries, row.replicas().size())), row, routes);
            });
        }
    }

    private Map<Integer, List<Route>> bySource(Collection<Route> routes) {
        Map<Integer, List<Route>> bySource = new TreeMap<>();
        routes.stream()
                .filter(route -> !appended.contains(route))
                .forEach(route -> bySource.computeIfAbsent(route.from(), _ -> new ArrayList<>())
                        .add(route));
        return bySource;
    }

    private void ask(int node, JournalRow source, List<Route> routes) {
        List<Route> some = routes.stream().limit(MAX_PER_QUESTION).toList();
        network.send(node, new WantHandoffs(source.id(), source.lossEpoch(), some));
    }

    void onHandoffs(Handoffs answer, ControlLog log) {
        accept(
                answer.handoffs().stream()
                        .filter(handoff -> isAwaited(handoff.route())
                                && journal.topology()
                                                .journal(handoff.route().from())
                                                .lossEpoch()
                                        == answer.lossEpoch())
                        .toList(),
                log);
    }

    void accept(List<Handoff> handoffs, ControlLog log) {
        List<Handoff> accepted = new ArrayList<>();
        List<Long> orphans = new ArrayList<>();
        for (Handoff handoff : handoffs) {
            Route route = handoff.route();
            if (isAwaited(route)
                    && catalog.topicOfPartition(route.partitionId()) instanceof Topic topic
                    && appended.add(route)) {
                accepted.add(handoff.jumpingTo(cluster.acceptedLosses().floorForContinuing(route, topic)));
                if (journal.replica().state().partition(route.pieceId()) != null) {
                    orphans.add(route.pieceId());
                }
            }
        }
        if (!orphans.isEmpty()) {
            // Such a piece had this id long ago. It was dropped, and an accepted loss has brought it back.
            log.appendControl(new Payload.DeletePartitions(orphans));
        }
        if (!accepted.isEmpty()) {
            log.appendControl(JournalCount.entryFor(cluster));
            log.appendControl(new Payload.ContinuePieces(accepted));
        }
    }
}
