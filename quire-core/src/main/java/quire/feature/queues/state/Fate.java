package quire.feature.queues.state;

import quire.model.codec.Coded;

/** What has become of a message that its queue has examined. */
public enum Fate implements Coded {
    /** It is to be delivered once it is due. A worker may hold a lock on it, which only the leader knows. */
    AVAILABLE(0),
    /** A worker has rejected it, and its dead letter is yet to be written. */
    REJECTED(1),
    /** It has had all its deliveries, and its dead letter is yet to be written. */
    EXHAUSTED(2),
    ACCEPTED(3),
    DEAD_LETTERED(4),
    /** It was rejected, and its group has no dead-letter topic. */
    DROPPED(5),
    /** The offset holds no message, or one that a {@link Stretch} or a {@link Bundle} now stands for. */
    SKIPPED(6),
    /** Only in an update: a skipped message is available again. */
    ADMITTED(7);

    private final int code;

    Fate(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public boolean isDying() {
        return this == REJECTED || this == EXHAUSTED;
    }
}
