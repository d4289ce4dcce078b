package quire.kafka.net;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import quire.kafka.RequestContext;
import quire.kafka.quota.Advance;
import quire.kafka.quota.ConnectionAllowance;

/**
 * Leaves one connection's next request unread for as long as its tenant must wait. Some clients ignore the throttle time
 * in replies, so that is how quotas are enforced. A request that a longer wait would harm gets an {@link Advance}.
 */
final class Throttle {
    /** A quota may be raised while its debt is being paid. */
    static final int RECHECK_QUOTA_MILLIS = 1000;

    private static final int RECHECK_REPLIES_MILLIS = 50;

    /** A heartbeat may be stuck behind a paused request. They are usually 3 s apart, and a session may be as short as 6 s. */
    private static final int MEMBERS_PAUSE_MILLIS = 2000;

    /** Heartbeats that come closer together than this wait like a member's other requests. */
    private static final int HEARTBEAT_GAP_MILLIS = 1000;

    /** A client is no likelier to give up in a shorter wait than during a commit. */
    private static final int NOTICEABLE_WAIT_MILLIS = 10;

    /** A write waits for a third of its timeout. The rest is for its commit, and for those behind it. */
    private static final int TIMEOUT_PARTS = 3;

    /** The most of a timeout that is kept for a commit. */
    private static final int COMMIT_MILLIS = 5000;

    final QueueAge age = new QueueAge();

    private final Connection connection;
    private final ConnectionAllowance allowance;
    private final RequestBuffer inbox;
    private final LongPollTimers.Alarm alarm;
    private long lastHeartbeatNanos;
    private boolean isLeaving;

    Throttle(Connection connection, RequestBuffer inbox) {
        this.connection = connection;
        this.inbox = inbox;
        allowance = connection.allowance;
        alarm = new LongPollTimers.Alarm(connection::attendSoon);
        lastHeartbeatNanos = connection.openedNanos - TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_GAP_MILLIS);
    }

    /** Returns true if the lane is paused, or the tenant is over a quota or has too many replies unread. */
    boolean holds(ApiChannel lane) {
        if (connection.isConnected() && (isLeaving || isTooLate(lane.route))) {
            isLeaving = true;
            lane.wasLeftUnread = true;
            // A batch that is stored must be answered, or it would be sent again.
            if (connection.hasAnsweredAll()) {
                var _ = connection.dismiss();
            }
            return true;
        }
        // Strangers have one share between them, and must not be able to stop each other's logins.
        boolean repliesPileUp =
                allowance.isTenants() && connection.share().replies().isFull();
        int pauseMillis = lane.pauseMillisLeft(connection.servesAMember() ? MEMBERS_PAUSE_MILLIS : Integer.MAX_VALUE);
        int waitMillis = repliesPileUp ? RECHECK_REPLIES_MILLIS : Math.max(pauseMillis, debtMillis(lane.route, null));
        if (waitMillis > 0) {
            connection.loop.alarms().set(alarm, Math.min(waitMillis, RECHECK_QUOTA_MILLIS));
            lane.wasLeftUnread |= waitMillis >= NOTICEABLE_WAIT_MILLIS;
        } else if (RequestReader.FROM_MEMBERS.contains(lane.route.key())) {
            lastHeartbeatNanos = System.nanoTime();
        }
        return waitMillis > 0;
    }

    /**
     * How long debts hold up a request, as far as can be told now.
     *
     * @param started a write that has left the inbox, or null for the request that is next there
     */
    int debtMillis(ApiRoute route, @Nullable ProduceHead started) {
        allowance.endAdvance();
        int millis = route.waitMillis(allowance);
        if (millis > 0) {
            age.beginWait();
            millis = cutShort(millis, route, started);
        }
        if (millis == 0) {
            age.endWait();
        }
        return millis;
    }

    /**
     * Whether the next write's client may time out before it has an answer, and hang up unseen. librdkafka ignores throttle times,
     * so it can't be given advances. But if it is sent away first, it goes on from its oldest unanswered message.
     */
    private boolean isTooLate(ApiRoute route) {
        return route.key() == ApiKeys.PRODUCE
                && age.hasQueue()
                && RequestContext.isLibrdkafka(connection.software)
                && ProduceHead.of(inbox.frame()) instanceof ProduceHead write
                && write.mayBeRepeated()
                && age.mostMillis()
                        > write.timeoutMillis() - Math.min(write.timeoutMillis() / TIMEOUT_PARTS, COMMIT_MILLIS)
                && connection.hangUps.mayBeStuckBehindUnreadBytes();
    }

    private int cutShort(int millis, ApiRoute route, @Nullable ProduceHead started) {
        if (route.key() == ApiKeys.PRODUCE && connection.software.equals(RequestContext.JAVA_CLIENT)) {
            ProduceHead write = started == null ? ProduceHead.of(inbox.frame()) : started;
            // After a timeout, Java sends its unanswered batches again in reverse, unless they have sequence numbers.
            if (write != null && write.mayBeRepeated()) {
                long patience = write.timeoutMillis() / TIMEOUT_PARTS - age.mostMillis();
                return advanceAfter(patience, Advance.REQUESTS_AND_BYTES_IN, millis, route);
            }
        }
        if (!connection.servesAMember()) {
            return millis;
        }
        // A heartbeat can also be waiting unseen: Sarama sends a request only once the last has been answered.
        boolean holdsUpHeartbeat =
                millisSince(lastHeartbeatNanos) >= HEARTBEAT_GAP_MILLIS && inbox.hasAnyOf(RequestReader.FROM_MEMBERS);
        long patience = holdsUpHeartbeat ? 0 : MEMBERS_PAUSE_MILLIS - age.waitedMillis();
        return advanceAfter(patience, Advance.REQUESTS, millis, route);
    }

    private int advanceAfter(long patienceMillis, Advance advance, int debtMillis, ApiRoute route) {
        if (patienceMillis > 0) {
            return (int) Math.min(patienceMillis, debtMillis);
        }
        allowance.tryAdvance(advance);
        return route.waitMillis(allowance);
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
