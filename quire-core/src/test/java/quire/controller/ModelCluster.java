package quire.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import quire.controller.balance.LoadBalancer;
import quire.controller.commit.PendingCommit;
import quire.controller.election.LeaderElector;
import quire.controller.membership.FailureDetector;
import quire.controller.placement.BalancingPolicy;
import quire.controller.placement.JournalPool;
import quire.controller.placement.PoolLayout;
import quire.controller.placement.ReassignmentPlanner;
import quire.controller.placement.ReplicaPlacer;
import quire.model.Address;
import quire.model.JournalKind;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.NodeInfo;
import quire.model.NodeInfo.Duty;
import quire.model.NodeInfo.Liveness;
import quire.model.Ticks;
import quire.model.Topology;
import quire.protocol.ControlMessage.Yield;
import quire.protocol.NodeReport;
import quire.protocol.NodeReport.Commits;
import quire.protocol.NodeReport.Delay;
import quire.protocol.NodeReport.Load;

/** The controller's balancing, a second at a time, over 300 journals whose nodes are only arithmetic. */
final class ModelCluster {
    private static final int JOURNALS = 300;
    private static final int HOT_PARTITIONS = 300;
    private static final double QUIET_SHARE = 0.06;
    private static final double NOISE = 0.3;
    private static final double COPIED_BYTES_PER_SECOND = 100e6;

    /** The leaders that stepped aside, in order. */
    final List<Yield> handovers = new ArrayList<>();

    /** A journal for each replica that was copied. */
    final List<Integer> replicaMoves = new ArrayList<>();

    /** Of the nodes that are slower than the rest. */
    final Map<Integer, Double> speeds = new HashMap<>();

    /** Nodes whose commits are slow while they lead more than the hottest journal's worth. */
    final Set<Integer> crowded = new HashSet<>();

    /** What all the journals' writes cost a second. */
    double traffic = 1.5e9;

    double retentionSeconds = 10;

    /** With more, a node that has a speed of its own falls out of its hot journals' in-sync sets. */
    double heldAtMost = Double.MAX_VALUE;

    /** How busy an average node is. */
    double utilisation = 0.5;

    private final int racks;
    private final Random random;
    private final double[] shares = new double[JOURNALS];
    private final Map<Integer, Double> bytesCopied = new HashMap<>();
    private final Map<Integer, Integer> reliefs = new HashMap<>();
    private final FailureDetector detector = new FailureDetector(1500, 600_000);
    private final PendingCommit pending = new PendingCommit(new Topology(new TreeMap<>(), List.of()));
    private BalancingPolicy policy = new LoadBalancer(detector);
    private ReassignmentPlanner planner =
            new ReassignmentPlanner(detector, new JournalPool(new PoolLayout.Fixed(JOURNALS)), policy);

    ModelCluster(int nodes, double zipf, long seed) {
        this(nodes, 3, zipf, seed);
    }

    ModelCluster(int nodes, int racks, double zipf, long seed) {
        this(racks, seed);
        addNodes(nodes);
        addJournals(zipf);
    }

    /** With neither nodes nor journals yet. */
    ModelCluster(int racks, long seed) {
        this.racks = racks;
        random = new Random(seed);
    }

    /** On the nodes that are running. */
    void addJournals(double zipf) {
        List<NodeInfo> running =
                pending.nodes().stream().filter(NodeInfo::isRunning).toList();
        ReplicaPlacer placer = new ReplicaPlacer(pending.topology(), PoolLayout.ANY_WIDTH);
        IntStream.range(0, JOURNALS).forEach(id -> pending.put(placer.newJournal(id, JournalKind.QUIET, running)));
        double sum = IntStream.rangeClosed(1, HOT_PARTITIONS)
                .mapToDouble(rank -> Math.pow(rank, -zipf))
                .sum();
        Arrays.fill(shares, QUIET_SHARE / JOURNALS);
        for (int rank = 1; rank <= HOT_PARTITIONS; rank++) {
            shares[random.nextInt(JOURNALS)] += (1 - QUIET_SHARE) * Math.pow(rank, -zipf) / sum;
        }
    }

    void addNodes(int count) {
        for (int i = 0; i < count; i++) {
            int id = pending.nodes().size();
            pending.put(new NodeInfo(
                    new Member(id, 1, 1),
                    new Address("node" + id, 9092),
                    "rack" + id % racks,
                    Liveness.LIVE,
                    Duty.NORMAL));
        }
    }

    void stop(int id) {
        pending.put(node(id).with(Liveness.FENCED));
    }

    void start(int id) {
        pending.put(node(id).with(Liveness.LIVE));
        detector.putOnProbation(id);
    }

    void replaceController() {
        policy = new LoadBalancer(detector);
        planner = new ReassignmentPlanner(detector, new JournalPool(new PoolLayout.Fixed(JOURNALS)), policy);
    }

