package quire.feature.tiering.state;

import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.entry.SavedPiece;
import quire.partition.JournalState;
import quire.spi.JournalStateMachine;
import quire.spi.JournalStateMachine.Scope;
import quire.spi.JournalView;
import quire.spi.PieceView;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

/**
 * One journal's part of the bucket. Its size follows the number of pieces, and not that of objects.
 *
 * <pre>
 * pieces        rows of TieredEnd, by piece
 * has changed   (1), and if so:
 * map           a TierMap
 * retirements   a Retirements
 * marks         a PassMarks
 * bytes         uploaded (8), stored (8)
 * lacks evicted (1)
 * live bytes    (8), whether or not the rest has changed
 * rebuilt at    (8), likewise
 * proofs        a Proofs, if the rest has changed
 * dropped       the DroppedPieces
 * </pre>
 */
public final class Tiers implements JournalStateMachine {
    public static final StateMachineType<Tiers> TYPE = new StateMachineType<>(
            6,
            TierEntry.KINDS,
            List.of(TieredEnd.class, Retirements.class, Proofs.class, DroppedPieces.Dropped.class),
            Tiers::new);

    /**
     * Where a piece's batches in the bucket end.
     *
     * @param liveBytes the size of those that are still retained
     */
    public record TieredEnd(
            long offset,
            long bytesBefore,
            long liveBytes,
            @Since(2) EvictedSpan evicted) {
        private static final TieredEnd NONE = new TieredEnd(0, 0, 0, EvictedSpan.NONE);

        void write(ByteWriter out) {
            out.int64(offset).int64(bytesBefore).int64(liveBytes).struct(evicted, EvictedSpan::write);
        }

        static TieredEnd read(ByteReader in) {
            return new TieredEnd(in.int64(), in.int64(), in.int64(), in.struct(EvictedSpan::read));
        }
    }

    private final JournalView journal;
    private final SparseRows<TieredEnd> pieces = new SparseRows<>(TieredEnd::write, TieredEnd::read);
    private final DroppedPieces dropped = new DroppedPieces();
    private volatile TierMap map = TierMap.EMPTY;
    private Retirements retirements = Retirements.NONE;
    private PassMarks marks = PassMarks.NONE;
    private Proofs proofs = Proofs.NONE;
    private long uploadedBytes;
    private long storedBytes;
    private long liveBytes;
    private long rebuiltPosition;
    private boolean lacksEvictedBatches;
    private boolean isChanged;

    private Tiers(JournalView journal) {
        this.journal = journal;
    }

    /** Any thread may ask. It covers all that was evicted before the call. */
    public TierMap map() {
        return map;
    }

    /** All zero for a piece with nothing in the bucket. A trim can take a piece's start past it. */
    public TieredEnd endOf(long pieceId) {
        return Objects.requireNonNullElse(pieces.get(pieceId), TieredEnd.NONE);
    }

    public long tieredOffset(long pieceId) {
        return endOf(pieceId).offset();
    }

    public Retirements retirements() {
        return retirements;
    }

    public PassMarks marks() {
        return marks;
    }

    public Proofs proofs() {
        return proofs;
    }

    public DroppedPieces dropped() {
        return dropped;
    }

    /** The eviction of all the piece's batches in the bucket, up to the first in an unproven object. */
    public Payload.Eviction upToUnproven(PieceView piece) {
        PieceKey key = PieceKey.of(piece);
        TieredEnd end = endOf(piece.id());
        return proofs.unprovenExtents()
                .filter(extent -> extent.piece().equals(key) && extent.span().endOffset() > piece.localStart())
                .findFirst()
                .map(extent -> new Payload.Eviction(
                        piece.id(), extent.span().baseOffset(), extent.span().bytesBefore()))
                .orElseGet(() -> new Payload.Eviction(piece.id(), end.offset(), end.bytesBefore()));
    }

    /** The size of the batches that are both in the bucket and on the disks. */
    public static long evictableBytes(JournalState state) {
        return state.machine(TYPE).liveBytes - (state.retainedBytes() - state.localBytes());
    }

    /** The size of all the batches that were ever tiered. */
    public long uploadedBytes() {
        return uploadedBytes;
    }

    /** The size of the batches in the objects that count, retained or not. */
    public long storedBytes() {
        return storedBytes;
    }

    /** Of the entry that last replaced the whole map, or 0. */
    public long rebuiltPosition() {
        return rebuiltPosition;
    }

