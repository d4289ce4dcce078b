package quire.controller.balance;

import java.util.List;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.controller.placement.BalancingPolicy;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.protocol.NodeReport;

/** Evens out load by moving whole journals: their leadership, and their replicas. */
public final class LoadBalancer implements BalancingPolicy {
    private final FailureDetector detector;
    private final JournalWeights weights = new JournalWeights();
    private final SlowNodeDetector slowNodes;
    private final LeaderBalancer leaders;
    private final ReplicaBalancer replicas;

    public LoadBalancer(FailureDetector detector) {
        this.detector = detector;
        this.slowNodes = new SlowNodeDetector(detector);
        this.leaders = new LeaderBalancer(detector, weights, slowNodes);
        this.replicas = new ReplicaBalancer(detector, weights, slowNodes);
    }

    @Override
    public void report(int node, NodeReport report) {
        weights.report(node, report.loads());
        slowNodes.report(node, report);
        replicas.report(node, report);
    }

    @Override
    public void measure(Topology topology) {
        weights.sample(topology.journals());
        slowNodes.review(topology, node -> leaders.gaveOversizedJournalTo(node, topology));
    }

    @Override
    public double weightOf(JournalRow journal) {
        return weights.of(journal);
    }

    @Override
    public double ifLeading(JournalRow journal, int node, Topology topology) {
        double led = topology.journals().stream()
                .filter(row -> row.leader() == node)
                .mapToDouble(weights::of)
                .sum();
        return (led + weights.of(journal)) / slowNodes.leadShare(node);
    }

    @Override
    public void rebalance(PendingCommit pending, boolean calm) {
        // A node that is down for a while still has its share, or its absence would change everybody's.
        List<Integer> sharers = pending.nodes().stream()
                .filter(node -> node.duty() != NodeInfo.Duty.DECOMMISSION && !detector.isGoneForGood(node))
                .map(NodeInfo::id)
                .toList();
        leaders.plan(pending, sharers, calm);
        if (!weights.isLull()) {
            replicas.plan(pending, sharers, calm);
        }
    }

    @Override
    public int relief(int node) {
        return slowNodes.relief(node);
    }
}
