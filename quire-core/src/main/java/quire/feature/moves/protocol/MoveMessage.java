package quire.feature.moves.protocol;

import java.util.List;
import quire.model.JournalMessage;
import quire.model.ToController;
import quire.model.codec.Since;
import quire.model.entry.Handoff;
import quire.model.metadata.Move;
import quire.model.metadata.Route;

/** About the partitions that are leaving one journal or coming to it: to its replicas, or from its leader to the controller. */
public sealed interface MoveMessage extends JournalMessage {
    /** Writes are waiting for these. */
    @Override
    default Lane lane() {
        return Lane.DATA;
    }

    /** From the controller to the leader of this epoch, who answers with {@link ReadyToMove}. */
    record RequestMoves(int journal, int epoch, List<Move> moves) implements MoveMessage {
        @Override
        public Lane lane() {
            return Lane.CONTROL;
        }
    }

    /**
     * From the leader of the journal to which these routes lead.
     *
     * @param lossEpoch of the journal that is asked. A replica that differs in this may have a seal that was given up.
     */
    record WantHandoffs(int journal, int lossEpoch, List<Route> routes) implements MoveMessage {}

    /** From the controller to the leader of this epoch, who makes the repairs and then sends a {@link PieceReport}. */
    record AuditPieces(int journal, int epoch, long audit, PieceRepairs repairs) implements MoveMessage {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** @param lossEpoch of the journal that answers */
    record Handoffs(int journal, int lossEpoch, List<Handoff> handoffs) implements MoveMessage {}

    /** The leader of this epoch has these open pieces in its committed state, and their partitions have room for more. */
    record ReadyToMove(int journal, int epoch, List<Move> moves) implements MoveMessage, ToController {
        @Override
        public Lane lane() {
            return Lane.CONTROL;
        }
    }

    /**
     * The leader of this epoch has declined a change for balance, since it would have voided workers' locks.
     *
     * @param partitionIds those that were to go to another node, or empty if that was the whole journal
     */
    @Since(3)
    record Stay(int journal, int epoch, List<Long> partitionIds) implements MoveMessage, ToController {
        @Override
        public Lane lane() {
            return Lane.CONTROL;
        }
    }

    /**
     * The numbers of topics that have had such clients, which the catalog doesn't show yet.
     *
     * @param journal where they wrote, or -1 for clients that have only looked up or read
     */
    record WritersSeen(int journal, List<Long> fragile, List<Long> idempotent) implements MoveMessage, ToController {
        @Override
        public Lane lane() {
            return Lane.CONTROL;
        }
    }

    /** From a leader: these partitions are being written, and their journal's disks are full. */
    record CrowdedOut(int journal, List<Route> routes) implements MoveMessage, ToController {
        @Override
        public Lane lane() {
            return Lane.CONTROL;
        }
    }

    /**
     * All the pieces of moved partitions that a journal had committed, at some time after this audit began.
     *
     * @param firstPieces one for each {@linkplain PieceRepairs#inquiries inquiry}, which is empty if the journal has none
     */
    record PieceReport(
            int journal,
            long audit,
            List<HeldPiece> pieces,
            @Since(2) List<HeldPiece> firstPieces) implements MoveMessage, ToController {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }
}
