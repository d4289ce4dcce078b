package quire.broker;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the reader threads between tenants, so that one replaying its backlog delays the others by a read at most, and
 * holds them all to a {@link BacklogPace}, so that they spare the producers.
 */
final class BacklogReads {
    interface Read<T> {
        T run() throws IOException;
    }

    private record Waiting(Runnable read, int cost) {}

    private final Executor readers;
    private final LongSupplier nanos;
    private final FairQueue<Waiting> waiting = new FairQueue<>();
    private final BacklogPace pace = new BacklogPace();

    BacklogReads(Executor readers, LongSupplier nanos) {
        this.readers = readers;
        this.nanos = nanos;
    }

    /** Any thread may call it. */
    <T> CompletableFuture<T> submit(String tenant, int cost, Read<T> read) {
        CompletableFuture<T> result = new CompletableFuture<>();
        synchronized (waiting) {
            waiting.add(tenant, new Waiting(() -> complete(result, read), cost), cost);
        }
        dispatch();
        return result;
    }

    void tick(BacklogPace.Acknowledged acknowledged) {
        synchronized (waiting) {
            pace.tick(acknowledged);
        }
        dispatch();
    }

    static <T> void complete(CompletableFuture<T> result, Read<T> read) {
        try {
            result.complete(read.run());
        } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private void dispatch() {
        while (takeNext() instanceof Waiting next) {
            readers.execute(() -> run(next));
        }
    }

    private @Nullable Waiting takeNext() {
        synchronized (waiting) {
            Waiting next = pace.mayStart() ? waiting.poll(_ -> true) : null;
            if (next != null) {
                pace.started(next.cost);
            }
            return next;
        }
    }

    private void run(Waiting next) {
        long began = nanos.getAsLong();
        next.read.run();
        synchronized (waiting) {
            pace.finished(nanos.getAsLong() - began);
        }
        dispatch();
    }
}
