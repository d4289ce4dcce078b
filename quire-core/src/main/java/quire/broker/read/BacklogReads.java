package quire.broker.read;

import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.history.ReadScheduler;
import quire.flow.BackgroundBudget;
import quire.flow.CatchUpReadCredits;
import quire.flow.LightReaders;
import quire.flow.Work;
import quire.model.FairQueue;
import quire.model.WatchedFuture;
import quire.model.entry.CommittedBatch;

/**
 * Shares the reader threads between tenants, so that one replaying its backlog delays the others by a read at most, and
 * holds them all to the {@link BackgroundBudget}, so that they spare the producers. Reads that {@link CatchUpReadCredits} pay
 * for, and those of {@link LightReaders}, are that work's floor, and needn't wait. A read whose future has been cancelled is skipped.
 * Any thread may call it.
 */
public final class BacklogReads implements ReadScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(BacklogReads.class);
    /** Enough for every reader thread. The rest wait here, where tenants take turns, and not in the threads' queue. */
    private static final int AT_ONCE = 4;

    /** A read is charged for its time, since a byte costs far more on some disks than on others. */
    private static final int NANOS_PER_BYTE = 2;

    /** Taken as a read starts, and set against its cost when that is known. */
    private static final int DEPOSIT_BYTES = 512 << 10;

    /** @param bytesEver all that the partition has been sent so far */
    record Consumer(long partitionId, long offset, LongSupplier bytesEver) {}

    private record Position(long partitionId, long offset) {}

    /** A consumer's read. While it waits for its turn it may earn the right to go at once; whichever is first counts. */
    private final class Fetch {
        final String tenant;
        final int cost;
        final Consumer consumer;
        final Read<List<CommittedBatch>> read;
        /** Let go of once it has run: after going on credit, the fetch keeps its place in the queue for a long time. */
        volatile CompletableFuture<List<CommittedBatch>> result = new WatchedFuture<>();

        Fetch(String tenant, int cost, Consumer consumer, Read<List<CommittedBatch>> read) {
            this.tenant = tenant;
            this.cost = cost;
            this.consumer = consumer;
            this.read = read;
        }

        long run(boolean isOnCredit) {
            long mostChargedNanos = completeAndWeigh(
                    result,
                    () -> {
                        List<CommittedBatch> batches = read.run();
                        if (!batches.isEmpty()) {
                            noteProgress(consumer, batches, isOnCredit);
                        }
                        return batches;
                    },
                    batches -> batches);
            result = WatchedFuture.completedFuture(List.of());
            return mostChargedNanos;
        }
    }

    /** @param read returns the most nanoseconds that its tenant may be charged */
    private record Waiting(
            String tenant,
            BooleanSupplier isDone,
            LongSupplier read,
            @Nullable Fetch fetch) {}

    private final Executor readers;
    private final LongSupplier nanos;
    private final FairQueue<Waiting> waiting = new FairQueue<>();
    private final Set<Fetch> unstarted = new LinkedHashSet<>();
    private final CatchUpReadCredits credits = new CatchUpReadCredits();
    private final FairQueue<Runnable> earned = new FairQueue<>();

    /** A credit is reduced only when its read is done, so until then it must not pay for another. */
    private final Set<Position> creditsInUse = new HashSet<>();

    private final LightReaders lightReaders = new LightReaders();
    private final BackgroundBudget budget;

    private int runningPaced;
    private int runningOnCredit;
    private long bytesRead;
    private volatile boolean areReadsWaiting;

    public BacklogReads(Executor readers, BackgroundBudget budget, LongSupplier nanos) {
        this.readers = readers;
        this.nanos = nanos;
        this.budget = budget;
    }

    @Override
    public <T> CompletableFuture<T> submit(
            String tenant, int cost, Read<T> read, Function<T, List<CommittedBatch>> batchesIn) {
        CompletableFuture<T> result = new WatchedFuture<>();
        synchronized (this) {
            waiting.add(
                    tenant,
                    new Waiting(tenant, result::isDone, () -> completeAndWeigh(result, read, batchesIn), null),
                    cost);
            bytesRead += Math.max(0, cost - READ_COST);
        }
        dispatch();
        return result;
    }

    @Override
    public <T> CompletableFuture<T> submitOnCredit(String tenant, int cost, Read<T> read) {
        CompletableFuture<T> result = new WatchedFuture<>();
        synchronized (this) {
            earned.add(tenant, () -> complete(result, read), cost);
            bytesRead += Math.max(0, cost - READ_COST);
        }
        dispatch();
        return result;
    }

    CompletableFuture<List<CommittedBatch>> fetch(
            String tenant, int cost, Consumer consumer, Read<List<CommittedBatch>> read) {
        Fetch fetch = new Fetch(tenant, cost, consumer, read);
        CompletableFuture<List<CommittedBatch>> result = fetch.result;
        synchronized (this) {
            if (!tryOnCredit(fetch)) {
                waiting.add(
                        tenant, new Waiting(tenant, () -> fetch.result.isDone(), () -> fetch.run(false), fetch), cost);
                unstarted.add(fetch);
            }
        }
        dispatch();
        return result;
    }

    synchronized boolean hasEarned(Consumer consumer) {
        return credits.hasEarned(consumer.partitionId, consumer.offset, consumer.bytesEver.getAsLong());
    }

    /** If it succeeds, the credit pays for no other read until it is released. */
    synchronized boolean claimCredit(Consumer consumer) {
        return hasEarned(consumer) && creditsInUse.add(new Position(consumer.partitionId, consumer.offset));
    }

    synchronized void releaseCredit(Consumer consumer) {
        creditsInUse.remove(new Position(consumer.partitionId, consumer.offset));
    }

    private boolean tryOnCredit(Fetch fetch) {
        boolean granted = claimCredit(fetch.consumer);
        if (granted) {
            earned.add(fetch.tenant, () -> spendCredit(fetch), fetch.cost);
        }
        return granted;
    }

    synchronized void noteProgress(Consumer consumer, List<CommittedBatch> batches, boolean isOnCredit) {
        CommittedBatch last = batches.getLast();
        long bytes =
                last.bytesBefore() + last.bytes().length() - batches.getFirst().bytesBefore();
        credits.advance(consumer.partitionId, consumer.offset, last.endOffset(), isOnCredit ? bytes : 0);
        bytesRead += bytes;
    }

    /** Roughly, since the last call: for this node's consumers, and from its sealed pieces for other nodes'. */
    public synchronized long takeBytesRead() {
        long taken = bytesRead;
        bytesRead = 0;
        return taken;
    }

    /** The more often it is called, the more evenly reads are spread between ticks. */
    public void startWaiting() {
        if (areReadsWaiting) {
            dispatch();
        }
    }

    public void tick() {
        synchronized (this) {
            lightReaders.tick();
            unstarted.removeIf(fetch -> fetch.result.isDone() || tryOnCredit(fetch));
        }
        dispatch();
    }

    public static <T> void complete(CompletableFuture<T> result, Read<T> read) {
        if (result.isDone()) {
            return;
        }
        try {
            result.complete(read.run());
        } catch (IOException reportedByTheStore) {
            result.completeExceptionally(reportedByTheStore);
        } catch (RuntimeException e) {
            // Its client only tries again, so nothing else would tell of it.
            LOG.error("A read from the disk broke down", e);
            result.completeExceptionally(e);
        }
    }

    private static <T> long completeAndWeigh(
            CompletableFuture<T> result, Read<T> read, Function<T, List<CommittedBatch>> batchesIn) {
        complete(result, read);
        List<CommittedBatch> batches = result.isCompletedExceptionally() ? List.of() : batchesIn.apply(result.join());
        return batches.isEmpty() ? Long.MAX_VALUE : LightReaders.usualNanos(batches);
    }

    private void dispatch() {
        while (takeNext() instanceof Runnable next) {
            readers.execute(next);
        }
    }

    private synchronized @Nullable Runnable takeNext() {
        if (runningOnCredit < AT_ONCE && !earned.isEmpty() && earned.poll(_ -> true) instanceof Runnable read) {
            runningOnCredit++;
            return () -> runOnCredit(read);
        }
        while (!waiting.isEmpty() && runningPaced < AT_ONCE && budget.tryTake(Work.BACKLOG, 0)) {
            if (waiting.poll(_ -> true) instanceof Waiting next && claim(next)) {
                runningPaced++;
                budget.charge(Work.BACKLOG, DEPOSIT_BYTES);
                return () -> run(next, true);
            }
        }
        areReadsWaiting = !waiting.isEmpty();
        while (lightReaders.mayStart(waiting.tenantCount())
                && waiting.poll(lightReaders::includes) instanceof Waiting next) {
            if (claim(next)) {
                lightReaders.started();
                return () -> run(next, false);
            }
        }
        return null;
    }

    /** False if it has gone on credit, or is no longer wanted. */
    private boolean claim(Waiting next) {
        return (next.fetch == null || unstarted.remove(next.fetch)) && !next.isDone.getAsBoolean();
    }

    private void spendCredit(Fetch fetch) {
        fetch.run(true);
        releaseCredit(fetch.consumer);
    }

    private void runOnCredit(Runnable read) {
        read.run();
        synchronized (this) {
            runningOnCredit--;
        }
        dispatch();
    }

    private void run(Waiting next, boolean isPaced) {
        long began = nanos.getAsLong();
        long mostChargedNanos = next.read.getAsLong();
        synchronized (this) {
            long now = nanos.getAsLong();
            long chargedNanos = Math.min(now - began, mostChargedNanos);
            lightReaders.charge(next.tenant, chargedNanos);
            if (isPaced) {
                runningPaced--;
                budget.charge(Work.BACKLOG, (now - began) / NANOS_PER_BYTE - DEPOSIT_BYTES);
            } else {
                lightReaders.finished(chargedNanos);
            }
        }
        dispatch();
    }
}
