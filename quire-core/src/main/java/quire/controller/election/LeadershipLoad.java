package quire.controller.election;

import quire.model.JournalRow;
import quire.model.Topology;

/** All that an election knows of load. It chooses between candidates that are equally safe, so any answer is safe. */
@FunctionalInterface
public interface LeadershipLoad {
    /** How heavily the node would be loaded if it led this journal too. Only for comparing one node with another. */
    double ifLeading(JournalRow journal, int node, Topology topology);
}
