package quire.broker.engine;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.BrokerStatus;
import quire.broker.Holdings;
import quire.broker.Host;
import quire.broker.LedJournal;
import quire.broker.ReadableJournal;
import quire.broker.RecalledCatalog;
import quire.broker.RetryContext;
import quire.broker.ServingState;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.StopTurns;
import quire.broker.metadata.AccessWithdrawals;
import quire.broker.metadata.MetadataFeed;
import quire.broker.metadata.RegistrationNotices;
import quire.broker.write.ProducedBatch;
import quire.model.Message;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.registry.Features;
import quire.spi.EngineConfig;
import quire.spi.Feature;
import quire.spi.NodeService;
import quire.spi.ReadBarrier;
import quire.storage.Store;

/**
 * One node's journals behind the {@link Broker} interface. The methods that aren't part of that interface are for the
 * host, which calls them on the engine thread.
 */
public final class Engine implements Broker {
    private final EngineConfig config;
    private final Host host;
    private final Store store;
    private final NodeAssembler node;

    public Engine(EngineConfig config, Host host, Store store) {
        this(config, host, store, Features.ALL);
    }

    public Engine(EngineConfig config, Host host, Store store, List<Feature> features) {
        this.config = config;
        this.host = host;
        this.store = store;
        this.node = new NodeAssembler(config, host, store, features);
    }

    /** @param message anything but a {@link ToController} */
    public void receive(Member from, Message message) {
        if (from.node() != nodeId()) {
            node.contact.heardPeer();
            if (message.lane() != Message.Lane.PROBE) {
                node.telemetry.failovers().heard(from, host.elapsedNanos());
            }
        }
        node.services.deliver(from, message);
        node.scheduler.schedule();
    }

    /** Something that only the host could see, such as a message for this node's controller, came from another node. */
    public void heardPeer() {
        node.contact.heardPeer();
    }

    /** A connection to that incarnation has broken. */
    public void onBroken(Member peer) {
        node.probes.onBroken(peer, node.cluster.topology());
    }

    /** The node with this id belongs to another cluster than this node's disk. */
    public void onForeignNode(int id) {
        node.feed.onForeignNode(id);
    }

    /** For the engine's thread only. */
    public RegistrationNotices notices() {
        return node.notices;
    }

    /**
     * Called every {@link quire.model.Ticks#MILLIS} milliseconds, without making up for missed calls. It finishes the last
     * tick if need be, and leaves all of the new one to {@link #continueTick}.
     */
    public void beginTick() {
        node.services.beginTick();
    }

    /** Does the tick's next piece, and returns whether any is left. Any other event may come between two pieces. */
    public boolean continueTick() {
        boolean hasMore = node.services.continueTick();
        node.scheduler.schedule();
        return hasMore;
    }

    /** Any thread may call it. */
    public void limitCatchUp(long bytesPerSecond) {
        node.catchUpBudget.setRate(bytesPerSecond);
    }

    /** The first step of a clean stop: appends what only this node knows, such as workers' locks. It waits for nothing. */
    public void prepareStop() {
        node.services.onStopping();
    }

    /** Whether that is committed, in the journals that it still leads. */
    public boolean isReadyToExit() {
        return node.services.areReadyToExit();
    }

    /** Has the stop that is about to begin take long enough for so many clients to log in elsewhere, a few at a time. */
    public void spreadStopFor(long connections) {
        StopTurns.deal(node.journals, connections);
    }

    /** Starts passing on this node's journals, ahead of a clean stop. */
    public void beginStop() {
        prepareStop();
        node.heartbeat.announceStop();
    }

    /** Whether there is nothing left to pass on, or nobody to pass it to. */
    public boolean hasHandedOver() {
        return node.lifecycle.hasHandedOver(nodeId());
    }

    @Override
    public <S extends NodeService> S service(Class<S> type) {
        return node.services.get(type);
    }

    public Member self() {
        return config.self();
    }

    public Holdings holdings() {
        return HoldingsReporter.report(store, node.journals);
    }

    /** See {@code ReplicaRepair.giveUpDamagedArchives}. */
    public boolean giveUpDamagedArchives(int journal) {
        return node.journals.get(journal) instanceof HostedJournal hosted && hosted.giveUpDamagedArchives();
    }

