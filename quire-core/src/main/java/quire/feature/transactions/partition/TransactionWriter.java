package quire.feature.transactions.partition;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.moves.JournalMoves;
import quire.feature.producers.Sequencer;
import quire.feature.transactions.protocol.Decision;
import quire.model.Outcome;
import quire.model.WatchedFuture;
import quire.model.entry.Marker;
import quire.model.entry.Payload;
import quire.model.metadata.Route;
import quire.spi.ControlLog;
import quire.spi.HeapRoom;
import quire.spi.JournalContext;
import quire.spi.JournalView;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/**
 * Appends the entries that begin and end transactions in one leader's partitions. Like the {@link Sequencer}, it lays what is appended
 * but not yet committed over the committed state, and is thrown away when the leader steps down.
 */
final class TransactionWriter {
    private static final int MOST_LISTED_ABORTS = 1024;
    private static final int LEAST_LISTED_ABORTS = 4;
    private static final int PRODUCERS_PER_LISTED_ABORT = 64;

    /** Once a journal lists this many aborts, which take under 4 MiB, each of its partitions lists only a few. */
    private static final int CROWDED_JOURNAL_ABORTS = 128 << 10;

    private static final int LISTED_ABORTS_IF_CROWDED = 32;

    private record Key(long pieceId, long producerId) {}

    /**
     * @param open null after a marker
     * @param end the position after its entry
     */
    private record Appended(Key key, @Nullable OpenTransaction open, long end, CompletableFuture<Outcome> outcome) {}

    private final NodeContext node;
    private final JournalContext journal;
    private final ControlLog log;
    private final Sequencer sequencer;
    private final JournalView state;
    private final PartitionTransactions committed;
    private final Map<Key, Appended> latest = new HashMap<>();
    private final ArrayDeque<Appended> uncommitted = new ArrayDeque<>();
    private final Set<Key> vouchedFor = new HashSet<>();
    private final OpenBytes uncommittedBytes = new OpenBytes();

    TransactionWriter(NodeContext node, JournalContext journal, ControlLog log, Sequencer sequencer) {
        this.node = node;
        this.journal = journal;
        this.log = log;
        this.sequencer = sequencer;
        this.state = journal.replica().state();
        this.committed = PartitionTransactions.of(state);
    }

    /** Whether the partition is here, and entries for it may be appended now. */
    boolean serves(Route route) {
        return log.isOpen()
                && route.journal() == journal.id()
                && route.equals(node.cluster().catalog().routeOf(route.partitionId()))
                && state.isOpen(route)
                && !node.cluster().audit().routesInDoubt();
    }

    @Nullable
    OpenTransaction openIn(long pieceId, long producerId) {
        return !latest.isEmpty() && latest.get(new Key(pieceId, producerId)) instanceof Appended appended
                ? appended.open()
                : committed.row(pieceId).openOf(producerId);
    }

    /** Whether its marker may have been lost, so that its producer may have gone on to another transaction. */
    boolean mayHaveEnded(long pieceId, OpenTransaction open) {
        return open.firstOffset() < node.cluster().acceptedLosses().offsetFloor()
                && state.partition(pieceId) instanceof PieceView piece
                && (open.firstOffset() < piece.firstRetainedOffset()
                        || piece.piece().gaps().all().stream().anyMatch(gap -> gap.to() > open.firstOffset()))
                && !vouchedFor.contains(new Key(pieceId, open.producerId()));
    }

    /** Its coordinator has said that it is still open. */
    void vouchFor(long pieceId, OpenTransaction open) {
        if (mayHaveEnded(pieceId, open)) {
            vouchedFor.add(new Key(pieceId, open.producerId()));
        }
    }

    AbortIndex abortsIn(long pieceId) {
        return committed.row(pieceId).aborts();
    }

    boolean hasRoomIn(long pieceId, String tenant) {
        return committed
                .openBytes()
                .leaveRoomBeside(
                        uncommittedBytes,
                        pieceId,
                        tenant,
                        node.service(HeapRoom.class).fullness(HeapRoom.Use.OPEN_TRANSACTIONS, journal.id()));
    }

    /** The producer must have none open in the piece. */
    void begin(PartitionEntry.BeginTransaction begin) {
        long pieceId = begin.pieceId();
        if (state.partition(pieceId) == null) {
            // Or nothing would drop its row with its topic, should no batch follow.
            log.appendControl(new Payload.OpenPartitions(List.of(pieceId)));
        }
        OpenTransaction open = OpenTransaction.begunAt(sequencer.nextOffset(pieceId), begin);
        uncommittedBytes.add(pieceId, List.of(open), 1);
        append(new Key(pieceId, open.producerId()), open, begin);
    }

