package quire.broker.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.model.JournalRow;
import quire.partition.Partition;
import quire.protocol.HistoryMessage.PieceRef;
import quire.storage.Replica;

/** Tells which sealed pieces this node's own replicas may serve. Any thread may ask. */
public final class LocalPieces {
    private record Held(Replica replica, int lossEpoch) {}

    private volatile Map<Integer, Held> byJournal = Map.of();

    /** For the engine thread, whenever the node's replicas or their rows may have changed. */
    public void update(List<JournalRow> hosted, IntFunction<Replica> replicas) {
        Map<Integer, Held> now = new HashMap<>();
        hosted.forEach(row -> now.put(row.id(), new Held(replicas.apply(row.id()), row.lossEpoch())));
        byJournal = now;
    }

    /** Null unless a replica here has applied that very seal, and retains the piece from the offset on. */
    @Nullable
    Replica holding(PieceRef piece, long offset) {
        return byJournal.get(piece.journal()) instanceof Held(Replica replica, int lossEpoch)
                        && lossEpoch == piece.lossEpoch()
                        && replica.state().partition(piece.pieceId()) instanceof Partition held
                        && held.piece().sealed()
                        && held.piece().number() == piece.number()
                        && held.nextOffset() == piece.endOffset()
                        && replica.startOffset(piece.pieceId()) <= offset
                ? replica
                : null;
    }
}
