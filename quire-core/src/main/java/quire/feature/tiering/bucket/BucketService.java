package quire.feature.tiering.bucket;

import java.util.stream.Stream;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.Ticks;
import quire.model.codec.MalformedException;
import quire.model.metadata.Restoration;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;
import quire.spi.NodeService;

/**
 * The one way in which a node calls its bucket. Nothing here blocks or waits for the bucket, and any thread may call it. Futures
 * complete on any thread, so come back through {@code NodeContext.engine()}.
 */
public final class BucketService implements NodeService {
    private static final Logger LOG = LoggerFactory.getLogger(BucketService.class);
    private static final int READS_OF_DAMAGE = 3;
    private static final int CLAIM_EVERY_TICKS = Ticks.ofMillis(2000);

    private record Connection(BucketHost host, RetryingBucket bucket) {}

    private final @Nullable Connection connection;
    private final LongSupplier clusterId;
    private final Supplier<Restoration> restoration;
    private final Executor engine;
    private final BucketTraffic traffic = new BucketTraffic();
    private final RefusedDeletions refusedDeletions = new RefusedDeletions();
private long ticks;
private volatile boolean ownsPrefix;
    private volatile @Nullable String claimFailure;
    private boolean isClaiming;
    private int ticksUntilClaim;

    /** @param clusterId gives 0 until it is known */
    public BucketService(
            @Nullable BucketHost host, LongSupplier clusterId, Supplier<Restoration> restoration, Executor engine) {
        this.restoration = restoration;
        this.connection = host == null
                ? null
                : new Connection(host, new RetryingBucket(host.bucket(), host.random(), traffic, restoration));
        this.clusterId = clusterId;
        this.engine = engine;
    }

    /** Whether this node was given a bucket. If not, the methods that need one throw a {@link BucketException} that says so. */
    public boolean isSet() {
        return connection != null;
    }

    /** Whether the prefix has been shown to be this cluster's since the node started. Nothing is written or deleted before, or during a restore. */
    public boolean mayWrite() {
        return ownsPrefix && !restoration.get().isUnderWay();
    }

    /** Fails unless the bucket answers just now, and no restored cluster has taken the prefix over. */
public CompletableFuture<Void> confirmUsable() { return PrefixOwner.requireNoHeir(bucket()); }

/** Each call has a deadline, and a few tries while the bucket is unavailable. */
    public Bucket bucket() {
        return connection().bucket();
    }

    /** Does a read again, a few times, if what the bucket returned fails its checks. */
    public <T> CompletableFuture<T> checked(Supplier<CompletableFuture<T>> read) {
        return checked(read, READS_OF_DAMAGE);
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
public CompletableFuture<Void> deleteWhatCanBe(List<String> keys) { return keys.isEmpty() ? completedFuture(null) : refusedDeletions.delete(bucket(), keys); }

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

    /** Neither of them reads more. */
    public long latestWallMillis() {
        return wallMillis() + Math.max(0, connection().host().bucket().clockAheadMillis());
    }

    public byte[] catalogSecret() {
        return connection().host().catalogSecret().get();
    }

    /** See {@link UploadPace}. */
    public void setStarved(boolean isStarved) {
        connection().bucket().setStarved(isStarved);
    }

    public BucketTraffic traffic() {
        return traffic;
    }

    /** What is wrong with the bucket just now, if anything. */
    public Optional<String> trouble() {
        return Optional.ofNullable(claimFailure).or(traffic::trouble);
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
            return;
        }
        traffic.tick();
        connection.bucket().tick();
if (++ticks % Math.ceilDiv(settings().uploadMillis(), Ticks.MILLIS) == 0 && mayWrite()) { refusedDeletions.retrySome(bucket()); }
        if (!ownsPrefix && !isClaiming && --ticksUntilClaim < 0) {
            claim(clusterId.getAsLong());
        }
    }

    /** Before the node has found its cluster it can only look, but that shows a wrong endpoint or login. */
    private void claim(long cluster) {
        isClaiming = true;
        CompletableFuture<?> answer =
                cluster == 0 ? PrefixOwner.owners(bucket()) : PrefixOwner.claim(bucket(), cluster);
        var _ = answer.whenCompleteAsync(
                (_, failure) -> {
                    String why = failure == null ? null : Failures.describe(failure);
                    if (why != null && claimFailure == null) {
                        LOG.error(
                                "Nothing is uploaded until the bucket can be used; check the bucket.* settings: {}",
                                why);
                    }
                    claimFailure = why;
                    ownsPrefix = failure == null && cluster != 0;
                    isClaiming = false;
                    ticksUntilClaim = CLAIM_EVERY_TICKS;
                },
                engine);
    }

    @Override
    public void onMetadata() {
        if (claimFailure == null) {
            ticksUntilClaim = 0;
        }
    }

    @Override
    public List<String> warnings() {
        return Stream.concat(trouble().map(why -> "can't use the bucket: " + why).stream(), refusedDeletions.warning().stream()).toList();
    }
}
