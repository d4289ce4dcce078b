package quire.model.metadata;

import quire.model.codec.Coded;

/**
 * The controller's judgement of a running node. In any condition but the first the node is <i>demoted</i>, and leads nothing
 * that a node in an earlier one could. They are declared from best to worst.
 */
public enum NodeCondition implements Coded {
    HEALTHY(0, "is healthy"),
    SLOW_READS(1, "is slow to read its disk"),
    SLOW_WRITES(2, "is slow to store writes"),
    SLOW_ANSWERS(3, "is slow to answer other nodes"),
    UNREADABLE_DISK(4, "can't read its disk"),
    /** From cluster version 4. */
    NO_BUCKET(10, "lacks the cluster's bucket and prefix"),
    EXPIRED_CERTIFICATE(5, "has an expired certificate"),
    NO_FRONT_DOOR(6, "isn't reached by the front door"),
    STUCK_THREAD(7, "has a stuck thread"),
    BROKEN_LINKS(8, "can't exchange data with other nodes"),
    STALLED_DISK(9, "has a disk whose flushes stall");

    private final int code;
    private final String phrase;

    NodeCondition(int code, String phrase) {
        this.code = code;
        this.phrase = phrase;
    }

    @Override
    public int code() {
        return code;
    }

    /** For operators. It follows the node's name. */
    public String phrase() {
        return phrase;
    }

    public boolean isSlow() {
        return this == SLOW_READS || isSlowReplica();
    }

    public boolean isOfDisk() {
        return this == SLOW_READS || this == SLOW_WRITES || this == UNREADABLE_DISK || this == STALLED_DISK;
    }

    public boolean isSlowReplica() {
        return this == SLOW_WRITES || this == SLOW_ANSWERS;
    }

    /** Whether the node also leaves the in-sync sets that keep two others. It is still sent their entries. */
    public boolean holdsUpCommits() {
        return isSlowReplica() || isStalled();
    }

    /** Whether the node gets hardly a write done. */
    public boolean isStalled() {
        return this == BROKEN_LINKS || this == STALLED_DISK;
    }
}
