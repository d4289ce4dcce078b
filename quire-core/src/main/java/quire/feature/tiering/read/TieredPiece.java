package quire.feature.tiering.read;

import java.io.IOException;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.TierMap;
import quire.feature.tiering.state.Tiers;
import quire.spi.PieceView;
import quire.spi.ReplicaView;

/** A piece in one of this node's replicas, and the tenant whose turns pay for reading it. */
record TieredPiece(String tenant, ReplicaView replica, PieceKey key) {
    TierMap map() {
        return replica.state().machine(Tiers.TYPE).map();
    }

    long localStart() {
        return replica.localStart(key.pieceId());
    }

    /** A restored piece may end before its extents do, and nothing tells which of the later messages were aborted. */
    long endOffset() {
        return Math.max(localStart(), replica.state().nextOffset(key.pieceId()));
    }

    boolean retains(long offset) {
        return key.in(replica.state()) instanceof PieceView piece && piece.startOffset() <= offset;
    }

    /** A replica that is behind frees what its leader has evicted, before its own map lists that. */
    boolean hasEvictedEarly(long offset) {
        return offset >= replica.state().localStart(key.pieceId());
    }

    /** An accepted loss can take the entry that listed an object, though the disk has let go of the batches. */
    IOException unlisted(long offset) {
        return new IOException(
                "the map of the bucket doesn't list offset %d of piece %d".formatted(offset, key.pieceId()));
    }
}
