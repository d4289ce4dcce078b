package quire.quorum.roster;

import java.util.List;
import java.util.Optional;
import quire.quorum.QuorumConfig.Voter;

/** What the rest of a node knows of its cluster. It may be out of date, and gives nobody a vote. Any thread may call it. */
public interface NodeKnowledge {
    /** 0 if it doesn't know yet. */
    long clusterId();

    /** Empty if it doesn't know yet. */
    List<Voter> controllers();

    Optional<Voter> registered(int node);

    /** Whether it has metadata from after a later loss, which it gets only once its own controllers can be no quorum. */
    default boolean hasJoinedAnEraAfter(long losses) {
        return true;
    }

    /** Where a process with that id last said that it is, on the peer port. */
    default Optional<Voter> advertised(int node) {
        return Optional.empty();
    }
}
