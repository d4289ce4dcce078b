package quire.node;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.engine.Engine;
import quire.controller.Controller;
import quire.model.Message;
import quire.model.ToController;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Controllers;
import quire.model.metadata.Member;
import quire.node.config.NodeConfig;
import quire.node.disk.KnownControllersFile;
import quire.peer.EraFence;
import quire.peer.PeerLinks;
import quire.protocol.ControlMessage;
import quire.storage.Store;

/** Passes what the links hear to the engine or the voter, and tells the links what those two know of the cluster. */
final class PeerReceiver implements PeerLinks.Receiver {
    private final NodeConfig config;
    private final Supplier<Engine> engine;
    private final Executor engineThread;
    private final Store store;
    private final KnownControllersFile controllersFile;
    private final int eraAtStart;
    private final FatalErrorHandler fatalErrors;
    private volatile @Nullable Voter voter;

    /** @param engine not asked until the links listen */
    PeerReceiver(
            NodeConfig config,
            Supplier<Engine> engine,
            Executor engineThread,
            Store store,
            KnownControllersFile controllersFile,
            int eraAtStart,
            FatalErrorHandler fatalErrors) {
        this.config = config;
        this.engine = engine;
        this.engineThread = engineThread;
        this.store = store;
        this.controllersFile = controllersFile;
        this.eraAtStart = eraAtStart;
        this.fatalErrors = fatalErrors;
    }

    void attach(Voter local) {
        voter = local;
    }

    @Override
    public void receive(Member from, Message message) {
        if (message instanceof ToController request) {
            toController(controller -> controller.receive(from, request));
            if (from.node() != engine.get().nodeId()) {
                engine.get().heardPeer();
            }
        } else {
            if (message instanceof ControlMessage.Ping) {
                toController(controller -> controller.pingedBy(from));
            }
            fatalErrors.run(() -> engine.get().receive(from, message));
        }
    }

    @Override
    public void broken(Member peer) {
        // Later, since a write can find the break in the middle of the engine's work.
        engineThread.execute(() -> engine.get().onBroken(peer));
    }

    @Override
    public void refused(int node) {
        toController(controller -> controller.connectionRefused(node));
    }

    private void toController(Consumer<Controller> task) {
        Voter local = voter;
        if (local != null && local.hasSeat()) {
            local.submit(task);
        }
    }

    @Override
    public void calledBy(int node, long clusterId) {
        Voter local = voter;
        if (local != null) {
            local.quorum().calledBy(node, clusterId);
            if (local.hasSeat() && clusterId() != 0 && clusterId != clusterId()) {
                fatalErrors.run(() -> engine.get().notices().onForeignCaller(node));
            }
        }
    }

    @Override
    public void controllersElsewhere(Map<Long, List<Controllers.Seat>> byCluster, Set<Long> hearsay) {
        if (voter instanceof Voter local) {
            local.quorum().callersHaveControllers(byCluster, hearsay);
        }
    }

    @Override
    public void foreign(int node) {
        fatalErrors.run(() -> engine.get().onForeignNode(node));
    }

    @Override
    public long clusterId() {
        return store.clusterId();
    }

    @Override
    public long votersClusterId() {
        Voter local = voter;
        return local == null ? 0 : local.quorum().clusterId();
    }

    @Override
    public ClusterState latestMetadata() {
        ClusterState own = engine.get().cluster();
        return voter instanceof Voter local && local.state().position().isAfter(own.position()) ? local.state() : own;
    }

    /** The metadata in memory may be that of controllers which have gone back, so the saved controllers count within their era. */
    @Override
    public EraFence.Claim claim() {
        ClusterState latest = latestMetadata();
        int era = latest.lineage().era().number();
        return era > eraAtStart
                ? new EraFence.Claim(
                        era,
                        latest.controllers()
                                .idsOr(List.copyOf(config.controllers().keySet())))
                : new EraFence.Claim(
                        eraAtStart,
                        controllersFile.known().stream()
                                .map(Controllers.Seat::node)
                                .toList());
    }

    @Override
    public void keptOut(int node, List<Integer> controllers) {
        fatalErrors.run(() -> engine.get().notices().onKeptOut(node, controllers));
    }

    @Override
    public void keptOutBy(int node) {
        fatalErrors.run(() -> engine.get().notices().onKeptOutBy(node));
    }

    @Override
    public int nodeCount() {
        return controllersFile.nodeCount();
    }

    @Override
    public List<Controllers.Seat> controllers() {
        List<Controllers.Seat> current = engine.get().cluster().controllers().voters();
        return current.isEmpty() ? savedControllers() : current;
    }

    /** 0.2.0 may have left no file, or one that still names the founders. An emptied disk goes by what its seeds say instead. */
    private List<Controllers.Seat> savedControllers() {
        List<Controllers.Seat> known = controllersFile.known();
        boolean namesOnlySeeds =
                known.stream().allMatch(seat -> config.controllers().containsKey(seat.node()));
        return namesOnlySeeds && clusterId() != 0 && voter instanceof Voter local
                ? Controllers.Seat.all(local.quorum().storedVoters())
                : known;
    }

    @Override
    public void fail(String reason) {
        fatalErrors.halt(reason);
    }
}
