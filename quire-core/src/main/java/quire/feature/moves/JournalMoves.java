package quire.feature.moves;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.JournalMessage;
import quire.model.Network;
import quire.model.PieceIds;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;

/**
 * One replica's part in the moves out of its journal and into it.
 *
 * <ol>
 *   <li>The source's leader vouches for the piece ({@link MoveRequests}), and the controller commits the new route.
 *   <li>The source's leader commits a seal ({@link PieceSealer}).
 *   <li>Any replica of the source that has applied it gives the handoff ({@link HandoffSource}).
 *   <li>The target's leader commits that as a new piece, and serves it ({@link PieceContinuer}).
 * </ol>
 *
 * <p>The next step follows from the route and the committed state alone. Every replica keeps track of that, so whoever
 * leads after a failure goes on at once, without looking through its partitions.
 */
public final class JournalMoves implements JournalPart {
    private static final int CROWDED_OUT_PER_TICK = 200;

    private final JournalContext journal;
    private final WriterReports writers;
    private final MoveRequests requests;
    private final PieceSealer sealer;
    private final HandoffSource source;
    private final PieceContinuer continuer;
    private final PieceRepairer repairer;
    private final LongConsumer onMoved;
    private final Consumer<MoveMessage.CrowdedOut> toController;
    private final Set<Route> crowdedOut = new LinkedHashSet<>();
    private int ledEpoch = -1;

    JournalMoves(NodeContext node, JournalContext journal) {
        ClusterState cluster = node.cluster();
        Network network = node.network();
        Catalog catalog = cluster.catalog();
        this.journal = journal;
        this.toController = node::tellController;
        this.writers = new WriterReports(journal.id(), catalog, node::tellController);
        this.requests = new MoveRequests(journal, cluster, writers, node::tellController);
        this.sealer = new PieceSealer(journal.replica(), cluster, journal::prepareSeal);
        this.source = new HandoffSource(journal, network, node::announceMove);
        this.continuer = new PieceContinuer(journal, cluster, network);
        this.repairer = new PieceRepairer(journal, cluster, sealer, source, continuer, node::tellController);
        this.onMoved = node::announceMove;
        onStateReplaced();
    }

    @Override
    public void onStateReplaced() {
        sealer.reconsiderAll();
        continuer.reconsiderAll();
    }

    @Override
    public void onRoutedAway(Route route, boolean isLeading) {
        sealer.reconsider(route.previousPieceId());
        if (isLeading) {
            source.beginDeparture(route);
        }
    }

    @Override
    public void onRoutedHere(Route route) {
        continuer.reconsider(route);
    }

    /** A client's batch has come for this journal, whatever becomes of it. */
    public void onWrite(Topic topic, TopicWriters writer) {
        writers.onWrite(topic, writer);
    }

    /** See {@link ClusterState#mustJump}. A jump is a move within the journal, which its leader asks for in its next turn. */
    public void wantJump(Route route) {
        requests.wantJump(route);
    }

    @Override
    public void onCrowdedOut(Route route) {
        if (crowdedOut.size() < CROWDED_OUT_PER_TICK) {
            crowdedOut.add(route);
        }
    }

    List<String> warnings() {
        return requests.warnings();
    }

    /** Whether the partition has been routed away, and its next leader may not know yet. */
    public boolean isDeparting(long partitionId) {
        return source.isDeparting(partitionId);
    }

    /** Whether the partition has been routed here, and its piece isn't open yet. */
    public boolean isArriving(long partitionId) {
        return continuer.awaits(partitionId);
    }

    public List<Route> arriving() {
        return continuer.awaited();
    }

    @Override
    public void onApplied(Entry entry) {
        switch (entry.payload()) {
            case Payload.Batch(long id, BatchBytes bytes) -> onBatch(id, bytes);
            case Payload.OpenPartitions(var ids) -> ids.forEach(sealer::reconsider);
            case Payload.SealPieces(var ids) -> {
                ids.forEach(sealer::reconsider);
                source.answerSealed();
            }
            case Payload.ContinuePieces(var handoffs) -> handoffs.forEach(this::onContinued);
            default -> {}
        }
    }

    private void onBatch(long pieceId, BatchBytes bytes) {
        // A follower may hear of the route before it applies the batch that opened the partition.
        if (bytes.baseOffset() == 0) {
            sealer.reconsider(pieceId);
        }
        if (!PieceIds.isAnnex(pieceId) && bytes.producerId() < 0) {
            writers.onPlainBatchApplied(PieceIds.partitionOf(pieceId));
        }
    }

    private void onContinued(Handoff handoff) {
        continuer.reconsider(handoff.route());
        sealer.reconsider(handoff.route().pieceId());
        onMoved.accept(handoff.route().partitionId());
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog log) {
        switch (message) {
            case MoveMessage.WantHandoffs want -> source.onQuestion(from.node(), want);
            case MoveMessage.RequestMoves request when log != null && isReady(log) -> requests.onRequest(request, log);
            case MoveMessage.Handoffs answer when log != null && isReady(log) -> continuer.onHandoffs(answer, log);
            case MoveMessage.AuditPieces request when log != null && isReady(log) -> repairer.onRequest(request, log);
            default -> {}
        }
    }

    @Override
    public void onLeaderTurn(ControlLog log) {
        if (isReady(log)) {
            requests.requestJumps(log);
            sealer.act(log);
            continuer.act();
        }
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        if (!crowdedOut.isEmpty()) {
            toController.accept(new MoveMessage.CrowdedOut(journal.id(), List.copyOf(crowdedOut)));
            crowdedOut.clear();
        }
        source.tick();
        writers.tick();
        sealer.forgetDeleted();
        continuer.forgetOutdated();
        if (log != null && isReady(log)) {
            continuer.askAgain();
            sealer.recordCountIfMissing(log);
        }
    }

    private boolean isReady(ControlLog log) {
        if (log.isOpen() && ledEpoch != journal.row().epoch()) {
            ledEpoch = journal.row().epoch();
            continuer.beginLeadership();
        }
        return log.isOpen();
    }
}
