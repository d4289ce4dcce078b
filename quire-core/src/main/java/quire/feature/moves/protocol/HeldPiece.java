package quire.feature.moves.protocol;

import java.util.List;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.SealedPiece;

/**
 * A piece as its own journal has it.
 *
 * @param extent what a successor would list for it
 * @param history left out if it is sealed, unless metadata was lost and its journal holds no later piece of the partition
 */
public record HeldPiece(
        long partitionId, SealedPiece extent, int epochShift, boolean sealed, List<SealedPiece> history) {

    public int number() {
        return extent.number();
    }

    public int journal() {
        return extent.journal();
    }

    public boolean isAt(int inJournal, int withNumber) {
        return journal() == inJournal && number() == withNumber;
    }

    public long pieceId() {
        return PieceIds.of(partitionId, number());
    }

    void write(ByteWriter out) {
        out.int64(partitionId)
                .struct(extent, SealedPiece::write)
                .int32(epochShift)
                .bool(sealed)
                .structs(history, SealedPiece::write);
    }

    static HeldPiece read(ByteReader in) {
        return new HeldPiece(
                in.int64(), in.struct(SealedPiece::read), in.int32(), in.bool(), in.structs(SealedPiece::read));
    }
}