    void forgetMoves() {
        handovers.clear();
        replicaMoves.clear();
    }

    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            IntStream.range(0, Ticks.PER_SECOND).forEach(_ -> detector.tick());
            report();
            new LeaderElector(detector, policy).fillVacancies(pending);
            journals().forEach(this::replicate);
            for (Yield request : planner.plan(pending)) {
                handovers.add(request);
                pending.put(pending.topology().journal(request.journal()).withLeader(request.successor()));
            }
        }
    }

    private void report() {
        double[] delays = IntStream.range(0, pending.nodes().size())
                .mapToDouble(this::delayMicros)
                .toArray();
        for (NodeInfo node :
                pending.nodes().stream().filter(NodeInfo::isRunning).toList()) {
            List<Load> loads = new ArrayList<>();
            List<Delay> races = new ArrayList<>();
            Commits commits = new Commits(0, 0);
            for (JournalRow row : pending.topology().journals()) {
                if (row.leader() == node.id()) {
                    loads.add(new Load(row.id(), (long) (traffic * shares[row.id()] * noise()), retainedBytes(row)));
                    race(row, delays, races);
                    commits = commits.plus(commits(row, delays));
                }
            }
            detector.answered(node, false);
            planner.report(
                    node.id(),
                    new NodeReport(loads, races, commits, reliefs.getOrDefault(node.id(), 0), true, List.of()));
            reliefs.put(node.id(), policy.relief(node.id()));
        }
    }

    private void race(JournalRow row, double[] delays, List<Delay> races) {
        List<Integer> followers = row.inSync().stream()
                .map(Member::node)
                .filter(id -> id != row.leader())
                .toList();
        if (followers.size() == 2 && traffic > 0) {
            long first = (long) (delays[followers.getFirst()] * random.nextExponential());
            long last = (long) (delays[followers.getLast()] * random.nextExponential());
            races.add(new Delay(followers.getFirst(), 1, first, last));
            races.add(new Delay(followers.getLast(), 1, last, first));
        }
    }

    private Commits commits(JournalRow row, double[] delays) {
        long batches = (long) (traffic / 1e4 * shares[row.id()]);
        double slowest = row.inSync().stream()
                .mapToDouble(member -> delays[member.node()])
                .max()
                .orElseThrow();
        double sending = crowded.contains(row.leader()) ? 60_000 * Math.max(0, led(row.leader()) - hottest()) / 0.2 : 0;
        return new Commits(batches, (long) (batches * (delays[row.leader()] + slowest + sending)));
    }

    /** A queue's: short until the node is nearly full. Past that, producers are held back, and it grows no longer. */
    private double delayMicros(int node) {
        return 3000 / Math.max(0.02, 1 - busy(node)) * noise();
    }

    /** Leading is three fifths of the work. */
    double busy(int node) {
        return utilisation * (0.6 * led(node) + 0.4 * held(node)) / speeds.getOrDefault(node, 1.0);
    }

    private double noise() {
        return Math.max(0, 1 + NOISE * random.nextGaussian());
    }

    private long retainedBytes(JournalRow row) {
        return (long) (traffic * shares[row.id()] * retentionSeconds);
    }

    private void replicate(JournalRow row) {
        int copying = row.leaving() != JournalRow.NOBODY && !copy(row)
                ? row.replicas().getLast()
                : JournalRow.NOBODY;
        List<Member> members = row.replicas().stream()
                .map(this::node)
                .filter(node -> node.isRunning() && node.id() != copying && !isSwampedBy(row, node.id()))
                .map(NodeInfo::member)
                .toList();
        if (!members.equals(row.inSync())) {
            pending.put(row.withInSync(members));
        }
    }

    private boolean isSwampedBy(JournalRow row, int node) {
        return node != row.leader()
                && shares[row.id()] > 2.0 / JOURNALS
                && speeds.containsKey(node)
                && held(node) > heldAtMost;
    }

    /** Gives the hottest shares to the journals of one node. */
    void heatUp(int node) {
        double[] sorted = Arrays.stream(shares).sorted().toArray();
        int rank = 0;
        for (JournalRow row : journals().stream()
                .sorted(Comparator.comparing(row -> row.replicas().contains(node)))
                .toList()) {
            shares[row.id()] = sorted[rank++];
        }
    }

    /** Returns whether the new replica has everything. */
    private boolean copy(JournalRow row) {
        if (row.memberOn(row.replicas().getLast()) != null) {
            return true;
        }
        if (bytesCopied.merge(row.id(), COPIED_BYTES_PER_SECOND, Double::sum)
                < retainedBytes(row) + COPIED_BYTES_PER_SECOND) {
            return false;
        }
        bytesCopied.remove(row.id());
        replicaMoves.add(row.id());
        return true;
    }

    NodeInfo node(int id) {
        return Objects.requireNonNull(pending.topology().node(id));
    }

    List<JournalRow> journals() {
        return pending.journals();
    }

    List<Integer> leaders() {
        return journals().stream().map(JournalRow::leader).toList();
    }

    double shareOf(int journal) {
        return shares[journal];
    }

    /** The traffic that a node leads, as a multiple of the mean. */
    double led(int node) {
        double share = 0;
        for (JournalRow row : pending.topology().journals()) {
            share += row.leader() == node ? shares[row.id()] : 0;
        }
        return share * pending.topology().nodes().size();
    }

    /** The traffic that it holds replicas of, as a multiple of the mean. */
    double held(int node) {
        double share = 0;
        for (JournalRow row : pending.topology().journals()) {
            share += row.replicas().contains(node) ? shares[row.id()] : 0;
        }
        return share * pending.topology().nodes().size() / JournalRow.COPIES;
    }

    double replicas(int node) {
        return (double)
                journals().stream().filter(row -> row.replicas().contains(node)).count();
    }

    /** What a node would lead with the hottest journal alone, which no balancing can improve on. */
    double hottest() {
        return pending.nodes().size() * Arrays.stream(shares).max().orElseThrow();
    }

    DoubleSummaryStatistics overNodes(IntToDoubleFunction measure) {
        return pending.nodes().stream()
                .mapToInt(NodeInfo::id)
                .mapToDouble(measure)
                .summaryStatistics();
    }
}
