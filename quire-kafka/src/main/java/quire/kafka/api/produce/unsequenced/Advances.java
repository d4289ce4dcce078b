package quire.kafka.api.produce.unsequenced;

import java.util.OptionalLong;
import quire.kafka.compat.ClientSoftware;
import quire.kafka.net.WriteDeadlines;
import quire.kafka.net.WriteDeadlines.WaitingWrite;

/**
 * The rules of {@link WriteDeadlines}. After a timeout, Java sends its unanswered batches again in reverse, and kafkajs sends copies
 * without hanging up. So their writes are let in early, and their throttle times pay for that. librdkafka ignores throttle times, and
 * would use up all advances at once. It goes on from its oldest unanswered message, so it can be sent away instead.
 */
final class Advances {
    /** What is kept of a write's timeout for its commit, and for those behind it: a third, up to so much. */
    private static final int COMMIT_MILLIS = 5000;

    private Advances() {}

    static OptionalLong millisUntilAdvance(WaitingWrite write) {
        ClientSoftware client = write.client();
        if (!client.keepsToThrottleTimes(write.version()) || write.ignoresThrottleTimes()) {
            return OptionalLong.empty();
        }
        // The answer to the write ahead will give this one more time.
        boolean awaitsMoreTime = write.followsUnanswered() && client.addsThrottleTimesToTimeouts();
        return OptionalLong.of(millisLeft(write, awaitsMoreTime ? 1 : 2));
    }

    static boolean mayHangUpUnanswered(WaitingWrite write, boolean mustWait) {
        ClientSoftware client = write.client();
        return client.hangsUpAtTimeout(write.version())
                && (mustWait || client.resendsInOrder(write.version()))
                && millisLeft(write, 1) < 0;
    }

    /** Until its client's timeout leaves only the time for so many commits. */
    private static long millisLeft(WaitingWrite write, long commits) {
        int timeoutMillis = write.client().writeTimeoutMillis(write.version(), write.timeoutMillis());
        return timeoutMillis - commits * Math.min(timeoutMillis / 3, COMMIT_MILLIS) - write.ageMillis();
    }
}
