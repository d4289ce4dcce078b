package quire.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quire.model.Piece;
import quire.model.entry.BatchBytes;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topology;
import quire.partition.JournalState;
import quire.partition.Partition;

/**
 * Every route that one partition has had, and what each piece's journal has committed about it. No node sees more than one
 * side of a move, so only here can the steps be checked against each other.
 */
final class PieceHistory {
    private enum Stage {
        /** Its route is committed, and nothing else. */
        AWAITED,
        OPEN,
        SEALED,
        DROPPED
    }

    private static final class Span {
        final Route route;
        Stage stage = Stage.AWAITED;
        long firstOffset;
        long endOffset;

        Span(Route route) {
            this.route = route;
        }

        boolean isAt(int journal, long pieceId) {
            return route.journal() == journal && route.pieceId() == pieceId;
        }
    }

    private final World world;
    private final SimulatedPartition partition;
    private final PartitionHistory history;
    private final List<Span> spans = new ArrayList<>();
    private final Set<Integer> journals = new TreeSet<>();

    /** The last that has been opened. */
    private Span newest;

    private int clientEpoch;
    private int leader = JournalRow.NOBODY;

    PieceHistory(World world, SimulatedPartition partition, PartitionHistory history, Route first) {
        this.world = world;
        this.partition = partition;
        this.history = history;
        this.newest = new Span(first);
        newest.stage = Stage.OPEN;
        spans.add(newest);
        journals.add(first.journal());
    }

    /** All that it has ever been routed to. */
    Set<Integer> journals() {
        return journals;
    }

    long firstOffsetOf(int piece) {
        return spans.get(piece).firstOffset;
    }

    /** Those that their journals still hold, or are about to. */
    long count() {
        return spans.stream().filter(span -> span.stage != Stage.DROPPED).count();
    }

    /** @param before the journals as they were before this commit */
    void onRoute(Route route, Topology before) {
        world.reachIf(!journals.add(route.journal()), Situation.RETURN_TO_A_JOURNAL);
        if (!partition.keepsPromises()) {
            return;
        }
        Span last = spans.getLast();
        if (route.piece() != spans.size() || route.from() != last.route.journal() || last.stage != Stage.OPEN) {
            throw world.violation("%s got %s while piece %d was %s", partition, route, last.route.piece(), last.stage);
        }
        world.reachIf(history.nextOffset() == 0, Situation.MOVE_OF_AN_UNWRITTEN_PARTITION);
        spans.add(new Span(route));
        world.reachIf(count() == Piece.MAX_PIECES, Situation.MOST_PIECES_ALLOWED);
        if (count() > Piece.MAX_PIECES) {
            throw world.violation("%s has %d pieces", partition, count());
        }
        clientEpoch = last.route.clientEpoch(before.journal(route.from()).epoch()) + 1;
        leader = JournalRow.NOBODY;
        partition.cluster.moveWatch.onRoute(partition, route);
    }

    /** What the metadata tells clients after a commit. They ignore an epoch that is lower than one they have heard. */
    void onAdvertised(int epoch, int node) {
        if (epoch < clientEpoch || (epoch == clientEpoch && leader != JournalRow.NOBODY && node != leader)) {
            throw world.violation(
                    "clients' epoch of %s went back, or changed leader: node %d in %d, where %d was the least",
                    partition, node, epoch, clientEpoch);
        }
        clientEpoch = epoch;
        leader = node;
    }

    void onBatch(int journal, int journalEpoch, long pieceId, byte[] batch) {
        if (!isOpen(journal, pieceId)) {
            throw world.violation("journal %d added to a piece of %s that isn't the open one", journal, partition);
        }
        int epoch = new BatchBytes(batch).leaderEpoch();
        if (epoch != newest.route.clientEpoch(journalEpoch) || epoch < history.epochAt(history.nextOffset() - 1)) {
            throw world.violation("offset %d of %s has the wrong epoch, %d", history.nextOffset(), partition, epoch);
        }
    }

    /** Only a partition that keeps its promises is checked here. */
    void onGap() {
        throw world.violation("%s has a gap, though none of its journals has lost anything", partition);
    }

    void onSeal(int journal, long pieceId) {
        if (isOpen(journal, pieceId)) {
            if (newest == spans.getLast() && !partition.isDeleted()) {
                throw world.violation("journal %d sealed %s, which has nowhere to go", journal, partition);
            }
            newest.stage = Stage.SEALED;
            newest.endOffset = history.nextOffset();
            partition.cluster.moveWatch.onSeal(spans.getLast().route);
        }
    }

    void onContinue(int journal, Route route) {
        Span next = spans.getLast();
        if (!route.equals(next.route) || route.journal() != journal || next.stage != Stage.AWAITED) {
            throw world.violation("journal %d continued %s twice, or out of turn: %s", journal, partition, route);
        }
        if (newest.stage == Stage.OPEN) {
            throw world.violation("%s has two open pieces", partition);
        }
        next.stage = Stage.OPEN;
        next.firstOffset = history.nextOffset();
        world.reachIf(
                spans.stream().anyMatch(span -> span.stage == Stage.DROPPED && span.isAt(journal, route.pieceId())),
                Situation.PIECE_ID_REUSED_IN_A_JOURNAL);
        newest = next;
        partition.cluster.moveWatch.onContinue(partition);
    }

