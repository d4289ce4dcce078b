package quire.model.metadata;

import quire.model.codec.Coded;

/**
 * What is known of a topic's clients: those that have written to it, and the fragile ones that have read it or looked it up. It covers the whole topic,
 * since one {@code send} spans partitions, and it is never taken back, since a client that has gone quiet still has its old metadata.
 */
public enum TopicWriters implements Coded {
    /** The topic comes from a release that didn't record this, and hasn't been written to since. */
    UNKNOWN(0),
    /** Nobody has written to it. */
    NONE(1),
    /** Each of them is known to follow a move, and each writer has its repeats recognised. */
    IDEMPOTENT(2),
    /** One of them may be harmed when a partition goes to another node. */
    FRAGILE(3);

    private final int code;

    TopicWriters(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    /** Whether seeing such a writer tells more than was known. */
    public boolean outranks(TopicWriters known) {
        return code > known.code;
    }
}
