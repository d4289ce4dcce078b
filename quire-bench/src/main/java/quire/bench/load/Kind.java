package quire.bench.load;

/** The kinds of tenant, which are measured apart. */
public enum Kind {
    HOT,
    QUIET,
    /** Quiet, and on Apache Kafka's Java client. */
    STOCK
}
