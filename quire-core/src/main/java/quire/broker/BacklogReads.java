package quire.broker;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Shares the reader threads between tenants, so that one replaying its backlog delays the others by a read at most. */
final class BacklogReads {
    interface Read<T> {
        T run() throws IOException;
    }

    private final Executor readers;
    private final FairQueue<Runnable> waiting = new FairQueue<>();

    BacklogReads(Executor readers) {
        this.readers = readers;
    }

    /** Any thread may call it. */
    <T> CompletableFuture<T> submit(String tenant, int cost, Read<T> read) {
        CompletableFuture<T> result = new CompletableFuture<>();
        synchronized (waiting) {
            waiting.add(tenant, () -> complete(result, read), cost);
        }
        readers.execute(this::runNext);
        return result;
    }

    static <T> void complete(CompletableFuture<T> result, Read<T> read) {
        try {
            result.complete(read.run());
        } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private void runNext() {
        Runnable next;
        synchronized (waiting) {
            next = waiting.poll(_ -> true);
        }
        Objects.requireNonNull(next).run();
    }
}
