package quire.feature.producers;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.Headroom;
import quire.model.PassBudget;
import quire.model.PieceIds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.JournalView;
import quire.spi.NodeContext;
import quire.spi.PieceView;

/**
 * Has a journal forget the idempotent producers that are stale, and others when there are too many. It archives their rows first.
 */
final class ProducerExpiry implements JournalPart {
    private static final long STEP_MILLIS = Duration.ofHours(1).toMillis();
    private static final int MAX_CUTOFFS_PER_ENTRY = 2000;

    /** However large the heap: a journal's state must fit in one message to a replica that is catching up. */
    private static final int MAX_PER_JOURNAL = 750_000;

    private final NodeContext node;
    private final JournalContext journal;
    private final ClusterState cluster;
    private final int maxProducersPerNode;

    private final PassBudget passes;

    /** Whether a sealed piece may have too many producers. Followers keep it too, so that a new leader seldom has to look. */
    private boolean mayHaveCrowdedSeal;

    /** What the last pass chose beyond one entry's worth, and for which log. */
    private List<ProducerCutoff> leftOver = List.of();

    private @Nullable ControlLog leftOverIn;

    private Topology counted = Topology.EMPTY;
    private int maxProducers = 1;

    ProducerExpiry(NodeContext node, JournalContext journal, PassBudget passes) {
        this.node = node;
        this.journal = journal;
        this.cluster = node.cluster();
        this.maxProducersPerNode = node.config().maxProducers();
        this.passes = passes;
        onStateReplaced();
    }

    @Override
    public void onStateReplaced() {
        mayHaveCrowdedSeal = Producers.of(state()).size() > Producers.MAX_PER_HANDOFF;
    }

    @Override
    public void onApplied(Entry entry) {
        if (entry.payload() instanceof Payload.SealPieces(var ids)) {
            mayHaveCrowdedSeal |= ids.stream().anyMatch(this::isCrowded);
        }
    }

    private boolean isCrowded(long pieceId) {
        int tooMany = Producers.MAX_PER_HANDOFF + 1;
        return Producers.of(state())
                        .table()
                        .producersOf(pieceId, tooMany, (id, _) -> id)
                        .size()
                == tooMany;
    }

    @Override
    public void tick(@Nullable ControlLog log) {
        if (log != null
                && log.isOpen()
                && node.hearsController()
                && !log.isArchiving()
                && Producers.of(state()).size() > 0) {
            expire(log, journal.nowMillis());
        }
    }

    JournalView state() {
        return journal.replica().state();
    }

    private void expire(ControlLog log, long nowMillis) {
        List<ProducerCutoff> cutoffs =
                log.equals(leftOverIn) && !leftOver.isEmpty() ? leftOver : choose(log, nowMillis);
        int taken = Math.min(cutoffs.size(), MAX_CUTOFFS_PER_ENTRY);
        leftOver = taken == cutoffs.size() ? List.of() : cutoffs.subList(taken, cutoffs.size());
        leftOverIn = log;
        if (!cutoffs.isEmpty()) {
            log.appendArchival(ProducerArchives.toForget(
                    state(),
                    cutoffs.subList(0, taken),
                    new ProducerArchives.Place(journal.id(), journal.replica().end(), nowMillis),
                    pieceId -> cluster.catalog().isDeleted(Topic.numberOf(pieceId))));
        }
    }

    private List<ProducerCutoff> choose(ControlLog log, long nowMillis) {
        ProducerTable producers = Producers.of(state()).table();
        if (mayHaveCrowdedSeal && passes.tryBegin(producers.size())) {
            List<ProducerCutoff> cutoffs = ProducerEviction.toFitHandoffs(state());
            if (!cutoffs.isEmpty()) {
                return cutoffs;
            }
            mayHaveCrowdedSeal = false;
        }
        int limit = maxProducersPerJournal(producers.size());
        if (producers.size() > limit) {
            return passes.tryBegin(producers.size())
                    ? ProducerEviction.toFit(producers, limit, nowMillis, this::tenantOf)
                    : List.of();
        }
        // Their rows can wait for room on the disk. A full journal takes no new producers, so few others need any.
        long silentSince = nowMillis - nowMillis % STEP_MILLIS - ProducerEviction.LIFETIME_MILLIS;
        return log.headroom() > Headroom.FULL
                        && producers.oldestMillis() < silentSince
                        && passes.tryBegin(producers.size())
                ? ProducerEviction.ofSilent(producers, silentSince)
                : List.of();
    }

    /** Every leader asks at every tick, and the answer may take a look at all the cluster's journals. */
    private int maxProducersPerJournal(int held) {
        Topology topology = cluster.topology();
        if (topology != counted || held > maxProducers) {
            counted = topology;
            // Every replica holds the table, and heaps may differ.
            int least = topology.journal(journal.id()).replicas().stream()
                    .mapToInt(id -> topology.node(id) instanceof NodeInfo info ? info.maxProducers() : 0)
                    .filter(room -> room > 0)
                    .reduce(maxProducersPerNode, Math::min);
            maxProducers = limitFor(held, topology, least);
        }
        return maxProducers;
    }

    /** Exact only near the limit, or each leader would visit every journal at every failover. */
    static int limitFor(int held, Topology topology, int maxProducersPerNode) {
        int atLeast = shareAmong(topology.journals().size(), topology, maxProducersPerNode);
        return held <= atLeast ? atLeast : maxProducersIn(topology, maxProducersPerNode);
    }

    static int maxProducersIn(Topology topology, int maxProducersPerNode) {
        // No producer writes to a group journal.
        long journals = topology.journals().stream()
                .filter(row -> row.kind() != JournalKind.GROUPS)
                .count();
        return shareAmong(journals, topology, maxProducersPerNode);
    }

    private static int shareAmong(long journals, Topology topology, int maxProducersPerNode) {
        long share = (long) maxProducersPerNode * topology.nodes().size() / (JournalRow.COPIES * Math.max(1, journals));
        return Math.clamp(share, 1, MAX_PER_JOURNAL);
    }

    /**
     * Null if nothing needs the piece's producers any more. An earlier leader may have known of a topic that this node has yet
     * to hear of. That counts as a tenant of its own.
     */
    private @Nullable String tenantOf(long pieceId) {
        Catalog catalog = cluster.catalog();
        // Until the partition has moved again, the next piece may still have to be continued from this one.
        if (!(state().partition(pieceId) instanceof PieceView held)
                || (catalog.routes().get(PieceIds.partitionOf(pieceId)) instanceof Route route
                        && route.piece() > held.piece().number() + 1)) {
            return null;
        }
        long number = Topic.numberOf(pieceId);
        Topic topic = catalog.topic(number);
        return topic != null ? topic.tenant() : catalog.isDeleted(number) ? null : "." + number;
    }
}
