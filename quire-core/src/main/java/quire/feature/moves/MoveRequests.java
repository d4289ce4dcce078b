package quire.feature.moves;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.moves.protocol.MoveMessage.ReadyToMove;
import quire.feature.moves.protocol.MoveMessage.RequestMoves;
import quire.model.Outcome;
import quire.model.WatchedFuture;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart.Leaving;

/**
 * The first step of a move: the leader vouches to the controller that the piece is in its committed state. So a partition's
 * moves never overlap, and a piece that is absent later is one that has been dropped, never one that has yet to be sealed.
 */
final class MoveRequests {
    private static final Logger LOG = LoggerFactory.getLogger(MoveRequests.class);

    private final JournalContext journal;
    private final Catalog catalog;
    private final WriterReports writers;
    private final Consumer<ReadyToMove> toController;
    private final Set<Move> jumps = new LinkedHashSet<>();
    private final Set<Move> jumpsWithoutId = new LinkedHashSet<>();

    MoveRequests(
            JournalContext journal, ClusterState cluster, WriterReports writers, Consumer<ReadyToMove> toController) {
        this.journal = journal;
        this.catalog = cluster.catalog();
        this.writers = writers;
        this.toController = toController;
    }

    void onRequest(RequestMoves request, ControlLog log) {
        if (request.epoch() != journal.row().epoch()) {
            return;
        }
        List<Long> unwritten = request.moves().stream()
                .filter(move -> move.piece() == 0 && isRoutedHere(move))
                .map(Move::pieceId)
                .filter(id -> journal.replica().state().partition(id) == null)
                .toList();
        if (unwritten.isEmpty()) {
            vouch(request);
            return;
        }
        log.appendControl(new Payload.OpenPartitions(unwritten)).thenAccept(outcome -> {
            if (outcome == Outcome.OK) {
                vouch(request);
            }
        });
    }

    /** A write waits for the partition to be continued here, above the offsets that it may have lost. */
    void wantJump(Route route) {
        int taken = journal.replica().state().partition(route.pieceId()) instanceof Partition held
                ? held.piece().takenIdsAhead().orElse(0)
                : 0;
        jumps.add(Move.of(route, journal.id()).passingOver(taken));
    }

    /** Whoever wants a jump asks again until the route has changed. */
    void requestJumps(ControlLog log) {
        if (!jumps.isEmpty()) {
            List<Move> wanted = List.copyOf(jumps);
            jumps.clear();
            for (Move jump : wanted) {
                if (whyWithoutId(jump) instanceof String why && jumpsWithoutId.add(jump)) {
                    LOG.warn("This node {}", why);
                }
            }
            onRequest(new RequestMoves(journal.id(), journal.row().epoch(), wanted), log);
        }
    }

    /** Of the partitions whose writes are refused until an old piece goes. */
    List<String> warnings() {
        jumpsWithoutId.removeIf(jump -> whyWithoutId(jump) == null);
        return jumpsWithoutId.stream().map(this::whyWithoutId).toList();
    }

    /** Null unless the jump is still due, and has no id for its piece. */
    private @Nullable String whyWithoutId(Move jump) {
        if (isRoutedHere(jump)
                && journal.replica().state().partition(jump.pieceId()) instanceof Partition held
                && held.piece().takenIdsAhead().isEmpty()
                && catalog.topicOfPartition(jump.partitionId()) instanceof Topic topic) {
            SealedPiece oldest = held.piece().history().stream()
                    .filter(row -> row.number() > 0)
                    .findFirst()
                    .orElseThrow();
            return ("refuses writes to %s-%d, which has no id left for the piece that follows an accepted loss, until its"
                            + " messages before offset %d expire or are deleted")
                    .formatted(topic.name(), topic.indexOf(jump.partitionId()), oldest.endOffset());
        }
        return null;
    }

    /** A move first waits until the features are ready for it. A jump doesn't, since writes wait for the jump. */
    private void vouch(RequestMoves request) {
        List<Move> ready = new ArrayList<>();
        for (Move move : request.moves()) {
            CompletableFuture<Boolean> mayGo = move.to() != journal.id() && isMovable(move)
                    ? journal.prepareMove(move.pieceId(), wayOf(move))
                    : WatchedFuture.completedFuture(true);
            if (mayGo.getNow(false)) {
                ready.add(move);
            } else {
                var _ = mayGo.thenAccept(isReady -> vouch(request.epoch(), isReady ? List.of(move) : List.of()));
            }
        }
        vouch(request.epoch(), ready);
    }

    private Leaving wayOf(Move move) {
        if (keepsLeader(move)) {
            return Leaving.WITHIN_NODE;
        }
        return move.isForBalance() ? Leaving.FOR_BALANCE : Leaving.FORCED;
    }

    private void vouch(int epoch, List<Move> moves) {
        List<Move> movable = moves.stream().filter(this::isMovable).toList();
        if (!movable.isEmpty()) {
            toController.accept(new ReadyToMove(journal.id(), epoch, movable));
        }
    }

    private boolean isMovable(Move move) {
        return isRoutedHere(move)
                && journal.replica().state().partition(move.pieceId()) instanceof Partition held
                && held.piece().number() == move.piece()
                && !held.piece().sealed()
                && (move.to() == journal.id()
                        ? held.piece().takenIdsAhead().equals(OptionalInt.of(move.takenIds()))
                        : held.piece().canMoveOn())
                && !wouldHarmWriters(move, held);
    }

    /** The controller looks out for the writers that it knows of. These are the ones that it may have yet to hear of. */
    private boolean wouldHarmWriters(Move move, Partition held) {
        if (!move.isForBalance()
                || keepsLeader(move)
                || !(catalog.topicOfPartition(move.partitionId()) instanceof Topic topic)) {
            return false;
        }
        if (writers.writersOf(topic) == TopicWriters.NONE && held.nextOffset() > 0) {
            // An earlier leader failed before it could report them, so nobody will ever know.
            writers.onWrite(topic, TopicWriters.FRAGILE);
        }
        return topic.withWriters(writers.writersOf(topic)).keepsLeaders();
    }

    private boolean keepsLeader(Move move) {
        List<JournalRow> rows = journal.topology().journals();
        return move.to() < rows.size() && rows.get(move.to()).keepsLeaderOf(journal.row());
    }

    private boolean isRoutedHere(Move move) {
        return catalog.routeOf(move.partitionId()) instanceof Route route
                && route.journal() == journal.id()
                && route.piece() == move.piece();
    }
}
