package quire.feature.tiering.read;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.map.MapNode;
import quire.feature.tiering.object.Place;
import quire.model.FairQueue;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.spi.BucketException;
import quire.spi.ByteRanges;

/** Gives tenants their turns at the bucket, and bounds the requests and bytes that are under way. */
final class Downloads {
    static final int MAX_REQUESTS = 64;

    /** The rest are kept for tenants that have none under way, so that none waits behind another's backlog. */
    static final int MAX_REQUESTS_FOR_BUSY_TENANTS = 48;

    /** A GET costs about as much time and money as this many bytes do. */
    private static final int MIN_COST = 256 << 10;

    private static final int MAX_WAIT_TICKS = 10 * Ticks.PER_SECOND;

    private static final int STALL_TICKS = 3 * Ticks.PER_SECOND;

    /** A stall is forgotten if nobody has tried for so long. */
    private static final int UNTRIED_TICKS = 5 * Ticks.PER_SECOND;

    private record Job<T>(
            String tenant,
            int bytes,
            long sinceTick,
            Function<ByteRanges, CompletableFuture<T>> read,
            CompletableFuture<T> result) {}

    private final BucketService bucket;
    private final Executor engine;
    private final long maxBytes;
    private final FairQueue<Job<?>> waiting = FairQueue.inRounds();
    private final Map<String, Integer> runningByTenant = new HashMap<>();
    private int running;
    private long runningBytes;
    private long tick;
    private long unansweredTicks;
    private long busyAtTick;

    Downloads(BucketService bucket, Executor engine, long maxBytes) {
        this.bucket = bucket;
        this.engine = engine;
        this.maxBytes = maxBytes;
    }

    /**
     * Completes on the engine thread.
     *
     * @param reader a tenant's readers take turns too
     * @param read makes one GET, checks what comes, and copies what it keeps of that
     */
    <T> CompletableFuture<T> run(
            String tenant, Object reader, int bytes, Function<ByteRanges, CompletableFuture<T>> read) {
        var job = new Job<>(tenant, bytes, tick, read, new WatchedFuture<>());
        waiting.add(tenant, reader, job, Math.max(MIN_COST, bytes));
        startWaiting();
        return job.result();
    }

    /** The journal's leader mends its map if the node is lost. */
    CompletableFuture<MapNode> readNode(String tenant, Object reader, Place place) {
        return run(tenant, reader, place.length(), from -> MapNode.read(from, place))
                .whenComplete((_, failure) -> {
                    if (failure != null && Failures.isLoss(failure)) {
                        bucket.traffic().suspectMapOf(place.object().journal());
                    }
                });
    }

    /** Whether downloads have been tried for seconds, and none has had an answer. */
    boolean isStalled() {
        return unansweredTicks > STALL_TICKS;
    }

    private void startWaiting() {
        while (running < MAX_REQUESTS
                && runningBytes <= maxBytes
                && waiting.poll(this::admits) instanceof Job<?> next) {
            start(next);
        }
    }

    private boolean admits(String tenant) {
        return !runningByTenant.containsKey(tenant)
                || (running < MAX_REQUESTS_FOR_BUSY_TENANTS && runningBytes < maxBytes / 4 * 3);
    }

    private <T> void start(Job<T> job) {
        count(job, 1);
        // A node that has no bucket throws, and that must fail the job too.
        var _ = WatchedFuture.completedFuture(job)
                .thenCompose(_ -> bucket.checked(bucket.bucket(), job.read()))
                .whenCompleteAsync(
                        (value, failure) -> {
                            count(job, -1);
                            if (failure == null || !Failures.isUnavailable(failure)) {
                                unansweredTicks = 0;
                            }
                            startWaiting();
                            if (failure == null) {
                                job.result().complete(value);
                            } else {
                                job.result().completeExceptionally(failure);
                            }
                        },
                        engine);
    }

    private void count(Job<?> job, int sign) {
        running += sign;
        runningBytes += (long) sign * job.bytes();
        runningByTenant.merge(job.tenant(), sign, (own, more) -> own + more == 0 ? null : own + more);
    }

    void tick() {
        tick++;
        busyAtTick = running > 0 ? tick : busyAtTick;
        boolean isTrying = running > 0 || (unansweredTicks > 0 && tick - busyAtTick <= UNTRIED_TICKS);
        unansweredTicks = isTrying ? unansweredTicks + 1 : 0;
        if (tick % Ticks.PER_SECOND == 0 && !waiting.isEmpty()) {
            var failure = new BucketException(
                    BucketException.Reason.UNAVAILABLE, "too many reads are waiting for the bucket");
            waiting.removeIf(job -> tick - job.sinceTick() >= MAX_WAIT_TICKS)
                    .forEach(job -> job.result().completeExceptionally(failure));
        }
    }
}
