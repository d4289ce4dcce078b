package quire.controller.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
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
    private final TenantRehomer rehomer;

    /** Nodes that have given up journals with no fault. Nothing justifies a change of leader that could harm a writer. */
    private final Set<Integer> onlyLate = new HashSet<>();

    /** The same may be true of any node that was at work when this controller took over, until another's leaving explains an imbalance. */
    private final Set<Integer> perhapsOnlyLate = new HashSet<>();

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
        this.reports = new LoadReports(state.catalog(), mover::isPinned);
        this.rehomer = new TenantRehomer(state.catalog(), mover::isPinned);
        state.topology().nodes().values().stream()
                .filter(NodeInfo::mayLead)
                .forEach(node -> perhapsOnlyLate.add(node.id()));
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
        health.noteLoads(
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
        List<Located> hot = reports.hotPartitions();
        NodeLoads loads = loads(hot, topology);
        List<Choice> choices = planner.rebalance(hot, targets, loads, topology, row -> calm || relief(row) > 0);
        request(choices, "to relieve a node");
        sendHome(topology);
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
    public boolean staysSlow(int node) {
        return health.hasLongHadSlowDisk(node, state.topology());
    }

    private void choosePreferredLeaders(PendingCommit pending, boolean calm, boolean mayMovePinned) {
        for (NodeInfo node : pending.nodes()) {
            if (!node.mayLead()) {
                onlyLate.remove(node.id());
                perhapsOnlyLate.removeIf(other -> other == node.id() || !isAway(node));
            } else if (mustNotTake(node.id(), JournalKind.HOT)) {
                onlyLate.add(node.id());
            }
        }
        for (JournalKind kind : JournalKind.values()) {
            boolean anySlow = pending.nodes().stream().anyMatch(node -> mustNotTake(node.id(), kind));
            var leaders = new PreferredLeaderBalancer(
                    pending,
                    kind,
                    this::isPinned,
                    mover.stays()::hasJournal,
                    id -> pending.topology().node(id) instanceof NodeInfo node
                            && detector.isTrusted(node)
                            && !mustNotTake(id, kind));
            leaders.takeAll(row ->
                    kind == JournalKind.HOT && health.mustGiveUpHotJournals(row.preferredLeader()) && !isPinned(row));
            // What a slow or absent node has left to its neighbours isn't spread further, since it may take it back.
            if (calm && !anySlow && pending.nodes().stream().noneMatch(this::isAway)) {
                leaders.evenOut(node -> mayMovePinned && !onlyLate.contains(node) && !perhapsOnlyLate.contains(node));
            }
        }
    }

    private boolean isAway(NodeInfo node) {
        return !node.mayLead() && node.duty() != NodeInfo.Duty.DECOMMISSION && !detector.isGoneForGood(node);
    }

    private boolean mustNotTake(int node, JournalKind kind) {
        return kind == JournalKind.HOT && health.relief(node) >= HealthTable.NO_HOT_LOAD;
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
                return 2;
            }
        }
        boolean hasSlowReplica =
                row.replicas().stream().anyMatch(id -> topology.conditionOf(id).isSlowReplica());
        return hasSlowReplica || relief(row) >= HealthTable.NO_HOT_LOAD ? 1 : 0;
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
            reports.requested(partition, choice.to());
            moves.add(new Move(partition.partitionId(), partition.piece(), choice.to()));
        }
        if (!moves.isEmpty()) {
            LOG.info("Moving {} partitions to hot journals, {}", moves.size(), reason);
        }
        mover.requestForBalance(moves);
    }

    private NodeLoads loads(List<Located> hot, Topology topology) {
        return new NodeLoads(topology, reports::otherCost, hot, this::handicap);
    }

    @Override
    public double weightOf(JournalRow journal) {
        return meanJournalCost < LULL_COST
                ? 1
                : IDLE_WEIGHT + (1 - IDLE_WEIGHT) * reports.totalCost(journal.id()) / meanJournalCost;
    }

    @Override
    public double ifLeading(JournalRow journal, int node, double led) {
        return mustNotTake(node, journal.kind()) ? Double.MAX_VALUE : (led + weightOf(journal)) / (1 - handicap(node));
    }

    /** The highest step of any of the journal's nodes. */
    private int relief(JournalRow row) {
        int highest = 0;
        for (int node : row.replicas()) {
            highest = Math.max(highest, health.relief(node));
        }
        return highest;
    }

    /** The shares of hot partitions that the node is to be spared. */
    private double handicap(int node) {
        return health.relief(node) >= HealthTable.LESS_LOAD ? 0.6 : 0;
    }
}
