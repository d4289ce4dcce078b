package quire.feature.tiering.read;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.EvictedSpan;
import quire.feature.tiering.state.TierMap;
import quire.feature.tiering.state.Tiers;
import quire.model.TenantBudget;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.BatchInfo;
import quire.model.entry.BatchQuery;
import quire.model.entry.CommittedBatch;
import quire.partition.Partition;
import quire.spi.BucketException;
import quire.spi.EvictedBatches;
import quire.spi.NodeService;
import quire.spi.PieceView;
import quire.spi.ReplicaView;

/** Serves a node's reads and searches from the bucket, within a fixed amount of memory however much the bucket holds. */
public final class TierReader implements EvictedBatches, NodeService {
    private static final Logger LOG = LoggerFactory.getLogger(TierReader.class);
    private static final int BLOCKS_PER_GET = 4;
    private static final int GETS_PER_WINDOW = 16;
    private static final long MAX_MAP_CACHE_BYTES = 12 << 20;
    private static final int ALARM_TICKS = 600 * Ticks.PER_SECOND;

    private final Executor engine;
    private final Downloads downloads;
    private final MapLookups lookups;
    private final PartLoader loader;
    private final TenantBudget aheadBudget;
    private final ReadStreams streams;
    private final long resultsBytes;
    private long failedReads;
    private String lastLoss = "";
    private int alarmTicks;

    public TierReader(BucketService bucket, Executor engine) {
        long memory = bucket.isSet() ? bucket.settings().memoryBytes() : 0;
        // Blocks are a little larger than their batches.
        int getBytes = bucket.isSet() ? bucket.settings().blockBytes() / 8 * 9 * BLOCKS_PER_GET : 0;
        long aheadBytes = memory / 8 * 3;
        this.engine = engine;
        this.resultsBytes = memory / 16 * 3;
        this.downloads = new Downloads(bucket, engine, memory / 4);
        this.lookups = new MapLookups(downloads, Math.min(memory / 8, MAX_MAP_CACHE_BYTES), getBytes / 2);
        this.loader = new PartLoader(downloads, memory / 16, getBytes);
        this.aheadBudget = new TenantBudget(aheadBytes);
        long maxWindowBytes = Math.min(aheadBytes / 2, (long) GETS_PER_WINDOW * getBytes);
        this.streams = new ReadStreams(new ReadStream.Supplies(lookups, loader, aheadBudget, maxWindowBytes, getBytes));
    }

    /** The part of {@link BucketSettings#memoryBytes} that is left for results which wait for their fetches. */
    public long resultsBytes() {
        return resultsBytes;
    }

