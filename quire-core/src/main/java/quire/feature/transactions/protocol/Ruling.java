package quire.feature.transactions.protocol;

import quire.model.codec.Coded;

/** A coordinator's answer to a request about a transaction. Each names the error that a Produce request gets for it. */
public enum Ruling implements Coded {
    GRANTED(0),
    /** The node doesn't coordinate the id, or couldn't commit in time. It may have been done all the same. {@code NOT_ENOUGH_REPLICAS}. */
    NOT_COORDINATOR(1),
    /** The id's earlier transaction is still ending, or too many requests wait. Nothing was done. {@code NOT_ENOUGH_REPLICAS}. */
    BUSY(2),
    /** The id is unknown, has expired, or has another producer id. {@code INVALID_PRODUCER_ID_MAPPING}. */
    UNKNOWN_PRODUCER(3),
    /** A later producer has taken the id. {@code INVALID_PRODUCER_EPOCH}. */
    FENCED(4),
    /** The epoch has ended with its transaction, as by a timeout, but this producer may ask for the next. {@code INVALID_PRODUCER_EPOCH}. */
    EPOCH_ENDED(5),
    /** No transaction is open, or the partition wasn't added to it. {@code INVALID_TXN_STATE}. */
    INVALID_STATE(6),
    /** The tenant has too many ids, or the transaction too many partitions. Nothing was done. {@code POLICY_VIOLATION}. */
    OVER_QUOTA(7),

    /** Only for EndTxn, and never sent between nodes: it may be a late copy. Nothing was done, and a live client must reconnect. */
    OVERTAKEN(8);

    private final int code;

    Ruling(int code) {
        this.code = code;
    }

    public boolean isWorthRetrying() {
        return this == NOT_COORDINATOR || this == BUSY;
    }

    @Override
    public int code() {
        return code;
    }
}
