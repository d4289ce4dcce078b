package quire.controller.placement;

import java.util.Set;
import quire.controller.commit.PendingCommit;
import quire.controller.election.LeadershipLoad;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;

/**
 * Decides what should move because of load. Elections and repair know no more of it than this, and stay safe whatever it
 * answers, so one policy can replace another. It only records its choices in journals' rows: {@link ReplicaMover} and
 * {@link PreferredLeaderRestorer} carry them out.
 */
public interface BalancingPolicy extends LeadershipLoad {
    /** Takes in what a node has measured. */
    void report(int node, NodeReport report);

    /** Ends a second of reports. Called before anything moves in that second. */
    void measure(Topology topology);

    /** Those that lead more than their share in pinned partitions alone, as last measured. */
    Set<Integer> nodesCrowdedByPins();

    /** Whether its leader has lately declined to hand it over, since workers would have lost their locks. */
    boolean hasDeclinedHandover(JournalRow journal);

    /** Whether the node's commits keep pace with its peers' just now, so that it can take another journal. */
    boolean keepsUpAsLeader(int node);

    /**
     * Called once a second while there are journals, after repair has had its turn.
     *
     * @param calm whether no journal has lately been kept from its preferred leader. Until then, loads mislead.
     * @param mayMovePinned whether a {@linkplain #isPinned pinned} journal may change leader to even out their numbers
     */
    void rebalance(PendingCommit pending, boolean calm, boolean mayMovePinned);
}
