package quire.broker.engine;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.BrokerStatus;
import quire.broker.EngineConfig;
import quire.broker.Host;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.broker.ServingState;
import quire.broker.admission.ProducedBatch;
import quire.broker.capacity.SpaceNotices;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.HostedJournals;
import quire.broker.link.SuspectedNodes;
import quire.broker.metadata.AdminCalls;
import quire.broker.metadata.MetadataFeed;
import quire.broker.metadata.ProducerIds;
import quire.broker.metadata.RegistrationNotices;
import quire.broker.status.PreferredLeadershipWait;
import quire.broker.status.Readiness;
import quire.broker.status.Telemetry;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.ClusterState;
import quire.model.Member;
import quire.model.Message;
import quire.model.NodeInfo;
import quire.model.Topic;
import quire.model.Topology;
import quire.protocol.ControlMessage;
import quire.protocol.CopyMessage;
import quire.protocol.ReplicationMessage;
import quire.protocol.StoredBytesMessage;
import quire.storage.Store;

/**
 * One node's journals behind the {@link Broker} interface. The methods that aren't part of that interface are for the
 * host, which calls them on the engine thread.
 */
public final class Engine implements Broker {
    private final NodeContext node;
    private final Host host;
    private final HostedJournals journals;
    private final MetadataFeed feed;
    private final AdminCalls admin;
    private final ProducerIds producerIds;
    private final HeartbeatResponder heartbeat;
    private final PreferredLeadershipWait comeback;
    private final RegistrationNotices notices;
    private final SuspectedNodes suspicions = new SuspectedNodes();
    private final SpaceNotices spaceNotices = new SpaceNotices(this::note);
    private Topology topology = Topology.EMPTY;
    private volatile ServingState standing = ServingState.STARTING;
    private Store.Space space = Store.Space.ENOUGH;

    public Engine(EngineConfig config, Host host, Store store) {
        this.node = new NodeContext(config, host, store);
        this.host = host;
        this.journals = new HostedJournals(node);
        this.admin = new AdminCalls(node);
        this.producerIds = new ProducerIds(node, admin);
        this.heartbeat = new HeartbeatResponder(node, journals);
        this.feed = new MetadataFeed(node, journals, this::onMetadata);
        this.comeback =
                new PreferredLeadershipWait(nodeId(), () -> store.stats().logBytes());
        this.notices = new RegistrationNotices(config.self(), host::fail);
        store.listen(journals);
    }

    /** @param message anything but a {@link ControlMessage.ToController} */
    public void receive(Member from, Message message) {
        if (from.node() != nodeId()) {
            node.contact().heardPeer();
            node.telemetry().failovers().heard(from, host.elapsedNanos());
        }
        switch (message) {
            case ReplicationMessage replication ->
                withJournal(replication.journal(), journal -> journal.receive(from, replication));
            case CopyMessage copy -> withJournal(copy.journal(), journal -> journal.receive(from, copy));
            case StoredBytesMessage count -> node.spaceAdmission().receive(from.node(), count);
            case ControlMessage.Ping ping -> onPing(from.node(), ping);
            case ControlMessage.Offer offer -> feed.onOffer(from.node(), offer);
            case ControlMessage.Rejection rejection -> notices.onRejection(rejection);
            case ControlMessage.IdClaimed claim -> onIdClaimed(from.node(), claim);
            case ControlMessage.Outset outset -> feed.onOutset(outset);
            case ControlMessage.Commit(byte[] changeSet) -> feed.onCommit(from.node(), changeSet);
            case ControlMessage.Backlog backlog -> feed.onBacklog(backlog);
            case ControlMessage.AdminReply reply -> admin.onReply(reply);
            case ControlMessage.Yield request -> withJournal(request.journal(), journal -> journal.onYield(request));
            case ControlMessage.Knock(boolean answer)
            when !answer -> node.send(from.node(), new ControlMessage.Knock(true));
            case ControlMessage.Knock _ -> suspicions.onAnswer(from);
            default -> {}
        }
        node.turn().endSoon();
    }

    /** Something that only the host could see, such as a message for this node's controller, came from another node. */
    public void heardPeer() {
        node.contact().heardPeer();
    }

    /** A connection to that incarnation has broken. */
    public void onBroken(Member peer) {
        if (suspicions.onBroken(peer, topology)) {
            node.telemetry().failovers().onBroken(peer, host.elapsedNanos());
            node.send(peer.node(), new ControlMessage.Knock(false));
        }
    }

    /** The node with this id belongs to another cluster than this node's disk. */
    public void onForeignNode(int id) {
        feed.onForeignNode(id);
    }

    private void withJournal(int id, Consumer<HostedJournal> action) {
        HostedJournal journal = journals.get(id);
        if (journal != null) {
            action.accept(journal);
        }
    }

    private void onPing(int from, ControlMessage.Ping ping) {
        if (!feed.onPing(from, ping.clusterId(), ping.metadata())) {
            return;
        }
        if (node.contact().onPing(from, ping.term())) {
            admin.onNewController();
            journals.all().forEach(HostedJournal::onNewController);
        }
        heartbeat.answer(from, ping, space);
    }

    /** A node that is leaving, or may itself have been replaced, doesn't stand in the other's way. */
    private void onIdClaimed(int voter, ControlMessage.IdClaimed claim) {
        if (feed.isRegistered()
                && node.hearsController()
                && !heartbeat.isStopping()
                && !claim.address().equals(node.config().address())) {
            notices.onDuplicate(claim);
            node.send(voter, new ControlMessage.IdInUse(claim.claimant(), claim.address()));
        }
    }

