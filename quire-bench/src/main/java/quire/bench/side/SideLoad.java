package quire.bench.side;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import quire.bench.report.Latency;
import quire.bench.report.SideResult;
import quire.bench.wire.BenchException;
import quire.bench.wire.Pause;

/** Some virtual threads that work until the trial ends, and the record of what they did. */
abstract class SideLoad {
    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class TrialOverException extends RuntimeException {}

    final SideLoads shared;
    private final List<Thread> threads = new ArrayList<>();
    private final Histogram waits = Latency.newHistogram();
    private final Map<String, Long> counts = new TreeMap<>();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private long violations;
    private volatile long measureFromNanos = System.nanoTime() + TimeUnit.DAYS.toNanos(1);
    private volatile long untilNanos = measureFromNanos;

    SideLoad(SideLoads shared) {
        this.shared = shared;
    }

    /** Spawns the threads. */
    abstract void begin(long measureFrom);

    final void start(long measureFrom, long until) {
        measureFromNanos = measureFrom;
        untilNanos = until;
        begin(measureFrom);
    }

    final void spawn(Runnable work) {
        threads.add(Thread.startVirtualThread(() -> {
            try {
                work.run();
            } catch (TrialOverException _) {
                count("unfinished", 1);
            } catch (RuntimeException cause) {
                failure.compareAndSet(null, cause);
            }
        }));
    }

    final boolean running() {
        return System.nanoTime() - untilNanos < 0;
    }

    /** Waits until an operation is due. Returns false if the trial will have ended by then, or has. */
    final boolean awaitDue(long dueNanos) {
        if (dueNanos - untilNanos >= 0) {
            return false;
        }
        pauseWhileRunning(dueNanos);
        return running();
    }

    final void awaitEnd() {
        pauseWhileRunning(untilNanos);
    }

    /** The trial may be ended early. */
    private void pauseWhileRunning(long dueNanos) {
        while (running() && System.nanoTime() - dueNanos < 0) {
            Pause.until(System.nanoTime() + Math.min(dueNanos - System.nanoTime(), RECHECK_NANOS));
        }
    }

    final void backOff() {
        count("retries", 1);
        Pause.until(System.nanoTime() + shared.workload.retryBackoff.toNanos());
    }

    /** For an operation that proves nothing. If the trial is over, this ends its thread. */
    final void backOffWhileRunning() {
        if (!running()) {
            throw new TrialOverException();
        }
        backOff();
    }

    /** An operation that was due at that time is done. */
    final synchronized void done(long dueNanos) {
        if (dueNanos - measureFromNanos >= 0) {
            waits.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1_000);
        }
    }

    /** Counts over the warm-up too. */
    final synchronized void count(String what, long amount) {
        counts.merge(what, amount, Long::sum);
    }

    /** Keeps, among the counts, the longest of such times that began after the warm-up. */
    final synchronized void noteMillisSince(String what, long startNanos) {
        if (startNanos - measureFromNanos >= 0) {
            counts.merge(what, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), Math::max);
        }
    }

    final synchronized void violation(String what) {
        violations++;
        count(what, 1);
    }

    /** Waits for every thread. One that is still stuck after {@code patience} is a violation. */
    final void join(Duration patience) {
        long deadline = System.nanoTime() + patience.toNanos();
        try {
            for (Thread thread : threads) {
                if (!thread.join(Duration.ofNanos(deadline - System.nanoTime()))) {
                    violation("stuck");
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        RuntimeException cause = failure.get();
        abandon();
        if (cause != null) {
            throw cause;
        }
    }

    /** The trial is over, which may be sooner than was planned. */
    final void end() {
        if (running()) {
            untilNanos = System.nanoTime();
        }
    }

    /** A thread that gave up is a violation, and must not cost the run its verdict on the messages. */
    final SideResult finish(Duration patience) {
        try {
            join(patience);
        } catch (BenchException e) {
            violation("gave up: " + e.getMessage());
        }
        synchronized (this) {
            return new SideResult(Latency.of(waits), new TreeMap<>(counts), violations);
        }
    }

    final void abandon() {
        threads.forEach(Thread::interrupt);
        threads.clear();
    }
}
