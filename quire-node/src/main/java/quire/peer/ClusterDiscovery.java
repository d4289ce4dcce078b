package quire.peer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quire.model.metadata.Address;
import quire.model.metadata.Controllers.Seat;

/**
 * How a node whose disk has joined no cluster learns which one is its own, and who its controllers are. Every cluster uses the
 * same ids, and addresses are used again, so one caller proves nothing: it takes most of the seeds. A seed counts for the cluster
 * that it names. One with an empty disk names none, and counts for a cluster that <em>misses</em> it: one that calls it, or
 * that has another of the seeds and lists its id as down. Any thread may call it.
 */
public final class ClusterDiscovery {
    /** They must fit in a greeting. */
    private static final int MOST_CLUSTERS_NAMED = 8;

    /**
     * @param introducer a node that belongs to the cluster
     * @param controllers as that node knows them; empty while the cluster is being founded
     */
    public record Finding(long clusterId, int introducer, List<Seat> controllers) {}

    private final int self;
    private final List<Seat> seeds;
    private final Map<Seat, Greeting> answers = new HashMap<>();
    private final Map<Integer, Greeting> callers = new HashMap<>();
    private final Set<Integer> emptyCallers = new HashSet<>();

    ClusterDiscovery(int self, Map<Integer, Address> seeds) {
        this.self = self;
        this.seeds = Seat.all(new TreeMap<>(seeds));
    }

    /** The node that was dialled there has greeted this one. */
    synchronized void answeredAt(Seat dialled, Greeting greeting) {
        answers.put(dialled, greeting);
    }

    synchronized void calledBy(Greeting greeting) {
        if (greeting.clusterId() == 0) {
            emptyCallers.add(greeting.from().node());
        } else {
            callers.put(greeting.from().node(), greeting);
        }
    }

    /** The other seeds, and whomever a greeting has named as a controller. */
    synchronized List<Seat> worthAsking() {
        Stream<Seat> named = Stream.concat(answers.values().stream(), callers.values().stream())
                .flatMap(greeting -> greeting.controllers().stream());
        return Stream.concat(seeds.stream(), named)
                .filter(node -> !isSelf(node))
                .distinct()
                .toList();
    }

    synchronized List<Long> clustersThatMissThisNode() {
        return Stream.concat(answersOf(seeds).filter(Greeting::missesAddressee), callers.values().stream())
                .map(Greeting::clusterId)
                .distinct()
                .limit(MOST_CLUSTERS_NAMED)
                .toList();
    }

    /** Nothing until most of the seeds count for one cluster, and a seed or one of its controllers has named it when dialled. */
    synchronized Optional<Finding> finding() {
        Stream<Greeting> callersControllers = callers.values().stream()
                .flatMap(caller ->
                        answersOf(caller.controllers()).filter(answer -> answer.clusterId() == caller.clusterId()));
        return Stream.concat(answersOf(seeds), callersControllers)
                .filter(answer -> answer.namedCluster() != 0 && hasTheSeeds(answer.namedCluster()))
                .map(answer -> new Finding(answer.namedCluster(), answer.from().node(), answer.controllers()))
                .reduce((first, next) ->
                        first.controllers().isEmpty() && first.clusterId() == next.clusterId() ? next : first);
    }

    private boolean hasTheSeeds(long clusterId) {
        if (isMost(seeds, seed -> names(seed, clusterId))) {
            return true;
        }
        // Where no seed knows the cluster, one that it doesn't miss may be a new cluster's, beside two reused
        // addresses.
        boolean isNamed = seeds.stream().anyMatch(seed -> names(seed, clusterId));
        return clustersThatMissThisNode().contains(clusterId)
                && isMost(seeds, seed -> countsFor(seed, clusterId))
                && seeds.stream()
                        .filter(answers::containsKey)
                        .allMatch(seed -> countsFor(seed, clusterId) || (isNamed && names(seed, 0)));
    }

