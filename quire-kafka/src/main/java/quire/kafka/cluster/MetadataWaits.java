package quire.kafka.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import quire.broker.ClusterView;
import quire.broker.ServingState;
import quire.kafka.FrontEndClock;
import quire.model.WatchedFuture;

/** How long each sort of request waits for a controller to confirm this node's metadata. */
final class MetadataWaits {
    /**
     * Replies queue behind a request that waits, so it is better refused early and retried. The engine gives
     * each question a second, and a request may have to wait out the one that is under way.
     */
    private static final long PATIENCE_MILLIS = 2000;

    /** A connection's writes wait behind its Metadata request, and a client's failover behind the answer. */
    private static final long BRIEF_MILLIS = 250;

    /** Long enough for the controllers to replace a lost leader. */
    private static final long ELECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private static final long RETRY_MILLIS = 100;

    private final ClusterView broker;
    private final FrontEndClock clock;
    private final Executor soon;

    MetadataWaits(ClusterView broker, FrontEndClock clock) {
        this.broker = broker;
        this.clock = clock;
        soon = clock.delayed(RETRY_MILLIS, TimeUnit.MILLISECONDS, clock.spareThreads());
    }

    CompletableFuture<Boolean> request() {
        return request(PATIENCE_MILLIS);
    }

    private CompletableFuture<Boolean> request(long patienceMillis) {
        if (broker.servingState() != ServingState.SERVING) {
            return WatchedFuture.completedFuture(false);
        }
        return clock.completeOnTimeout(broker.sync(), false, patienceMillis, TimeUnit.MILLISECONDS);
    }

    CompletableFuture<Boolean> requestBriefly() {
        return request(BRIEF_MILLIS);
    }

    /** For a request whose refusal many clients would not retry. */
    CompletableFuture<Boolean> requestPatiently() {
        return requestUntil(clock.nanos() + ELECTION_NANOS);
    }

    private CompletableFuture<Boolean> requestUntil(long deadlineNanos) {
        return request()
                .thenCompose(synced -> synced || clock.nanos() - deadlineNanos > 0
                        ? WatchedFuture.completedFuture(synced)
                        : WatchedFuture.completedFuture(deadlineNanos).thenComposeAsync(this::requestUntil, soon));
    }
}
