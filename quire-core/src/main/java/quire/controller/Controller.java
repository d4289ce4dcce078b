package quire.controller;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.admin.RecentSubjects;
import quire.controller.commit.Quorum;
import quire.controller.membership.DuplicateIdDetector;
import quire.controller.membership.ReachCheck;
import quire.controller.membership.RollCall;
import quire.controller.recovery.Fork;
import quire.controller.recovery.IdFloors;
import quire.controller.recovery.NodeHello;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.ToController;
import quire.model.metadata.Address;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.protocol.ControlMessage;
import quire.protocol.ControlMessage.Backlog;
import quire.protocol.ControlMessage.FirstPull;
import quire.protocol.ControlMessage.Hello;
import quire.protocol.ControlMessage.Offer;
import quire.protocol.ControlMessage.Outset;
import quire.protocol.ControlMessage.Pull;
import quire.protocol.MessageCodec;

/**
 * One voter of the controller quorum. Every voter keeps the committed metadata and hands it to nodes that ask, so a node
 * that is cut off from the active one still learns of changes. All calls, the quorum's included, come on one thread.
 */
public final class Controller implements Quorum.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final int HISTORY_BYTES = 4 << 20;
    /** It leaves room in the message for the rest of the metadata. */
    private static final int LARGEST_SNAPSHOT_BYTES = MessageCodec.MAX_BYTES / 8 * 7;

    /** All nodes may start at once, and each part is on the heap several times while it is sent. */
    private static final int FIRST_PART_BYTES = 4 << 20;

    private final ControllerConfig config;
    private final Quorum quorum;
    private final Network network;
    private final Executor thread;
    private final Executor encoder;
    private final IdFloors floors;
    private final LongSupplier nanos;
    private final DuplicateIdDetector duplicates;
    private final RollCall rollCall;
    private final ReachCheck reach;

    /** Since a little while ago, so that a controller's first decision already takes account of what the nodes know. */
    private final Map<Integer, NodeHello> recentHellos = new TreeMap<>();

    /** The nodes for which the catalog is being encoded. They ask again if it takes a second. */
    private final Set<Integer> awaitingCatalog = new HashSet<>();

    private final CatalogParts parts = new CatalogParts(FIRST_PART_BYTES, LARGEST_SNAPSHOT_BYTES);

    private long tick;
    private volatile String haltedFor = "";
    private volatile Map<Integer, List<Integer>> forks = Map.of();
    private volatile List<Fork> undecidedForks = List.of();
    private volatile Map<Integer, Address> callers = Map.of();
    private volatile ClusterState state = new ClusterState();
    private RecentSubjects recentSubjects = new RecentSubjects(0);

    /** The latest commits, the last of which made the present version. */
    private final ArrayDeque<byte[]> history = new ArrayDeque<>();

    private long historyBytes;
    private CatalogImage.Maker images = new CatalogImage.Maker(state.catalog());
    private @Nullable ActiveController active;
    private @Nullable Member predecessor;
    private long ticksSincePredecessor;

    /**
     * @param thread runs tasks on the controller's one thread
     * @param encoder another thread, for work that grows with the catalog
     */
    public Controller(
            ControllerConfig config,
            Quorum quorum,
            Network network,
            Executor thread,
            Executor encoder,
            IdFloors floors,
            LongSupplier nanos) {
        this.config = config;
        this.quorum = quorum;
        this.network = network;
        this.thread = thread;
        this.encoder = encoder;
        this.floors = floors;
        this.nanos = nanos;
        this.duplicates = new DuplicateIdDetector(network);
        this.rollCall = new RollCall(network);
        this.reach = new ReachCheck(quorum, network);
    }

    public void receive(Member from, ToController message) {
        if (message instanceof Pull(MetadataPosition after)) {
            if (state.includes(after)) {
                sendBacklog(from, after.version());
            }
            return;
        }
        if (message instanceof ControlMessage.IdInUse answer) {
            duplicates.onIdInUse(from, answer, state.topology());
            return;
        }
        if (message instanceof ControlMessage.Canvass) {
            rollCall.onCanvass(from.node(), state.topology());
            return;
        }
        if (message instanceof ControlMessage.Present) {
            rollCall.onPresent(from);
            return;
        }
        if (message instanceof FirstPull(var digests)) {
            sendOutset(from, digests);
            return;
        }
        if (message instanceof Hello hello) {
            recentHellos.put(from.node(), new NodeHello(from, hello));
            duplicates.onHello(from, hello.address(), state.topology());
        }
        if (message instanceof Hello && state.clusterId() != 0) {
            boolean registered = state.topology().isRegistered(from);
            network.send(from.node(), new Offer(state.clusterId(), state.version(), registered));
        }
        if (active != null && message instanceof Hello hello) {
            active.onHello(new NodeHello(from, hello));
        } else if (active != null) {
            active.receive(from, message);
        }
    }

    /** Nothing listens at the node's address any more, so there is no need to wait out its silence. */
    public void connectionRefused(int node) {
        if (active != null) {
            active.connectionRefused(node);
        }
    }

    /** This voter's node has had a ping from the active controller. */
    public void pingedBy(Member controller) {
        predecessor = controller;
        ticksSincePredecessor = 0;
    }

    public void tick() {
        ticksSincePredecessor++;
        duplicates.tick();
        rollCall.tick();
        reach.tick();
        if (++tick % (5 * Ticks.PER_SECOND) == 0) {
            // One that knows more is kept, or a controller elected just now would decide until the node spoke again.
            recentHellos
                    .values()
                    .removeIf(heard -> heard.hello().history().unknownTo(state).isEmpty());
        }
        if (active != null) {
            active.tick();
        }
        forks = active == null ? Map.of() : active.history().forks();
        callers = active == null || active.history().haltedFor().isEmpty()
                ? Map.of()
                : active.history().callers();
        undecidedForks = active == null ? List.of() : active.auditor().undecidedForks();
        haltedFor = active == null ? "" : active.history().haltedFor();
    }

    /** What this voter has applied. Any thread may call it. */
    public ClusterState state() {
        return state;
    }

    /** Why this controller, though it leads, waits for an operator; empty if it doesn't. Any thread may call it. */
    public String haltedFor() {
        return haltedFor;
    }

    /** See {@link quire.controller.recovery.HistoryGuard#forks}. Any thread may call it. */
    public Map<Integer, List<Integer>> forks() {
        return forks;
    }

    /** The nodes that have called it, while it is halted. Any thread may call it. */
    public Map<Integer, Address> callers() {
        return callers;
    }

    /** Ends that wait, by giving up what only the nodes knew. */
    public void acceptLoss() {
        if (active != null) {
            active.history().acceptLoss();
        }
    }

    /** The partitions for which this controller, if it is the active one, waits for an operator. Any thread may call it. */
    public List<Fork> undecidedForks() {
        return undecidedForks;
    }

    /** Has the other sides of these partitions' forks set aside. */
    public void keep(Map<Long, Fork.Side> sides) {
        if (active != null) {
            active.auditor().keep(sides);
            undecidedForks = active.auditor().undecidedForks();
        }
    }

    private void sendOutset(Member to, List<byte[]> digests) {
        if (awaitingCatalog.add(to.node())) {
            byte[] outline = state.outline();
            CatalogImage image = images.image();
            sendOnceEncoded(to.node(), () -> new Outset(outline, parts.next(to, image, digests)));
        }
    }

    private void sendSnapshot(Member to) {
        if (awaitingCatalog.add(to.node())) {
            Supplier<byte[]> snapshot = prepareSnapshot();
            sendOnceEncoded(to.node(), () -> {
                byte[] whole = snapshot.get();
                // Only a node that has no metadata takes the catalog in parts.
                return whole.length <= LARGEST_SNAPSHOT_BYTES
                        ? new Backlog(whole, List.of())
                        : new ControlMessage.Rejection(
                                to,
                                true,
                                "this node has missed too many changes of a very large catalog; start it again with the same disk");
            });
        }
    }

    private void sendOnceEncoded(int node, Supplier<ControlMessage> encoding) {
        encoder.execute(() -> {
            ControlMessage message = encoding.get();
            thread.execute(() -> {
                awaitingCatalog.remove(node);
                network.send(node, message);
            });
        });
    }

    private void sendBacklog(Member to, long version) {
        long missing = state.version() - version;
        if (missing > history.size()) {
            sendSnapshot(to);
        } else if (missing > 0) {
            network.send(
                    to.node(),
                    new Backlog(
                            new byte[0],
                            history.stream().skip(history.size() - missing).toList()));
        }
    }

    @Override
    public void apply(byte[] command) {
        ChangeSet set = ChangeSet.decode(command);
        if (!state.apply(set, ClusterState.Observer.NONE)) {
            return;
        }
        recentSubjects.add(set);
        history.add(command);
        historyBytes += command.length;
        while (historyBytes > HISTORY_BYTES) {
            historyBytes -= history.removeFirst().length;
        }
        if (active != null) {
            active.committed(command, set);
        }
    }

    @Override
    public byte[] snapshot() {
        return state.snapshot();
    }

    /** See {@link ClusterState#prepareSnapshot}. */
    public Supplier<byte[]> prepareSnapshot() {
        return state.prepareSnapshot();
    }

    @Override
    public void restore(byte[] snapshot) {
        // After a repair the snapshot may be older than the state, so this isn't just a jump ahead.
        notLeading();
        state = new ClusterState();
        state.advanceTo(snapshot, ClusterState.Observer.NONE);
        images = new CatalogImage.Maker(state.catalog());
        recentSubjects = new RecentSubjects(state.version());
        history.clear();
        historyBytes = 0;
    }

    @Override
    public void leading(long term, long clusterId) {
        notLeading();
        LOG.info("This node is now the active controller, in term {}", term);
        active = new ActiveController(
                config,
                term,
                clusterId,
                state,
                recentSubjects,
                quorum,
                network,
                thread,
                floors,
                duplicates,
                reach,
                nanos);
        recentHellos.values().forEach(active::recall);
        if (predecessor != null) {
            active.succeeds(predecessor, ticksSincePredecessor);
        }
        active.tick();
    }

    @Override
    public void notLeading() {
        if (active != null) {
            active.retire();
            active = null;
        }
    }
}
