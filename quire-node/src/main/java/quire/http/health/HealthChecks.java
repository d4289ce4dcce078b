package quire.http.health;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.http.report.NodeStatusReport;
import quire.model.WatchedFuture;

/** Lets callers share reports, since anybody may ask about health and each report takes some of the engine's time. */
public final class HealthChecks {
    private static final long LEAST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Supplier<CompletableFuture<NodeStatusReport>> reports;
    private @Nullable CompletableFuture<NodeStatusReport> next;
    private long lastNanos = System.nanoTime() - LEAST_GAP_NANOS;

    public HealthChecks(Supplier<CompletableFuture<NodeStatusReport>> reports) {
        this.reports = reports;
    }

    /** One that is begun after this call, and so is never stale. */
    public synchronized CompletableFuture<NodeStatusReport> report() {
        if (next == null) {
            long waitNanos = Math.max(0, lastNanos + LEAST_GAP_NANOS - System.nanoTime());
            next = WatchedFuture.runAsync(
                            this::begin,
                            CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, Runnable::run))
                    .thenCompose(_ -> reports.get());
        }
        return next;
    }

    private synchronized void begin() {
        next = null;
        lastNanos = System.nanoTime();
    }
}