    /** Only the open piece moves the start. Up to its own first offset, that takes {@link #onHistoryTrim}. */
    void onTrim(int journal, Payload.Trim trim) {
        world.reachIf(
                newest.stage == Stage.SEALED && isNewest(journal, trim.partitionId()),
                Situation.TRIM_OVERTAKEN_BY_A_SEAL);
        if (isOpen(journal, trim.partitionId())
                && trim.startOffset() > Math.max(newest.firstOffset, history.cleaning.cleanedEnd())) {
            history.onTrim(trim.startOffset());
        }
    }

    void onHistoryTrim(int journal, Payload.HistoryTrim trim) {
        if (isOpen(journal, trim.pieceId())) {
            world.reach(Situation.EARLIER_PIECE_TRIMMED);
            // One that ends among cleaned messages may be of a piece that a copy has replaced. The state shows what it
            // did.
            if (trim.remainder().startOffset() > history.cleaning.cleanedEnd()) {
                history.onTrim(trim.remainder().startOffset());
            }
        }
    }

    void onSwap(Payload.SwapInCopies swap, JournalState state) {
        if (state.partition(swap.pieceId()) instanceof Partition held
                && held.piece().hasCopy(swap.copies().getLast().number())) {
            if (!isOpen(swap.journal(), swap.pieceId())) {
                throw world.violation(
                        "journal %d cleaned a piece of %s that isn't the open one", swap.journal(), partition);
            }
            history.cleaning.onSwap(swap, held.piece().history());
        }
    }

    void onSealedTrim(int journal, Payload.Trim trim) {
        if (held(journal, trim.partitionId()) instanceof Span span
                && span.stage == Stage.SEALED
                && trim.startOffset() > Math.max(span.firstOffset, history.uncleanedOffset())
                && !partition.isDeleted()) {
            throw world.violation(
                    "journal %d freed %s up to %d, but it starts at %d",
                    journal, partition, trim.startOffset(), history.startOffset());
        }
    }

    void onDrop(int journal, long pieceId) {
        Span span = held(journal, pieceId);
        if (span == null) {
            return;
        }
        if (!partition.isDeleted()
                && (span == newest || span.endOffset > Math.max(span.firstOffset, history.uncleanedOffset()))) {
            throw world.violation(
                    "journal %d dropped piece %d of %s, which is still needed", journal, span.route.piece(), partition);
        }
        world.reachIf(!partition.isDeleted(), Situation.EARLIER_PIECE_DROPPED);
        span.stage = Stage.DROPPED;
    }

    /** The newest piece speaks for the whole partition, and is all that remembers the older ones. */
    void checkState(int journal, Partition held) {
        if (!isNewest(journal, held.id())) {
            return;
        }
        long start = held.firstRetainedOffset();
        long bytes = held.retainedBytesWithHistory();
        if (start > 0 && start <= history.cleaning.cleanedEnd()) {
            history.onTrim(start);
            // A copy that the start has moved into while it was written counts in full.
            bytes = bytes <= history.retainedBytes() + history.cleaning.bytesFrom(0) - history.cleaning.bytesFrom(start)
                    ? Math.min(bytes, history.retainedBytes())
                    : bytes;
        }
        // Only now: a trim that was appended before the deletion may commit after it.
        if (partition.isDeleted()) {
            return;
        }
        List<Long> actual = List.of(start, held.nextOffset(), bytes);
        List<Long> expected = List.of(history.startOffset(), history.nextOffset(), history.retainedBytes());
        if (!actual.equals(expected)) {
            throw world.violation(
                    "journal %d has the start, end and size of %s as %s, not %s", journal, partition, actual, expected);
        }
        List<SealedPiece> rows =
                held.piece().history().stream().filter(row -> !row.isCopy()).toList();
        int matched = 0;
        for (Span span : spans.subList(0, newest.route.piece())) {
            if (matched < rows.size() && describes(rows.get(matched), span)) {
                matched++;
            } else if (span.stage != Stage.DROPPED) {
                throw world.violation("%s has lost track of its piece %d: %s", partition, span.route.piece(), rows);
            }
        }
        if (matched < rows.size()) {
            throw world.violation("%s lists a piece that it never had: %s", partition, rows.get(matched));
        }
    }

    private boolean describes(SealedPiece row, Span span) {
        return row.number() == span.route.piece()
                && row.journal() == span.route.journal()
                && row.endOffset() == span.endOffset
                && row.startOffset() == Math.clamp(history.uncleanedOffset(), span.firstOffset, span.endOffset);
    }

    private boolean isOpen(int journal, long pieceId) {
        return newest.stage == Stage.OPEN && isNewest(journal, pieceId);
    }

    private boolean isNewest(int journal, long pieceId) {
        return newest.isAt(journal, pieceId);
    }

    /** Ids come round, so it is the latest with this one. */
    private @Nullable Span held(int journal, long pieceId) {
        for (Span span : spans.reversed()) {
            if (span.isAt(journal, pieceId) && span.stage != Stage.AWAITED) {
                return span.stage == Stage.DROPPED ? null : span;
            }
        }
        return null;
    }
}
