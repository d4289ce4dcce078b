package quire.controller.health;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.flow.NodeCapacity;
import quire.flow.NodeCapacity.Cause;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Strain;
import quire.model.metadata.Topology;

/** Every node's {@link NodeCapacity}, and whose lateness it is: one node's, its follower's, or the whole cluster's. */
public final class CapacityTable {
    private static final Logger LOG = LoggerFactory.getLogger(CapacityTable.class);

    /** For which all nodes must have queues, or hold tenants back, before the cluster counts as full. */
    private static final double FILLING_SECONDS = 2;

    /** After an overload, nodes work off their backlogs at different times, and both delays and loads mislead. */
    private static final double DRAINING_SECONDS = 10;

    /** A load that fills the cluster for longer is its usual one, and excuses no node's fault. */
    private static final double LONGEST_SURGE_SECONDS = 60;

    /** In shares. A node with less that is quick, as one that is new or was slow, has room even in a full cluster. */
    private static final double UNDERUSED = 0.75;

    /** The leaders whose commits one slow node makes late: itself, and those that it follows. */
    private static final int HELD_UP_BY_ONE = 5;

    private final Readings readings;
    private final Map<Integer, NodeCapacity> capacities = new HashMap<>();
    private final Map<Integer, Member> members = new HashMap<>();

    /** Those that were late with their own commits in the last second. */
    private final Set<Integer> lateLeaders = new HashSet<>();

    /** Those that are full with the rest of the cluster. */
    private final Set<Integer> full = new HashSet<>();

    /** For each node that has lately held busy tenants back, how much longer its load counts as understated. */
    private final Map<Integer, Double> holdingSeconds = new HashMap<>();

    private IntToDoubleFunction carried = _ -> Double.NaN;
    private List<JournalRow> swamped = List.of();
    private double queuedSeconds;
    private double drainingSeconds;
    private double fullSeconds;

    CapacityTable(Readings readings) {
        this.readings = readings;
    }

    /**
     * @param shares each node's load as a multiple of the mean, or NaN if the mean is too small to matter
     * @param journals those with a partition that is a node's share or more by itself
     */
    public void noteLoads(IntToDoubleFunction shares, List<JournalRow> journals) {
        carried = shares;
        swamped = journals;
    }

    /** Of a sound node's. */
    public double capacity(int node) {
        return capacities.get(node) instanceof NodeCapacity capacity ? capacity.fraction() : 1;
    }

    /** Whether the node is later than its peers, and may be accepting less than it is offered. */
    public boolean isLate(int node) {
        return capacities.get(node) instanceof NodeCapacity capacity && (capacity.isLate() || capacity.isSaturated());
    }

    /** Whether it has lately accepted less than it was offered, though other nodes had room and its followers weren't late. */
    public boolean isHoldingBack(int node) {
        return holdingSeconds.containsKey(node) && !isClusterFull();
    }

    /** Whether it is as full as the rest of a full cluster. */
    public boolean isFull(int node) {
        return full.contains(node);
    }

    public boolean isSaturated(int node) {
        return capacities.get(node) instanceof NodeCapacity capacity && capacity.isSaturated();
    }

    /** Whether its commits kept pace with its peers' in the last second. Unlike the verdict, this makes no allowance for a new process. */
    public boolean keepsUpAsLeader(int node) {
        return !lateLeaders.contains(node);
    }

    /** Whether hardly a node has room, so that moving load would only add work. */
    public boolean isClusterFull() {
        return drainingSeconds > 0;
    }

    /** No node is on time then, though each keeps up with the others. */
    boolean isInSurge() {
        return (isClusterFull() || queuedSeconds > 0) && fullSeconds < LONGEST_SURGE_SECONDS;
    }

    Strain strainOf(NodeInfo node) {
        return capacityOf(node).strain(full.contains(node.id()));
    }

    void reset(NodeInfo node) {
        capacityOf(node).reset();
    }

    /**
     * @param held each node's journals
     * @param carriesLessThanMost in bytes, whatever it was offered
     */
    void review(
            Topology topology,
            Map<Integer, List<JournalRow>> held,
            Function<NodeInfo, NodeHealthHistory> histories,
            Predicate<NodeInfo> carriesLessThanMost,
            double seconds) {
        capacities.keySet().retainAll(topology.nodes().keySet());
        members.keySet().retainAll(topology.nodes().keySet());
        lateLeaders.clear();
        topology.nodes().keySet().stream()
                .filter(id -> readings.ratioAsLeader(id) > NodeCapacity.LATE)
                .forEach(lateLeaders::add);
        holdingSeconds.replaceAll((_, left) -> left - seconds);
        holdingSeconds.values().removeIf(left -> left <= 0);
        topology.nodes().keySet().stream()
                .filter(id -> readings.isHoldingBack(id) && !readings.hasLateFollower(id))
                .forEach(id -> holdingSeconds.put(id, DRAINING_SECONDS));
        reviewCluster(topology, areMostHoldingBack(topology), seconds);
        for (NodeInfo node : topology.nodes().values()) {
            review(
                    node,
                    held.getOrDefault(node.id(), List.of()),
                    histories.apply(node),
                    readings.isStarved(node.id(), topology),
                    carriesLessThanMost,
                    seconds);
        }
    }

