package quire.spi;

import java.util.List;

/** A call to the bucket failed. The message is one line for the operator. */
public final class BucketException extends RuntimeException {
    public enum Reason {
        /** It is down, slow or throttling. Trying again may help. */
        UNAVAILABLE,
        /** The login is refused, or may not do this. */
        DENIED,
        /** The endpoint, region, bucket or prefix is wrong. */
        MISCONFIGURED,
        NO_SUCH_OBJECT
    }

    private final Reason reason;
    private final transient List<String> refusedKeys;

    public BucketException(Reason reason, String message) {
        this(reason, message, List.of());
    }

    public BucketException(Reason reason, String message, List<String> refusedKeys) {
        super(message);
        this.reason = reason;
        this.refusedKeys = refusedKeys;
    }

    /** Empty unless a deletion has removed all its keys but these. */
    public List<String> refusedKeys() {
        return refusedKeys;
    }

    public Reason reason() {
        return reason;
    }
}
