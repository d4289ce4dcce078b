package quire.broker.engine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.EngineConfig;
import quire.broker.Host;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.broker.admission.InFlightWindow;
import quire.broker.admission.ProducedBatch;
import quire.broker.admission.SpaceAdmission;
import quire.broker.catchup.CatchUpBudget;
import quire.broker.journal.BrokerListeners;
import quire.broker.journal.HostedJournal;
import quire.broker.link.ControllerContact;
import quire.broker.read.BacklogReads;
import quire.broker.scheduling.MaintenanceQueue;
import quire.broker.scheduling.SendScheduler;
import quire.broker.status.FollowerDelays;
import quire.broker.status.Telemetry;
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
public final class NodeContext implements Surroundings {
    private final EngineConfig config;
    private final Host host;
    private final Store store;
    private final ClusterState cluster = new ClusterState();
    private final Telemetry telemetry;
    private final BrokerListeners listeners = new BrokerListeners();
    private final ControllerContact contact = new ControllerContact();
    private final FollowerDelays followerDelays = new FollowerDelays();
    private final InFlightWindow window;
    private final CatchUpBudget catchUpBudget;
    private final BacklogReads backlogReads;
    private final MaintenanceQueue maintenance;
    private final SendScheduler turn;
    private final SpaceAdmission spaceAdmission;
    private volatile @Nullable LedJournal[] led = new LedJournal[0];
    private long lastRequestId;

    NodeContext(EngineConfig config, Host host, Store store) {
        this.config = config;
        this.host = host;
        this.store = store;
        this.telemetry = new Telemetry(config);
        this.window = new InFlightWindow(config.windowBytes());
        this.catchUpBudget = new CatchUpBudget(config.catchUpBytesPerSecond(), config.copyReplyBytes());
        this.backlogReads = new BacklogReads(host.readers(), host::elapsedNanos);
        this.maintenance = new MaintenanceQueue(host.maintenance());
        this.turn = new SendScheduler(host.engine());
        this.spaceAdmission = new SpaceAdmission(cluster, this::stateIfInSync, this, this::nextRequestId);
        // So that an answer meant for an earlier incarnation matches no request of this one.
        this.lastRequestId = config.self().incarnation();
    }

    public EngineConfig config() {
        return config;
    }

    public Host host() {
        return host;
    }

    public Store store() {
        return store;
    }

    public ClusterState cluster() {
        return cluster;
    }

    public Telemetry telemetry() {
        return telemetry;
    }

    public BrokerListeners listeners() {
        return listeners;
    }

    public ControllerContact contact() {
        return contact;
    }

    public FollowerDelays followerDelays() {
        return followerDelays;
    }

    public InFlightWindow window() {
        return window;
    }

    public CatchUpBudget catchUpBudget() {
        return catchUpBudget;
    }

    public BacklogReads backlogReads() {
        return backlogReads;
    }

    public MaintenanceQueue maintenance() {
        return maintenance;
    }

    public SendScheduler turn() {
        return turn;
    }

    public SpaceAdmission spaceAdmission() {
        return spaceAdmission;
    }

    private @Nullable JournalState stateIfInSync(int journal) {
        boolean inSync = cluster.topology().journal(journal).inSync().contains(self());
        return inSync ? store.replica(journal).state() : null;
    }

    public void stir(HostedJournal journal) {
        turn.stir(journal);
    }

    public long nextRequestId() {
        return ++lastRequestId;
    }

    public int maxProducersPerJournal() {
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

    public void publish(int journal, @Nullable LedJournal leadership) {
        @Nullable LedJournal[] next = Arrays.copyOf(led, Math.max(led.length, journal + 1));
        next[journal] = leadership;
        led = next;
        listeners.leadershipChanged(journal);
    }

    public void refuse(ProducedBatch write, Outcome outcome) {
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
