package quire.controller.membership;

import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import quire.model.metadata.Controllers;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/**
 * The next step towards the controllers that the cluster should have. Each step swaps one voter, adds two or removes two, so most of the
 * new voters are old ones.
 *
 * @param following the voters that are at work, the leader included
 * @param lost the voters that should give up their seats
 * @param spares the nodes that could take one. A lost voter is among them if its node now runs at another address.
 */
record VoterPlan(
        Topology topology,
        Controllers wish,
        Set<Integer> voters,
        Set<Integer> following,
        Set<Integer> lost,
        Set<Integer> spares) {
    private static final int FEWEST = 3;

    /** @param spreads whether voters that are at work may be moved to other racks or hosts */
    Optional<Set<Integer>> next(boolean spreads) {
        return replaceLost()
                .or(this::shrink)
                .or(this::seatChosen)
                .or(this::grow)
                .or(() -> spreads ? spread() : Optional.empty());
    }

    private Optional<Set<Integer>> replaceLost() {
        if (lost.stream().anyMatch(spares::contains)) {
            return Optional.of(voters);
        }
        return leastWanted(voters, lost::contains).flatMap(leaver -> withBestSpare(without(voters, leaver)));
    }

    /** Five that lack one still bear a restart, and five that lack two don't. */
    private Optional<Set<Integer>> shrink() {
        boolean isDue = wish.wanted() < voters.size()
                || lost.size() > 1
                || lost.stream().anyMatch(this::isDecommissioned);
        return voters.size() > FEWEST && isDue
                ? withoutLeastWanted(voters).flatMap(this::withoutLeastWanted)
                : Optional.empty();
    }

    private Optional<Set<Integer>> seatChosen() {
        return wish.chosen().stream().anyMatch(spares::contains)
                ? leastWanted(voters, voter -> !wish.chosen().contains(voter))
                        .flatMap(leaver -> withBestSpare(without(voters, leaver)))
                : Optional.empty();
    }

    private Optional<Set<Integer>> grow() {
        return wish.wanted() > voters.size() && following.equals(voters)
                ? withBestSpare(voters).flatMap(this::withBestSpare)
                : Optional.empty();
    }

    private Optional<Set<Integer>> spread() {
        if (!wish.chosen().isEmpty() || !following.equals(voters)) {
            return Optional.empty();
        }
        return withoutLeastWanted(voters)
                .flatMap(this::withBestSpare)
                .filter(next -> byCrowding().compare(next, voters) < 0);
    }

    private Optional<Set<Integer>> withoutLeastWanted(Set<Integer> among) {
        return leastWanted(among, _ -> true).map(leaver -> without(among, leaver));
    }

    private Optional<Integer> leastWanted(Set<Integer> among, Predicate<Integer> mayLeave) {
        return among.stream()
                .filter(mayLeave)
                .max(Comparator.<Integer, Boolean>comparing(voter -> !following.contains(voter))
                        .thenComparing(voter -> lost.contains(voter))
                        .thenComparing(voter -> !wish.chosen().contains(voter))
                        .thenComparingLong(voter -> sharing(voter, among, VoterPlan::shareRack))
                        .thenComparingLong(voter -> sharing(voter, among, NodeInfo::sharesHostWith))
                        .thenComparing(Comparator.naturalOrder()));
    }

    private Optional<Set<Integer>> withBestSpare(Set<Integer> staying) {
        return spares.stream()
                .filter(spare -> !staying.contains(spare))
                .min(Comparator.<Integer, Boolean>comparing(
                                spare -> !wish.chosen().contains(spare))
                        .thenComparingLong(spare -> sharing(spare, staying, VoterPlan::shareRack))
                        .thenComparingLong(spare -> sharing(spare, staying, NodeInfo::sharesHostWith))
                        .thenComparing(Comparator.naturalOrder()))
                .map(spare -> {
                    Set<Integer> next = new TreeSet<>(staying);
                    next.add(spare);
                    return next;
                });
    }

    /** Racks come first, since a rack that is lost takes its hosts with it. */
    private Comparator<Set<Integer>> byCrowding() {
        return Comparator.<Set<Integer>>comparingLong(nodes -> crowding(nodes, VoterPlan::shareRack))
                .thenComparingLong(nodes -> crowding(nodes, NodeInfo::sharesHostWith));
    }

    private long crowding(Set<Integer> nodes, BiPredicate<NodeInfo, NodeInfo> share) {
        return nodes.stream().mapToLong(node -> sharing(node, nodes, share)).sum();
    }

    private long sharing(int id, Set<Integer> others, BiPredicate<NodeInfo, NodeInfo> share) {
        return others.stream()
                .filter(other -> topology.node(id) instanceof NodeInfo one
                        && topology.node(other) instanceof NodeInfo two
                        && share.test(one, two))
                .count();
    }

    /** A node that names no rack may be in any. */
    private static boolean shareRack(NodeInfo one, NodeInfo other) {
        return one.rack().isEmpty() || other.rack().isEmpty() || one.rack().equals(other.rack());
    }

    private boolean isDecommissioned(int id) {
        return topology.node(id) instanceof NodeInfo node && node.duty() == NodeInfo.Duty.DECOMMISSION;
    }

    private static Set<Integer> without(Set<Integer> nodes, int leaver) {
        Set<Integer> rest = new TreeSet<>(nodes);
        rest.remove(leaver);
        return rest;
    }
}
