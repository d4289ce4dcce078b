package quire.broker.history;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import quire.model.FairQueue;
import quire.model.Network;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;
import quire.protocol.HistoryMessage.CancelQuery;
import quire.protocol.HistoryMessage.PieceAnswer;
import quire.protocol.HistoryMessage.PieceBatches;
import quire.protocol.HistoryMessage.PieceQuery;
import quire.protocol.HistoryMessage.PieceRef;
import quire.protocol.HistoryMessage.PieceRefusal;
import quire.protocol.HistoryMessage.ReadArchive;
import quire.spi.PeerCalls;

/**
 * Gets queries about sealed pieces answered. It asks one replica, and another if that one refuses, falls silent or is
 * slow; the first answer counts. A query fails once no replica is left that might answer, and at once if that is known.
 * Callers bound how many they have waiting.
 */
final class PieceClient {
    static final int DEADLINE_TICKS = 10 * Ticks.PER_SECOND;

    private static final PeerCalls.Patience PATIENCE = new PeerCalls.Patience(DEADLINE_TICKS, PeerCalls.Patience.NEVER);

    /** The replica is running, but its disk is slow or busy, or a message was lost. */
    private static final int SLOW_TICKS = Ticks.PER_SECOND;

    private final class Call implements PeerCalls.Caller<PieceAnswer> {
        final PeerCalls.Call open;
        final PieceQuery query;
        final int windowBytes;

        /** Writes wait for archives, so those have a share of their own beside their tenant's consumers. */
        final String share;

        final CompletableFuture<PieceAnswer> result = new WatchedFuture<>();
        final Set<Integer> asked = new TreeSet<>();
        final Set<Integer> refusers = new TreeSet<>();

        /** The last to be asked; nobody while the call waits for the window. */
        int node = JournalRow.NOBODY;

        long askedAtTick;

        Call(LongFunction<PieceQuery> withId) {
            this.open = peerCalls.open(PieceAnswer.class, PATIENCE, this);
            this.query = withId.apply(open.id());
            this.share = query instanceof ReadArchive ? query.tenant() + "/archives" : query.tenant();
            this.windowBytes = QueryWindow.bytesFor(
                    PieceLookups.costOf(query),
                    largestBatchBytes.applyAsInt(query.piece().pieceId()));
        }

        @Override
        public void onReply(PeerCalls.Call call, int from, PieceAnswer answer) {
            onAnswer(this, from, answer);
        }

        @Override
        public void onDeadline() {
            fail(this);
        }

        boolean hasStarted() {
            return node != JournalRow.NOBODY;
        }
    }

    private final ReplicaSelector selector;
    private final Network network;
    private final Supplier<Topology> topology;
    private final LongToIntFunction largestBatchBytes;
    private final PeerCalls peerCalls;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final FairQueue<Call> waiting = new FairQueue<>();
    private final QueryWindow window = new QueryWindow();
    private long tick;

    PieceClient(
            ReplicaSelector selector,
            Network network,
            Supplier<Topology> topology,
            LongToIntFunction largestBatchBytes,
            PeerCalls peerCalls) {
        this.largestBatchBytes = largestBatchBytes;
        this.selector = selector;
        this.network = network;
        this.topology = topology;
        this.peerCalls = peerCalls;
    }

    /** The result is never a refusal. Cancelling it ends the query at the next tick. */
    CompletableFuture<PieceAnswer> ask(LongFunction<PieceQuery> withId) {
        Call call = new Call(withId);
        if (candidates(call).isEmpty()) {
            fail(call);
        } else {
            calls.put(call.query.id(), call);
            waiting.add(call.share, call, PieceLookups.costOf(call.query));
            startWaiting();
        }
        return call.result;
    }

    private void startWaiting() {
        while (!window.isFull() && waiting.poll(window::admits) instanceof Call call) {
            if (call.result.isDone()) {
                end(call);
            } else {
                askNext(call);
            }
        }
    }

    private List<Integer> candidates(Call call) {
        PieceRef piece = call.query.piece();
        Topology now = topology.get();
        if (piece.journal() >= now.journals().size()) {
            return List.of();
        }
        return selector.candidates(now, now.journal(piece.journal()), piece.pieceId()).stream()
                .filter(node -> !call.refusers.contains(node))
                .toList();
    }

    /** A replica that is asked again while it still has the query ignores that. */
    private void askNext(Call call) {
        List<Integer> candidates = candidates(call);
        if (candidates.isEmpty()) {
            fail(call);
            return;
        }
        if (!call.hasStarted()) {
            window.enter(call.share, call.windowBytes);
        }
        // Queries that wait in step find all replicas equally slow, and each would keep to its first.
        call.node = candidates.stream()
                .filter(node -> !call.asked.contains(node))
                .findFirst()
                .orElse(candidates.getFirst());
        call.askedAtTick = tick;
        call.asked.add(call.node);
        network.send(call.node, call.query);
    }

    private void onAnswer(Call call, int from, PieceAnswer answer) {
        if (!call.asked.remove(from)) {
            return;
        }
        if (answer instanceof PieceRefusal || answer instanceof PieceBatches read && !isOf(call.query, read)) {
            call.refusers.add(from);
            if (from == call.node) {
                askNext(call);
            }
        } else {
            end(call);
            call.result.complete(answer);
        }
        startWaiting();
    }

    private static boolean isOf(PieceQuery query, PieceBatches read) {
        var asked = new OffsetRange(
                query.piece().pieceId(), query.offset(), query.piece().endOffset());
        return read.batches().stream().allMatch(batch -> batch.overlaps(asked));
    }

    private void fail(Call call) {
        end(call);
        PieceRef piece = call.query.piece();
        call.result.completeExceptionally(new IOException("No replica of journal %d can serve offset %d of piece %d."
                .formatted(piece.journal(), call.query.offset(), piece.pieceId())));
    }

    private void end(Call call) {
        call.open.end();
        if (calls.remove(call.query.id()) != null && call.hasStarted()) {
            window.leave(call.share, call.windowBytes);
            call.asked.forEach(node -> network.send(node, new CancelQuery(call.query.id())));
        }
    }

    void tick() {
        tick++;
        List.copyOf(calls.values()).forEach(this::review);
        selector.tick();
        startWaiting();
    }

    private void review(Call call) {
        if (call.result.isDone()) {
            end(call);
        } else if (call.hasStarted()) {
            List<Integer> candidates = candidates(call);
            // All at once, so that a piece whose replicas are all cut off holds its first fetch up only once.
            candidates.forEach(selector::check);
            if (!candidates.contains(call.node)) {
                askNext(call);
            } else if (tick - call.askedAtTick >= SLOW_TICKS) {
                selector.onSlow(call.node);
                // They may only have been a moment behind with the seal.
                call.refusers.clear();
                askNext(call);
            }
        }
    }
}
