package quire.model.metadata;

import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;

/**
 * A wish to seal a partition's open piece, if it is still this one, and to continue it in another journal.
 *
 * @param isForBalance whether it is dropped if it would change a leader that its topic {@linkplain Topic#keepsLeaders keeps}
 * @param takenIds for a jump after an accepted loss, how many numbers it must pass over because earlier pieces have their ids
 */
public record Move(
        long partitionId,
        int piece,
        int to,
        boolean isForBalance,
        @Since(2) int takenIds) {
    public Move(long partitionId, int piece, int to) {
        this(partitionId, piece, to, false, 0);
    }

    public static Move of(Route route, int to) {
        return new Move(route.partitionId(), route.piece(), to);
    }

    public Move forBalance() {
        return new Move(partitionId, piece, to, true, takenIds);
    }

    public Move passingOver(int ids) {
        return new Move(partitionId, piece, to, isForBalance, ids);
    }

    public long pieceId() {
        return PieceIds.of(partitionId, piece);
    }

    public void write(ByteWriter out) {
        out.int64(partitionId).int32(piece).int32(to).bool(isForBalance).int32(takenIds);
    }

    public static Move read(ByteReader in) {
        return new Move(in.int64(), in.int32(), in.int32(), in.bool(), in.int32());
    }
}
