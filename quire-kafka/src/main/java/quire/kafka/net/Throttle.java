package quire.kafka.net;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import quire.kafka.FrontEndClock;
import quire.kafka.net.WriteDeadlines.WaitingWrite;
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
    static final int MEMBERS_PAUSE_MILLIS = 2000;

    /** Heartbeats that come closer together than this wait like a member's other requests. */
    private static final int HEARTBEAT_GAP_MILLIS = 1000;

    /** A client is no likelier to give up in a shorter wait than during a commit. */
    private static final int NOTICEABLE_WAIT_MILLIS = 10;

    private final QueueAge age;
    private final ThrottleTimes throttleTimes;
    private final FrontEndClock clock;
    private final Connection connection;
    private final ConnectionAllowance allowance;
    private final RequestBuffer buffer;
    private final LongPollTimers.Alarm alarm;
    private long lastHeartbeatNanos;
    private boolean isLeaving;

    Throttle(Connection connection, RequestBuffer buffer) {
        this.connection = connection;
        this.buffer = buffer;
        clock = connection.loop.clock();
        age = new QueueAge(clock);
        throttleTimes = new ThrottleTimes(clock.nanos());
        allowance = connection.allowance;
        alarm = new LongPollTimers.Alarm(connection::attendSoon);
        lastHeartbeatNanos = connection.openedNanos - TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_GAP_MILLIS);
    }

    /** Before they are added to the buffer. */
    void bytesArrived(int bytes) {
        boolean hadAnsweredAll = buffer.size() == 0 && connection.hasAnsweredAll();
        age.arrived(bytes, hadAnsweredAll);
        if (hadAnsweredAll) {
            throttleTimes.arrivedAfter(connection.answeredCount(), clock.nanos());
        }
    }

    /** Of a reply to a write. */
    void noteThrottleTime(int millis) {
        throttleTimes.tell(millis, clock.nanos());
        if (connection.software.addsThrottleTimesToTimeouts()) {
            age.leaveOut(millis);
        }
    }

    /** Returns true if the lane is paused, or the tenant is over a quota or has too many replies unread. */
    boolean holds(ApiChannel channel) {
        // Strangers have one share between them, and must not be able to stop each other's logins.
        boolean repliesPileUp =
                allowance.isTenants() && connection.share().replies().isFull();
        int pauseMillis =
                channel.pauseMillisLeft(connection.servesAMember() ? MEMBERS_PAUSE_MILLIS : Integer.MAX_VALUE);
        int waitMillis = repliesPileUp ? RECHECK_REPLIES_MILLIS : Math.max(pauseMillis, debtMillis(channel, null));
        if (connection.isConnected() && (isLeaving || isTooLate(channel, waitMillis > 0))) {
            isLeaving = true;
            channel.wasLeftUnread = true;
            // A batch that is stored must be answered, or it would be sent again.
            if (connection.hasAnsweredAll()) {
                var _ = connection.dismiss();
            }
            return true;
        }
        if (waitMillis > 0) {
            connection.loop.timers().set(alarm, Math.min(waitMillis, RECHECK_QUOTA_MILLIS));
            channel.wasLeftUnread |= waitMillis >= NOTICEABLE_WAIT_MILLIS;
        } else if (RequestReader.FROM_MEMBERS.contains(channel.route.key())) {
            lastHeartbeatNanos = clock.nanos();
        }
        return waitMillis > 0;
    }

    /**
     * How long debts hold up a request, as far as can be told now.
     *
     * @param started a write that has left the inbox, or null for the request that is next there
     */
    int debtMillis(ApiChannel channel, @Nullable ProduceHead started) {
        allowance.endAdvance();
        int millis = channel.route.waitMillis(allowance);
        if (millis > 0) {
            age.beginWait();
            millis = cutShort(millis, channel, started);
        }
        if (millis == 0) {
            age.endWait();
        }
        return millis;
    }

    /**
     * Whether the next write's client may time out before it has an answer, and hang up unseen. It is then sent away first, or
     * what it had sent would be stored as well as its retries.
     */
    private boolean isTooLate(ApiChannel channel, boolean mustWait) {
        return age.hasQueue()
                && connection.hangUps.isBehindADoor()
                && repeatableWrite(channel, null) instanceof WaitingWrite write
                && channel.endpoint.writeDeadlines() instanceof WriteDeadlines deadlines
                && deadlines.mayHangUpUnanswered(write, mustWait)
                && connection.hangUps.mayBeStuckBehindUnreadBytes();
    }

    /** Null unless the request is a write whose retry couldn't be told from a new one. */
    private @Nullable WaitingWrite repeatableWrite(ApiChannel channel, @Nullable ProduceHead started) {
        return channel.route.key() == ApiKeys.PRODUCE
                        && (started == null ? ProduceHead.of(buffer.frame()) : started) instanceof ProduceHead head
                        && head.mayBeRepeated()
                ? new WaitingWrite(
                        connection.software,
                        head.version(),
                        head.timeoutMillis(),
                        age.mostMillis(),
                        started == null && !connection.hasAnsweredAll(),
                        throttleTimes.areIgnored())
                : null;
    }

    private int cutShort(int millis, ApiChannel channel, @Nullable ProduceHead started) {
        ApiRoute route = channel.route;
        if (repeatableWrite(channel, started) instanceof WaitingWrite write
                && channel.endpoint.writeDeadlines() instanceof WriteDeadlines deadlines) {
            OptionalLong patience = deadlines.millisUntilAdvance(write);
            if (patience.isPresent()) {
                return advanceAfter(patience.getAsLong(), Advance.REQUESTS_AND_BYTES_IN, millis, route);
            }
        }
        if (!connection.servesAMember()) {
            return millis;
        }
        // A heartbeat can also be waiting unseen: Sarama sends a request only once the last has been answered.
        boolean holdsUpHeartbeat =
                millisSince(lastHeartbeatNanos) >= HEARTBEAT_GAP_MILLIS && buffer.hasAnyOf(RequestReader.FROM_MEMBERS);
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

    private long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanos() - nanos);
    }
}
