package quire.controller.election;

import quire.model.metadata.JournalRow;

/** All that an election knows of load. It chooses between candidates that are equally safe, so any answer is safe. */
public interface LeadershipLoad {
    /** How heavy the journal is beside the others: the average one weighs 1. */
    double weightOf(JournalRow journal);

    /**
     * How heavily the node would be loaded if it led this journal too. Only for comparing one node with another.
     *
     * @param led the weight of those of its kind that it leads already
     */
    double ifLeading(JournalRow journal, int node, double led);

    /** Whether the journal has writers that a change of leader may harm. */
    boolean isPinned(JournalRow journal);

    /** Whether the node's disk is still slow, though it has had time to shed load. Unlike a full link, that wouldn't follow a journal to its next leader. */
    boolean staysSlow(int node);
}
