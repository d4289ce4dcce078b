package quire.groups.coordinator;

/**
 * A member is being told to give up its partitions, since its positions may lie beyond an accepted loss. Once isn't enough:
 * librdkafka takes no notice in the middle of a rebalance.
 */
final class Recall {
    /** A client that comes back with its partitions this often never gives them up, and would be refused for ever. */
    private static final int MAX_IGNORED = 20;

    private boolean told;
    private int ignored;

    /** Returns whether it is any use. */
    boolean tell() {
        told = ignored < MAX_IGNORED;
        return told;
    }

    /** The member has rejoined with its partitions. */
    void noteIgnored() {
        if (told) {
            told = false;
            ignored++;
        }
    }
}