    /** Such leaders keep their followers' queues short, however much is offered. One that has a late follower shows nothing of the rest. */
    private boolean areMostHoldingBack(Topology topology) {
        List<Integer> leaders = topology.nodes().values().stream()
                .filter(NodeInfo::mayLead)
                .map(NodeInfo::id)
                .toList();
        List<Integer> witnesses = leaders.stream()
                .filter(id -> !(readings.ratioAsFollower(id) > NodeCapacity.LATE || readings.hasLateFollower(id)))
                .toList();
        return (isClusterFull()
                        || leaders.stream().filter(readings::isHoldingBack).count()
                                >= Math.min(leaders.size(), HELD_UP_BY_ONE + 1))
                && 2 * witnesses.stream().filter(readings::isHoldingBack).count() > witnesses.size();
    }

    private void reviewCluster(Topology topology, boolean areMostHoldingBack, double seconds) {
        boolean wasFull = isClusterFull();
        boolean hasLoad = topology.nodes().keySet().stream().anyMatch(id -> carried.applyAsDouble(id) > 0);
        queuedSeconds =
                hasLoad && (areMostHoldingBack || readings.haveAllNodesQueues(topology)) ? queuedSeconds + seconds : 0;
        drainingSeconds = queuedSeconds > (wasFull ? 0 : FILLING_SECONDS - seconds / 2)
                ? DRAINING_SECONDS
                : drainingSeconds - seconds;
        fullSeconds = isClusterFull() ? fullSeconds + seconds : 0;
        full.clear();
        topology.nodes().keySet().stream()
                .filter(id -> isClusterFull() && !(carried.applyAsDouble(id) < UNDERUSED && isQuick(id)))
                .forEach(full::add);
        if (isClusterFull() != wasFull) {
            LOG.info(wasFull ? "The nodes have room again" : "All nodes are full, so no load is moved between them");
        }
    }

    private boolean isQuick(int id) {
        return !(readings.hasQueue(id) || readings.isHoldingBack(id)) || readings.ratioAsFollower(id) < 1;
    }

    private void review(
            NodeInfo node,
            List<JournalRow> held,
            NodeHealthHistory history,
            boolean isStarved,
            Predicate<NodeInfo> carriesLessThanMost,
            double seconds) {
        int id = node.id();
        NodeCapacity capacity = capacityOf(node);
        NodeCondition condition = history.verdict(node.condition());
        if (node.isRunning() && condition.isSlowReplica()) {
            capacity.noteFault(condition.phrase());
        }
        if (!node.mayLead() || condition.isSlowReplica()) {
            capacity.suspend();
            return;
        }
        double[] ratios = latenessOf(id);
        // Full nodes take turns at being the latest. Only one that also gets less done, or less CPU, is weaker than the
        // rest.
        if (full.contains(id) && !isStarved && !carriesLessThanMost.test(node)) {
            Arrays.setAll(ratios, index -> Math.min(ratios[index], NodeCapacity.ON_TIME));
        }
        // Cold code, and work that it does for another node or to become a replica, will pass by themselves.
        if ((isStarved || Arrays.stream(ratios).anyMatch(ratio -> ratio > NodeCapacity.LATE))
                && (readings.isWarmingUp(id) || hasPassingWork(id, held))) {
            capacity.suspend();
        } else {
            capacity.observe(ratios, seconds, carried.applyAsDouble(id), causeOfLateness(id, history, isStarved));
        }
    }

    private Cause causeOfLateness(int id, NodeHealthHistory history, boolean isStarved) {
        // Without hot load there would be nothing to relieve it of.
        if (isStarved && carried.applyAsDouble(id) >= 0) {
            return Cause.STARVATION;
        }
        if (!history.hasMoreLoadThanItHasBorne()) {
            return Cause.WEAKNESS;
        }
        // A follower is to blame after all if the other one keeps up with the same partition.
        return swamped.stream()
                        .filter(row -> row.replicas().contains(id))
                        .anyMatch(row -> row.leader() == id
                                || row.replicasBut(row.leader()).stream().allMatch(this::isBehindPeers))
                ? Cause.ONE_PARTITION
                : Cause.MORE_LOAD;
    }

    private boolean isBehindPeers(int node) {
        return capacities.get(node) instanceof NodeCapacity capacity && !capacity.isOnTime();
    }

    /** Its delays as a follower and as a leader, as multiples of its peers', as far as they were measured. */
    private double[] latenessOf(int id) {
        // A very hot partition's commits wait for their pace, on any node.
        boolean isSwamped = swamped.stream().anyMatch(row -> row.replicas().contains(id));
        double asLeader = readings.hasLateFollower(id) || isSwamped ? Double.NaN : readings.ratioAsLeader(id);
        return DoubleStream.of(readings.ratioAsFollower(id), asLeader)
                .filter(ratio -> !Double.isNaN(ratio))
                .toArray();
    }

    private static boolean hasPassingWork(int id, List<JournalRow> held) {
        return held.stream()
                .anyMatch(row -> (row.leader() == id && row.awaitsPreferredLeader())
                        || (row.isMoving() && row.newcomer() == id));
    }

    private NodeCapacity capacityOf(NodeInfo node) {
        NodeCapacity capacity = capacities.computeIfAbsent(node.id(), id -> new NodeCapacity(id, node.strain()));
        if (members.put(node.id(), node.member()) instanceof Member before && !before.equals(node.member())) {
            capacity.noteRestart();
        }
        return capacity;
    }
}
