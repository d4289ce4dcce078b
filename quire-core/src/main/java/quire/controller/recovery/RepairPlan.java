package quire.controller.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.feature.moves.protocol.HeldPiece;
import quire.feature.moves.protocol.PieceRepairs;
import quire.model.entry.Handoff;
import quire.model.entry.Payload.Hole;
import quire.model.entry.Payload.Unlisting;
import quire.model.entry.SealedPiece;
import quire.model.metadata.AcceptedLosses;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Lineage;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * Compares partitions with what their journals hold, and collects the next repairs. It doesn't ask what was lost. A
 * partition is sound when its route names an open piece, every piece which that lists is whole, and there is no other.
 *
 * <p>It never chooses between two histories. After lost metadata, it sets aside only the messages that an operator has been shown.
 *
 * <p>Reports may be of different ages. That is safe because no partition leaves its journal during an audit, a piece takes no batch once
 * its route has gone on, and starts only rise.
 */
final class RepairPlan {
    private final ClusterState state;
    private final Topology topology;
    private final Set<Integer> reported;
    private final Map<Long, HeldPiece> firstPieces;
    private final ForkChoices choices;
    private final boolean routesInDoubt;
    private final boolean mayHaveForked;
    private final Map<Integer, PieceRepairs> repairs = new TreeMap<>();
    private final List<Route> routes = new ArrayList<>();

    /**
     * @param reported the journals whose pieces are known
     * @param firstPieces the answers to inquiries, by partition
     */
    RepairPlan(ClusterState state, Set<Integer> reported, Map<Long, HeldPiece> firstPieces, ForkChoices choices) {
        this.choices = choices;
        this.firstPieces = firstPieces;
        this.state = state;
        this.topology = state.topology();
        this.reported = reported;
        this.routesInDoubt = state.audit().routesInDoubt();
        this.mayHaveForked = routesInDoubt && !followsARestore(state);
    }

    /**
     * Backups are of one history, though of different moments, and a restore states its own losses. It records a loss of metadata too, but
     * not in a tenure's first commit, as an era does.
     */
    private static boolean followsARestore(ClusterState state) {
        long version = state.acceptedLosses().versionOf(AcceptedLosses.METADATA);
        List<Lineage.Tenure> tenures = state.lineage().tenures();
        return !state.restoration().sources().isEmpty()
                && tenures.getFirst().firstVersion() < version
                && tenures.stream().noneMatch(tenure -> tenure.firstVersion() == version);
    }

    /** By journal. One with an empty list has only to report again. */
    Map<Integer, PieceRepairs> repairs() {
        return repairs;
    }

    List<Route> routes() {
        return routes;
    }

    boolean knowsAllJournals() {
        return reported.size() == topology.journals().size();
    }

    /** Returns whether the partition is known to be sound. */
    boolean examine(Route route, List<HeldPiece> pieces) {
        if (routesInDoubt ? !knowsAllJournals() : !isKnown(route.journal())) {
            return false;
        }
        HeldPiece routed = find(pieces, route.journal(), route.piece());
        if (mayHaveForked && !hasOneHistory(route, routed, pieces)) {
            return false;
        }
        if (routesInDoubt
                && highest(pieces, Integer.MAX_VALUE) instanceof HeldPiece highest
                && highest.number() >= route.piece() + (routed == null ? 0 : 1)) {
            routes.add(routeTo(highest, route));
            return false;
        }
        boolean awaitsSeals = askAgainForSeals(route, pieces);
        if (routed == null && route.hasMoved()) {
            continueAgain(route, pieces);
            return false;
        }
        if (routed != null && routed.sealed()) {
            routes.add(routeTo(routed, route));
            return false;
        }
        boolean isWhole = routed == null || checkHistory(routed, pieces);
        boolean hasOrphans = dropOrphans(routed, pieces);
        return isWhole && !awaitsSeals && !hasOrphans && knowsAllJournals();
    }

    /** If not, asks for what it takes to know, or asks the operator, or carries out the operator's choice. */
    private boolean hasOneHistory(Route route, @Nullable HeldPiece routed, List<HeldPiece> pieces) {
        List<HeldPiece> all = new ArrayList<>(pieces);
        // Reports leave out the open first piece of a partition whose route says that it has never moved.
        if (routed == null && !route.hasMoved()) {
            if (!(firstPieces.get(route.partitionId()) instanceof HeldPiece first)) {
                repairsIn(route.journal()).inquiries().add(route.partitionId());
                return false;
            }
            if (first.extent().endOffset() > 0) {
                all.add(first);
            }
        }
        var histories = new Histories(all);
        if (choices.keptOf(route.partitionId()) instanceof Fork.Side kept) {
            var rest = new Histories(all.stream()
                    .filter(piece -> kept.givesUp().stream().noneMatch(shown -> shown.covers(piece)))
                    .toList());
            if (rest.lastOfAll().orElse(null) instanceof HeldPiece last) {
                return giveUpAllBut(last, rest, histories, route);
            }
        }
        if (histories.agree()) {
            choices.withdraw(route.partitionId());
            return true;
        }
        choices.ask(new Fork(route.partitionId(), nameOf(route.partitionId()), histories.sidesFrom(route)));
        return false;
    }