    /** The size of the retained ones. */
    public long liveBytes() {
        return liveBytes;
    }

    /**
     * Whether batches were evicted that the map doesn't have. A replica with a full disk evicts what its leader has, so if a loss is then
     * accepted in its favour, the objects exist and the entries that named them don't.
     */
    public boolean lacksEvictedBatches() {
        return lacksEvictedBatches;
    }

    @Override
    public void apply(Entry entry) {
        if (entry.payload() instanceof Payload.Evictions(var evictions)
                && evictions.stream().anyMatch(this::passesTieredOffset)) {
            lacksEvictedBatches = true;
            isChanged = true;
        }
        if (entry.payload() instanceof Payload.RestorePieces(var restored)) {
            for (SavedPiece saved : restored) {
                if (journal.partition(saved.id()) instanceof PieceView piece
                        && piece.localStart() > Math.max(piece.startOffset(), tieredOffset(piece.id()))) {
                    setEnd(piece, saved.extent().endOffset(), saved.bytesEver());
                }
            }
        }
        if (!(entry.payload() instanceof TierEntry payload)) {
            return;
        }
        isChanged = true;
        dropped.forgetOld(entry.timeMillis());
        switch (payload) {
            case TierEntry.Tiered tiered -> add(tiered, entry.epoch());
            case TierEntry.Proven(var object) -> proofs = proofs.without(List.of(object));
            case TierEntry.MapChanged change -> change(change, entry);
            case TierEntry.ObjectsDeleted(long end) -> retirements = retirements.deletedTo(end);
            case TierEntry.MapRebuilt rebuilt -> replaceMap(rebuilt, entry.position());
            case TierEntry.RestoredExtents some -> restore(some);
            case TierEntry.Restored rest -> restore(rest);
            case TierEntry.Evicting(var spans) -> spans.forEach(each -> noteEvicted(each.pieceId(), each.span()));
            case TierEntry.Dropping(var ids) -> ids.forEach(id -> noteDropped(id, entry.timeMillis()));
        }
    }

    private void noteDropped(long pieceId, long nowMillis) {
        if (journal.partition(pieceId) instanceof PieceView piece && piece.bytesEver() > 0) {
            dropped.add(new DroppedPieces.Dropped(
                    PieceIds.partitionOf(pieceId), piece.piece().number(), piece.nextOffset(), nowMillis));
        }
    }

    private void noteEvicted(long pieceId, EvictedSpan span) {
        if (pieces.get(pieceId) instanceof TieredEnd end && span.to() <= end.offset()) {
            pieces.put(
                    pieceId,
                    new TieredEnd(
                            end.offset(),
                            end.bytesBefore(),
                            end.liveBytes(),
                            end.evicted().followedBy(span)));
        }
    }

    /** All but the recent uploads and the pieces' ends. */
    public TierEntry.Restored forBackup() {
        return new TierEntry.Restored(map.runs(), storedBytes, retirements.end(), marks);
    }

    private void restore(TierEntry.RestoredExtents some) {
        if (map.version() == 0 && some.index() == map.recent().size()) {
            List<Extent> extents = some.extents().extents();
            map = map.with(extents);
            storedBytes += some.areCopies()
                    ? extents.stream()
                            .mapToLong(extent -> extent.span().sizeBytes())
                            .sum()
                    : 0;
        }
    }

    private void restore(TierEntry.Restored rest) {
        if (map.version() == 0) {
            map = new TierMap(1, rest.runs(), map.recent());
            storedBytes += rest.storedBytes();
            retirements = new Retirements(rest.retiredEnd(), List.of());
            marks = rest.marks();
        }
    }

    /** An object counts only in its own epoch. So once that is over, one that isn't in the map never will be. */
    private void add(TierEntry.Tiered upload, int epoch) {
        List<Extent> directory = upload.extents();
        if (directory.isEmpty()
                || directory.getFirst().place().object().epoch() != epoch
                || !continuesEveryPiece(directory)) {
            return;
        }
        for (Extent extent : directory) {
            uploadedBytes += extent.span().sizeBytes();
            storedBytes += extent.span().sizeBytes();
            if (extent.piece().in(journal) instanceof PieceView piece) {
                setEnd(piece, extent.span().endOffset(), extent.span().bytesAfter());
            }
        }
        map = map.with(directory);
        proofs = upload.isUnproven() ? proofs.withUnproven(directory) : proofs.withoutMark();
    }

