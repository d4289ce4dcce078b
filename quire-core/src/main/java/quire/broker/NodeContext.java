package quire.broker;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quire.model.ClusterState;
import quire.model.JournalRequest;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.Message;
import quire.model.Topology;
import quire.partition.JournalState;
import quire.protocol.ControlMessage;
import quire.replication.Surroundings;
import quire.storage.Store;

/** What all of a node's journals share. */
final class NodeContext implements Surroundings {
    private final EngineConfig config;
    private final Host host;
    private final Store store;
    private final ClusterState cluster = new ClusterState();
    private final Telemetry telemetry;
    private final Listeners listeners = new Listeners();
    private final ControllerContact contact = new ControllerContact();
    private final FollowerDelays followerDelays = new FollowerDelays();
    private final Window window;
    private final CatchUpBudget catchUpBudget;
    private final BacklogReads backlogReads;
    private final MaintenanceQueue maintenance;
    private final Turn turn;
    private final SpaceAdmission spaceAdmission;
    private volatile @Nullable LedJournal[] led = new LedJournal[0];
    private long lastRequestId;

    NodeContext(EngineConfig config, Host host, Store store) {
        this.config = config;
        this.host = host;
        this.store = store;
        this.telemetry = new Telemetry(config);
        this.window = new Window(config.windowBytes());
        this.catchUpBudget = new CatchUpBudget(config.catchUpBytesPerSecond(), config.copyReplyBytes());
        this.backlogReads = new BacklogReads(host.readers(), host::elapsedNanos);
        this.maintenance = new MaintenanceQueue(host.maintenance());
        this.turn = new Turn(host.engine());
        this.spaceAdmission = new SpaceAdmission(cluster, this::stateIfInSync, this, this::nextRequestId);
        // So that an answer meant for an earlier incarnation matches no request of this one.
        this.lastRequestId = config.self().incarnation();
    }

    EngineConfig config() {
        return config;
    }

    Host host() {
        return host;
    }

    Store store() {
        return store;
    }

    ClusterState cluster() {
        return cluster;
    }

    Telemetry telemetry() {
        return telemetry;
    }

    Listeners listeners() {
        return listeners;
    }

    ControllerContact contact() {
        return contact;
    }

    FollowerDelays followerDelays() {
        return followerDelays;
    }

    Window window() {
        return window;
    }

    CatchUpBudget catchUpBudget() {
        return catchUpBudget;
    }

    BacklogReads backlogReads() {
        return backlogReads;
    }

    MaintenanceQueue maintenance() {
        return maintenance;
    }

    Turn turn() {
        return turn;
    }

    SpaceAdmission spaceAdmission() {
        return spaceAdmission;
    }

    private @Nullable JournalState stateIfInSync(int journal) {
        boolean inSync = cluster.topology().journal(journal).inSync().contains(self());
        return inSync ? store.replica(journal).state() : null;
    }

    void stir(HostedJournal journal) {
        turn.stir(journal);
    }

    long nextRequestId() {
        return ++lastRequestId;
    }

    int maxProducersPerJournal() {
        Topology topology = cluster.topology();
        return Math.max(1, (int) ((long) config.maxProducers()
                * topology.nodes().size()
                / (JournalRow.COPIES * topology.journals().size())));
    }

    /** Any thread may call it. */
    @Nullable
    LedJournal led(int journal) {
        @Nullable LedJournal[] now = led;
        return journal < now.length ? now[journal] : null;
    }

    void publish(int journal, @Nullable LedJournal leadership) {
        @Nullable LedJournal[] next = Arrays.copyOf(led, Math.max(led.length, journal + 1));
        next[journal] = leadership;
        led = next;
        listeners.leadershipChanged(journal);
    }

    void refuse(Write write, Outcome outcome) {
        telemetry.refusals++;
        write.done().accept(AppendResult.refused(outcome));
    }

    @Override
    public void send(int node, Message message) {
        if (message.lane() != Message.Lane.CONTROL) {
            telemetry.replicationMessages++;
        }
        host.send(node, message);
    }

    @Override
    public Member self() {
        return config.self();
    }

    @Override
    public long headroom() {
        return store.headroom();
    }

    @Override
    public boolean hearsController() {
        return contact.isFresh();
    }

    @Override
    public void ask(JournalRequest request) {
        if (contact.node() != JournalRow.NOBODY) {
            send(contact.node(), new ControlMessage.AboutJournal(request));
        }
    }
}
