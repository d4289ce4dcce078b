package quire.model;

/** How a request to a journal ended. */
public enum Outcome {
    OK,
    /** The batch repeats one that is committed, but whose offset can no longer be found. */
    ALREADY_STORED,
    /** The batch may repeat a committed one, and what could tell is lost. It isn't appended now, and a retry gets the same. */
    MAY_BE_STORED,
    /** This node doesn't lead the journal, or has stopped leading it. A batch may have been appended all the same. */
    NOT_LEADER,
    /** The journal can't commit just now, or the batch is early. Nothing was appended. */
    UNAVAILABLE,
    /** Appended, but not committed in time. It may still commit. */
    TIMED_OUT,
    /** A disk is nearly full. Nothing was appended; worth retrying. */
    DISK_FULL,
    /** It is the partition's first batch, and the nodes have no heap for another partition. Nothing was appended. */
    HEAP_FULL,
    /** The tenant stores all that its quota allows. Nothing was appended. */
    OVER_QUOTA,
    /** An operator has suspended the tenant. Nothing was appended. */
    SUSPENDED,
    /** The topic has been deleted. Nothing was appended. */
    DELETED,
    OUT_OF_ORDER_SEQUENCE,
    STALE_PRODUCER_EPOCH,
    /** The batch belongs to no open transaction of its producer's. Nothing was appended. */
    INVALID_TRANSACTION_STATE,
    /** Its coordinator has no such id, or another producer id for it. Nothing was appended. */
    UNKNOWN_TRANSACTIONAL_ID,
    /** The transaction may have no more partitions. Nothing was appended. */
    TRANSACTION_TOO_LARGE,
    /** No more transactions may be open in the partition until one ends. Nothing was appended; worth retrying. */
    TOO_MANY_TRANSACTIONS,
    /** The partition doesn't end at the expected offset. Nothing was appended. */
    UNEXPECTED_OFFSET;

    /** Whether a client that gets it sends the batch to the same node again. */
    public boolean isRetriedHere() {
        return this == UNAVAILABLE || this == TIMED_OUT || this == DISK_FULL || this == TOO_MANY_TRANSACTIONS;
    }

    public boolean isStored() {
        return this == OK || this == ALREADY_STORED;
    }
}
