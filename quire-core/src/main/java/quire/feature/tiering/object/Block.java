package quire.feature.tiering.object;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quire.model.codec.Differences;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchView;

/**
 * A frame of batches, in rows of {@link Differences}. The first row has the piece's id and birth, the first batch's journal time
 * and the bytes before it. Each batch follows as it is, behind a row with its size and the time since the one before.
 */
final class Block {
    private static final int FIELDS = 2;

    private Block() {}

    /** @param first of its first batch */
    static void writeHeading(PieceKey piece, Span first, Envelope out) {
        writeRow(heading(piece, first), out);
    }

    /** @param lastMillis the time of the batch before it in the block, or else its own */
    static void writeBatch(BatchView batch, long lastMillis, Envelope out) {
        writeRow(new long[] {batch.info().sizeBytes(), batch.info().timeMillis() - lastMillis}, out);
        out.write(batch.bytes());
    }

    private static void writeRow(long[] row, Envelope out) {
        var bytes = ByteBuffer.allocate(Differences.maxBytes(row.length));
        Differences.write(row, bytes);
        out.write(bytes.flip());
    }

    /** They must be exactly what the extent says, so a wrong map can't serve one offset's message at another. */
    static List<BatchView> decode(Extent block, ByteBuffer in) {
        long[] expected = heading(block.piece(), block.span());
        long[] heading = new long[expected.length];
        Differences.read(in, heading);
        if (!Arrays.equals(heading, expected)) {
            throw block.place()
                    .damaged("isn't the block of " + block.piece() + " at offset "
                            + block.span().baseOffset());
        }
        List<BatchView> batches = new ArrayList<>();
        long[] row = new long[FIELDS];
        long millis = block.span().firstMillis();
        long bytesBefore = block.span().bytesBefore();
        Span found = null;
        while (in.hasRemaining()) {
            Differences.read(in, row);
            if (row[0] < BatchBytes.HEADER_BYTES || row[0] > in.remaining()) {
                throw block.place().damaged("has no room for a batch of " + row[0] + " bytes");
            }
            int size = (int) row[0];
            millis += row[1];
            batches.add(BatchView.of(in.slice(in.position(), size), millis, bytesBefore));
            in.position(in.position() + size);
            bytesBefore += size;
            Span next = Span.of(batches.getLast().info());
            if (found != null && !found.isFollowedBy(next)) {
                throw block.place().damaged("has a gap at offset " + found.endOffset());
            }
            found = found == null ? next : found.through(next);
        }
        if (!block.span().equals(found)) {
            throw block.place().damaged("holds " + found + " instead of " + block.span());
        }
        return batches;
    }

    private static long[] heading(PieceKey piece, Span span) {
        return new long[] {piece.pieceId(), piece.bornMillis(), span.firstMillis(), span.bytesBefore()};
    }
}
