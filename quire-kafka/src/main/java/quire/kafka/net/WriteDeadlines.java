package quire.kafka.net;

import java.util.OptionalLong;
import quire.kafka.compat.ClientSoftware;

/** What becomes of a write that a debt holds up, if its client's timeout would have it stored twice or out of order. */
public interface WriteDeadlines {
    /**
     * A write without sequence numbers that wants a reply.
     *
     * @param timeoutMillis as its request names it
     * @param ageMillis the most of its timeout that can have passed
     * @param followsUnanswered whether an earlier request on its connection has yet to be answered
     * @param ignoresThrottleTimes whether its client has been seen to
     */
    record WaitingWrite(
            ClientSoftware client,
            short version,
            int timeoutMillis,
            long ageMillis,
            boolean followsUnanswered,
            boolean ignoresThrottleTimes) {}

    /** How much longer it may wait before it goes ahead of the debt. Empty if it never does. */
    OptionalLong millisUntilAdvance(WaitingWrite write);

    /**
     * Whether its client may give it up and close the connection before it has an answer.
     *
     * @param mustWait false if it could start now
     */
    boolean mayHangUpUnanswered(WaitingWrite write, boolean mustWait);
}
