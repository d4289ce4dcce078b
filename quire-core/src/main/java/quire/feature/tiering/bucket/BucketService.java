package quire.feature.tiering.bucket;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.flow.BackgroundBudget;
import quire.model.Ticks;
import quire.model.codec.MalformedException;
import quire.model.metadata.Restoration;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;
import quire.spi.Buffers;
import quire.spi.ByteRanges;
import quire.spi.NodeService;

/**
 * The one way in which a node calls its bucket. Nothing here blocks or waits for the bucket, and any thread may call it. Futures
 * complete on any thread, so come back through {@code NodeContext.engine()}.
 */
public final class BucketService implements NodeService {

    private static final Logger LOG = LoggerFactory.getLogger(BucketService.class);
    private static final int READS_OF_DAMAGE = 3;
    private static final String MISSING =
            "the cluster has one, but this node has no bucket.name, so it makes no backups and reads no old messages; give it the other nodes' bucket.* settings";

    private record Connection(BucketHost host, RetryingBucket bucket) {}

    private final @Nullable Connection connection;
    private final BufferPool buffers;
    private final LongSupplier clusterId;
    private final Supplier<Restoration> restoration;
    private final Supplier<ClusterRoll> roll;
    private final PrefixClaim claim;
    private final BackgroundBudget budget;
    private final BucketTraffic traffic = new BucketTraffic();
    private final RefusedDeletions refusedDeletions = new RefusedDeletions();
    private volatile boolean isMissing;
    private long ticks;
    private @Nullable CompletableFuture<Void> erasureTrial;

    /** @param clusterId gives 0 until it is known */
    public BucketService(
            @Nullable BucketHost host,
            LongSupplier clusterId,
            Supplier<Restoration> restoration,
            Supplier<ClusterRoll> roll,
            Executor engine,
            BackgroundBudget budget) {
        this.budget = budget;
        this.restoration = restoration;
        this.connection = host == null
                ? null
                : new Connection(host, new RetryingBucket(host.bucket(), host.random(), traffic, restoration, budget));
        this.buffers = new BufferPool(host == null ? 0 : host.settings().directBytes());
        this.clusterId = clusterId;
        this.roll = roll;
        this.claim = new PrefixClaim(this, engine);
    }

    /** Whether this node was given a bucket. If not, the methods that need one throw a {@link BucketException} that says so. */
    public boolean isSet() {
        return connection != null;
    }

    /** Whether this node was given no bucket, though it knows that its cluster has one. */
    public boolean isMissing() {
        return isMissing;
    }

    /** Whether this node's settings keep it from the bucket that its cluster has, so that others had better lead. For the engine thread. */
    public boolean isAstray() {
        return isMissing || (claim.isRefused() && roll.get().hasPlace());
    }

    /** Whether the prefix has been shown to be this cluster's. */
    public boolean hasClaim() {
        return claim.isHeld();
    }

    /** Whether the prefix has been shown to be this cluster's since the node started. Nothing is written or deleted before, or during a restore. */
    public boolean mayWrite() {
        return hasClaim() && !restoration.get().isUnderWay();
    }

    /** Whether that node's latest run has shown that it has this bucket and prefix. For the engine thread. */
    public boolean isSharedBy(int node) {
        return claim.isSharedBy(node);
    }

    /** Whether that node's bucket.key is the one that most nodes have. */
    public boolean hasUsualKey(int node) {
        return claim.attendance().hasUsualKey(node);
    }

    /** Fails unless the bucket answers just now, and no restored cluster has taken the prefix over. */
    public CompletableFuture<Void> confirmUsable() {
        return PrefixOwner.requireNoHeir(bucket());
    }

    /** Each call has a deadline, and a few tries while the bucket is unavailable. */
    public Bucket bucket() {
        return connection().bucket();
    }

    /** Does a read again, a few times, if what the bucket returned fails its checks. */
    public <T> CompletableFuture<T> checked(Supplier<CompletableFuture<T>> read) {
        return checked(read, READS_OF_DAMAGE);
    }

    /**
     * A {@link #checked} read that downloads into pooled buffers, which is the cheap way for any but a few bytes. They go back when its
     * future completes, so that must wait for all that reads them, and its result must hold none of them.
     */
    public <T> CompletableFuture<T> checked(Bucket from, Function<ByteRanges, CompletableFuture<T>> read) {
        return checked(() -> {
            var loan = new Loan(from, buffers);
            return completedFuture(loan).thenCompose(read).whenComplete((_, _) -> loan.end());
        });
    }

