package quire.broker.read;

import static quire.model.WatchedFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.model.FairQueue;
import quire.model.Piece;
import quire.model.TenantBudget;
import quire.model.Ticks;
import quire.model.entry.CommittedBatch;
import quire.partition.Partition;

/**
 * Reads that may wait for the bucket, and so run apart from the fetches that want them. A fetch starts one, serves its other
 * partitions, and is woken when the batches have come. If it has been answered by then, the consumer's next fetch finds them here.
 *
 * <p>Tenants share the memory for the results. A result that is thrown away unclaimed leaves a mark, and the next fetch at that
 * place waits for its read in the ordinary way, so even a consumer that seldom fetches gets on. Any thread may call it.
 */
public final class DetachedReads {
    private static final int MAX_READ_BYTES = 4 << 20;

    /** While others wait for memory, so that more are under way and each has its turn sooner. */
    private static final int CROWDED_READ_BYTES = 256 << 10;

    private static final int MIN_COST = 4 << 10;
    private static final int MAX_MARKS = 16_384;

    /** The first reads of a crowd wait for new connections and for the map. */
    static final int FIRST_READ_TICKS = 2 * Ticks.PER_SECOND;

    /** How long a read is kept that no fetch waits for. */
    static final int KEPT_TICKS = 30 * Ticks.PER_SECOND;

    static final int KEPT_TICKS_WHILE_OTHERS_WAIT = Ticks.PER_SECOND;

    /**
     * @param piece the open piece's own object, since ids come round
     * @param cleaning tells apart the cleanings that have reached the offset, so that nobody is given what was read before the latest
     */
    record Position(Object piece, long cleaning, long offset) {
        static Position in(Partition open, long offset) {
            Piece piece = open.piece();
            return new Position(open, offset < piece.cleanedEnd() ? piece.cleaningStamp() : 0, offset);
        }
    }

    private static final class Read {
        final String tenant;
        final IntFunction<CompletableFuture<List<CommittedBatch>>> source;
        final Set<Runnable> waiters = new LinkedHashSet<>();

        /** What it may return until it is done, and then what it did. */
        int bytes;

        long wantedAtTick;

        @Nullable
        CompletableFuture<List<CommittedBatch>> result;

        boolean hasStarted;

        Read(String tenant, int bytes, IntFunction<CompletableFuture<List<CommittedBatch>>> source) {
            this.tenant = tenant;
            this.bytes = bytes;
            this.source = source;
        }

        int cost() {
            return MIN_COST + bytes;
        }
    }

    private final boolean isOn;
    private final TenantBudget budget;
    private final Map<Position, Read> reads = new LinkedHashMap<>();
    private final FairQueue<Read> waiting = FairQueue.inRounds();
    private final SequencedSet<Position> unclaimed = new LinkedHashSet<>();
    private long tick;
    private long movingUntilTick;
    private int underWay;
    private boolean hasLastFailed;

    /** @param maxBytes 0 on a node without a bucket */
    public DetachedReads(long maxBytes) {
        this.isOn = maxBytes > 0;
        this.budget = new TenantBudget(maxBytes);
    }

    boolean isOn() {
        return isOn;
    }

    /** Whether any read has brought batches in the last second, or the first after a rest has only just begun. */
    synchronized boolean areMoving() {
        return tick < movingUntilTick;
    }

    /** See {@link LedJournal#prepareRead}. */
    @Nullable
    Runnable prepare(
            String tenant,
            Position position,
            long maxBytes,
            IntFunction<CompletableFuture<List<CommittedBatch>>> source,
            Runnable onReady) {
        Read read;
        synchronized (this) {
            if (unclaimed.contains(position)) {
                return null;
            }
            read = reads.computeIfAbsent(position, _ -> {
                var added = new Read(tenant, Math.clamp(maxBytes, 1, MAX_READ_BYTES), source);
                waiting.add(tenant, added, added.cost());
                return added;
            });
            read.wantedAtTick = tick;
            if (read.result != null) {
                return null;
            }
            read.waiters.add(onReady);
        }
        startWaiting();
        return () -> stopWaiting(read, onReady);
    }