    /** Only what has been trimmed may be left out. A deleted piece's extents are listed all the same, so that they get erased. */
    private boolean continuesEveryPiece(List<Extent> directory) {
        Extent last = null;
        for (Extent extent : directory) {
            if (extent.piece().in(journal) instanceof PieceView piece) {
                long tiered = last != null && last.piece().equals(extent.piece())
                        ? last.span().endOffset()
                        : tieredOffset(piece.id());
                Span span = extent.span();
                if (span.baseOffset() < tiered
                        || span.baseOffset() > Math.max(tiered, piece.startOffset())
                        || span.endOffset() > piece.nextOffset()) {
                    return false;
                }
            }
            last = extent;
        }
        return true;
    }

    private void change(TierEntry.MapChanged change, Entry entry) {
        if (change.follows() == map.version()) {
            map = map.after(change);
            storedBytes += change.addedBytes();
            retirements = retirements.with(
                    new Retirements.Stretch(change.retiredEnd(), entry.position(), entry.timeMillis()));
            marks = change.marks();
            proofs = proofs.without(change.retiredUnproven());
        }
    }

    private boolean passesTieredOffset(Payload.Eviction eviction) {
        return journal.partition(eviction.pieceId()) instanceof PieceView piece
                && piece.localStart() > Math.max(piece.startOffset(), tieredOffset(piece.id()));
    }

    private void replaceMap(TierEntry.MapRebuilt rebuilt, long position) {
        rebuiltPosition = position;
        map = new TierMap(map.version() + 1, rebuilt.runs(), List.of());
        storedBytes = rebuilt.storedBytes();
        retirements = retirements.deletedTo(retirements.end());
        marks = marks.withDeadBytes(0);
        proofs = Proofs.NONE;
        lacksEvictedBatches = false;
        for (long id : pieces.keys().toLongArray()) {
            if (journal.partition(id) instanceof PieceView piece) {
                if (piece.localStart() > piece.startOffset()) {
                    setEnd(piece, piece.localStart(), piece.bytesEver() - piece.localBytes());
                } else {
                    forget(id);
                }
            }
        }
        for (TierEntry.PieceEnd end : rebuilt.ends()) {
            if (journal.partition(end.pieceId()) instanceof PieceView piece) {
                setEnd(piece, end.offset(), end.bytesBefore());
            }
        }
    }

    private void setEnd(PieceView piece, long offset, long bytesBefore) {
        long live = Math.max(0, bytesBefore - piece.bytesBeforeStart());
        liveBytes += live - endOf(piece.id()).liveBytes();
        pieces.put(
                piece.id(),
                new TieredEnd(offset, bytesBefore, live, endOf(piece.id()).evicted()));
    }

    @Override
    public void onTrimmed(long pieceId, long nowMillis) {
        TieredEnd end = endOf(pieceId);
        if (end.liveBytes() > 0 && journal.partition(pieceId) instanceof PieceView piece) {
            setEnd(piece, end.offset(), end.bytesBefore());
        }
    }

    @Override
    public void onDeleted(long pieceId, long nowMillis) {
        forget(pieceId);
    }

    private void forget(long pieceId) {
        liveBytes -= endOf(pieceId).liveBytes();
        pieces.remove(pieceId);
    }

    @Override
    public void reportChangedPieces(LongConsumer onChange) {
        pieces.watch(onChange);
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        pieces.write(out, scope);
        boolean writesAll = isChanged || scope == Scope.WHOLE;
        out.bool(writesAll);
        if (writesAll) {
            out.struct(map, TierMap::write)
                    .struct(retirements, Retirements::write)
                    .struct(marks, PassMarks::write)
                    .int64(uploadedBytes)
                    .int64(storedBytes)
                    .bool(lacksEvictedBatches);
        }
        out.int64(liveBytes).int64(rebuiltPosition);
        if (writesAll) {
            out.struct(proofs, Proofs::write);
        }
        dropped.write(out, scope);
        isChanged &= scope == Scope.WHOLE;
    }

    @Override
    public void read(ByteReader in) {
        pieces.read(in);
        boolean hasAll = in.bool();
        if (hasAll) {
            map = in.struct(TierMap::read);
            retirements = in.struct(Retirements::read);
            marks = in.struct(PassMarks::read);
            uploadedBytes = in.int64();
            storedBytes = in.int64();
            lacksEvictedBatches = in.bool();
        }
        liveBytes = in.int64();
        rebuiltPosition = in.int64();
        if (hasAll) {
            proofs = in.struct(Proofs::read);
        }
        dropped.read(in);
    }
}
