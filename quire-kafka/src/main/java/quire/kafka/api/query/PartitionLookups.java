package quire.kafka.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.RequestContext;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.quota.Permits;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/**
 * One request's look-ups in the partitions that this node leads. Those that need the disk run a few at a time, and only
 * while the client is there and its time lasts. The rest are then refused, and a client that retries asks for just those.
 */
final class PartitionLookups {
    /** Half the longest that there is. Searches that waited that one out would all be let off what they cost. */
    private static final int MAX_DEBT_MILLIS = 10_000;

    /** Each may hold a batch in memory. */
    private static final int CONCURRENT_SEARCHES = 4;
    /** Less than stock clients wait by default, so that they get the answers that were found. */
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** One partition's place in the reply, which gets either an answer or an error code. */
    record Slot<T>(Location.Here partition, Consumer<T> answer, Consumer<Short> errorCode) {}

    private record Search<T>(Slot<T> slot, Supplier<CompletableFuture<T>> start) {}

    private final PartitionLocator locator;
    private final RequestContext context;
    private final long deadlineNanos;
    private final Queue<Search<?>> waiting = new ConcurrentLinkedQueue<>();

    PartitionLookups(PartitionLocator locator, RequestContext context) {
        this.locator = locator;
        this.context = context;
        deadlineNanos = locator.clock().nanos() + LIMIT_NANOS;
    }

    /** Gives an answer that has just been read, unless the partition has gone: it would then have looked empty. */
    <T> void answer(Slot<T> slot, T found) {
        if (locator.isStillHere(slot.partition())) {
            slot.answer().accept(found);
        } else {
            slot.errorCode().accept(Errors.NOT_LEADER_OR_FOLLOWER.code());
        }
    }

    <T> void search(Slot<T> slot, Supplier<CompletableFuture<T>> start) {
        waiting.add(new Search<>(slot, start));
    }

    /** Completes when every slot has been filled. */
    CompletableFuture<Void> run() {
        List<CompletableFuture<Void>> workers = new ArrayList<>();
        while (workers.size() < CONCURRENT_SEARCHES && !waiting.isEmpty()) {
            var done = new WatchedFuture<Void>();
            workers.add(done);
            work(done);
        }
        return WatchedFuture.allOf(workers.toArray(CompletableFuture[]::new));
    }

    private void work(CompletableFuture<Void> done) {
        while (waiting.poll() instanceof Search<?> search) {
            CompletableFuture<?> filled = start(search);
            if (!filled.isDone()) {
                var _ = filled.thenRunAsync(() -> work(done), context.executor())
                        .handle((_, failure) -> failure != null && done.completeExceptionally(failure));
                return;
            }
        }
        done.complete(null);
    }

    private <T> CompletableFuture<?> start(Search<T> search) {
        Slot<T> slot = search.slot();
        if (!hasTimeFor(0)) {
            slot.errorCode().accept(Errors.LEADER_NOT_AVAILABLE.code());
            return WatchedFuture.completedFuture(null);
        }
        return search.start().get().thenAccept(found -> answer(slot, found)).exceptionally(failure -> {
            // Anything else is damage, which is being mended.
            Errors error = Errors.maybeUnwrapException(failure) instanceof OutOfTime
                    ? Errors.LEADER_NOT_AVAILABLE
                    : Errors.KAFKA_STORAGE_ERROR;
            slot.errorCode().accept(error.code());
            return null;
        });
    }

    /** Completes once the topic's tenant has paid what it owes now for reading. Fails if that would be too late. */
    CompletableFuture<Void> afterDebt(Topic topic) {
        int millis = context.allowance().readDebtMillis(topic);
        if (millis == 0 || !hasTimeFor(millis)) {
            return hasTimeFor(millis)
                    ? WatchedFuture.completedFuture(null)
                    : WatchedFuture.failedFuture(new OutOfTime());
        }
        Executor later = locator.clock().delayed(millis, TimeUnit.MILLISECONDS, context.executor());
        return WatchedFuture.runAsync(() -> requireTimeFor(0), later);
    }

    /**
     * Runs work that would hold up an event loop. The tenant's other requests may have run up a debt while it queued, so
     * that is looked at again.
     */
    <T> CompletableFuture<T> inBackground(Topic topic, Supplier<T> work) {
        return WatchedFuture.supplyAsync(
                () -> {
                    requireTimeFor(context.allowance().readDebtMillis(topic));
                    return work.get();
                },
                context.background());
    }

    /** Runs work that keeps a batch in memory, of which a tenant's connections may have only a few between them. */
    <T> CompletableFuture<T> holdingBatch(Topic topic, Supplier<CompletableFuture<T>> work) {
        if (!(context.allowance().searchedBatches() instanceof Permits permits)) {
            return work.get();
        }
        return permits.acquire(topic.batchWeight())
                .thenComposeAsync(
                        _ -> {
                            requireTimeFor(0);
                            return work.get();
                        },
                        context.executor())
                .whenComplete((_, _) -> permits.release(topic.batchWeight()));
    }

    Executor executor() {
        return context.executor();
    }

    void charge(Topic topic, long bytes) {
        context.allowance().chargeSearch(topic, bytes);
    }

    private void requireTimeFor(int millis) {
        if (!hasTimeFor(millis)) {
            throw new OutOfTime();
        }
    }

    private boolean hasTimeFor(int millis) {
        return millis <= MAX_DEBT_MILLIS
                && context.isConnected().getAsBoolean()
                && deadlineNanos - locator.clock().nanos() > TimeUnit.MILLISECONDS.toNanos(millis);
    }

    private static final class OutOfTime extends ApiException {}
}