    /** See {@link MetadataFeed#recollect}. */
    public Supplier<RecalledCatalog> recollectCatalog() {
        return node.feed.recollect(List.of());
    }

    /** The bytes a second that it has lately acknowledged for the tenant. */
    public long writeRateOf(String tenant) {
        return node.telemetry.writers().rateOf(tenant);
    }

    public BrokerStatus status() {
        return node.status.report(
                node.cluster.topology(),
                node.cluster.catalog(),
                node.cluster.audit(),
                node.journals.all(),
                node.quarantined,
                node.services);
    }

    @Override
    public int nodeId() {
        return config.self().node();
    }

    @Override
    public ServingState servingState() {
        return node.status.state();
    }

    @Override
    public ClusterState cluster() {
        return node.cluster;
    }

    @Override
    public int controllerId() {
        return node.contact.node();
    }

    @Override
    public @Nullable LedJournal led(int journal) {
        return node.led.get(journal);
    }

    @Override
    public @Nullable ReadableJournal followed(int journal) {
        return node.followed.forConsumers(journal);
    }

    @Override
    public @Nullable ReadableJournal followedInSync(int journal) {
        return node.followed.get(journal);
    }

    @Override
    public ReadBarrier barrier() {
        return node.barrier;
    }

    @Override
    public Map<Integer, CompletableFuture<Void>> suspects() {
        return node.suspects.open();
    }

    @Override
    public void append(Topic topic, int partition, BatchBytes batch, long expectedOffset, Consumer<AppendResult> done) {
        dispatch(topic, partition, batch, expectedOffset, RetryContext.NONE, done);
    }

    @Override
    public void produce(Topic topic, int partition, BatchBytes batch, RetryContext retry, Consumer<AppendResult> done) {
        dispatch(topic, partition, batch, ANY_OFFSET, retry, done);
    }

    private void dispatch(
            Topic topic,
            int partition,
            BatchBytes batch,
            long expectedOffset,
            RetryContext retry,
            Consumer<AppendResult> done) {
        Route route = node.cluster.catalog().routeOf(topic, partition);
        var write = new ProducedBatch(topic, route, batch, expectedOffset, retry, done, host.elapsedNanos());
        host.engine().execute(() -> node.writes.dispatch(write));
    }

    @Override
    public CompletableFuture<List<AdminResult>> administer(
            List<AdminCommand> commands, long timeoutMillis, RequestCancellation cancellation) {
        if (commands.stream().anyMatch(AccessWithdrawals::isRevocation)) {
            return onEngine(
                    result -> node.withdrawals.withdraw(commands, timeoutMillis, cancellation, result::complete));
        }
        return onEngine(result -> node.admin.call(commands, timeoutMillis, cancellation, result::complete));
    }

    @Override
    public CompletableFuture<List<AdminResult>> deleteTopics(
            List<AdminCommand.DeleteTopic> commands, long timeoutMillis, RequestCancellation cancellation) {
        return onEngine(result -> node.withdrawals.withdraw(commands, timeoutMillis, cancellation, result::complete));
    }

    @Override
    public CompletableFuture<AdminResult> confirmRevocations(String tenant, long timeoutMillis) {
        return onEngine(result -> node.withdrawals.confirm(tenant, timeoutMillis, result::complete));
    }

    @Override
    public boolean hasJustWoken() {
        return node.pauses.hasJustWoken();
    }

    @Override
    public CompletableFuture<OptionalLong> newProducerId() {
        return onEngine(result -> node.producerIds.take(null, result));
    }

    @Override
    public CompletableFuture<OptionalLong> newProducerId(String tenant) {
        return onEngine(result -> node.producerIds.take(tenant, result));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> askFrontEnd(int peer, byte[] question, int timeoutMillis) {
        return onEngine(answer -> node.frontEndCalls.ask(peer, question, timeoutMillis, answer));
    }

    @Override
    public void answerWith(int kind, Function<ByteReader, CompletableFuture<byte[]>> frontEnd) {
        node.frontEndCalls.answerWith(kind, frontEnd);
    }

    private <T> CompletableFuture<T> onEngine(Consumer<CompletableFuture<T>> start) {
        CompletableFuture<T> result = new WatchedFuture<>();
        host.engine().execute(() -> start.accept(result));
        return result;
    }

    @Override
    public void listen(Listener listener) {
        node.listeners.add(listener);
    }
}
