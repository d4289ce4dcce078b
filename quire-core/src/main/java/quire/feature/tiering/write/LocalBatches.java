package quire.feature.tiering.write;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.model.OffsetRange;
import quire.spi.Buffers;
import quire.spi.ReplicaView;

/** Copies pieces from this node's disk, which verifies them, into an object. */
public final class LocalBatches {
    /** Holds the record of a batch of the usual largest size. Most reads use only its start, which stays in the processor's cache. */
    private static final int MAX_SCRATCH_BYTES = 2 << 20;

    /** Some batches of a piece: from the one that holds the first offset, and at least one whatever its size. */
    public record Share(PieceKey piece, long fromOffset, long toOffset, long maxBytes) {}

    /** @param endOffset after the last batch that was copied, or the share's first if none was */
    public record Copied(long bytes, long endOffset) {}

    private LocalBatches() {}

    /** Each share ends early at a batch that isn't here, can't be read, or may be of another piece that has taken the id. Blocks. */
    public static List<Copied> copy(ReplicaView replica, List<Share> shares, Buffers buffers, ObjectWriter writer) {
        List<Copied> copied = new ArrayList<>();
        List<ReplicaView.Wanted> wanted = new ArrayList<>();
        long bytes = 0;
        for (Share share : shares) {
            copied.add(new Copied(0, share.fromOffset));
            wanted.add(new ReplicaView.Wanted(
                    new OffsetRange(share.piece.pieceId(), share.fromOffset, share.toOffset),
                    Math.toIntExact(share.maxBytes)));
            bytes += share.maxBytes;
        }
        ByteBuffer scratch = buffers.take(Math.clamp(2 * bytes, 1, MAX_SCRATCH_BYTES));
        try {
            replica.scan(wanted, scratch, (index, batch) -> {
                PieceKey piece = shares.get(index).piece;
                if (piece.in(replica.state()) != null) {
                    writer.add(piece, batch);
                    copied.set(
                            index,
                            new Copied(copied.get(index).bytes + batch.info().sizeBytes(), batch.endOffset()));
                }
            });
        } finally {
            buffers.giveBack(scratch);
        }
        return copied;
    }

    public static Copied copy(ReplicaView replica, Share share, Buffers buffers, ObjectWriter writer) {
        return copy(replica, List.of(share), buffers, writer).getFirst();
    }
}
