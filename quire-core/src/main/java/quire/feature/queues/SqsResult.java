package quire.feature.queues;

import quire.model.Outcome;
import quire.model.codec.Coded;

/** How a request about an SQS queue ended. */
public enum SqsResult implements Coded {
    /** No leader has carried it out in time. A change may take effect all the same. */
    UNAVAILABLE(0),
    OK(1),
    /** The topic has been deleted. */
    NO_QUEUE(2),
    /** The client has lost its login or its right, or has gone. */
    DENIED(3),
    /** The tenant is over a quota on rates, or holds too much memory. */
    THROTTLED(4),
    /** The tenant stores all that its quota allows. */
    OVER_QUOTA(5),
    /** The disks, the heap or the tenant's room for queues is full. */
    NO_ROOM(6),
    /** The queue may have more messages, but no room to hide them in. Only a receive without a wait is told. */
    TOO_MANY_IN_FLIGHT(7),
    /** The request went by attributes that its queue no longer has. Only a {@link SqsDesk.Client} says so, and no node to another. */
    OUTDATED(8);

    private final int code;

    SqsResult(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    boolean isWorthRetrying() {
        return this == UNAVAILABLE || this == THROTTLED;
    }

    static SqsResult of(Outcome outcome) {
        return switch (outcome) {
            case OK -> OK;
            case OVER_QUOTA -> OVER_QUOTA;
            case DISK_FULL, HEAP_FULL -> NO_ROOM;
            default -> UNAVAILABLE;
        };
    }

    static SqsResult of(QueueResult result) {
        return switch (result) {
            case OK -> OK;
            case TOO_MANY -> NO_ROOM;
            default -> UNAVAILABLE;
        };
    }
}
