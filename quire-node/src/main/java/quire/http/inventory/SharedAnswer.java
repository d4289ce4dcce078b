package quire.http.inventory;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;

/** A slow question whose answer all callers share for a while. The longer it took, the longer it is shared. Any thread may call it. */
public final class SharedAnswer<T> {
    /** So the question is being worked on for a tenth of the time at most, unless it takes seconds. */
    private static final int REST_FACTOR = 10;

    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(20);

    public record Timed<T>(T value, long startNanos, long endNanos) {
        public Duration age() {
            return Duration.ofNanos(System.nanoTime() - startNanos);
        }
    }

    private final Duration shortestRest;
    private final Supplier<T> question;
    private @Nullable CompletableFuture<Timed<T>> latest;
    private volatile @Nullable Timed<T> lastGood;

    public SharedAnswer(Duration shortestRest, Supplier<T> question) {
        this.shortestRest = shortestRest;
        this.question = question;
    }

    public synchronized CompletableFuture<Timed<T>> get() {
        if (latest == null || latest.isCompletedExceptionally() || (latest.isDone() && isStale(latest.join()))) {
            latest = WatchedFuture.supplyAsync(this::ask, Thread::startVirtualThread);
        }
        return latest.copy();
    }

    /** The same if it comes in time, and otherwise an earlier answer, if there is one that is not too old. */
    public Optional<Timed<T>> getWithin(Duration patience, Duration oldest) {
        get().exceptionally(_ -> null)
                .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return Optional.ofNullable(lastGood).filter(answer -> answer.age().compareTo(oldest) < 0);
    }

    /** For a caller that has changed what the answer would be. */
    public synchronized void expire() {
        if (latest != null && latest.isDone()) {
            latest = null;
        }
    }

    private Timed<T> ask() {
        long startNanos = System.nanoTime();
        var answer = new Timed<>(question.get(), startNanos, System.nanoTime());
        lastGood = answer;
        return answer;
    }

    private boolean isStale(Timed<T> answer) {
        long restNanos = Math.clamp(
                REST_FACTOR * (answer.endNanos - answer.startNanos), shortestRest.toNanos(), LONGEST_REST_NANOS);
        return System.nanoTime() - answer.endNanos > restNanos;
    }
}
