package quire.feature.tiering.read;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.Tiers;
import quire.model.WatchedFuture;
import quire.spi.PieceView;
import quire.spi.ReplicaView;

/**
 * Checks a stretch of one journal's tiered batches: that the map lists them without a gap, and that the bucket gives them back. It uses
 * no cache, and takes its turns like one tenant.
 */
public final class TierVerifier {
    private static final String TENANT = "(verification)";
    private static final int MAX_PIECES = 2000;
    private static final int MAX_EXTENTS = 512;
    private static final long MAX_BYTES = 128 << 20;
    private static final int MAP_CACHE_BYTES = 4 << 20;

    /** These offsets can't be read. */
    public record Fault(long pieceId, long from, long to, String why) {
        /** A backup itself can't be read, which concerns no piece in particular. */
        public static Fault ofBackup(String why) {
            return new Fault(Cursor.BACKUPS.pieceId, 0, 0, why);
        }

        public boolean isOfBackup() {
            return pieceId == Cursor.BACKUPS.pieceId;
        }
    }

    public record Cursor(long pieceId, long offset) {
        public static final Cursor START = new Cursor(Long.MIN_VALUE, 0);

        /** The backups' copies follow the last piece. */
        public static final Cursor BACKUPS = new Cursor(Long.MAX_VALUE, 0);
    }

    /** @param next null at the journal's end */
    public record Stretch(
            int extents,
            long bytes,
            List<Fault> faults,
            @Nullable Cursor next) {}

    private final ReplicaView replica;
    private final Downloads downloads;
    private final MapLookups lookups;
    private final Executor engine;
    private final boolean isQuick;
    private final List<CompletableFuture<?>> checks = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private long bytes;
    private int pieces;

    /** @param isQuick whether only each extent's last block is read */
    TierVerifier(ReplicaView replica, Downloads downloads, Executor engine, boolean isQuick) {
        this.replica = replica;
        this.downloads = downloads;
        this.lookups = new MapLookups(downloads, MAP_CACHE_BYTES, ObjectWriter.BLOCK_BYTES);
        this.engine = engine;
        this.isQuick = isQuick;
    }

    /** Fails if the bucket can't be reached, which says nothing of what it holds. */
    CompletableFuture<Stretch> from(Cursor cursor) {
        var ids = replica.state().partitions().stream()
                .mapToLong(PieceView::id)
                .filter(id -> id >= cursor.pieceId())
                .sorted()
                .iterator();
        return nextPiece(ids, cursor)
                .thenCompose(next -> WatchedFuture.allOf(checks.toArray(CompletableFuture[]::new))
                        .thenApply(_ ->
                                new Stretch(checks.size(), bytes, List.copyOf(faults), next.orElse(Cursor.BACKUPS))));
    }

    private CompletableFuture<Optional<Cursor>> nextPiece(PrimitiveIterator.OfLong ids, Cursor start) {
        if (!ids.hasNext()) {
            return completedFuture(Optional.empty());
        }
        long id = ids.nextLong();
        pieces++;
        return walk(id, id == start.pieceId() ? start.offset() : 0)
                .thenComposeAsync(stop -> stop.isPresent() ? completedFuture(stop) : nextPiece(ids, start), engine);
    }

    private boolean isFull() {
        return pieces > MAX_PIECES || checks.size() >= MAX_EXTENTS || (!isQuick && bytes >= MAX_BYTES);
    }

    private CompletableFuture<Optional<Cursor>> walk(long id, long offset) {
        long end = replica.state().machine(Tiers.TYPE).tieredOffset(id);
        if (!(replica.state().partition(id) instanceof PieceView held)
                || Math.max(offset, held.startOffset()) >= Math.max(end, held.localStart())) {
            return completedFuture(Optional.empty());
        }
        long from = Math.max(offset, held.startOffset());
        long to = Math.max(end, held.localStart());
        // An operator deletes up to the last offset that is named, so a lost run takes none with it that are on the
        // disks.
        long unmappedEnd = from < held.localStart() ? held.localStart() : to;
        if (isFull()) {
            return completedFuture(Optional.of(new Cursor(id, from)));
        }
        var piece = new TieredPiece(TENANT, replica, PieceKey.of(held));
        return lookups.extents(piece, span -> span.endOffset() > from, MAX_EXTENTS)
                .thenApply(extents -> checkAll(piece, extents, from, to))
                .exceptionallyCompose(
                        failure -> noteLoss(piece, from, unmappedEnd, failure).thenApply(_ -> to))
                .thenCompose(reached -> walk(id, reached));
    }

    private long checkAll(TieredPiece piece, List<Extent> extents, long from, long to) {
        long offset = from;
        for (int i = 0; i < extents.size() && !isFull() && extents.get(i).span().baseOffset() <= offset; i++) {
            check(piece, extents.get(i), offset);
            offset = extents.get(i).span().endOffset();
        }
        if (offset == from) {
            offset = extents.isEmpty() ? to : extents.getFirst().span().baseOffset();
            faults.add(new Fault(piece.key().pieceId(), from, offset, "the map of the bucket doesn't list them"));
        }
        return offset;
    }

    private void check(TieredPiece piece, Extent extent, long from) {
        bytes += extent.span().sizeBytes();
        checks.add(lookups.parts(piece, extent)
                .thenCompose(parts -> WatchedFuture.allOf((isQuick ? List.of(parts.getLast()) : parts)
                        .stream()
                                .map(part -> downloads.run(
                                        TENANT,
                                        this,
                                        part.place().length(),
                                        bucket -> new ObjectReader(bucket).checkAdjacent(List.of(part))))
                                .toArray(CompletableFuture[]::new)))
                .exceptionallyCompose(
                        failure -> noteLoss(piece, from, extent.span().endOffset(), failure)));
    }

    private CompletableFuture<Void> noteLoss(TieredPiece piece, long from, long to, Throwable failure) {
        if (!Failures.isLoss(failure)) {
            return failedFuture(failure);
        }
        if (piece.retains(to - 1)) {
            long id = piece.key().pieceId();
            String rest = from < replica.state().localStart(id) ? "" : "; consumers still get them from the disks";
            faults.add(new Fault(id, from, to, Failures.describe(failure) + rest));
        }
        return completedFuture(null);
    }
}
