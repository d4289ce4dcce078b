package quire.kafka.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ServingState;

/**
 * Lets any number of clients that name unknown topics cost the controller one question at a time. A caller never joins
 * the sync under way, which may have begun before the topic was created, but shares the next.
 */
final class SharedSync {
    /** Replies queue behind a request that waits, so it is better refused early and retried. */
    private static final long PATIENCE_MILLIS = 1000;

    /** A connection's writes wait behind its Metadata request, and a client's failover behind the answer. */
    private static final long BRIEF_MILLIS = 250;

    /** Long enough for the controllers to replace a lost leader. */
    private static final long ELECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private static final Executor SOON = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final Broker broker;
    private boolean underWay;
    private @Nullable CompletableFuture<Boolean> next;

    SharedSync(Broker broker) {
        this.broker = broker;
    }

    CompletableFuture<Boolean> request() {
        if (broker.servingState() != ServingState.SERVING) {
            return CompletableFuture.completedFuture(false);
        }
        synchronized (this) {
            if (underWay) {
                if (next == null) {
                    next = new CompletableFuture<>();
                }
                return next;
            }
            underWay = true;
        }
        return begin(new CompletableFuture<>());
    }

    CompletableFuture<Boolean> requestBriefly() {
        return request().copy().completeOnTimeout(false, BRIEF_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** For a request whose refusal many clients would not retry. */
    CompletableFuture<Boolean> requestPatiently() {
        return requestUntil(System.nanoTime() + ELECTION_NANOS);
    }

    private CompletableFuture<Boolean> requestUntil(long deadlineNanos) {
        return request()
                .thenCompose(synced -> synced || System.nanoTime() - deadlineNanos > 0
                        ? CompletableFuture.completedFuture(synced)
                        : CompletableFuture.completedFuture(deadlineNanos).thenComposeAsync(this::requestUntil, SOON));
    }

    private CompletableFuture<Boolean> begin(CompletableFuture<Boolean> result) {
        broker.sync().whenComplete((synced, failure) -> result.complete(failure == null && synced));
        result.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).thenRun(this::beginNext);
        return result;
    }

    private void beginNext() {
        CompletableFuture<Boolean> waiting;
        synchronized (this) {
            waiting = next;
            next = null;
            underWay = waiting != null;
        }
        if (waiting != null) {
            begin(waiting);
        }
    }
}