    /**
     * Returns whether only that history is left. No journal drops the piece that a route names, and the route can't go back. So it first
     * goes beyond all pieces, where the partition is continued once the others are gone.
     */
    private boolean giveUpAllBut(HeldPiece last, Histories rest, Histories all, Route route) {
        List<HeldPiece> others = new ArrayList<>(rest.leftOutBy(last));
        all.pieces().stream().filter(piece -> !rest.pieces().contains(piece)).forEach(others::add);
        if (others.isEmpty()) {
            return true;
        }
        if (last.isAt(route.journal(), route.piece()) || route.piece() > all.highestNumber() + 1) {
            others.forEach(piece -> repairsIn(piece.journal()).orphans().add(piece.pieceId()));
        } else {
            routes.add(routeAfter(last, all.numberBeyondAll(), route));
        }
        return false;
    }

    private String nameOf(long partitionId) {
        Topic topic = requireNonNull(state.catalog().topicOfPartition(partitionId));
        return topic.name() + "-" + topic.indexOf(partitionId);
    }

    private Route routeTo(HeldPiece piece, Route stale) {
        if (piece.sealed()) {
            return routeAfter(piece, piece.number() + 1, stale);
        }
        int journal = piece.journal();
        int from =
                piece.history().isEmpty() ? journal : piece.history().getLast().journal();
        return new Route(
                piece.partitionId(),
                piece.number(),
                journal,
                exists(from) ? from : journal,
                piece.epochShift(),
                homeOf(piece, stale));
    }

    /** A piece is continued where it lies, since that journal is known to work. */
    private Route routeAfter(HeldPiece piece, int number, Route stale) {
        return new Route(
                piece.partitionId(),
                number,
                piece.journal(),
                piece.journal(),
                piece.epochShift() + 1,
                homeOf(piece, stale));
    }

    private int homeOf(HeldPiece piece, Route stale) {
        return topology.journal(piece.journal()).kind() == JournalKind.QUIET ? piece.journal() : stale.home();
    }

    /** The question makes a leader look for pieces that a route has jumped over. Its successor wouldn't know of them. */
    private boolean askAgainForSeals(Route route, List<HeldPiece> pieces) {
        List<HeldPiece> unsealed = pieces.stream()
                .filter(piece -> !piece.sealed() && piece.number() < route.piece())
                .toList();
        unsealed.forEach(piece -> repairsIn(piece.journal()));
        return !unsealed.isEmpty();
    }

    private void continueAgain(Route route, List<HeldPiece> pieces) {
        if (find(pieces, route.from(), route.piece() - 1) != null) {
            // The two journals do this by themselves, as in any move.
            repairsIn(route.journal());
        } else if (knowsAllJournals()) {
            PieceRepairs inTarget = repairsIn(route.journal());
            HeldPiece survivor = highest(pieces, route.piece());
            if (survivor != null) {
                repairsIn(survivor.journal()).relays().add(new PieceRepairs.Relay(survivor.number(), route));
            } else {
                inTarget.restarts().add(restart(route));
            }
        }
    }

    private static Handoff restart(Route route) {
        var nothing = new SealedPiece(route.piece() - 1, route.from(), 0, 0, 0, 0, Long.MIN_VALUE, 0, 0);
        return new Handoff(route, List.of(nothing), List.of());
    }

    /** Has each hole recorded as a gap. Returns whether there is none. */
    private boolean checkHistory(HeldPiece open, List<HeldPiece> pieces) {
        boolean isWhole = true;
        for (SealedPiece listed : open.history().reversed()) {
            // An empty piece may have been dropped, and leaves no hole.
            if (listed.isEmpty() && !exists(listed.journal())) {
                repairsIn(open.journal()).unlistings().add(new Unlisting(open.pieceId(), listed.number()));
                isWhole = false;
            }
            if (listed.isEmpty() || !isKnown(listed.journal())) {
                continue;
            }
            SealedPiece held =
                    find(pieces, listed.journal(), listed.number()) instanceof HeldPiece piece ? piece.extent() : null;
            SealedPiece survivor = held != null && Histories.isPartOf(held, listed) ? held : listed.emptied();
            if (!listed.within(survivor).equals(listed)) {
                repairsIn(open.journal()).holes().add(new Hole(open.pieceId(), survivor));
                isWhole = false;
            }
        }
        return isWhole;
    }

    /** @param open null for a first piece that has not been written */
    private boolean dropOrphans(@Nullable HeldPiece open, List<HeldPiece> pieces) {
        List<SealedPiece> listed = open == null ? List.of() : open.history();
        List<HeldPiece> orphans = pieces.stream()
                .filter(piece -> !piece.equals(open))
                .filter(piece -> listed.stream().noneMatch(row -> piece.isAt(row.journal(), row.number())))
                .toList();
        orphans.forEach(orphan -> repairsIn(orphan.journal()).orphans().add(orphan.pieceId()));
        return !orphans.isEmpty();
    }

    private PieceRepairs repairsIn(int journal) {
        return repairs.computeIfAbsent(journal, _ -> PieceRepairs.empty());
    }

    /** A journal that was made in lost metadata is known to hold nothing. */
    private boolean isKnown(int journal) {
        return reported.contains(journal) || !exists(journal);
    }

    private boolean exists(int journal) {
        return journal < topology.journals().size();
    }

    private static @Nullable HeldPiece highest(List<HeldPiece> pieces, int below) {
        return pieces.stream()
                .filter(piece -> piece.number() < below)
                .max(Comparator.comparingInt(HeldPiece::number)
                        .thenComparingInt(piece -> piece.extent().lastEpoch())
                        .thenComparingInt(HeldPiece::journal))
                .orElse(null);
    }

    private static @Nullable HeldPiece find(List<HeldPiece> pieces, int journal, int number) {
        return pieces.stream()
                .filter(piece -> piece.isAt(journal, number))
                .findFirst()
                .orElse(null);
    }
}
