package quire.groups.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quire.broker.FrontEndPeers;
import quire.broker.ServingState;
import quire.groups.coordinator.ShardLayout;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * Says which node lists a shard's groups for a client that joins the nodes' answers end to end. It is the journal's
 * preferred leader, its <em>home</em>, whoever coordinates the shard. That node never leaves the shard out, so a listing
 * that asks it is complete or refused, however long it takes and whatever fails meanwhile.
 *
 * <p>Clients aren't told of a node that is down, so the coordinator then stands in. No node can tell whether a client has
 * heard of the home's return, or of a new home, so for a while both sides are in doubt. So is a node that has itself
 * left the lister out of the nodes that it named, since there may have been no stand-in. A node that has just
 * started has forgotten its other doubts, so it shares the lister's.
 */
public final class ListingShares implements FrontEndPeers.Listener {
    /** How long Kafka's clients go on with one call, unless told otherwise. */
    public static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(60);

    /** Of the questions between front ends. */
    public static final int KIND = 2;

    enum Share {
        OURS,
        ANOTHERS,
        /** This node may have listed it before it restarted. If so, its lister is still in doubt. */
        ANOTHERS_UNLESS_DOUBTED,
        /** Listing it may repeat its groups, and leaving it out may lose them. */
        IN_DOUBT
    }

    private final FrontEndPeers broker;
    private final UnadvertisedBrokers unadvertised;
    private final LongSupplier nanoClock;
    private final Map<Integer, Integer> listerByJournal = new HashMap<>();
    private final Map<Integer, Long> changeNanosByJournal = new HashMap<>();
    private @Nullable ShardLayout layout;
    private long startNanos;
    private boolean hasServed;

    private ListingShares(FrontEndPeers broker, UnadvertisedBrokers unadvertised, LongSupplier nanoClock) {
        this.broker = broker;
        this.unadvertised = unadvertised;
        this.nanoClock = nanoClock;
    }

    public static ListingShares watch(FrontEndPeers broker, UnadvertisedBrokers unadvertised, LongSupplier nanoClock) {
        var shares = new ListingShares(broker, unadvertised, nanoClock);
        broker.listen(shares);
        shares.topologyChanged();
        return shares;
    }

    @Override
    public synchronized void topologyChanged() {
        if (!hasServed) {
            startNanos = nanoClock.getAsLong();
        }
        hasServed |= broker.servingState() != ServingState.STARTING;
        if (!hasServed) {
            // It is catching up on handovers that are over, such as those of a whole cluster's stop.
            listerByJournal.clear();
            changeNanosByJournal.clear();
        }
        Set<Integer> journals = groupJournals();
        Topology topology = broker.cluster().topology();
        journals.forEach(journal -> note(topology.journal(journal), topology));
    }

    /** Those that hold shards. None until the cluster's first group. */
    synchronized Set<Integer> groupJournals() {
        if (layout == null && broker.cluster().catalog().topic(InternalTopics.GROUPS) instanceof Topic shards) {
            layout = new ShardLayout(shards);
        }
        return layout == null ? Set.of() : layout.journals();
    }

    private void note(JournalRow row, Topology topology) {
        int self = broker.nodeId();
        int lister = listerOf(row, topology);
        if (lister == JournalRow.NOBODY) {
            return;
        }
        boolean isHome = row.preferredLeader() == self;
        // At first sight of a home that has just returned, the node that stood in for it is still leading.
        int before = listerByJournal.getOrDefault(row.id(), isLive(row.leader(), topology) ? row.leader() : lister);
        if (before != lister && (before == self || (lister == self && isHome))) {
            changeNanosByJournal.put(row.id(), nanoClock.getAsLong());
        }
        listerByJournal.put(row.id(), lister);
    }

    /** @param askedNanos when the request arrived, since waiting settles nothing about what its client knew */
    synchronized Share of(JournalRow row, Topology topology, long askedNanos) {
        int self = broker.nodeId();
        int lister = listerOf(row, topology);
        boolean isLister = lister == self;
        boolean isHome = row.preferredLeader() == self;
        if (isLister && !isHome) {
            return Share.OURS;
        }
        if (hasJustChanged(row.id(), askedNanos)) {
            return Share.IN_DOUBT;
        }
        if (isLister) {
            return Share.OURS;
        }
        if (isHome || unadvertised.wasOmittedWithin(lister, CLIENT_TIMEOUT, askedNanos)) {
            return Share.IN_DOUBT;
        }
        return askedNanos - startNanos < CLIENT_TIMEOUT.toNanos() ? Share.ANOTHERS_UNLESS_DOUBTED : Share.ANOTHERS;
    }

    private boolean hasJustChanged(int journal, long askedNanos) {
        return changeNanosByJournal.get(journal) instanceof Long changeNanos
                && askedNanos - changeNanos < CLIENT_TIMEOUT.toNanos();
    }

    /** Gives those of these journals of which their lister is sure: none, if it doesn't answer. */
    CompletableFuture<List<Integer>> undoubtedBy(int lister, List<Integer> journals, long askedNanos) {
        byte[] question = new ByteWriter()
                .int32(KIND)
                .int64(nanoClock.getAsLong() - askedNanos)
                .list(journals, (journal, out) -> out.int32(journal))
                .toArray();
        return broker.askFrontEnd(lister, question)
                .thenApply(answer -> answer.map(bytes -> new ByteReader(bytes).list(ByteReader::int32))
                        .orElse(List.of()));
    }

    /** @param question read as far as its kind */
    public synchronized byte[] answer(ByteReader question) {
        topologyChanged();
        long askedNanos = nanoClock.getAsLong() - question.int64();
        Topology topology = broker.cluster().topology();
        List<Integer> undoubted = question.list(ByteReader::int32).stream()
                .filter(journal -> hasServed
                        && journal < topology.journals().size()
                        && of(topology.journal(journal), topology, askedNanos) == Share.OURS)
                .toList();
        return new ByteWriter()
                .list(undoubted, (journal, out) -> out.int32(journal))
                .toArray();
    }

    static int listerOf(JournalRow row, Topology topology) {
        return isLive(row.preferredLeader(), topology) ? row.preferredLeader() : row.leader();
    }

    private static boolean isLive(int node, Topology topology) {
        return topology.node(node) instanceof NodeInfo info
                && info.liveness() == NodeInfo.Liveness.LIVE
                && !topology.isWithheld(node);
    }
}