    private synchronized void stopWaiting(Read read, Runnable waiter) {
        read.waiters.remove(waiter);
        read.wantedAtTick = tick;
    }

    /** Null unless a read at that place has ended. What doesn't fit stays for the next. */
    @Nullable
    CompletableFuture<List<CommittedBatch>> take(Position position, int maxBytes) {
        if (!isOn) {
            return null;
        }
        var result = claim(position, maxBytes);
        if (result != null) {
            startWaiting();
        }
        return result;
    }

    private synchronized @Nullable CompletableFuture<List<CommittedBatch>> claim(Position position, int maxBytes) {
        unclaimed.remove(position);
        if (!(reads.get(position) instanceof Read read)
                || !(read.result instanceof CompletableFuture<List<CommittedBatch>> result)) {
            return null;
        }
        reads.remove(position);
        budget.hold(read.tenant, -read.cost());
        if (read.bytes <= maxBytes) {
            return result;
        }
        List<CommittedBatch> batches = result.resultNow();
        int count = 1;
        int bytes = batches.getFirst().bytes().length();
        while (count < batches.size() && bytes + batches.get(count).bytes().length() <= maxBytes) {
            bytes += batches.get(count++).bytes().length();
        }
        if (count < batches.size()
                && reads.putIfAbsent(
                                new Position(
                                        position.piece(),
                                        position.cleaning(),
                                        batches.get(count - 1).endOffset()),
                                read)
                        == null) {
            read.result = completedFuture(List.copyOf(batches.subList(count, batches.size())));
            read.bytes -= bytes;
            budget.hold(read.tenant, read.cost());
        }
        return completedFuture(List.copyOf(batches.subList(0, count)));
    }

    private void startWaiting() {
        while (takeNext() instanceof Read read) {
            var result = read.source.apply(read.bytes);
            var _ = result.whenComplete((batches, _) -> {
                int bytes = batches == null
                        ? 0
                        : batches.stream()
                                .mapToInt(batch -> batch.bytes().length())
                                .sum();
                finish(read, result, bytes).forEach(Runnable::run);
            });
        }
    }

    private synchronized @Nullable Read takeNext() {
        Read next = waiting.poll(tenant -> budget.hasRoom(tenant, 0));
        if (next != null) {
            next.hasStarted = true;
            if (underWay++ == 0 && !hasLastFailed) {
                movingUntilTick = Math.max(movingUntilTick, tick + FIRST_READ_TICKS);
            }
            next.bytes = waiting.isEmpty() ? next.bytes : Math.min(next.bytes, CROWDED_READ_BYTES);
            budget.hold(next.tenant, next.cost());
        }
        return next;
    }

    private synchronized List<Runnable> finish(Read read, CompletableFuture<List<CommittedBatch>> result, int bytes) {
        budget.hold(read.tenant, bytes - read.bytes);
        underWay--;
        hasLastFailed = result.isCompletedExceptionally();
        movingUntilTick = bytes > 0 ? tick + Ticks.PER_SECOND : movingUntilTick;
        read.bytes = bytes;
        read.result = result;
        read.wantedAtTick = tick;
        List<Runnable> waiters = List.copyOf(read.waiters);
        read.waiters.clear();
        return waiters;
    }

    public void tick() {
        if (isOn) {
            dropUnwanted();
            startWaiting();
        }
    }

    private synchronized void dropUnwanted() {
        if (++tick % Ticks.PER_SECOND != 0) {
            return;
        }
        long wantedBefore = tick - (waiting.isEmpty() ? KEPT_TICKS : KEPT_TICKS_WHILE_OTHERS_WAIT);
        Predicate<Read> isUnwanted = read -> read.waiters.isEmpty()
                && read.wantedAtTick <= wantedBefore
                && (read.result != null || !read.hasStarted);

        waiting.removeIf(isUnwanted);
        reads.entrySet().removeIf(entry -> {
            Read read = entry.getValue();
            if (!isUnwanted.test(read)) {
                return false;
            }
            if (read.result != null) {
                budget.hold(read.tenant, -read.cost());
                if (read.bytes > 0 && unclaimed.add(entry.getKey()) && unclaimed.size() > MAX_MARKS) {
                    unclaimed.removeFirst();
                }
            }
            return true;
        });
    }
}
