package quire.kafka.net;

import quire.kafka.quota.ConnectionAllowance;

/** Leaves one connection's next request unread for as long as its tenant must wait. */
final class Throttle {
    /** A quota may be raised while its debt is being paid. */
    static final int RECHECK_QUOTA_MILLIS = 1000;

    private static final int RECHECK_REPLIES_MILLIS = 50;

    /** A heartbeat may be stuck behind a paused request. They are usually 3 s apart, and a session may be as short as 6 s. */
    private static final int MEMBERS_PAUSE_MILLIS = 2000;

    /** A client is no likelier to give up in a shorter wait than during a commit. */
    private static final int NOTICEABLE_WAIT_MILLIS = 10;

    private final Connection connection;
    private final ConnectionAllowance allowance;
    private final LongPollTimers.Alarm alarm;

    Throttle(Connection connection) {
        this.connection = connection;
        allowance = connection.allowance;
        alarm = new LongPollTimers.Alarm(connection::attendSoon);
    }

    /**
     * Returns true if the lane is paused, or the tenant is over a quota or has too many replies unread. Some clients ignore
     * the throttle time in replies, so a quota is enforced by leaving requests unread.
     */
    boolean holds(ApiChannel lane) {
        // Strangers have one share between them, and must not be able to stop each other's logins.
        boolean repliesPileUp =
                allowance.isTenants() && connection.share().replies().isFull();
        int pauseMillis = lane.pauseMillisLeft(connection.servesAMember() ? MEMBERS_PAUSE_MILLIS : Integer.MAX_VALUE);
        int waitMillis =
                repliesPileUp ? RECHECK_REPLIES_MILLIS : Math.max(pauseMillis, lane.route.waitMillis(allowance));
        if (waitMillis > 0) {
            connection.loop.alarms().set(alarm, Math.min(waitMillis, RECHECK_QUOTA_MILLIS));
            lane.wasLeftUnread |= waitMillis >= NOTICEABLE_WAIT_MILLIS;
        }
        return waitMillis > 0;
    }
}
