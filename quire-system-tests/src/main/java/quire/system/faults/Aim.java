package quire.system.faults;

/** The role of the node that a fault hits, at the moment that it is chosen. */
enum Aim {
    /** Leads a hot partition's journal. */
    LEADER,
    /** Follows it. */
    FOLLOWER,
    /** Leads the controller quorum. */
    CONTROLLER
}
