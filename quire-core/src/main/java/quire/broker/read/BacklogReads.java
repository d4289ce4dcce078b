package quire.broker.read;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quire.broker.scheduling.FairQueue;
import quire.model.CommittedBatch;

/**
 * Shares the reader threads between tenants, so that one replaying its backlog delays the others by a read at most, and
 * holds them all to a {@link BacklogPace}, so that they spare the producers. What {@link CatchUpReadCredits} have earned goes ahead
 * of all that. Any thread may call it, but for the two methods that say otherwise.
 */
public final class BacklogReads {
    interface Read<T> {
        T run() throws IOException;
    }

    /** @param bytesEver all that the partition has been sent so far */
    record Consumer(long partitionId, long offset, LongSupplier bytesEver) {}

    /** A consumer's read. While it waits for its turn it may earn the right to go at once; whichever is first counts. */
    private final class Fetch {
        final Consumer consumer;
        final Read<List<CommittedBatch>> read;
        final CompletableFuture<List<CommittedBatch>> result = new CompletableFuture<>();

        Fetch(Consumer consumer, Read<List<CommittedBatch>> read) {
            this.consumer = consumer;
            this.read = read;
        }

        void run(boolean isOnCredit) {
            complete(result, () -> {
                List<CommittedBatch> batches = read.run();
                if (!batches.isEmpty()) {
                    noteProgress(consumer, batches, isOnCredit);
                }
                return batches;
            });
        }
    }

    private record Waiting(Runnable read, @Nullable Fetch fetch) {}

    private final Executor readers;
    private final LongSupplier nanos;
    private final FairQueue<Waiting> waiting = new FairQueue<>();
    private final Set<Fetch> unstarted = new LinkedHashSet<>();
    private final CatchUpReadCredits credits = new CatchUpReadCredits();
    private final BacklogPace pace;
    private volatile boolean areReadsWaiting;
    private boolean wereReadsHeldBack;
    private long slowestAckNanos = -1;

    public BacklogReads(Executor readers, LongSupplier nanos) {
        this.readers = readers;
        this.nanos = nanos;
        this.pace = new BacklogPace(nanos.getAsLong());
    }

    public <T> CompletableFuture<T> submit(String tenant, int cost, Read<T> read) {
        CompletableFuture<T> result = new CompletableFuture<>();
        enqueue(tenant, cost, new Waiting(() -> complete(result, read), null));
        return result;
    }

    CompletableFuture<List<CommittedBatch>> fetch(
            String tenant, int cost, Consumer consumer, Read<List<CommittedBatch>> read) {
        Fetch fetch = new Fetch(consumer, read);
        if (hasEarned(consumer)) {
            readers.execute(() -> fetch.run(true));
        } else {
            enqueue(tenant, cost, new Waiting(() -> fetch.run(false), fetch));
        }
        return fetch.result;
    }

    synchronized boolean hasEarned(Consumer consumer) {
        return credits.hasEarned(consumer.partitionId, consumer.offset, consumer.bytesEver.getAsLong());
    }

    private synchronized void noteProgress(Consumer consumer, List<CommittedBatch> batches, boolean isOnCredit) {
        CommittedBatch last = batches.getLast();
        long bytes =
                last.bytesBefore() + last.bytes().length - batches.getFirst().bytesBefore();
        credits.advance(consumer.partitionId, consumer.offset, last.endOffset(), isOnCredit ? bytes : 0);
    }

    private void enqueue(String tenant, int cost, Waiting read) {
        synchronized (this) {
            waiting.add(tenant, read, cost);
            if (read.fetch != null) {
                unstarted.add(read.fetch);
            }
        }
        dispatch();
    }

    /** For the engine thread. Acknowledgements are also the clock that spreads reads evenly between ticks. */
    public void acknowledged(long tookNanos) {
        slowestAckNanos = Math.max(slowestAckNanos, tookNanos);
        if (areReadsWaiting) {
            dispatch();
        }
    }

    /** For the engine thread. */
    public void tick() {
        List<Fetch> earned;
        synchronized (this) {
            pace.tick(slowestAckNanos, wereReadsHeldBack);
            wereReadsHeldBack = false;
            earned = unstarted.stream()
                    .filter(fetch -> hasEarned(fetch.consumer))
                    .toList();
            earned.forEach(unstarted::remove);
        }
        slowestAckNanos = -1;
        earned.forEach(fetch -> readers.execute(() -> fetch.run(true)));
        dispatch();
    }

    public static <T> void complete(CompletableFuture<T> result, Read<T> read) {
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

    private synchronized @Nullable Waiting takeNext() {
        while (!waiting.isEmpty() && pace.mayStart(nanos.getAsLong())) {
            if (waiting.poll(_ -> true) instanceof Waiting next
                    && (next.fetch == null || unstarted.remove(next.fetch))) {
                pace.started();
                return next;
            }
        }
        areReadsWaiting = !waiting.isEmpty();
        wereReadsHeldBack |= areReadsWaiting;
        return null;
    }

    private void run(Waiting next) {
        long began = nanos.getAsLong();
        next.read.run();
        synchronized (this) {
            long now = nanos.getAsLong();
            pace.finished(now - began, now);
        }
        dispatch();
    }
}
