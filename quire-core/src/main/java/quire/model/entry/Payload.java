package quire.model.entry;

import java.util.List;
import quire.model.OffsetGaps;
import quire.model.PieceIds;
import quire.model.TimeMarks;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.Since;
import quire.model.metadata.MetadataPosition;

/** What a journal entry says. In a journal, each piece of a partition is a partition with {@linkplain PieceIds its own id}. */
public sealed interface Payload
        permits Payload.Batch,
                Payload.EpochStart,
                Payload.Trims,
                Payload.OpenPartitions,
                Payload.SealPieces,
                Payload.ContinuePieces,
                Payload.TrimHistory,
                Payload.TrimSealed,
                Payload.UnlistPieces,
                Payload.RecordHoles,
                Payload.TrimGaps,
                Payload.OpenCopy,
                Payload.SwapInCopies,
                Payload.Evictions,
                Payload.RestorePieces,
                Payload.MetadataSeen,
                Payload.DeletePartitions,
                FeaturePayload {
    /** A client's record batch as received, but for its base offset and leader epoch. Never modified once appended. */
    record Batch(long partitionId, BatchBytes bytes) implements Payload {}

    /**
     * A new leader's first entry. Once it commits, so has everything before it.
     *
     * @param id the leader's incarnation, since controllers that have gone back use an epoch's number again
     * @param format says which features' state machines apply the epoch's entries.
     */
    record EpochStart(long id, int format) implements Payload {
        /** That of the oldest release whose data can be opened. It noted no piece's birth and no batch's fingerprint. */
        public static final int OLDEST_FORMAT = -1;

        /** It can rise only in a release that takes a full stop. */
        public static final int FORMAT = 1;

        public EpochStart(long id) {
            this(id, FORMAT);
        }

        public EpochStart() {
            this(0);
        }
    }

    /** It does nothing to a sealed piece, whose successor may already have been told where the partition starts. */
    record Trims(List<Trim> trims) implements Payload {}

    /** Gives partitions that were never written a place in the state, so that they can be sealed. */
    record OpenPartitions(List<Long> partitionIds) implements Payload {}

    record SealPieces(List<Long> pieceIds) implements Payload {}

    /** Opens a new piece for each handoff. */
    record ContinuePieces(List<Handoff> handoffs) implements Payload {}

    /** Moves partitions' starts forward within their earlier pieces. Those pieces' journals are told afterwards, and another such entry notes that they have confirmed it. */
    record TrimHistory(List<HistoryTrim> trims) implements Payload {}

    /**
     * @param pieceId the open piece's
     * @param bytesJudged all the bytes that the open piece had ever held when the size limit was applied
     * @param limitJudged that limit
     */
    record HistoryTrim(long pieceId, SealedPiece remainder, long bytesJudged, long limitJudged) {
        public static final long UNJUDGED = -1;

        public HistoryTrim(long pieceId, SealedPiece remainder) {
            this(pieceId, remainder, UNJUDGED, 0);
        }

        public void write(ByteWriter out) {
            out.int64(pieceId)
                    .struct(remainder, SealedPiece::write)
                    .int64(bytesJudged)
                    .int64(limitJudged);
        }

        public static HistoryTrim read(ByteReader in) {
            return new HistoryTrim(in.int64(), in.struct(SealedPiece::read), in.int64(), in.int64());
        }
    }

    /** Frees what partitions' open pieces have trimmed from their earlier pieces in this journal. */
    record TrimSealed(List<Trim> trims) implements Payload {}

    /** Has open pieces forget the earlier ones that their journals have dropped. */
    record UnlistPieces(List<Unlisting> unlistings) implements Payload {}

    /** @param pieceId the open piece's */
    record Unlisting(long pieceId, int number) {
        public void write(ByteWriter out) {
            out.int64(pieceId).int32(number);
        }

        public static Unlisting read(ByteReader in) {
            return new Unlisting(in.int64(), in.int32());
        }
    }

    /** After an accepted loss: turns what pieces have lost into {@linkplain quire.model.OffsetGaps gaps}. */
    record RecordHoles(List<Hole> holes) implements Payload {}

    /**
     * @param pieceId the open piece's
     * @param survivor what is left of an earlier piece, or what the trim that follows will leave of the open one
     */
    record Hole(long pieceId, SealedPiece survivor) {
        public void write(ByteWriter out) {
            out.int64(pieceId).struct(survivor, SealedPiece::write);
        }

        public static Hole read(ByteReader in) {
            return new Hole(in.int64(), in.struct(SealedPiece::read));
        }
    }

    /** Moves a partition's start forward within a gap, for a client that has asked for that. */
    record TrimGaps(long pieceId, long startOffset) implements Payload {}

    /** Opens pieces from a backup, with all their batches in the bucket. One that is here already stays as it is. */
    record RestorePieces(List<SavedPiece> pieces) implements Payload {}

    /** Begins a {@linkplain SealedPiece#isCopy cleaned copy}. Its batches follow, and no client sees them before its swap. */
    record OpenCopy(long partitionId, int number, long startOffset) implements Payload {
        public long copyId() {
            return PieceIds.of(partitionId, number);
        }
    }

    /**
     * Seals cleaned copies, and has an open piece list them in place of the messages that they were made from. It does nothing if
     * the piece is sealed, or if either has lost messages meanwhile.
     *
     * @param gaps the partition's, when the cleaning began
     * @param trims of the open piece, if the copies end within it
     * @param remainders of an earlier piece, if they end within that
     * @param written by when their messages were first written
     * @param tombstonesFrom the tombstones before this offset were old enough to be left out
     * @param lastTombstone the offset of the last one that another cleaning could leave out, or -1
     * @param leftoversFrom with {@code leftoversTo}, surrounds the messages that were kept only for a queue. Both are 0 if none was.
     * @param renewedFrom the first tombstone whose leftover has just gone, or 0. From there on, tombstones' time begins anew.
     * @param keptBefore the earlier copies that end by this offset stay
     * @param keptUntil the end of those that stay behind the new ones, or 0 if none does
     */
    record SwapInCopies(
            int journal,
            long pieceId,
            List<CopyRange> copies,
            OffsetGaps gaps,
            List<Trim> trims,
            List<SealedPiece> remainders,
            TimeMarks written,
            long tombstonesFrom,
            long lastTombstone,
            @Since(2) long leftoversFrom,
            @Since(2) long leftoversTo,
            @Since(2) long renewedFrom,
            @Since(3) long keptBefore,
            @Since(3) long keptUntil)
            implements Payload {
        void write(ByteWriter out) {
            out.int32(journal)
                    .int64(pieceId)
                    .structs(copies, CopyRange::write)
                    .struct(gaps, OffsetGaps::write)
                    .structs(trims, Trim::write)
                    .structs(remainders, SealedPiece::write)
                    .struct(written, TimeMarks::write)
                    .int64(tombstonesFrom)
                    .int64(lastTombstone)
                    .int64(leftoversFrom)
                    .int64(leftoversTo)
                    .int64(renewedFrom)
                    .int64(keptBefore)
                    .int64(keptUntil);
        }

        static SwapInCopies read(ByteReader in) {
            return new SwapInCopies(
                    in.int32(),
                    in.int64(),
                    in.structs(CopyRange::read),
                    in.struct(OffsetGaps::read),
                    in.structs(Trim::read),
                    in.structs(SealedPiece::read),
                    in.struct(TimeMarks::read),
                    in.int64(),
                    in.int64(),
                    in.int64(),
                    in.int64(),
                    in.int64(),
                    in.int64(),
                    in.int64());
        }
    }

    /** The offsets that a finished copy must have. */
    record CopyRange(int number, long startOffset, long endOffset) {
        void write(ByteWriter out) {
            out.int32(number).int64(startOffset).int64(endOffset);
        }

        static CopyRange read(ByteReader in) {
            return new CopyRange(in.int32(), in.int64(), in.int64());
        }
    }

    /**
     * The leader had this metadata. It precedes each step of a move, so that a node's store is as good a witness of a lost
     * route as it is of a lost topic.
     *
     * @param journals how many it has, or 0 before cluster version 3
     */
    record MetadataSeen(MetadataPosition position, @Since(3) int journals) implements Payload {}

    record DeletePartitions(List<Long> partitionIds) implements Payload {}

    /** Lets every replica free batches that the bucket has too. To clients they are still retained. */
    record Evictions(List<Eviction> evictions) implements Payload {}

    /**
     * Moves a piece's local start forward, to the end of a batch.
     *
     * @param bytesBefore all the bytes that the piece ever held before that
     */
    record Eviction(long pieceId, long localStart, long bytesBefore) {
        public void write(ByteWriter out) {
            out.int64(pieceId).int64(localStart).int64(bytesBefore);
        }

        public static Eviction read(ByteReader in) {
            return new Eviction(in.int64(), in.int64(), in.int64());
        }
    }

    /**
     * Moves a partition's start forward.
     *
     * @param bytesBefore all the bytes that the partition ever held before the batch with the new start offset
     * @param oldestMillis the journal time of that batch
     * @param startEpoch the leader epoch of that batch; if it is still to come, the lowest that it can have
     * @param bytesJudged all the bytes that the partition had ever held when its size limit was applied; 0 if it wasn't
     * @param limitJudged that limit
     */
    record Trim(
            long partitionId,
            long startOffset,
            long bytesBefore,
            long oldestMillis,
            int startEpoch,
            long bytesJudged,
            long limitJudged) {
        public Trim(long partitionId, long startOffset, long bytesBefore, long oldestMillis, int startEpoch) {
            this(partitionId, startOffset, bytesBefore, oldestMillis, startEpoch, 0, 0);
        }

        public void write(ByteWriter out) {
            out.int64(partitionId)
                    .int64(startOffset)
                    .int64(bytesBefore)
                    .int64(oldestMillis)
                    .int32(startEpoch)
                    .int64(bytesJudged)
                    .int64(limitJudged);
        }

        public static Trim read(ByteReader in) {
            return new Trim(in.int64(), in.int64(), in.int64(), in.int64(), in.int32(), in.int64(), in.int64());
        }
    }

    /** Roughly the encoded size, for windows and budgets. */
    default int sizeBytes() {
        return 32
                + switch (this) {
                    case Batch batch -> batch.bytes().length();
                    case Trims trims -> 48 * trims.trims().size();
                    case DeletePartitions deleted -> 8 * deleted.partitionIds().size();
                    case FeaturePayload feature -> feature.fieldBytes();
                    case EpochStart _, MetadataSeen _ -> 0;
                    case OpenPartitions opened -> 8 * opened.partitionIds().size();
                    case SealPieces sealed -> 8 * sealed.pieceIds().size();
                    case ContinuePieces continued ->
                        continued.handoffs().stream()
                                .mapToInt(Handoff::sizeBytes)
                                .sum();
                    case TrimHistory trims -> 88 * trims.trims().size();
                    case RecordHoles recorded -> 80 * recorded.holes().size();
                    case TrimGaps _ -> 16;
                    case RestorePieces restored ->
                        restored.pieces().stream()
                                .mapToInt(SavedPiece::sizeBytes)
                                .sum();
                    case OpenCopy _ -> 20;
                    case SwapInCopies swap ->
                        512 + 24 * (swap.copies().size() + swap.gaps().all().size());
                    case Evictions evicted -> 28 * evicted.evictions().size();
                    case TrimSealed trims -> 48 * trims.trims().size();
                    case UnlistPieces unlisted -> 16 * unlisted.unlistings().size();
                };
    }

    /** Earlier releases used 4, 7 and 17. Numbers from 32 belong to features. */
    Kinds<Payload> CORE_KINDS = new Kinds<Payload>("journal entry")
            .add(
                    0,
                    Batch.class,
                    (m, out) -> m.bytes().write(out.int64(m.partitionId())),
                    in -> new Batch(in.int64(), BatchBytes.borrow(in)))
            .add(
                    1,
                    EpochStart.class,
                    (m, out) -> out.int64(m.id()).int32(m.format()),
                    in -> new EpochStart(in.int64(), in.int32()))
            .add(
                    2,
                    Trims.class,
                    (m, out) -> out.structs(m.trims(), Trim::write),
                    in -> new Trims(in.structs(Trim::read)))
            .add(
                    3,
                    DeletePartitions.class,
                    (m, out) -> out.list(m.partitionIds(), (item, o) -> o.int64(item)),
                    in -> new DeletePartitions(in.list(ByteReader::int64)))
            .add(
                    5,
                    OpenPartitions.class,
                    (m, out) -> out.list(m.partitionIds(), (item, o) -> o.int64(item)),
                    in -> new OpenPartitions(in.list(ByteReader::int64)))
            .add(
                    6,
                    SealPieces.class,
                    (m, out) -> out.list(m.pieceIds(), (item, o) -> o.int64(item)),
                    in -> new SealPieces(in.list(ByteReader::int64)))
            .add(
                    18,
                    ContinuePieces.class,
                    (m, out) -> out.structs(m.handoffs(), Handoff::write),
                    in -> new ContinuePieces(in.structs(Handoff::read)))
            .add(
                    8,
                    TrimHistory.class,
                    (m, out) -> out.structs(m.trims(), HistoryTrim::write),
                    in -> new TrimHistory(in.structs(HistoryTrim::read)))
            .add(
                    9,
                    TrimSealed.class,
                    (m, out) -> out.structs(m.trims(), Trim::write),
                    in -> new TrimSealed(in.structs(Trim::read)))
            .add(
                    10,
                    UnlistPieces.class,
                    (m, out) -> out.structs(m.unlistings(), Unlisting::write),
                    in -> new UnlistPieces(in.structs(Unlisting::read)))
            .add(
                    11,
                    RecordHoles.class,
                    (m, out) -> out.structs(m.holes(), Hole::write),
                    in -> new RecordHoles(in.structs(Hole::read)))
            .add(
                    12,
                    TrimGaps.class,
                    (m, out) -> out.int64(m.pieceId()).int64(m.startOffset()),
                    in -> new TrimGaps(in.int64(), in.int64()))
            .add(
                    13,
                    Evictions.class,
                    (m, out) -> out.structs(m.evictions(), Eviction::write),
                    in -> new Evictions(in.structs(Eviction::read)))
            .add(
                    14,
                    OpenCopy.class,
                    (m, out) -> out.int64(m.partitionId()).int32(m.number()).int64(m.startOffset()),
                    in -> new OpenCopy(in.int64(), in.int32(), in.int64()))
            .add(15, SwapInCopies.class, SwapInCopies::write, SwapInCopies::read)
            .add(
                    31,
                    RestorePieces.class,
                    (m, out) -> out.structs(m.pieces(), SavedPiece::write),
                    in -> new RestorePieces(in.structs(SavedPiece::read)))
            .add(
                    16,
                    MetadataSeen.class,
                    (m, out) ->
                            out.struct(m.position(), MetadataPosition::write).int32(m.journals()),
                    in -> new MetadataSeen(in.struct(MetadataPosition::read), in.int32()));
}
