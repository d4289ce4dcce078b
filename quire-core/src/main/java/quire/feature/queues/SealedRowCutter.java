package quire.feature.queues;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import quire.feature.queues.state.QueueEntry.CutSealedRow;
import quire.feature.queues.state.QueueState;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;
import quire.spi.PeerCalls;
import quire.spi.PieceView;

/**
 * Frees the room that queues take in a journal which they have left. A sealed piece's rows must stay whole until its successor has committed
 * them. A leader that serves the partition shows that, and only such a one answers {@link QueueMessage.ListQueues}.
 */
final class SealedRowCutter {
    private static final int PIECES_PER_QUESTION = 64;
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.repeating(1000, 200);

    /** The number tells it from a later piece with the same id. */
    private record Sealed(long pieceId, int number) {}

    private final LedQueues led;

    /** The journals that have been asked, until the cuts that follow from the answer have committed. */
    private final Set<Integer> asked = new HashSet<>();

    SealedRowCutter(LedQueues led) {
        this.led = led;
    }

    /** Only while the log is open. */
    void tick() {
        if (!led.node.context.cluster().versions().allows(CutSealedRow.FIRST_VERSION)) {
            return;
        }
        Map<Integer, List<Sealed>> byPresentJournal = new TreeMap<>();
        for (long pieceId : led.committed().piecesToCut()) {
            if (led.node.catalog().routeOf(PieceIds.partitionOf(pieceId)) instanceof Route route
                    && !asked.contains(route.journal())
                    && led.piece(pieceId) instanceof PieceView piece
                    && piece.piece().number() < route.piece()) {
                byPresentJournal
                        .computeIfAbsent(route.journal(), _ -> new ArrayList<>())
                        .add(new Sealed(pieceId, piece.piece().number()));
            }
        }
        byPresentJournal.forEach((journal, pieces) ->
                ask(journal, pieces.subList(0, Math.min(PIECES_PER_QUESTION, pieces.size()))));
    }

    private void ask(int journal, List<Sealed> pieces) {
        List<Long> partitionIds = pieces.stream()
                .map(left -> PieceIds.partitionOf(left.pieceId()))
                .toList();
        asked.add(journal);
        var _ = led.node
                .context
                .calls()
                .ask(
                        () -> led.node.leaderOf(journal),
                        id -> new QueueMessage.ListQueues(journal, id, partitionIds),
                        QueueMessage.GroupsListed.class,
                        PATIENCE)
                .thenCompose(reply -> cut(reply.isPresent() && led.log().isOpen() ? pieces : List.of()))
                .whenComplete((_, _) -> asked.remove(journal));
    }

    private CompletableFuture<Void> cut(List<Sealed> pieces) {
        List<CutSealedRow> cuts = new ArrayList<>();
        for (Sealed left : pieces) {
            if (led.piece(left.pieceId()) instanceof PieceView piece
                    && piece.piece().number() == left.number()) {
                for (QueueState queue : led.committed().of(piece.id())) {
                    queue.cutOffset()
                            .ifPresent(offset -> cuts.add(new CutSealedRow(piece.id(), queue.group(), offset)));
                }
            }
        }
        return WatchedFuture.allOf(cuts.stream().map(led.log()::appendControl).toArray(CompletableFuture[]::new));
    }
}
