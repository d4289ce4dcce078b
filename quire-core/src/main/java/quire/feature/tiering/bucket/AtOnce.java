package quire.feature.tiering.bucket;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;

/** Hides the bucket's latency, by having a bounded number of calls under way. */
public final class AtOnce<T> {
    private final Iterator<T> left;
    private final Function<T, CompletableFuture<?>> call;
    private final Executor worker;
    private final CompletableFuture<Void> done = new WatchedFuture<>();
    private int lanes;
    private @Nullable Throwable firstFailure;

    private AtOnce(Iterator<T> left, Function<T, CompletableFuture<?>> call, Executor worker, int lanes) {
        this.left = left;
        this.call = call;
        this.worker = worker;
        this.lanes = lanes;
    }

    /** Begins the calls on the worker, in order. After a failure it begins no more, and fails once none is under way. */
    public static <T> CompletableFuture<Void> forEach(
            List<T> items, int most, Executor worker, Function<T, CompletableFuture<?>> call) {
        int lanes = Math.clamp(items.size(), 1, most);
        var calls = new AtOnce<>(items.iterator(), call, worker, lanes);
        for (int lane = 0; lane < lanes; lane++) {
            calls.goOn(null);
        }
        return calls.done;
    }

    private void goOn(@Nullable Throwable failure) {
        T item;
        Throwable outcome;
        boolean isLast;
        synchronized (this) {
            firstFailure = firstFailure == null ? failure : firstFailure;
            outcome = firstFailure;
            item = outcome == null && left.hasNext() ? left.next() : null;
            isLast = item == null && --lanes == 0;
        }
        if (item != null) {
            var _ = WatchedFuture.completedFuture(item)
                    .thenComposeAsync(next -> call.apply(next).thenApply(_ -> true), worker)
                    .whenComplete((_, next) -> goOn(next));
        } else if (isLast && outcome != null) {
            done.completeExceptionally(outcome);
        } else if (isLast) {
            done.complete(null);
        }
    }
}
