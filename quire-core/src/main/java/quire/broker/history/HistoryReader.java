package quire.broker.history;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.broker.Host;
import quire.feature.tiering.object.Extent;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.SealedPiece;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage;
import quire.protocol.HistoryMessage.CancelQuery;
import quire.protocol.HistoryMessage.EpochFound;
import quire.protocol.HistoryMessage.FindEpoch;
import quire.protocol.HistoryMessage.FindTime;
import quire.protocol.HistoryMessage.PieceAnswer;
import quire.protocol.HistoryMessage.PieceBatches;
import quire.protocol.HistoryMessage.PieceQuery;
import quire.protocol.HistoryMessage.PieceRef;
import quire.protocol.HistoryMessage.ReadArchive;
import quire.protocol.HistoryMessage.TimeFound;
import quire.spi.BatchSource;
import quire.spi.EvictedBatches;
import quire.spi.Inbox;
import quire.spi.NodeService;
import quire.spi.PeerCalls;
import quire.storage.Replica;

/**
 * This node's part in reading sealed pieces: for the partitions that it leads, and for other nodes' leaders.
 *
 * <p>Any thread may ask about a piece, by its row and the id of any piece of the same partition. The result fails if no
 * replica can answer, which never means that the messages are gone: only the open piece knows that. Cancelling it spares
 * the read.
 */
public final class HistoryReader implements BatchSource, NodeService {
    private final LocalPieces local;
    private final Supplier<Topology> topology;
    private final Executor engine;
    private final ReplicaSelector selector;
    private final PieceClient client;
    private final ReadAhead readAhead;
    private final PieceServer server;

    public HistoryReader(
            int self,
            Host host,
            LocalPieces local,
            ReadScheduler disk,
            EvictedBatches evicted,
            ClusterState cluster,
            PeerCalls calls) {
        this.local = local;
        this.topology = cluster::topology;
        this.engine = host.engine();
        this.selector = new ReplicaSelector(self, node -> host.send(node, new ControlMessage.Knock(false)));
        this.client = new PieceClient(
                selector,
                host,
                topology,
                pieceId -> cluster.catalog().topicOfPartition(pieceId) instanceof Topic topic
                        ? topic.largestBatchBytes()
                        : BatchBytes.USUAL_MAX_BYTES,
                calls);
        this.readAhead = new ReadAhead(client, engine);
        this.server = new PieceServer(local, disk, evicted, host, host.readers(), engine);
    }

    /** As {@link Replica#readFresh}, if this node holds the piece. */
    public @Nullable ByteBuffer readFresh(
            long pieceId, SealedPiece row, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        PieceRef piece = refTo(pieceId, row);
        return local.holding(piece, offset) instanceof Replica replica
                ? replica.readFresh(piece.pieceId(), offset, maxBytes, allocator)
                : null;
    }

    public boolean isFresh(long pieceId, SealedPiece row, long offset) {
        PieceRef piece = refTo(pieceId, row);
        return local.holding(piece, offset) instanceof Replica replica && replica.isFresh(piece.pieceId(), offset);
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(
            String tenant, Extent extent, long offset, int maxBytes, boolean isUrgent) {
        return switch (extent) {
            case Sealed sealed -> readSealed(tenant, sealed, offset, maxBytes, isUrgent);
            case Committed committed -> readCommitted(tenant, committed, offset, maxBytes, isUrgent);
        };
    }

    private CompletableFuture<List<CommittedBatch>> readSealed(
            String tenant, Sealed extent, long offset, int maxBytes, boolean isUrgent) {
        PieceRef piece = refTo(extent.pieceId(), extent.row());
        int bytes = Math.clamp(extent.row().retainedBytes(), 1, Math.max(1, maxBytes));
        var request = new ReadAhead.Request(tenant, piece, offset, bytes, isUrgent);
        CompletableFuture<List<CommittedBatch>> result = new WatchedFuture<>();
        engine.execute(() -> readAhead.read(request, result));
        return result;
    }

    private CompletableFuture<List<CommittedBatch>> readCommitted(
            String tenant, Committed extent, long offset, int maxBytes, boolean isUrgent) {
        List<JournalRow> journals = topology.get().journals();
        // Lost metadata has taken it away. One that gets its number will be in a higher epoch, and so may answer.
        if (extent.journal() >= journals.size()) {
            return WatchedFuture.completedFuture(List.of());
        }
        var ref = new PieceRef(
                extent.journal(),
                journals.get(extent.journal()).lossEpoch(),
                extent.id(),
                extent.piece(),
                extent.endOffset());
        LongFunction<PieceQuery> withId =
                id -> new ReadArchive(id, tenant, ref, offset, extent.written(), maxBytes, isUrgent);
        // What was archived lately is mostly still in memory, and a slow disk may be holding up the reader threads.
        PieceQuery here = withId.apply(0);
        if (isUrgent
                && local.answering(here) instanceof Replica replica
                && PieceLookups.fromMemory(replica, here) instanceof PieceBatches fresh) {
            return WatchedFuture.completedFuture(fresh.batches());
        }
        return client.ask(withId).thenApply(answer -> ((PieceBatches) answer).batches());
    }

    /** The piece's first batch that ends after the offset and has a timestamp of at least this. */
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(
            String tenant, long pieceId, SealedPiece row, long offset, long timestamp) {
        return ask(
                id -> new FindTime(id, tenant, refTo(pieceId, row), offset, timestamp),
                answer -> Optional.ofNullable(PieceLookups.batchIn((TimeFound) answer)));
    }

    /** For an epoch that ends within the piece. */
    public CompletableFuture<EpochEnd> findEpochEnd(String tenant, long pieceId, SealedPiece row, int epoch) {
        return ask(id -> new FindEpoch(id, tenant, refTo(pieceId, row), row.startOffset(), epoch), answer -> {
            EpochFound found = (EpochFound) answer;
            return new EpochEnd(found.epoch(), found.endOffset());
        });
    }

    private <T> CompletableFuture<T> ask(LongFunction<PieceQuery> withId, Function<PieceAnswer, T> meaning) {
        return WatchedFuture.supplyAsync(() -> client.ask(withId), engine)
                .thenCompose(answer -> answer.thenApply(meaning));
    }

    private PieceRef refTo(long pieceId, SealedPiece row) {
        List<JournalRow> journals = topology.get().journals();
        // A journal that lost metadata has taken with it has no replica that could agree.
        int lossEpoch =
                row.journal() < journals.size() ? journals.get(row.journal()).lossEpoch() : -1;
        long id = PieceIds.of(PieceIds.partitionOf(pieceId), row.number());
        return new PieceRef(row.journal(), lossEpoch, id, row.number(), row.endOffset());
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(PieceQuery.class, (from, query) -> server.onQuery(from.node(), query));
        inbox.on(CancelQuery.class, (from, cancel) -> server.cancel(from.node(), cancel.id()));
        inbox.on(PieceAnswer.class, (from, _) -> selector.onHeard(from.node()));
    }

    /** For the engine thread. */
    public void onKnockAnswered(int from) {
        selector.onHeard(from);
    }

    @Override
    public void tick() {
        readAhead.tick();
        client.tick();
        server.tick();
    }
}
