package quire.kafka.quota;

import quire.model.metadata.Quota;

/** The debts that a request goes ahead of, because waiting any longer would do harm. It is paid for afterwards. */
public enum Advance {
    NONE,
    /** For a group's member, which must keep its session alive. */
    REQUESTS,
    /** For a producer that would reorder its writes if they timed out. */
    REQUESTS_AND_BYTES_IN;

    boolean covers(Quota rate) {
        return rate == Quota.REQUESTS ? this != NONE : this == REQUESTS_AND_BYTES_IN;
    }
}