    private void onMetadata() {
        Topology before = topology;
        topology = node.cluster().topology();
        if (!topology.equals(before)) {
            host.topologyChanged(topology);
            node.telemetry().failovers().onMetadata(before, topology, host.elapsedNanos());
            if (feed.isRegistered()) {
                journals.align(topology);
            } else {
                journals.leaveAll();
            }
            if (standing == ServingState.STARTING) {
                node.contact().onRegistered();
            } else {
                node.telemetry().timeline().noteChanges(before, topology, host.elapsedNanos());
            }
            reviewStanding();
            suspicions.onMetadata(topology);
        }
        if (feed.isRegistered()) {
            journals.eraseDeletedTopics(false);
        }
        admin.answerReady();
    }

    /** Called every {@link quire.model.Ticks#MILLIS} milliseconds, without making up for missed calls. */
    public void tick() {
        node.contact().tick();
        suspicions.tick();
        notices.tick();
        feed.tick();
        admin.tick();
        producerIds.tick();
        node.catchUpBudget().tick(node.store().unflushedBytes());
        node.backlogReads().tick();
        node.window().tick();
        node.spaceAdmission().tick();
        journals.all().forEach(HostedJournal::tick);
        node.store().tick(host.elapsedNanos() / 1_000_000);
        node.telemetry().tick(host.elapsedNanos());
        comeback.tick(topology, feed.isRegistered());
        reviewStanding();
        space = node.store().space();
        spaceNotices.tick(space, node.headroom());
        node.turn().endSoon();
    }

    private void reviewStanding() {
        ServingState now = feed.isRegistered() ? node.contact().servingState() : ServingState.STARTING;
        if (now == standing) {
            return;
        }
        standing = now;
        note(
                switch (now) {
                    case STARTING -> "This node is no longer registered, and turns clients away until it is";
                    case SERVING -> "This node is serving clients";
                    case ADRIFT -> "This node hears no controller; journals with a healthy in-sync set go on";
                    case ISOLATED -> "This node hears no other node, and turns clients away";
                });
        node.listeners().servingStateChanged(now);
        if (now == ServingState.SERVING) {
            producerIds.restock();
        }
    }

    private void note(String text) {
        node.telemetry().timeline().noteOwn(text, host.elapsedNanos());
    }

    /** Starts passing on this node's journals, ahead of a clean stop. */
    public void beginStop() {
        heartbeat.announceStop(space);
    }

    /** Whether there is nothing left to pass on, or nobody to pass it to. */
    public boolean hasHandedOver() {
        NodeInfo own = topology.node(nodeId());
        return standing != ServingState.SERVING
                || (own != null
                        && own.liveness() != NodeInfo.Liveness.LIVE
                        && journals.all().stream().noneMatch(HostedJournal::isWorthWaitingFor));
    }

    public BrokerStatus status() {
        List<BrokerStatus.ReplicaStatus> replicas = journals.all().stream()
                .map(HostedJournal::status)
                .sorted(Comparator.comparingInt(BrokerStatus.ReplicaStatus::journal))
                .toList();
        Telemetry telemetry = node.telemetry();
        return new BrokerStatus(
                standing,
                Stream.concat(
                                notices.rejections().stream(),
                                Readiness.reasonsAgainst(
                                        standing, topology.node(nodeId()), replicas, comeback.isUnderWay(topology))
                                        .stream())
                        .toList(),
                notices.duplicates(),
                space,
                replicas,
                telemetry.counters(),
                telemetry.busiestTenants(),
                telemetry.timeline().events(host.elapsedNanos()));
    }

    @Override
    public int nodeId() {
        return node.self().node();
    }

    @Override
    public ServingState servingState() {
        return standing;
    }

    @Override
    public ClusterState cluster() {
        return node.cluster();
    }

    @Override
    public int controllerId() {
        return node.contact().node();
    }

    @Override
    public @Nullable LedJournal led(int journal) {
        return node.led(journal);
    }

    @Override
    public Map<Integer, CompletableFuture<Void>> suspects() {
        return suspicions.open();
    }

    @Override
    public void append(Topic topic, int partition, byte[] batch, long expectedOffset, Consumer<AppendResult> done) {
        ProducedBatch write = new ProducedBatch(topic, partition, batch, expectedOffset, done, host.elapsedNanos());
        host.engine().execute(() -> {
            HostedJournal journal = journals.get(topic.journalOf(partition));
            if (journal == null) {
                node.refuse(write, Outcome.NOT_LEADER);
            } else {
                journal.submit(write);
            }
        });
    }

    @Override
    public CompletableFuture<List<AdminResult>> administer(List<AdminCommand> commands, long timeoutMillis) {
        return onEngine(result -> admin.call(commands, timeoutMillis, result::complete));
    }

    @Override
    public CompletableFuture<Boolean> sync() {
        return onEngine(admin::sync);
    }

    @Override
    public CompletableFuture<OptionalLong> newProducerId() {
        return onEngine(producerIds::take);
    }

    private <T> CompletableFuture<T> onEngine(Consumer<CompletableFuture<T>> start) {
        CompletableFuture<T> result = new CompletableFuture<>();
        host.engine().execute(() -> start.accept(result));
        return result;
    }

    @Override
    public void listen(Listener listener) {
        node.listeners().add(listener);
    }
}
