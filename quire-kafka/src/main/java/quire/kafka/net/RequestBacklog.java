package quire.kafka.net;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import quire.model.WatchedFuture;

/** What a client has sent on one connection and hasn't been answered, including requests that are still unread. */
public final class RequestBacklog {
    private static final int LOOK_MILLIS = 10;

    /** A connection that has just resumed reading seems, for one turn, to have read everything. */
    private static final int LOOKS_IN_A_ROW = 2;

    private final Connection connection;

    private CompletableFuture<Void> lastRequestsWait = WatchedFuture.completedFuture(null);

    RequestBacklog(Connection connection) {
        this.connection = connection;
    }

    /**
     * Completes once all that the client had sent by now has been answered. Any thread may call it.
     *
     * @param isGivenUp ends the wait, and leaves the result incomplete
     */
    public CompletableFuture<Void> whenAnswered(BooleanSupplier isGivenUp) {
        var wait = new Wait(isGivenUp);
        connection.loop.execute(wait::look);
        return wait.done;
    }

    /** For the loop's thread. Whether a request has begun to arrive behind those that have started. */
    public boolean hasUnstarted() {
        return connection.hasUnstartedBytes();
    }

    /**
     * For the loop's thread. The last request waits for other nodes' backlogs, which may be waiting for this one. Its client knew
     * the new leaders when it sent that request, so neither it nor any behind it is one that they wait for.
     */
    public void ignoreLastRequestUntil(CompletableFuture<Void> wait) {
        lastRequestsWait = wait;
    }

    private final class Wait {
        final CompletableFuture<Void> done = new WatchedFuture<>();
        private final BooleanSupplier isGivenUp;
        private final LongPollTimers.Alarm alarm = new LongPollTimers.Alarm(this::look);
        private int looksWithAllStarted;
        private long started;

        Wait(BooleanSupplier isGivenUp) {
            this.isGivenUp = isGivenUp;
        }

        void look() {
            if (looksWithAllStarted < LOOKS_IN_A_ROW) {
                boolean ignoresLast = !lastRequestsWait.isDone();
                looksWithAllStarted = ignoresLast || connection.hasStartedAll() ? looksWithAllStarted + 1 : 0;
                started = connection.startedCount() - (ignoresLast ? 1 : 0);
            }
            if (!connection.isConnected()
                    || (looksWithAllStarted == LOOKS_IN_A_ROW && connection.answeredCount() >= started)) {
                done.complete(null);
            } else if (!isGivenUp.getAsBoolean()) {
                connection.loop.timers().set(alarm, LOOK_MILLIS);
            }
        }
    }
}
