package quire.feature.moves;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.moves.protocol.HeldPiece;
import quire.feature.moves.protocol.MoveMessage.AuditPieces;
import quire.feature.moves.protocol.MoveMessage.PieceReport;
import quire.feature.moves.protocol.PieceRepairs;
import quire.model.OffsetRange;
import quire.model.Outcome;
import quire.model.Piece;
import quire.model.PieceIds;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;

/** A leader's part in the audit that follows an accepted loss: it makes the repairs ordered, and reports its pieces. */
final class PieceRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(PieceRepairer.class);
    private static final int MAX_PER_ENTRY = 2000;

    private final JournalContext journal;
    private final ClusterState cluster;
    private final PieceSealer sealer;
    private final HandoffSource source;
    private final PieceContinuer continuer;
    private final Consumer<? super PieceReport> toController;

    PieceRepairer(
            JournalContext journal,
            ClusterState cluster,
            PieceSealer sealer,
            HandoffSource source,
            PieceContinuer continuer,
            Consumer<? super PieceReport> toController) {
        this.journal = journal;
        this.cluster = cluster;
        this.sealer = sealer;
        this.source = source;
        this.continuer = continuer;
        this.toController = toController;
    }

    void onRequest(AuditPieces request, ControlLog log) {
        if (request.epoch() != journal.row().epoch()
                || request.audit() != cluster.audit().id()) {
            return;
        }
        // A route may have jumped over pieces that are open here.
        sealer.reconsiderAll();
        List<Payload.Trim> early = journal.replica().earlyTrims();
        append(early, Payload.Trims::new, log);
        append(early, Payload.TrimSealed::new, log);
        repair(request.repairs(), log);
        // Once this commits, so has all that was in flight, and the report can't be a deposed leader's.
        log.appendControl(JournalCount.entryFor(cluster)).thenAccept(outcome -> {
            if (outcome == Outcome.OK) {
                List<HeldPiece> firsts = request.repairs().inquiries().stream()
                        .map(this::firstPieceOf)
                        .toList();
                toController.accept(new PieceReport(journal.id(), request.audit(), movedPieces(), firsts));
            }
        });
    }

    private void repair(PieceRepairs repairs, ControlLog log) {
        repairs.holes().forEach(this::logLoss);
        append(repairs.holes(), Payload.RecordHoles::new, log);
        append(repairs.unlistings(), Payload.UnlistPieces::new, log);
        // The others are reported again, and so ordered again.
        List<Long> setAside = repairs.orphans().stream()
                .filter(id -> !isRoutedTo(id) && !isCopyInUse(id))
                .filter(id -> journal.isSetAsideWhole(new OffsetRange(id, 0, Long.MAX_VALUE)))
                .toList();
        append(setAside, Payload.DeletePartitions::new, log);
        source.relay(repairs.relays());
        // A partition may have jumped since this journal reported, from a first piece that the report left out.
        List<Handoff> restarts = repairs.restarts().stream()
                .filter(restart -> !holdsPieceBefore(restart.route()))
                .toList();
        for (List<Handoff> some : chunks(restarts)) {
            continuer.accept(some, log);
        }
    }

    /** A jump may have given a long-dropped piece's id to the open one. */
    private boolean isRoutedTo(long pieceId) {
        return cluster.catalog().routes().get(PieceIds.partitionOf(pieceId)) instanceof Route route
                && route.pieceId() == pieceId
                && route.journal() == journal.id()
                && journal.replica().state().isOpen(route);
    }

    /** A cleaning may have given a dropped copy's id to a new one, which is unfinished or listed by a piece here. */
    private boolean isCopyInUse(long id) {
        JournalState state = journal.replica().state();
        return PieceIds.isCopy(id)
                && state.partition(id) instanceof Partition copy
                && (!copy.piece().sealed()
                        || (cluster.catalog().routeOf(PieceIds.partitionOf(id)) instanceof Route route
                                && state.isOpen(route)
                                && state.partition(route.pieceId()) instanceof Partition open
                                && open.piece().history().stream()
                                        .anyMatch(row ->
                                                row.number() == copy.piece().number())));
    }

    private boolean holdsPieceBefore(Route route) {
        return route.from() == journal.id()
                && journal.replica().state().partition(route.previousPieceId()) instanceof Partition held
                && held.piece().number() == route.piece() - 1;
    }

    private void logLoss(Payload.Hole hole) {
        if (journal.replica().state().partition(hole.pieceId()) instanceof Partition open
                && cluster.catalog().topicOfPartition(hole.pieceId()) instanceof Topic topic) {
            open.piece().withHoleAround(hole.survivor()).gaps().all().stream()
                    .filter(gap -> !open.piece().gaps().all().contains(gap))
                    .forEach(gap -> LOG.warn(
                            "Giving up offsets {} to {} of {}-{}: journal {} no longer has its part of them",
                            gap.from(),
                            gap.to() - 1,
                            topic.name(),
                            topic.indexOf(hole.pieceId()),
                            hole.survivor().journal()));
        }
    }

    private static <T> void append(List<T> items, Function<List<T>, Payload> entry, ControlLog log) {
        chunks(items).forEach(some -> log.appendControl(entry.apply(some)));
    }

    private static <T> List<List<T>> chunks(List<T> items) {
        return items.stream().gather(Gatherers.windowFixed(MAX_PER_ENTRY)).toList();
    }

    private List<HeldPiece> movedPieces() {
        List<Partition> moved = journal.replica().state().partitions().stream()
                .filter(held -> !PieceIds.isAnnex(held.id()) || held.piece().sealed())
                .filter(held -> !held.piece().equals(Piece.FIRST)
                        || cluster.catalog().routes().get(held.id()) != null)
                .toList();
        // Any of these may be the last of a history. With every sealed piece's list, a report would grow by the square
        // of the moves.
        Map<Long, Integer> highest = new HashMap<>();
        if (cluster.audit().routesInDoubt()) {
            moved.forEach(held ->
                    highest.merge(PieceIds.partitionOf(held.id()), held.piece().number(), Math::max));
        }
        return moved.stream()
                .map(held -> describe(
                        held,
                        Objects.equals(
                                highest.get(PieceIds.partitionOf(held.id())),
                                held.piece().number())))
                .toList();
    }

    private HeldPiece firstPieceOf(long partitionId) {
        if (journal.replica().state().partition(PieceIds.of(partitionId, 0)) instanceof Partition held) {
            return describe(held, false);
        }
        var nothing = new SealedPiece(0, journal.id(), 0, 0, 0, 0, Long.MIN_VALUE, 0, 0);
        return new HeldPiece(partitionId, nothing, 0, false, List.of());
    }

    private HeldPiece describe(Partition held, boolean mayBeLast) {
        Piece piece = held.piece();
        return new HeldPiece(
                PieceIds.partitionOf(held.id()),
                held.asSealedPiece(journal.id()),
                piece.epochShift(),
                piece.sealed(),
                piece.sealed() && !mayBeLast ? List.of() : piece.history());
    }
}
