package quire.groups.limits;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.Errors;

/**
 * Bounds one reply about many groups. An answer shares its strings and arrays with the group's state, so it is weighed
 * before anything is copied. Groups that don't fit get an error on which clients ask again, for those alone.
 */
public final class ReplyBudget {
    public static final long MAX_BYTES = 16 << 20;

    /** Further groups are answered only while the reply is smaller than this. */
    private static final long USUAL_BYTES = 4 << 20;

    private final AtomicLong usedBytes = new AtomicLong();

    /** To be called before a group's answer is made. */
    public void requireRoom() {
        if (usedBytes.get() >= USUAL_BYTES) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
    }

    /** Throws if the answer is to be left out. */
    public void spend(long bytes) {
        if (bytes > MAX_BYTES) {
            usedBytes.addAndGet(USUAL_BYTES);
            throw Errors.POLICY_VIOLATION.exception("The answer about this group would exceed 16 MiB. Ask for less.");
        }
        requireRoom();
        usedBytes.addAndGet(bytes);
    }
}
