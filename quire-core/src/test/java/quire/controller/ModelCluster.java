package quire.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import quire.controller.ControlMessage.Load;
import quire.controller.ControlMessage.Pong;
import quire.controller.ControlMessage.Yield;
import quire.model.Address;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.NodeInfo;
import quire.model.NodeInfo.Duty;
import quire.model.NodeInfo.Liveness;
import quire.model.Ticks;
import quire.model.Topology;

/** The controller's balancing, a second at a time, over 300 journals whose nodes are only arithmetic. */
final class ModelCluster {
    static final int JOURNALS = 300;
    private static final int HOT_PARTITIONS = 300;
    private static final double QUIET_SHARE = 0.06;
    private static final double NOISE = 0.3;

    /** The leaders that stepped aside, in order. */
    final List<Yield> handovers = new ArrayList<>();

    /** What all the journals' writes cost a second. */
    double traffic = 1.5e9;

    private final Random random;
    private final double[] shares = new double[JOURNALS];
    private final FailureDetector detector = new FailureDetector(new ControllerConfig(0, 1500, 600_000));
    private final Elections elections = new Elections(detector);
    private Balancing balancing = new Balancing(detector);
    private final Draft draft = new Draft(new Topology(new TreeMap<>(), List.of()));

    ModelCluster(int nodes, double zipf, long seed) {
        random = new Random(seed);
        addNodes(nodes);
        Placement placement = new Placement(draft.topology());
        IntStream.range(0, JOURNALS).forEach(id -> draft.put(placement.newJournal(id, draft.nodes())));
        dealHotPartitions(zipf);
    }

    void dealHotPartitions(double zipf) {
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
            int id = draft.nodes().size();
            draft.put(new NodeInfo(
                    new Member(id, 1, 1), new Address("node" + id, 9092), "rack" + id % 3, Liveness.LIVE, Duty.NORMAL));
        }
    }

    void stop(int id) {
        draft.put(node(id).with(Liveness.FENCED));
    }

    void start(int id) {
        draft.put(node(id).with(Liveness.LIVE));
        detector.putOnProbation(id);
    }

    void replaceController() {
        balancing = new Balancing(detector);
    }

    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            IntStream.range(0, Ticks.PER_SECOND).forEach(_ -> detector.tick());
            draft.nodes().stream().filter(NodeInfo::isRunning).forEach(this::report);
            elections.fillVacancies(draft);
            draft.journals().forEach(this::reviewInSync);
            for (Yield request : balancing.plan(draft)) {
                handovers.add(request);
                draft.put(draft.topology().journal(request.journal()).withLeader(request.successor()));
            }
        }
    }

    private void report(NodeInfo node) {
        detector.answered(node, false);
        List<Load> loads = draft.journals().stream()
                .filter(row -> row.leader() == node.id())
                .map(row -> new Load(row.id(), (long) (traffic * shares[row.id()] * noise())))
                .toList();
        balancing.report(node.id(), new Pong(false, 0, loads));
    }

    private double noise() {
        return Math.max(0, 1 + NOISE * random.nextGaussian());
    }

    private void reviewInSync(JournalRow row) {
        List<Member> members = row.replicas().stream()
                .map(this::node)
                .filter(NodeInfo::isRunning)
                .map(NodeInfo::member)
                .toList();
        if (!members.equals(row.inSync())) {
            draft.put(row.withInSync(members));
        }
    }

    private NodeInfo node(int id) {
        return Objects.requireNonNull(draft.topology().node(id));
    }

    List<JournalRow> journals() {
        return draft.journals();
    }

    List<Integer> leaders() {
        return journals().stream().map(JournalRow::leader).toList();
    }

    double shareOf(int journal) {
        return shares[journal];
    }

    /** The traffic that a node leads, as a multiple of the mean. */
    double led(int node) {
        return draft.nodes().size()
                * journals().stream()
                        .filter(row -> row.leader() == node)
                        .mapToDouble(row -> shares[row.id()])
                        .sum();
    }

    /** The same for the hottest journal alone, which no balancing can improve on. */
    double hottest() {
        return draft.nodes().size() * Arrays.stream(shares).max().orElseThrow();
    }

    DoubleSummaryStatistics overNodes(IntToDoubleFunction measure) {
        return draft.nodes().stream()
                .mapToInt(NodeInfo::id)
                .mapToDouble(measure)
                .summaryStatistics();
    }
}