    @Override
    public boolean holds(ReplicaView replica, long pieceId, long offset) {
        // In this order, since a trim raises both starts.
        long localStart = replica.localStart(pieceId);
        if (offset >= localStart
                || !(replica.state().partition(pieceId) instanceof PieceView piece)
                || piece.startOffset() >= localStart) {
            return false;
        }
        // Otherwise a full disk has trimmed it ahead of the state.
        TierMap map = replica.state().machine(Tiers.TYPE).map();
        return piece.localStart() > piece.startOffset()
                || !map.runs().isEmpty()
                || !map.recent().isEmpty();
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(
            String tenant, ReplicaView replica, long pieceId, long offset, int maxBytes) {
        if (!(replica.state().partition(pieceId) instanceof PieceView held)) {
            return completedFuture(List.of());
        }
        var piece = new TieredPiece(tenant, replica, PieceKey.of(held));
        var isWanted = new AtomicBoolean(true);
        var result = completedFuture(piece).thenComposeAsync(_ -> read(piece, offset, maxBytes, isWanted::get), engine);
        var _ = result.whenComplete((_, _) -> isWanted.set(false));
        return result;
    }

    @Override
    public boolean isStalled() {
        return downloads.isStalled();
    }

    private CompletableFuture<List<CommittedBatch>> read(
            TieredPiece piece, long offset, int maxBytes, BooleanSupplier isWanted) {
        if (!piece.retains(offset)) {
            return completedFuture(List.of());
        }
        return unlessOvertaken(
                        piece,
                        offset,
                        streams.read(piece, offset, maxBytes, isWanted),
                        () -> read(piece, offset, maxBytes, isWanted))
                .thenApply(batches -> piece.retains(offset) ? batches : List.of());
    }

    @Override
    public CompletableFuture<Optional<BatchInfo>> find(
            String tenant,
            ReplicaView replica,
            long pieceId,
            BatchQuery query,
            @Nullable Slack slack,
            LongFunction<CompletableFuture<Optional<BatchInfo>>> onDisk) {
        LongFunction<CompletableFuture<Optional<BatchInfo>>> from =
                offset -> find(tenant, replica, pieceId, query.from(offset), slack, onDisk);
        if (!holds(replica, pieceId, query.offset())) {
            // The disk's search passes silently over whatever is evicted under it.
            var asked = onDisk.apply(query.offset());
            var result = asked.thenCompose(
                    found -> holds(replica, pieceId, query.offset()) ? from.apply(0) : completedFuture(found));
            var _ = result.whenComplete((_, _) -> asked.cancel(false));
            return result;
        }
        return completedFuture(pieceId)
                .thenComposeAsync(
                        _ -> holds(replica, pieceId, query.offset())
                                        && replica.state().partition(pieceId) instanceof PieceView held
                                ? search(
                                        new TieredPiece(tenant, replica, PieceKey.of(held)),
                                        query.from(held.startOffset()),
                                        slack,
                                        from)
                                : from.apply(0),
                        engine);
    }

    @Override
    public CompletableFuture<OptionalInt> knownEpochBefore(ReplicaView replica, long pieceId, long offset) {
        return WatchedFuture.supplyAsync(
                () -> {
                    EvictedSpan evicted =
                            replica.state().machine(Tiers.TYPE).endOf(pieceId).evicted();
                    if (offset > 0 && evicted.to() == offset) {
                        return OptionalInt.of(evicted.lastEpoch());
                    }
                    return replica.state().partition(pieceId) instanceof Partition piece
                            ? piece.evictedEpochBefore(offset)
                            : OptionalInt.empty();
                },
                engine);
    }

    /** @param from goes on from an offset, in either tier */
    private CompletableFuture<Optional<BatchInfo>> search(
            TieredPiece piece,
            BatchQuery query,
            @Nullable Slack slack,
            LongFunction<CompletableFuture<Optional<BatchInfo>>> from) {
        long end = piece.localStart();
        Tiers.TieredEnd tiered =
                piece.replica().state().machine(Tiers.TYPE).endOf(piece.key().pieceId());
        if (tiered.offset() < end) {
            return failedFuture(piece.unlisted(end - 1));
        }
        if (tiered.evicted().rulesOut(query, end)
                || (piece.key().in(piece.replica().state()) instanceof PieceView held
                        && held.maxTimestamp() < query.timestamp())) {
            return from.apply(end);
        }
        return unlessOvertaken(
                        piece,
                        query.offset(),
                        new TierSearch(piece, slack, lookups, loader).firstUnlessInAGap(query, end),
                        () -> from.apply(0))
                .thenCompose(found -> found.isPresent() ? completedFuture(found) : from.apply(end));
    }

    /** A merge or a trim may have had the object deleted since it was looked up, and that is no failure. */
    private <T> CompletableFuture<T> unlessOvertaken(
            TieredPiece piece, long offset, CompletableFuture<T> asked, Supplier<CompletableFuture<T>> again) {
        long version = piece.map().version();
        return asked.exceptionallyCompose(failure -> {
            if (!piece.retains(offset)
                    || (Failures.isNoSuchObject(failure) && piece.map().version() != version)) {
                return again.get();
            }
            if (!piece.hasEvictedEarly(offset)) {
                onFailure(failure);
            }
            return failedFuture(failure);
        });
    }

    private void onFailure(Throwable failure) {
        failedReads++;
        // The bucket's own service tells of those.
        if (!(Failures.cause(failure) instanceof BucketException refusal)
                || refusal.reason() == BucketException.Reason.NO_SUCH_OBJECT
                || refusal.reason() == BucketException.Reason.MISCONFIGURED) {
            lastLoss = Failures.describe(failure);
            if (alarmTicks == 0) {
                LOG.error("Messages that should be in the bucket can't be read: {}", lastLoss);
            }
            alarmTicks = ALARM_TICKS;
        }
    }

    /** For the engine thread. See {@link TierVerifier}. */
    public CompletableFuture<TierVerifier.Stretch> verify(
            ReplicaView replica, TierVerifier.Cursor from, boolean isQuick) {
        return new TierVerifier(replica, downloads, engine, isQuick).from(from);
    }

    /** Reads and searches that the bucket couldn't serve. */
    public long failedReads() {
        return failedReads;
    }

    /** What its caches and streams hold. */
    public long heapBytes() {
        return lookups.cachedBytes() + loader.cachedBytes() + aheadBudget.heldBytes();
    }

    @Override
    public void tick() {
        alarmTicks = Math.max(0, alarmTicks - 1);
        downloads.tick();
        streams.tick();
    }

    @Override
    public List<String> warnings() {
        return alarmTicks == 0
                ? List.of()
                : List.of("couldn't read messages that should be in the bucket; run `quire tier verify`: " + lastLoss);
    }
}