    private boolean countsFor(Seat seed, long clusterId) {
        if (isSelf(seed)) {
            return clustersThatMissThisNode().contains(clusterId);
        }
        return answers.get(seed) instanceof Greeting answer
                && (answer.namedCluster() == clusterId || answer.missedBy().contains(clusterId));
    }

    /**
     * For each calling cluster that may not have lost its metadata, the controllers that may still hold it. It is known to be lost only
     * once most of its controllers have answered without it, and none with it. The list is empty where the controllers may
     * have changed, to nodes that are silent.
     */
    synchronized Map<Long, List<Seat>> controllersElsewhere() {
        Map<Long, List<Seat>> byCluster = new TreeMap<>();
        for (Greeting caller : callers.values()) {
            long clusterId = caller.clusterId();
            List<Seat> named = caller.controllers();
            List<Seat> left =
                    named.stream().filter(seat -> !hasLost(seat, clusterId)).toList();
            boolean isLost = isMost(named, seat -> !left.contains(seat))
                    && answersOf(left).findAny().isEmpty();
            // The seeds' voters wait for each other anyway.
            if (!isLost && !seeds.containsAll(left)) {
                byCluster.put(clusterId, left);
            } else if (mayHaveASilentQuorum(caller)) {
                byCluster.putIfAbsent(clusterId, List.of());
            }
        }
        return byCluster;
    }

    /** The calling clusters of which no caller has heard a controller since it started. They may have grown and changed since. */
    synchronized Set<Long> hearsay() {
        Set<Long> clusters = new HashSet<>();
        callers.values().forEach(caller -> clusters.add(caller.clusterId()));
        callers.values().stream()
                .filter(Greeting::hasBeenRegistered)
                .forEach(caller -> clusters.remove(caller.clusterId()));
        return clusters;
    }

    /** The caller may have been away while the controllers changed. Any two nodes could then be a quorum. */
    private boolean mayHaveASilentQuorum(Greeting caller) {
        Stream<Integer> members = callers.values().stream()
                .filter(other -> other.clusterId() == caller.clusterId())
                .map(other -> other.from().node());
        long accountedFor = Stream.of(seeds.stream().map(Seat::node), emptyCallers.stream(), members)
                .flatMap(ids -> ids)
                .distinct()
                .count();
        return caller.nodeCount() == 0 || caller.nodeCount() - accountedFor >= 2;
    }

    /** A seed that the cluster calls stands for a silent controller of its id, whose machine it has replaced. */
    private boolean hasLost(Seat controller, long clusterId) {
        if (answers.get(controller) instanceof Greeting answer) {
            return answer.clusterId() != clusterId;
        }
        return seeds.stream()
                .filter(seed -> seed.node() == controller.node() && countsFor(seed, clusterId))
                .anyMatch(seed -> isSelf(seed) || hasLost(seed, clusterId));
    }

    /**
     * If the seeds' disks are all empty, only their callers can say whose metadata they have lost.
     *
     * @param hasController whether that cluster is known to have a controller at work, and so hasn't lost these
     */
    synchronized boolean suggests(long clusterId, boolean hasController) {
        if (answersOf(seeds).anyMatch(answer -> answer.namedCluster() != 0)) {
            return seeds.stream().anyMatch(seed -> names(seed, clusterId));
        }
        return !hasController
                && seeds.stream().anyMatch(this::isSelf)
                && isMost(seeds, seed -> isSelf(seed) || names(seed, 0))
                && clustersThatMissThisNode().contains(clusterId);
    }

    private boolean isSelf(Seat node) {
        return node.node() == self && seeds.contains(node);
    }

    private boolean names(Seat node, long clusterId) {
        return answers.get(node) instanceof Greeting answer && answer.namedCluster() == clusterId;
    }

    private Stream<Greeting> answersOf(List<Seat> nodes) {
        return nodes.stream().flatMap(node -> Stream.ofNullable(answers.get(node)));
    }

    private static boolean isMost(List<Seat> nodes, Predicate<Seat> test) {
        return 2 * nodes.stream().filter(test).count() > nodes.size();
    }
}
