package quire.controller;

import java.util.ArrayList;
import java.util.List;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.protocol.ControlMessage.Yield;
import quire.protocol.NodeReport;

/** Everything that moves journals by choice, as opposed to {@link Elections}, which moves them because it must. */
final class Balancing {
    private final FailureDetector detector;
    private final JournalWeights weights = new JournalWeights();
    private final Strain strain;
    private final Homecoming homecoming;
    private final LeaderBalancer leaders;
    private final ReplicaBalancer replicas;
    private final ReplicaMover mover;

    Balancing(FailureDetector detector) {
        this.detector = detector;
        this.strain = new Strain(detector);
        this.homecoming = new Homecoming(detector, weights);
        this.leaders = new LeaderBalancer(detector, weights, strain);
        this.replicas = new ReplicaBalancer(detector, weights, strain);
        this.mover = new ReplicaMover(detector, weights);
    }

    void report(int node, NodeReport report) {
        weights.report(node, report.loads());
        strain.report(node, report);
        homecoming.report(node, report);
        replicas.report(node, report);
        mover.report(node, report);
    }

    /** How heavily the node would be loaded if it led this journal too, for comparing candidates. */
    double burdenWith(JournalRow journal, int node, Topology topology) {
        double led = topology.journals().stream()
                .filter(row -> row.leader() == node)
                .mapToDouble(weights::of)
                .sum();
        return (led + weights.of(journal)) / strain.leadShare(node);
    }

    int relief(int node) {
        return strain.relief(node);
    }

    /** Called about once a second. Returns the leaders to ask to step aside. */
    List<Yield> plan(Draft draft) {
        weights.sample(draft.journals());
        strain.review(draft.topology(), node -> leaders.gaveGiantTo(node, draft.topology()));
        List<Yield> yields = new ArrayList<>(mover.advance(draft));
        // A share of nothing is not a number, and a node measured so would never again be found short of its own.
        if (draft.journals().isEmpty()) {
            return yields;
        }
        homecoming.review(draft);
        yields.addAll(homecoming.handovers(draft.topology()));
        // A node that is down for a while still has its share, or its absence would change everybody's.
        List<Integer> sharers = draft.nodes().stream()
                .filter(node -> node.duty() != NodeInfo.Duty.DECOMMISSION && !detector.isGoneForGood(node))
                .map(NodeInfo::id)
                .toList();
        leaders.plan(draft, sharers, homecoming.isCalm());
        if (!weights.isLull()) {
            replicas.plan(draft, sharers, homecoming.isCalm());
        }
        return yields;
    }
}
