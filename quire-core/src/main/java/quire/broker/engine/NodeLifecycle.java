package quire.broker.engine;

import quire.broker.Host;
import quire.broker.ServingState;
import quire.broker.history.LocalPieces;
import quire.broker.journal.HostedJournal;
import quire.broker.status.PreferredLeadershipWait;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.spi.NodeService;
import quire.storage.Store;

/** Takes a node from its registration to its stop: keeps its replicas in line with the metadata, and decides whether it serves. */
final class NodeLifecycle implements NodeService {
    private final NodeAssembler node;
    private final Host host;
    private final Store store;
    private final LocalPieces localPieces;
    private final PreferredLeadershipWait leadershipWait;
    private Topology topology = Topology.EMPTY;

    NodeLifecycle(
            NodeAssembler node,
            Host host,
            Store store,
            LocalPieces localPieces,
            PreferredLeadershipWait leadershipWait) {
        this.node = node;
        this.host = host;
        this.store = store;
        this.localPieces = localPieces;
        this.leadershipWait = leadershipWait;
    }

    /** Comes before any service hears of the new metadata. */
    void followMetadata() {
        node.led.withhold(node.cluster.audit().routesInDoubt());
        Topology before = topology;
        topology = node.cluster.topology();
        if (!topology.equals(before)) {
            onTopologyChanged(before);
        }
        if (node.feed.isRegistered()) {
            node.journals.eraseDeletedTopics(false);
        }
    }

    private void onTopologyChanged(Topology before) {
        host.topologyChanged(topology);
        node.listeners.topologyChanged();
        node.telemetry.failovers().onMetadata(before, topology, host.elapsedNanos());
        alignJournals();
        if (node.status.state() == ServingState.STARTING) {
            node.contact.onRegistered();
        } else {
            node.telemetry.timeline().noteChanges(before, topology, host.elapsedNanos());
        }
        reviewServingState();
        node.suspects.onMetadata(topology);
    }

    private void alignJournals() {
        if (node.feed.isRegistered()) {
            node.journals.align(topology, node.cluster.lineage().era().number());
        } else {
            node.journals.leaveAll();
        }
        localPieces.update(node.journals.all().stream().map(HostedJournal::row).toList(), store::replica);
    }

    /** A journal whose old replica has been set aside can be hosted again. */
    void resumeQuarantined() {
        if (node.quarantined.tick()) {
            alignJournals();
        }
    }

    @Override
    public void tick() {
        if (node.journals.hasMoreToHost()) {
            alignJournals();
        }
        leadershipWait.tick(topology, node.feed.isRegistered());
        reviewServingState();
        node.status.tick(store.space(), store.headroom());
    }

    private void reviewServingState() {
        ServingState now = node.feed.isRegistered() ? node.contact.servingState() : ServingState.STARTING;
        if (now == ServingState.SERVING && node.feed.isStalled()) {
            now = ServingState.CONTROLLER_UNREACHABLE;
        }
        if (now == ServingState.CONTROLLER_UNREACHABLE && node.minority.isInMinority()) {
            now = ServingState.IN_MINORITY;
        }
        if (node.status.enter(now)) {
            node.listeners.servingStateChanged(now);
            if (now == ServingState.SERVING) {
                node.producerIds.restock();
            }
        }
    }

    /** Whether there is nothing left to pass on, or nobody to pass it to. */
    boolean hasHandedOver(int self) {
        NodeInfo own = topology.node(self);
        return node.status.state() != ServingState.SERVING
                || (own != null
                        && own.liveness() != NodeInfo.Liveness.LIVE
                        && node.journals.all().stream()
                                .noneMatch(journal -> journal.roles().isWorthWaitingFor()));
    }
}
