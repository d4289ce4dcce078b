package quire.kafka.net;

import java.util.concurrent.TimeUnit;
import quire.kafka.FrontEndClock;
import quire.kafka.quota.ConnectionAllowance;

/** One connection's use of one API: its endpoint, and the requests that it has outstanding. */
final class ApiChannel {
    final ApiRoute route;
    final Endpoint endpoint;
    /** Whether its next request has had to wait for a debt. */
    boolean wasLeftUnread;

    private final FrontEndClock clock;
    private int unanswered;
    private long pausedAtNanos;
    private long pauseMillis;

    ApiChannel(Connection connection, ApiRoute route) {
        this.route = route;
        clock = connection.loop.clock();
        endpoint = route.endpoints().apply(connection.loop, connection.session.caller());
    }

    boolean isFull() {
        return unanswered >= route.cost().maxUnanswered();
    }

    /** Whether its next request has waited for a debt, or would have to. */
    boolean hasMetDebt(ConnectionAllowance allowance) {
        return wasLeftUnread || route.waitMillis(allowance) > 0;
    }

    void pause(long millis) {
        pausedAtNanos = clock.nanos();
        pauseMillis = millis;
    }

    /** What is left of its pause, were that no longer than so. */
    int pauseMillisLeft(int mostMillis) {
        if (pauseMillis == 0) {
            return 0;
        }
        long passedMillis = TimeUnit.NANOSECONDS.toMillis(clock.nanos() - pausedAtNanos);
        return (int) Math.max(0, Math.min(pauseMillis, mostMillis) - passedMillis);
    }

    void started() {
        pauseMillis = 0;
        wasLeftUnread = false;
        unanswered++;
    }

    void answered() {
        unanswered--;
    }
}