    /**
     * Appends a marker wherever the decided transaction is open. An earlier one of its producer's is aborted, since its coordinator
     * has forgotten it.
     *
     * @param routes all of which it {@link #serves}
     */
    void end(Decision decision, List<Route> routes) {
        Map<Route, Marker> markers = new LinkedHashMap<>();
        List<Long> aborting = new ArrayList<>();
        for (Route route : routes) {
            if (endedBy(decision, route) instanceof OpenTransaction open && !waitsForJump(route)) {
                boolean isDecided = open.serial() == decision.serial();
                boolean commits = isDecided && decision.commits() && !open.isAborting();
                markers.put(
                        route,
                        new Marker(
                                open.producerId(),
                                isDecided
                                        ? decision.markerEpoch()
                                        : open.producer().epoch(),
                                commits));
                if (commits) {
                    noteCommit(route.pieceId(), open);
                } else {
                    aborting.add(route.pieceId());
                }
            }
        }
        if (!aborting.isEmpty()) {
            aborting.forEach(this::noteGaps);
            log.appendControl(new PartitionEntry.AbortTransaction(decision.producerId(), aborting, mostListedAborts()));
        }
        markers.forEach((route, marker) -> append(
                new Key(route.pieceId(), marker.producerId()),
                null,
                sequencer.place(marker, route.pieceId(), route.clientEpoch(state.epoch()))));
    }

    private void noteCommit(long pieceId, OpenTransaction open) {
        if (state.partition(pieceId) instanceof PieceView piece
                && Math.max(open.firstOffset(), piece.firstUncleanedOffset()) < piece.startOffset()) {
            log.appendControl(new PartitionEntry.NoteCommit(pieceId, open.producerId()));
        }
    }

    private void noteGaps(long pieceId) {
        AbortIndex index = abortsIn(pieceId);
        if (state.partition(pieceId) instanceof PieceView piece
                && !index.notingGapsOf(piece).notedGaps().equals(index.notedGaps())) {
            log.appendControl(new PartitionEntry.NoteGaps(pieceId));
        }
    }

    /** The transaction that is open in the partition, if the decision is its own or a later one's. */
    @Nullable
    OpenTransaction endedBy(Decision decision, Route route) {
        return openIn(route.pieceId(), decision.producerId()) instanceof OpenTransaction open
                        && open.serial() <= decision.serial()
                ? open
                : null;
    }

    /** A marker may no more take a lost message's offset than a batch may. */
    private boolean waitsForJump(Route route) {
        boolean mustJump = node.cluster().mustJump(route);
        if (mustJump && node.part(journal.id(), JournalMoves.class) instanceof JournalMoves moves) {
            moves.wantJump(route);
        }
        return mustJump;
    }

    private int mostListedAborts() {
        return Math.clamp(
                node.config().maxProducers() / PRODUCERS_PER_LISTED_ABORT,
                LEAST_LISTED_ABORTS,
                committed.listedAborts() < CROWDED_JOURNAL_ABORTS ? MOST_LISTED_ABORTS : LISTED_ABORTS_IF_CROWDED);
    }

    private void append(Key key, @Nullable OpenTransaction open, Payload entry) {
        CompletableFuture<Outcome> outcome = log.appendControl(entry);
        var appended = new Appended(key, open, journal.replica().end(), outcome);
        latest.put(key, appended);
        vouchedFor.remove(key);
        uncommitted.add(appended);
    }

    /** Gives true once all that it has appended for a producer in a piece has committed. */
    CompletableFuture<Boolean> whenCommitted(long pieceId, long producerId) {
        return latest.get(new Key(pieceId, producerId)) instanceof Appended appended
                ? appended.outcome().thenApply(outcome -> outcome == Outcome.OK)
                : WatchedFuture.completedFuture(true);
    }

    /** Lets go of what the committed state now knows. */
    void forgetCommitted() {
        while (!uncommitted.isEmpty() && uncommitted.getFirst().end() <= state.position()) {
            Appended done = uncommitted.remove();
            latest.remove(done.key(), done);
            if (done.open() instanceof OpenTransaction open) {
                uncommittedBytes.add(done.key().pieceId(), List.of(open), -1);
            }
        }
    }
}
