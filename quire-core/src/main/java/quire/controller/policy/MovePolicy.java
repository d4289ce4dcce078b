package quire.controller.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.controller.health.CapacityTable;
import quire.controller.health.HealthTable;
import quire.controller.membership.FailureDetector;
import quire.controller.move.PartitionMover;
import quire.controller.placement.BalancingPolicy;
import quire.controller.policy.HotPartitionPlanner.Choice;
import quire.controller.policy.LoadReports.Located;
import quire.model.Ticks;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;

/**
 * Evens out load by moving partitions. One that turns hot goes to a hot journal, moves again only if that clearly relieves a
 * node, and goes home when it has cooled. Quiet journals change leader only to even out their numbers.
 * A {@linkplain PartitionMover#isPinned pinned} partition makes the same moves, but only among its leader's own journals.
 */
public final class MovePolicy implements BalancingPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(MovePolicy.class);

    /** What an idle journal weighs. It has partitions and consumers, and may be the next to get busy. */
    private static final double IDLE_WEIGHT = 0.15;

    /** Below this cost a second for the average journal, a few small writes, weights would be mostly chance. */
    private static final double LULL_COST = 10_000;

    /** Every node answers a ping within this time. */
    private static final int PING_GAP_TICKS = 3;

    private static final int KEPT_TICKS = 600 * Ticks.PER_SECOND;

    private final ClusterState state;
    private final FailureDetector detector;
    private final PartitionMover mover;
    private final LoadReports reports;
    private final HotPartitionPlanner planner = new HotPartitionPlanner();
    private final HomeReturns returns = new HomeReturns();
    private final HealthTable health;
    private final CapacityTable capacities;
    private final TenantRehomer rehomer;

    private final Map<Long, Long> keptUntil = new HashMap<>();
    private Set<Integer> crowdedByPins = Set.of();
    private double meanJournalCost;
    private long handoffsAwaitedTick;
    private long tick;

    public MovePolicy(ClusterState state, FailureDetector detector, HealthTable health, PartitionMover mover) {
        this.state = state;
        this.detector = detector;
        this.mover = mover;
        this.health = health;
        this.capacities = health.capacities();
        this.reports = new LoadReports(state.catalog(), mover::isPinned);
        this.rehomer = new TenantRehomer(state.catalog(), mover::isPinned);
    }

    @Override
    public void report(int node, NodeReport report) {
        reports.report(node, report, state.topology());
        if (report.awaitsHandoffs()) {
            handoffsAwaitedTick = tick;
        }
    }

    /** An operator has moved these, and wouldn't want them back in a minute. Load may still move them. */
    public void keepFromHome(List<Move> moves) {
        moves.forEach(move -> keptUntil.put(move.partitionId(), tick + KEPT_TICKS));
    }

    /** Does what shouldn't wait for the next second. */
    public void tick() {
        reports.tick();
        mover.stays().tick();
        if (++tick <= PING_GAP_TICKS) {
            return;
        }
        Topology topology = state.topology();
        if (reports.hasHotPartitionInQuietJournal(topology)) {
            evacuate(hotTargets(topology), topology);
        }
        if (tick % (Ticks.PER_SECOND / TenantRehomer.STEPS_PER_SECOND) == 0) {
            rehome(topology);
        }
    }

    @Override
    public void measure(Topology topology) {
        meanJournalCost = topology.journals().stream()
                .mapToLong(row -> reports.totalCost(row.id()))
                .average()
                .orElse(0);
        List<Located> hot = reports.hotPartitions();
        NodeLoads loads = loads(hot, topology);
        crowdedByPins = loads.crowdedByPins(hot);
        capacities.noteLoads(
                loads::carriedBy,
                hot.stream()
                        .filter(loads::isOversized)
                        .map(one -> topology.journal(one.journal()))
                        .toList());
    }

    @Override
    public Set<Integer> nodesCrowdedByPins() {
        return crowdedByPins;
    }

    @Override
    public void rebalance(PendingCommit pending, boolean calm, boolean mayMovePinned) {
        Topology topology = pending.topology();
        mover.stays().callOffHandovers(pending);
        choosePreferredLeaders(pending, calm, mayMovePinned);
        HotTargets targets = hotTargets(topology);
        evacuate(targets, topology);
        List<Located> hot = asOffered(reports.hotPartitions(), topology);
        NodeLoads loads = loads(hot, topology);
        List<Choice> choices = planner.rebalance(hot, targets, loads, topology, calm);
        request(choices, "to relieve a node");
        sendHome(topology);
    }

    /**
     * A leader measures only what it accepts, so one that holds producers back would look idle. Each of its partitions counts for at least
     * the median of those that flow freely.
     */
    private List<Located> asOffered(List<Located> hot, Topology topology) {
        Predicate<Located> isHeld =
                one -> capacities.isHoldingBack(topology.journal(one.journal()).leader());
        long[] free = hot.stream()
                .filter(isHeld.negate())
                .mapToLong(Located::cost)
                .sorted()
                .toArray();
        long usual = free.length == 0 ? 0 : free[free.length / 2];
        return hot.stream()
                .map(one -> isHeld.test(one) ? one.costingAtLeast(usual) : one)
                .toList();
    }

    @Override
    public boolean keepsUpAsLeader(int node) {
        return capacities.keepsUpAsLeader(node);
    }

    private void sendHome(Topology topology) {
        keptUntil.values().removeIf(until -> until <= tick);
        returns.forgetOld(tick);
        List<Move> homeward = new ArrayList<>();
        for (Route route : reports.cooledPartitions()) {
            if (!keptUntil.containsKey(route.partitionId())
                    && homeFor(route, topology) instanceof JournalRow home
                    && mover.canReceive(home, topology)
                    && returns.admit(route, tick)) {
                homeward.add(Move.of(route, home.id()));
            }
        }
        mover.requestForBalance(homeward);
    }

    /** Null if it is pinned, and has none just now. */
    private @Nullable JournalRow homeFor(Route route, Topology topology) {
        JournalRow home =
                topology.journal(Siblings.homeOf(route, state.catalog()).orElse(route.home()));
        JournalRow present = topology.journal(route.journal());
        if (!mover.isPinned(route.partitionId()) || home.keepsLeaderOf(present)) {
            return home;
        }
        // A handover that is due may bring the two together again.
        if (present.awaitsPreferredLeader() || home.preferredLeader() == present.leader()) {
            return null;
        }
        return topology.journals().stream()
                .filter(row -> row.kind() == JournalKind.QUIET
                        && row.keepsLeaderOf(present)
                        && mover.canReceive(row, topology))
                .min(Comparator.comparingInt(row -> state.catalog().partitionsWithHome(row.id())))
                .orElse(null);
    }

    @Override
    public boolean isPinned(JournalRow journal) {
        return state.catalog().pinsLeaderOf(journal.id());
    }

    @Override
    public boolean hasDeclinedHandover(JournalRow journal) {
        return mover.stays().hasJournal(journal);
    }

    @Override
    public boolean staysSlow(int node) {
        return health.hasLongHadSlowDisk(node, state.topology());
    }

    /** What an absent node has left to its neighbours isn't spread further, since it may take it back. */
    private void choosePreferredLeaders(PendingCommit pending, boolean calm, boolean mayMovePinned) {
        if (!calm || capacities.isClusterFull() || pending.nodes().stream().anyMatch(this::isAway)) {
            return;
        }
        for (JournalKind kind : JournalKind.values()) {
            new PreferredLeaderBalancer(
                            pending,
                            kind,
                            this::isPinned,
                            mover.stays()::hasJournal,
                            id -> pending.topology().node(id) instanceof NodeInfo node
                                    && detector.isTrusted(node)
                                    && !capacities.isSaturated(id))
                    .evenOut(mayMovePinned);
        }
    }

    private boolean isAway(NodeInfo node) {
        return !node.mayLead() && node.duty() != NodeInfo.Duty.DECOMMISSION && !detector.isGoneForGood(node);
    }

    private void evacuate(HotTargets targets, Topology topology) {
        List<Located> hot = reports.hotPartitions();
        NodeLoads loads = loads(hot, topology);
        List<Choice> choices = HotPartitionPlanner.evacuate(hot, targets, loads, topology);
        request(choices, "from quiet or unhealthy ones");
    }

    /** One that the next commit is to create is none of them: a choice is remembered, and that commit may be slow, or fail. */
    private HotTargets hotTargets(Topology topology) {
        List<JournalRow> fit = topology.journals().stream()
                .limit(state.topology().journals().size())
                .filter(row -> row.kind() == JournalKind.HOT && mover.canReceive(row, topology))
                .toList();
        return new HotTargets(fit, row -> trouble(row, topology));
    }

    /** A node that is merely down is no trouble: if partitions left its journals, every restart would add pieces. */
    private int trouble(JournalRow row, Topology topology) {
        for (int id : row.replicas()) {
            if (!(topology.node(id) instanceof NodeInfo node) || detector.isGoneForGood(node)) {
                return HotTargets.LOST_REPLICA;
            }
        }
        boolean hasSlowReplica =
                row.replicas().stream().anyMatch(id -> topology.conditionOf(id).isSlowReplica());
        return hasSlowReplica ? HotTargets.SLOW_REPLICA : 0;
    }

    private void rehome(Topology topology) {
        List<JournalRow> quiet = topology.journals().stream()
                .filter(row -> row.kind() == JournalKind.QUIET)
                .toList();

        HomeCounts homes = new HomeCounts(
                topology, rehomer.partitionsByHome(), row -> mover.canReceive(row, topology), this::isPinned);
        mover.requestForBalance(rehomer.step(homes, quiet.size(), tick - handoffsAwaitedTick > PING_GAP_TICKS));
    }

    private void request(List<Choice> choices, String reason) {
        List<Move> moves = new ArrayList<>();
        for (Choice choice : choices) {
            NodeReport.HotPartition partition = choice.partition().partition();
            reports.requested(choice.partition(), choice.to());
            moves.add(new Move(partition.partitionId(), partition.piece(), choice.to()));
        }
        if (!moves.isEmpty()) {
            LOG.info("Moving {} partitions to hot journals, {}", moves.size(), reason);
        }
        mover.requestForBalance(moves);
    }

    private NodeLoads loads(List<Located> hot, Topology topology) {
        return new NodeLoads(topology, reports::otherCost, hot, capacities);
    }

    @Override
    public double weightOf(JournalRow journal) {
        return meanJournalCost < LULL_COST
                ? 1
                : IDLE_WEIGHT + (1 - IDLE_WEIGHT) * reports.totalCost(journal.id()) / meanJournalCost;
    }

    @Override
    public double ifLeading(JournalRow journal, int node, double led) {
        // A node that keeps up takes its part of the quiet journals, or their tenants would all log in to the others.
        double capacity = capacities.capacity(node);
        return (led + weightOf(journal))
                / (journal.kind() == JournalKind.HOT || capacities.isLate(node) ? capacity : 1);
    }
}
