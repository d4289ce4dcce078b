package quire.model.metadata;

import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Where a partition is written now. Only those that have moved have one in the catalog.
 *
 * @param piece the number of its open piece, which counts its moves
 * @param journal holds that piece, or will once the one before is sealed
 * @param from holds the piece before; {@link JournalRow#NOBODY} for the first
 * @param epochShift is added to the journal's epoch to give the one that clients see, so that a move only raises that
 * @param home the quiet journal that it last lived in
 * @param version of the metadata that moved it, or 0 if that isn't known. See {@link AcceptedLosses}.
 * @param offsetFloor where its piece begins, if that jumps after an accepted loss; otherwise 0
 */
public record Route(
        long partitionId, int piece, int journal, int from, int epochShift, int home, long version, long offsetFloor) {
    /** One that counts as older than every accepted loss. */
    public Route(long partitionId, int piece, int journal, int from, int epochShift, int home) {
        this(partitionId, piece, journal, from, epochShift, home, 0, 0);
    }

    /** That of a partition which has never moved. */
    public static Route first(long partitionId, int journal) {
        return new Route(partitionId, 0, journal, JournalRow.NOBODY, 0, journal);
    }

    /** The route after a move between these two journals, as they are when it commits. */
    public Route movedTo(JournalRow target, JournalRow source) {
        int shift = clientEpoch(source.epoch()) + 1 - target.epoch();
        int newHome = target.kind() == JournalKind.QUIET ? target.id() : home;
        return new Route(partitionId, piece + 1, target.id(), journal, shift, newHome);
    }

    /** With a piece's number that is so much higher. Only an audit continues a partition across such a step. */
    public Route passingOver(int numbers) {
        return new Route(partitionId, piece + numbers, journal, from, epochShift, home, version, offsetFloor);
    }

    /** The same, as it is committed in that version of the metadata. */
    public Route committedIn(long newVersion, long floor) {
        return new Route(partitionId, piece, journal, from, epochShift, home, newVersion, floor);
    }

    public long pieceId() {
        return PieceIds.of(partitionId, piece);
    }

    /** Only if it has moved. */
    public long previousPieceId() {
        return PieceIds.of(partitionId, piece - 1);
    }

    public boolean hasMoved() {
        return piece > 0;
    }

    /** The leader epoch that clients see while its journal is in this epoch. */
    public int clientEpoch(int journalEpoch) {
        return journalEpoch + epochShift;
    }

    public void write(ByteWriter out) {
        out.int64(partitionId)
                .int32(piece)
                .int32(journal)
                .int32(from)
                .int32(epochShift)
                .int32(home)
                .int64(version)
                .int64(offsetFloor);
    }

    public static Route read(ByteReader in) {
        return new Route(
                in.int64(), in.int32(), in.int32(), in.int32(), in.int32(), in.int32(), in.int64(), in.int64());
    }
}
