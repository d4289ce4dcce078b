package quire.model.metadata;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The small half of the cluster's metadata, which changes at failover: nodes and journals. Immutable.
 *
 * @param journals indexed by id; journals are numbered from 0 and never removed
 */
public record Topology(SortedMap<Integer, NodeInfo> nodes, List<JournalRow> journals) {
    public static final Topology EMPTY = new Topology(Collections.emptySortedMap(), List.of());

    public @Nullable NodeInfo node(int id) {
        return nodes.get(id);
    }

    public JournalRow journal(int id) {
        return journals.get(id);
    }

    /** {@link JournalRow#NOBODY} also for a journal that has no row, since a loss of metadata can take one away. */
    public int leaderOf(int journal) {
        return journal < journals.size() ? journal(journal).leader() : JournalRow.NOBODY;
    }

    /**
     * The nodes whose copies have every journal's latest floor, since they may have to back up the catalog. Any other node is sure to have
     * only those of its own replicas.
     */
    public Set<Integer> keepersOfAllFloors() {
        return journals.isEmpty() ? Set.of() : Set.copyOf(journals.getFirst().replicas());
    }

    /** False for a journal that isn't known yet. */
    public boolean isHot(int journal) {
        return journal >= 0 && journal < journals.size() && journal(journal).kind() == JournalKind.HOT;
    }

    /** Whether this is its node's latest incarnation, running or not. */
    public boolean isRegistered(Member member) {
        return nodes.get(member.node()) instanceof NodeInfo node
                && node.member().equals(member);
    }

    public boolean takesWork(int id) {
        return nodes.get(id) instanceof NodeInfo node && node.takesWork();
    }

    public boolean mayLead(int id) {
        return nodes.get(id) instanceof NodeInfo node && node.mayLead();
    }

    public NodeCondition conditionOf(int id) {
        return nodes.get(id) instanceof NodeInfo node ? node.condition() : NodeCondition.HEALTHY;
    }

    public boolean leadsAny(int id) {
        return journals.stream().anyMatch(row -> row.leader() == id);
    }

    /** Whether clients are kept from a node, once none needs it. Java's take an expired certificate for a fatal error. */
    public boolean isWithheld(int id) {
        return conditionOf(id) == NodeCondition.EXPIRED_CERTIFICATE && !leadsAny(id);
    }

    /** Whether a journal is better led by the first node than by the second. */
    public boolean isFitter(int id, int than) {
        return nodes.get(id) instanceof NodeInfo one
                && (nodes.get(than) instanceof NodeInfo other
                        ? NodeInfo.FITTEST_FIRST.compare(one, other) < 0
                        : one.takesWork());
    }

    /** Whether this very incarnation is still running, as far as the controller knows. */
    public boolean isRunning(Member member) {
        NodeInfo node = nodes.get(member.node());
        return node != null && node.isRunning() && node.member().equals(member);
    }

    /** Why a journal can take no writes, and for whom it waits; empty if the table shows no reason. */
    public String waitingFor(JournalRow row) {
        if (row.hasLeader()) {
            List<Integer> others = row.replicas().stream()
                    .filter(node -> node != row.leader())
                    .sorted()
                    .toList();
            return inSyncNodes(row).size() >= JournalRow.MIN_COPIES
                    ? ""
                    : "one of nodes " + others + " to run and catch up, since a write needs two copies";
        }
        if (row.isUnverified()) {
            return (row.wasForgotten()
                            ? "two of its logs, since only lost metadata knew it: start every node, also any that was added lately"
                            : "its logs to be compared, since the controllers have lost metadata: start every node that is down")
                    + ". For a node that is gone, run `quire node lost`, and if it still waits, see `quire journal accept-loss`";
        }
        List<Integer> members = row.inSync().stream().map(Member::node).sorted().toList();
        List<Integer> awaited = awaitedNodes(row);
        if (!awaited.isEmpty()) {
            String reason = members.containsAll(awaited)
                    ? "any of the last in sync, " + members + ", may have the only complete log"
                    : "no second disk confirms the log of nodes " + members;
            String commands =
                    awaited.stream().map(id -> "`quire node lost " + id + "`").collect(Collectors.joining(" or "));
            return "nodes " + awaited + " to return, since " + reason + ". For a node that won't, run " + commands;
        }
        return intactMembers(row) == 0
                ? "an operator: nodes " + members
                        + " all lost data from their disks, or were restored; see `quire journal accept-loss`"
                : "nodes " + members + " to compare their logs";
    }

    /** The nodes that are down, and whose logs a journal without a leader waits for until they are {@linkplain #isLost lost}. */
    public List<Integer> awaitedNodes(JournalRow row) {
        if (row.hasLeader() || row.isUnverified()) {
            return List.of();
        }
        List<Integer> members = missingAmong(row.inSync().stream().map(Member::node));
        return members.isEmpty() && intactMembers(row) == 1 ? missingAmong(row.replicas().stream()) : members;
    }

    private List<Integer> missingAmong(Stream<Integer> ids) {
        return ids.filter(id -> isDown(id) && !isLost(id)).sorted().toList();
    }

    private long intactMembers(JournalRow row) {
        return row.inSync().stream()
                .filter(member -> nodes.get(member.node()) instanceof NodeInfo node
                        && node.isRunning()
                        && row.hasDiskOf(node.member()))
                .count();
    }

    /** See {@link NodeInfo#isLost}. */
    public boolean isLost(int id) {
        return nodes.get(id) instanceof NodeInfo node && node.isLost();
    }

    public boolean isDown(int id) {
        return !(nodes.get(id) instanceof NodeInfo node && node.isRunning());
    }

    /** Whether a journal goes on without the node. Replicas on the move don't count: that can take hours, a few at a time. */
    public boolean isCatchingUp(int node) {
        return journals.stream().anyMatch(row -> goesOnWithout(row, node));
    }

    /** The same for one journal. */
    public boolean goesOnWithout(JournalRow row, int node) {
        return row.hasLeader()
                && row.leaving() == JournalRow.NOBODY
                && row.replicas().contains(node)
                && !inSyncNodes(row).contains(node);
    }

    /** The nodes that are truly in sync now, leaving out members that have stopped but can't be removed yet. */
    public List<Integer> inSyncNodes(JournalRow row) {
        return row.inSync().stream().filter(this::isRunning).map(Member::node).toList();
    }
}
