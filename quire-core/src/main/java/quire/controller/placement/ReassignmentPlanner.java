package quire.controller.placement;

import java.util.ArrayList;
import java.util.List;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.Yield;
import quire.protocol.NodeReport;

/**
 * Takes a second's steps in all that can wait: journals for new nodes, repair, returns to preferred leaders, then balancing. What can't
 * wait, a journal without a leader, is the business of elections.
 */
public final class ReassignmentPlanner {
    private final JournalPool pool;
    private final BalancingPolicy policy;
    private final PreferredLeaderRestorer restorer;
    private final DiskSpace space = new DiskSpace();
    private final ReplicaMover mover;
    private final ElectiveHandovers elective;

    public ReassignmentPlanner(FailureDetector detector, JournalPool pool, BalancingPolicy policy) {
        this.pool = pool;
        this.policy = policy;
        this.restorer = new PreferredLeaderRestorer(detector, policy::weightOf, policy::keepsUpAsLeader);
        this.mover = new ReplicaMover(
                detector,
                pool,
                space,
                policy::weightOf,
                row -> policy.isPinned(row) || policy.hasDeclinedHandover(row));
        this.elective = new ElectiveHandovers(policy::isPinned);
    }

    public void report(int node, NodeReport report) {
        policy.report(node, report);
        restorer.report(node, report);
        mover.report(node, report.holed());
        mover.reportCopying(node, report);
        space.reportRoom(node, report.hasRoom());
        space.reportFull(node, report.isFull());
        report.loads().forEach(load -> space.reportSize(load.journal(), load.retainedBytes()));
    }

    /** Called about once a second. Returns the leaders to ask to step aside. */
    public List<Yield> plan(PendingCommit pending) {
        pool.review(pending);
        policy.measure(pending.topology());
        pool.noteCrowded(policy.nodesCrowdedByPins());
        elective.callOffPinned(pending, mover);
        for (JournalRow row : pending.journals()) {
            if (row.hasLeader() && row.leaving() == row.leader() && policy.hasDeclinedHandover(row)) {
                mover.callOffUnlessNeeded(row, pending);
            }
        }
        List<JournalRow> before = List.copyOf(pending.journals());
        List<Yield> yields = new ArrayList<>(mover.advance(pending));
        // A share of nothing is not a number, and a node measured so would never again be found short of its own.
        if (pending.journals().isEmpty()) {
            return yields;
        }
        restorer.review(pending);
        yields.addAll(restorer.handovers(pending.topology()));
        // Where new nodes get journals of their own, only a fault or a decommission makes the numbers uneven.
        policy.rebalance(pending, restorer.isCalm(), pool.layout().followsNodes());
        elective.noteChoices(before, pending.topology());
        return yields;
    }

    public boolean isStoppedByFullDisks(int journal, Topology topology) {
        return space.stops(topology.journal(journal), topology);
    }
}
