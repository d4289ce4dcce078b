package quire.feature.transactions.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.producers.Sequencer;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.TransactionMessage;
import quire.model.JournalMessage;
import quire.model.OffsetRange;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;

/** One replica's part in its partitions' transactions. While it leads, it carries out their coordinators' decisions, and makes none. */
public final class JournalTransactions implements JournalPart {
    /** See {@link quire.spi.Partitions#read}. */
    public interface ScanReader {
        CompletableFuture<List<BatchBytes>> read(long offset, int maxBytes);
    }

    private record Leader(
            ControlLog log, TransactionWriter writer, TransactionGate gate, LingeringTransactions lingering) {}

    private final NodeContext node;
    private final JournalContext journal;
    private final AbortSearches searches;
    private final LateWrites lateWrites;
    private @Nullable Leader leader;

    JournalTransactions(NodeContext node, JournalContext journal, AbortSearches searches, LateWrites lateWrites) {
        this.node = node;
        this.journal = journal;
        this.searches = searches;
        this.lateWrites = lateWrites;
    }

    /** For a new leader's write path, whose sequencer numbers the markers too. */
    public TransactionGate lead(ControlLog log, Sequencer sequencer) {
        var writer = new TransactionWriter(node, journal, log, sequencer);
        var lingering = new LingeringTransactions(
                node, PartitionTransactions.of(journal.replica().state()), this::carryOut);
        leader = new Leader(log, writer, new TransactionGate(node, log, writer, lateWrites), lingering);
        return leader.gate();
    }

    /** See {@link quire.spi.Partitions#findAborts}. Any thread may call it, on a follower too. */
    public CompletableFuture<Aborts> findAborts(OffsetRange range, Aborts.Patience patience, ScanReader reader) {
        return searches.find(() -> journal.replica().state(), range, patience, reader);
    }

    @Override
    public void onLeadershipEnded() {
        leader = null;
    }

    @Override
    public void onLeaderTurn(ControlLog log) {
        if (leader != null) {
            leader.writer().forgetCommitted();
            leader.gate().askCoordinators();
        }
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        if (leader != null && leader.log().isOpen()) {
            leader.lingering().tick();
        }
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        if (message instanceof TransactionMessage.EndTransaction request) {
            end(request.decision(), request.partitionIds())
                    .thenAccept(ended -> node.network()
                            .send(from.node(), new TransactionMessage.TransactionEnded(request.id(), ended)));
        }
    }

    /** Gives the partitions in which, by committed state, the transaction isn't open and never will be. */
    private CompletableFuture<List<Long>> end(Decision decision, List<Long> partitionIds) {
        long logEnd = journal.replica().end();
        List<Route> ended = carryOut(decision, partitionIds);
        if (leader == null || ended.isEmpty()) {
            return WatchedFuture.completedFuture(List.of());
        }
        // A new entry's commit shows that this node still leads, so that no successor can have begun the transaction.
        CompletableFuture<Boolean> isCertain = journal.replica().end() > logEnd
                ? WatchedFuture.completedFuture(true)
                : leader.log().confirm();
        for (Route route : ended) {
            isCertain = isCertain.thenCombine(
                    leader.writer().whenCommitted(route.pieceId(), decision.producerId()), Boolean::logicalAnd);
        }
        return isCertain.thenApply(
                certain -> certain ? ended.stream().map(Route::partitionId).toList() : List.of());
    }

    /** Returns the partitions here that are rid of the transaction, once what has been appended commits. */
    private List<Route> carryOut(Decision decision, List<Long> partitionIds) {
        if (leader == null) {
            return List.of();
        }
        TransactionWriter writer = leader.writer();
        List<Route> served = new ArrayList<>();
        for (long partitionId : partitionIds) {
            if (node.cluster().catalog().routeOf(partitionId) instanceof Route route && writer.serves(route)) {
                served.add(route);
            }
        }
        leader.gate().fence(decision, served);
        writer.end(decision, served);
        served.removeIf(route -> writer.endedBy(decision, route) != null);
        return served;
    }
}
