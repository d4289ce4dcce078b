package quire.security.admission;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;

/**
 * The threads that do one port's handshakes and password checks. Reputations take turns, and within each, origins do.
 * Logins that are under way have turns of their own, so that they don't queue behind a crowd of beginners.
 */
final class FairWorkers implements AutoCloseable {
    private record Line(Origin.Reputation reputation, boolean underWay) {}

    /** The latest address goes first here, so that a crowd holds up only the callers that came in its midst. */
    private static final Line NEWCOMERS = new Line(Origin.Reputation.UNKNOWN, false);

    /** Most of a crowd comes back as these, which would double the wait of the callers in its midst. */
    private static final Line RETURNING_FAILURES = new Line(Origin.Reputation.HAS_ONLY_FAILED, false);
    /** They take one of so many of their turns while newcomers wait. */
    private static final int TURNS_PER_FAILURE = 8;

    private final SequencedMap<Line, SequencedMap<Origin, SequencedSet<Runnable>>> lines = new LinkedHashMap<>();
    private final String name;
    private int unstartedThreads;
    private long failuresTurns;
    private boolean closed;

    FairWorkers(String name, int threads) {
        this.name = name;
        this.unstartedThreads = threads;
    }

    /** Completing the result takes the work out of the queue, which is thus no longer than there are connections. */
    <T> CompletableFuture<T> submit(Origin origin, boolean underWay, Supplier<T> work) {
        var line = new Line(origin.reputation(), underWay);
        var result = new WatchedFuture<T>();
        Runnable task = () -> result.completeAsync(work, Runnable::run);
        add(line, origin, task);
        result.whenComplete((_, _) -> remove(line, origin, task));
        return result;
    }

    /**
     * Has a worker wait until the loop has looked at its sockets, and then run the task. A loop runs plain tasks for as long as
     * it has any, so several workers that took turns at giving it one would keep it from accepting.
     */
    static Future<?> awaitNextRound(EventExecutor loop, Runnable task) {
        Future<Future<?>> scheduled = loop.submit(() -> loop.schedule(task, 0, TimeUnit.NANOSECONDS));
        return scheduled.awaitUninterruptibly().getNow().awaitUninterruptibly();
    }

    private synchronized void add(Line line, Origin origin, Runnable task) {
        var origins = lines.computeIfAbsent(line, _ -> new LinkedHashMap<>());
        var tasks = origins.computeIfAbsent(origin, _ -> new LinkedHashSet<>());
        if (tasks.isEmpty() && line.equals(NEWCOMERS)) {
            origins.putFirst(origin, tasks);
        }
        tasks.add(task);
        if (unstartedThreads > 0) {
            Thread.ofPlatform().name(name + "-" + --unstartedThreads).daemon().start(this::work);
        }
        notifyAll();
    }

    private synchronized void remove(Line line, Origin origin, Runnable task) {
        lines.computeIfPresent(line, (_, origins) -> {
            origins.computeIfPresent(origin, (_, tasks) -> tasks.remove(task) && tasks.isEmpty() ? null : tasks);
            return origins.isEmpty() ? null : origins;
        });
    }

    private void work() {
        try {
            for (Runnable task; (task = next()) != null; ) {
                task.run();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized @Nullable Runnable next() throws InterruptedException {
        while (lines.isEmpty() && !closed) {
            wait();
        }
        if (closed) {
            return null;
        }
        if (lines.firstEntry().getKey().equals(RETURNING_FAILURES)
                && lines.containsKey(NEWCOMERS)
                && ++failuresTurns % TURNS_PER_FAILURE != 0) {
            lines.putLast(RETURNING_FAILURES, lines.firstEntry().getValue());
        }
        var line = lines.pollFirstEntry();
        var origin = line.getValue().pollFirstEntry();
        Runnable task = origin.getValue().removeFirst();
        if (!origin.getValue().isEmpty()) {
            line.getValue().putLast(origin.getKey(), origin.getValue());
        }
        if (!line.getValue().isEmpty()) {
            lines.putLast(line.getKey(), line.getValue());
        }
        return task;
    }

    @Override
    public synchronized void close() {
        closed = true;
        notifyAll();
    }
}