    /** Off the heap, and pooled. Whoever takes some bounds how many. */
    public Buffers buffers() {
        return buffers;
    }

    /** What objects on their way to and from the bucket hold just now. */
    public long takenBufferBytes() {
        return buffers.takenBytes();
    }

    private <T> CompletableFuture<T> checked(Supplier<CompletableFuture<T>> read, int tries) {
        return completedFuture(read).thenCompose(Supplier::get).exceptionallyCompose(failure -> {
            if (!(Failures.cause(failure) instanceof MalformedException)) {
                return failedFuture(failure);
            }
            traffic.countDamagedRead();
            return tries > 1 ? checked(read, tries - 1) : failedFuture(failure);
        });
    }

    /** It succeeds even if the bucket refuses some of the keys: see {@link RefusedDeletions}. They must all be of one cluster. */
    public CompletableFuture<Void> deleteWhatCanBe(List<String> keys) {
        return keys.isEmpty() ? completedFuture(null) : refusedDeletions.delete(bucket(), keys);
    }

    public BucketSettings settings() {
        return connection().host().settings();
    }

    /** See {@link BucketHost#worker}. */
    public Executor worker() {
        return connection().host().worker();
    }

    private long wallMillis() {
        return connection().host().wallMillis().getAsLong();
    }

    /** Neither this node's clock nor the bucket's reads less. So it isn't too late if either of them is right. */
    public long earliestWallMillis() {
        return wallMillis() + Math.min(0, connection().host().bucket().clockAheadMillis());
    }

    /** By the bucket's clock, on which all nodes agree. */
    public long bucketWallMillis() {
        return wallMillis() + connection().host().bucket().clockAheadMillis();
    }

    /** Neither this node's clock nor the bucket's reads more. */
    public long latestWallMillis() {
        return wallMillis() + Math.max(0, connection().host().bucket().clockAheadMillis());
    }

    public byte[] catalogSecret() {
        return connection().host().catalogSecret().get();
    }

    /** Every PUT is charged to it here. Those who read in the background ask it themselves. */
    public BackgroundBudget budget() {
        return budget;
    }

    public BucketTraffic traffic() {
        return traffic;
    }

    /** What is wrong with the bucket just now, if anything. */
    public Optional<String> trouble() {
        return isMissing ? Optional.of(MISSING) : claim.failure().or(traffic::trouble);
    }

    private Connection connection() {
        if (connection == null) {
            throw new BucketException(BucketException.Reason.MISCONFIGURED, "this node has no bucket; set bucket.name");
        }
        return connection;
    }

    @Override
    public void tick() {
        if (connection == null) {
            if (!isMissing
                    && (!restoration.get().sources().isEmpty() || roll.get().hasPlace())) {
                isMissing = true;
                LOG.error("This node can't use the bucket: {}", MISSING);
            }
            return;
        }
        traffic.tick();
        connection.bucket().tick();
        if (++ticks % Math.ceilDiv(settings().uploadMillis(), Ticks.MILLIS) == 0 && mayWrite()) {
            refusedDeletions.retrySome(bucket());
        }
        if (isErasureTrialDue() && mayWrite()) {
            erasureTrial = tryErasure();
        }
        claim.tick(clusterId.getAsLong(), roll, restoration.get());
    }

    private boolean isErasureTrialDue() {
        return erasureTrial == null
                || (erasureTrial.isCompletedExceptionally()
                        && ticks % Math.ceilDiv(NodeMarks.checkMillis(settings()), Ticks.MILLIS) == 0);
    }

    /** A restart forgets the refusals so far, and a login that may not list versions can't find what they left. This brings the warning back. */
    private CompletableFuture<Void> tryErasure() {
        var marks = new NodeMarks(bucket(), clusterId.getAsLong());
        String name = "trial-" + roll.get().self().node();
        return marks.put(name).thenCompose(_ -> deleteWhatCanBe(marks.keysOf(List.of(name))));
    }

    @Override
    public void onMetadata() {
        claim.onMetadata();
    }

    @Override
    public List<String> warnings() {
        // While the prefix isn't known to be the cluster's, those who differ from it may be the ones who are right.
        List<String> differences = hasClaim() ? claim.attendance().warnings() : List.of();
        return Stream.of(
                        trouble().map(why -> "can't use the bucket: " + why).stream(),
                        refusedDeletions.warning().stream(),
                        differences.stream())
                .flatMap(each -> each)
                .toList();
    }
}
