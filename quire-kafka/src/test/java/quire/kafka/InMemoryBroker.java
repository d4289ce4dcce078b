package quire.kafka;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.ProducerConnection;
import quire.broker.RetryContext;
import quire.broker.ServingState;
import quire.feature.moves.TopicPins;
import quire.feature.producers.ActiveProducer;
import quire.feature.producers.ActiveProducers;
import quire.feature.queues.QueueDesk;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.kafka.cluster.TopicIds;
import quire.model.Outcome;
import quire.model.PieceIds;
import quire.model.RequestCancellation;
import quire.model.codec.ByteReader;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Address;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Login;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;
import quire.model.metadata.Route;
import quire.model.metadata.SelfServiceRules;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;
import quire.spi.NodeService;
import quire.spi.ReadBarrier;

/** A cluster of one node that keeps everything in memory, with switches for the troubles that a real one meets. */
public final class InMemoryBroker implements Broker, AutoCloseable {
    public static final int NODE = 1;
    public static final int JOURNALS = 3;
    private static final Member SELF = new Member(NODE, 1, 1);

    private record HeldAppend(int sizeBytes, Runnable commit) {}

    private final ExecutorService engine = Executors.newSingleThreadExecutor();
    public final ScriptedQueues queues = new ScriptedQueues();
    public final ScriptedTransactions transactions = new ScriptedTransactions();
    private final ClusterState cluster = new ClusterState();
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private final Map<Long, InMemoryJournal.Log> logs = new ConcurrentHashMap<>();
    private final Map<Integer, InMemoryJournal> led = new ConcurrentHashMap<>();
    private final AtomicLong producerIds = new AtomicLong();
    private final List<HeldAppend> heldAppends = new ArrayList<>();
    private final Set<Long> started = ConcurrentHashMap.newKeySet();
    private final AtomicLong journalOriginNanos = new AtomicLong(System.nanoTime());
    private boolean holdingAppends;
    private volatile Map<Integer, CompletableFuture<Void>> suspects = Map.of();
    private volatile ServingState standing = ServingState.SERVING;

    final Set<Route> unfinishedMoves = ConcurrentHashMap.newKeySet();
    volatile long lastCreatorId;
    volatile boolean hasJustWoken;
    volatile boolean arePreparedReadsMoving;
    /** Confirmed by another node, and still on its way here. */
    public volatile List<AdminCommand> learntAtSync = List.of();

    final AtomicLong syncsAsked = new AtomicLong();
    final AtomicLong diskReads = new AtomicLong();
    final AtomicLong cancelledReads = new AtomicLong();
    /** What reads from disk have returned, for as long as anything else keeps it. */
    final Queue<WeakReference<List<CommittedBatch>>> readResults = new ConcurrentLinkedQueue<>();

    public final AtomicLong appends = new AtomicLong();
    final AtomicLong leadershipLookups = new AtomicLong();

    /** Given how long a command's client has been silent. */
    public volatile LongPredicate isOvertaken = _ -> false;

    /** Holds the answers to commands, which have taken effect by then. */
    public volatile CompletableFuture<Boolean> leadersHeard = CompletableFuture.completedFuture(true);

    /** What {@link #confirmRevocations} answers. */
    public volatile AdminResult revocationsHeard = AdminResult.OK;

    /** Unless it is OK, every deletion gets it, whatever the controller has done. */
    public volatile AdminResult deletionsHeard = AdminResult.OK;

    /** What {@link #sync} answers. Tests put a pending or a false one here. */
    public volatile CompletableFuture<Boolean> synced = CompletableFuture.completedFuture(true);
    /** What {@link LedJournal#confirm} answers. */
    public volatile CompletableFuture<Boolean> confirmed = CompletableFuture.completedFuture(true);
    /** Takes its place for the journals that are led in these epochs. */
    final Map<Integer, CompletableFuture<Boolean>> confirmedByEpoch = new ConcurrentHashMap<>();
    /** Runs at each call of {@link #cluster}, so that a test can make something happen halfway through a request. */
    public volatile Runnable beforeMetadataIsRead = () -> {};
    /** Makes every read take the path that a backlog takes. */
    public volatile boolean readsFromDisk;
    /** Reads from disk wait for this. */
    public volatile CompletableFuture<Boolean> diskTurn = CompletableFuture.completedFuture(true);
    /** What {@link LedJournal#isReadUrgent} answers. */
    public volatile boolean urgentReads;
    /** Makes reads from disk fail, as they do while damage is being mended. */
    public volatile boolean damaged;

    /** What every partition lists. */
    volatile List<ActiveProducer> producers = List.of();

    public volatile boolean outOfSpace;
    /** Decides each append's outcome. With TIMED_OUT it is appended all the same; with other failures it is not. */
    public volatile Function<byte[], Outcome> appendFault = _ -> Outcome.OK;

    /** What each append claims to have read in search of an original. */
    public volatile long searchedBytes;

    /** If set, clients' batches are refused before their order is looked at, as the engine does. */
    volatile boolean isDiskFull;

    /** If set, every batch is taken for a repeat of the one at this offset. */
    volatile long repeatedOffset = -1;

    /** What answers when this node asks another's front end. */
    public volatile Function<byte[], CompletableFuture<byte[]>> otherFrontEnd =
            _ -> CompletableFuture.failedFuture(new IllegalStateException("unreachable"));

    private final Map<Integer, Function<ByteReader, CompletableFuture<byte[]>>> answerers = new ConcurrentHashMap<>();

    public final Function<byte[], CompletableFuture<byte[]>> ownFrontEnd = question -> {
        var in = new ByteReader(question);
        return Objects.requireNonNull(answerers.get(in.int32())).apply(in);
    };

    private final ReadBarrier barrier =
            new ReadBarrier(NODE, cluster, engine, this::sync, () -> standing == ServingState.SERVING);

    /** @param port where clients are told that this node listens */
    public InMemoryBroker(int port) {
        change(new Change.Founded(42));
        addNode(NODE, port);
        for (int id = 0; id < JOURNALS; id++) {
            change(new Change.PutJournal(new JournalRow(
                    id,
                    0,
                    0,
                    JournalRow.NOBODY,
                    List.of(NODE),
                    List.of(SELF),
                    JournalRow.NOBODY,
                    0,
                    JournalKind.QUIET)));
            setLeader(id, NODE);
        }
    }

    public Topic createTopic(String name, int partitions) {
        administer(List.of(new AdminCommand.CreateTopic(name, partitions, Map.of(), TopicIds.newSalt())), 0)
                .join();
        return Objects.requireNonNull(cluster.catalog().topic(name));
    }

    /** Creates the tenant, or replaces its logins and quotas. */
    public void putTenant(String name, List<Login> logins, Map<Quota, Long> quotas) {
        Tenants tenants = cluster.catalog().tenants();
        TenantId id = tenants.named(name) == null
                ? tenants.idOf(name).afterCreation(1000 * cluster.version())
                : tenants.idOf(name);
        change(new Change.PutTenant(new Tenant(name, logins, quotas).withId(id)));
    }

    public void addNode(int id, int port) {
        change(new Change.PutNode(new NodeInfo(
                new Member(id, 1, 1),
                new Address("127.0.0.1", port),
                "",
                NodeInfo.Liveness.LIVE,
                NodeInfo.Duty.NORMAL)));
    }

    /** Starts a new epoch under this node, another one, or {@link JournalRow#NOBODY}. */
    public void setLeader(int journal, int leader) {
        onEngine(() -> {
            JournalRow row = cluster.topology().journal(journal).withLeader(leader);
            apply(new Change.PutJournal(row));
            if (leader == NODE) {
                led.put(journal, new InMemoryJournal(this, row.epoch()));
            } else {
                led.remove(journal);
            }
            listeners.forEach(listener -> listener.leadershipChanged(journal));
        });
    }

    /** Elects this node, which doesn't serve the journal until {@link #setLeader} says so. */
    public void elect(int journal) {
        onEngine(() ->
                apply(new Change.PutJournal(cluster.topology().journal(journal).withLeader(NODE))));
    }

    /** This node hears from a follower that it no longer leads, and has yet to hear who does. */
    public void depose(int journal) {
        onEngine(() -> {
            led.remove(journal);
            listeners.forEach(listener -> listener.leadershipChanged(journal));
        });
    }

    /** Tells the partition's parked fetches that it has left, though it may not have arrived. */
    public void depart(Route route) {
        onEngine(() -> listeners.forEach(listener -> listener.moved(route.partitionId())));
    }

    /** Commits a new route. No journal serves the partition until {@link #finishMove}. */
    public Route beginMove(Topic topic, int index, int to) {
        Route before = cluster.catalog().routeOf(topic, index);
        Route route = before.movedTo(
                cluster.topology().journal(to), cluster.topology().journal(before.journal()));
        unfinishedMoves.add(route);
        change(new Change.PutRoute(route));
        return route;
    }

    public void finishMove(Route route) {
        onEngine(() -> {
            unfinishedMoves.remove(route);
            listeners.forEach(listener -> listener.moved(route.partitionId()));
        });
    }

    /** Until the caller completes the result. */
    public CompletableFuture<Void> suspect(int node) {
        var verdict = new CompletableFuture<Void>();
        suspects = Map.of(node, verdict);
        return verdict;
    }

    @Override
    public Map<Integer, CompletableFuture<Void>> suspects() {
        return suspects;
    }

    public void setStanding(ServingState newStanding) {
        onEngine(() -> {
            standing = newStanding;
            listeners.forEach(listener -> listener.servingStateChanged(newStanding));
        });
    }

    /** While true, appends neither commit nor fail. */
    public void holdAppends(boolean hold) {
        onEngine(() -> {
            holdingAppends = hold;
            if (!hold) {
                heldAppends.forEach(held -> held.commit().run());
                heldAppends.clear();
            }
        });
    }

    /** The time of every journal. Like a real one's, it begins at 0. */
    public long journalMillis() {
        return (System.nanoTime() - journalOriginNanos.get()) / 1_000_000;
    }

    public void setJournalMillis(long millis) {
        journalOriginNanos.set(System.nanoTime() - millis * 1_000_000);
    }

    public int heldAppends() {
        return ask(heldAppends::size).join();
    }

    boolean holdsBatchSmallerThan(int bytes) {
        return ask(() -> heldAppends.stream().anyMatch(held -> held.sizeBytes() < bytes))
                .join();
    }

    public void change(Change change) {
        onEngine(() -> apply(change));
    }

    @Override
    public int nodeId() {
        return NODE;
    }

    @Override
    public ServingState servingState() {
        return standing;
    }

    @Override
    public ClusterState cluster() {
        beforeMetadataIsRead.run();
        return cluster;
    }

    @Override
    public int controllerId() {
        return NODE;
    }

    @Override
    public @Nullable LedJournal led(int journal) {
        leadershipLookups.incrementAndGet();
        return led.get(journal);
    }

    @Override
    public void append(Topic topic, int partition, BatchBytes batch, long expectedOffset, Consumer<AppendResult> done) {
        whenReleased(batch.array(), () -> done.accept(commit(topic, partition, batch.array(), expectedOffset)));
    }

    private void whenReleased(byte[] batch, Runnable commit) {
        appends.incrementAndGet();
        engine.execute(() -> {
            if (holdingAppends) {
                heldAppends.add(new HeldAppend(batch.length, commit));
            } else {
                commit.run();
            }
        });
    }

    /** What the front end said of the last batch. */
    public volatile RetryContext lastRetry = RetryContext.NONE;

    /** Whether no producer may start anywhere but at 0, even if it has gone back. */
    public volatile boolean holdsToSequences;

    /** Like the engine, it takes a partition's first batch only at sequence 0, or once its producer has gone back. */
    @Override
    public void produce(Topic topic, int partition, BatchBytes batch, RetryContext retry, Consumer<AppendResult> done) {
        long id = topic.partitionId(partition);
        lastRetry = retry;
        if (batch.baseSequence() > 0
                && (holdsToSequences || retry.wentBackInEpoch() == NO_EPOCH)
                && !started.contains(id)) {
            engine.execute(() -> done.accept(AppendResult.early(1)));
        } else if (retry.answeredOn() instanceof ProducerConnection connection) {
            started.add(id);
            whenReleased(batch.array(), () -> {
                AppendResult result = !isDiskFull && connection.admits(id, batch, retry.style())
                        ? commit(topic, partition, batch.array(), ANY_OFFSET)
                        : AppendResult.refused(isDiskFull ? Outcome.DISK_FULL : Outcome.UNAVAILABLE);
                if (result.outcome().isRetriedHere()) {
                    connection.onRefused(id, batch, retry.style());
                }
                done.accept(result);
            });
        } else {
            started.add(id);
            append(topic, partition, batch, ANY_OFFSET, done);
        }
    }

    private AppendResult commit(Topic topic, int partition, byte[] batch, long expectedOffset) {
        Route route = cluster.catalog().routeOf(topic, partition);
        InMemoryJournal journal = led.get(route.journal());
        if (journal == null || !journal.serves(route)) {
            return AppendResult.refused(Outcome.NOT_LEADER);
        }
        if (cluster.catalog().isDeleted(topic.number())) {
            return AppendResult.refused(Outcome.DELETED);
        }
        long id = topic.partitionId(partition);
        InMemoryJournal.Log log = log(id);
        if (expectedOffset != ANY_OFFSET && expectedOffset != log.nextOffset) {
            return AppendResult.refused(Outcome.UNEXPECTED_OFFSET);
        }
        if (repeatedOffset >= 0) {
            return new AppendResult(Outcome.OK, repeatedOffset, log.startOffset);
        }
        Outcome outcome = appendFault.apply(batch);
        if (outcome != Outcome.OK && outcome != Outcome.TIMED_OUT) {
            return AppendResult.refused(outcome);
        }
        long baseOffset = log.append(id, batch, route.clientEpoch(journal.epoch()));
        listeners.forEach(listener -> listener.committed(id));
        return outcome == Outcome.OK
                ? new AppendResult(outcome, baseOffset, log.startOffset, searchedBytes)
                : AppendResult.refused(outcome);
    }

    @Override
    public CompletableFuture<List<AdminResult>> administer(
            List<AdminCommand> commands, long timeoutMillis, RequestCancellation cancellation) {
        return ask(() -> commands.stream()
                        .map(command -> !cancellation.isGone()
                                ? (isOvertaken.test(cancellation.silentMillis())
                                        ? AdminResult.OVERTAKEN
                                        : carryOut(command))
                                : AdminResult.refused(AdminResult.Code.TIMED_OUT, "nobody waits"))
                        .toList())
                .thenCompose(results -> leadersHeard.thenApply(_ -> results));
    }

    private AdminResult carryOut(AdminCommand command) {
        return switch (command) {
            case AdminCommand.CreateTopic(String name, int partitions, var settings, long salt, long tenantId) -> {
                lastCreatorId = tenantId;
                if (cluster.catalog().topic(name) != null) {
                    yield AdminResult.refused(AdminResult.Code.ALREADY_EXISTS, "topic '" + name + "' already exists");
                }
                long number = cluster.catalog().nextTopicNumber();
                apply(new Change.PutTopic(new Topic(name, number, salt, 0, spread(partitions), settings)));
                yield AdminResult.ok(number);
            }
            case AdminCommand.DeleteTopic(long number) -> {
                // As for the controller, a topic that is gone already is no failure.
                var _ = alter(number, _ -> apply(new Change.RemoveTopic(number)));
                yield AdminResult.OK;
            }
            case AdminCommand.GrowTopic(long number, int partitions) ->
                alter(number, topic -> apply(new Change.PutTopic(topic.withJournals(spread(partitions)))));
            case AdminCommand.ConfigureTopic(long number, var set, var unset) ->
                alter(number, topic -> {
                    Map<String, String> settings = new HashMap<>(topic.settings());
                    settings.putAll(set);
                    unset.forEach(settings::remove);
                    apply(new Change.PutTopic(topic.withSettings(settings)));
                });
            case AdminCommand.ConfigureGroup configure -> {
                apply(new Change.PutGroupSettings(
                        cluster.catalog().groups().of(configure.group()).changedBy(configure)));
                yield AdminResult.OK;
            }
            case TenantCommand.SelfService own -> {
                Tenants tenants = cluster.catalog().tenants();
                String name = own.asker().tenant();
                var decision = SelfServiceRules.decide(
                        own,
                        tenants.named(name),
                        tenants.acls(name, tenants.idOf(name).value()).acls());
                if (decision.change() instanceof Change change) {
                    apply(change);
                }
                yield decision.result();
            }
            default -> AdminResult.OK;
        };
    }

    private AdminResult alter(long number, Consumer<Topic> alteration) {
        Topic topic = cluster.catalog().topic(number);
        if (topic == null) {
            return AdminResult.refused(AdminResult.Code.NOT_FOUND, "no such topic");
        }
        alteration.accept(topic);
        return AdminResult.OK;
    }

    private static int[] spread(int partitions) {
        return IntStream.range(0, partitions).map(index -> index % JOURNALS).toArray();
    }

    @Override
    public boolean hasJustWoken() {
        return hasJustWoken;
    }

    @Override
    public CompletableFuture<List<AdminResult>> deleteTopics(
            List<AdminCommand.DeleteTopic> commands, long timeoutMillis, RequestCancellation cancellation) {
        return administer(List.copyOf(commands), timeoutMillis, cancellation)
                .thenApply(results ->
                        deletionsHeard.isOk() ? results : Collections.nCopies(results.size(), deletionsHeard));
    }

    /** By default it records nothing. */
    public volatile TopicPins pins = _ -> CompletableFuture.completedFuture(null);

    @Override
    public CompletableFuture<AdminResult> confirmRevocations(String tenant, long timeoutMillis) {
        return ask(() -> revocationsHeard);
    }

    @Override
    public <S extends NodeService> S service(Class<S> type) {
        if (type == TopicPins.class) {
            return type.cast(pins);
        }
        ActiveProducers listing = (_, most) -> ask(() -> producers.subList(0, Math.min(most, producers.size())));
        return type.cast(type == QueueDesk.class ? queues : type == TransactionDesk.class ? transactions : listing);
    }

    @Override
    public ReadBarrier barrier() {
        return barrier;
    }

    @Override
    public CompletableFuture<Boolean> sync() {
        syncsAsked.incrementAndGet();
        if (!learntAtSync.isEmpty()) {
            administer(learntAtSync, 1000).join();
            learntAtSync = List.of();
        }
        return synced.thenApplyAsync(answer -> answer, engine);
    }

    @Override
    public CompletableFuture<OptionalLong> newProducerId() {
        return ask(() -> OptionalLong.of(producerIds.getAndIncrement()));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> askFrontEnd(int node, byte[] question, int timeoutMillis) {
        return otherFrontEnd.apply(question).handle((answer, _) -> Optional.ofNullable(answer));
    }

    @Override
    public void answerWith(int kind, Function<ByteReader, CompletableFuture<byte[]>> frontEnd) {
        answerers.put(kind, frontEnd);
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public void close() {
        engine.shutdownNow();
    }

    public List<CommittedBatch> batchesOf(long pieceId) {
        return List.copyOf(log(pieceId).byEndOffset.values());
    }

    /** Only while nobody leads its journal here. */
    public void replaceBatches(long pieceId, List<CommittedBatch> batches) {
        InMemoryJournal.Log log = log(pieceId);
        log.byEndOffset.clear();
        batches.forEach(batch -> log.byEndOffset.put(batch.endOffset(), batch));
        log.startOffset = batches.getFirst().bytes().baseOffset();
        log.nextOffset = batches.getLast().endOffset();
    }

    InMemoryJournal.Log log(long pieceId) {
        return logs.computeIfAbsent(PieceIds.partitionOf(pieceId), _ -> new InMemoryJournal.Log());
    }

    <T> CompletableFuture<T> ask(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, engine);
    }

    private void onEngine(Runnable task) {
        CompletableFuture.runAsync(task, engine).join();
    }

    private void apply(Change change) {
        cluster.apply(
                new ChangeSet(cluster.version() + 1, List.of(change)),
                (before, after) -> listeners.forEach(listener -> listener.topicChanged(before, after)));
        listeners.forEach(Listener::topologyChanged);
    }

    public long storedBytes(String tenant) {
        return cluster().catalog().topicsOf(tenant).stream()
                .flatMap(topic -> IntStream.range(0, topic.partitionCount())
                        .mapToObj(index -> cluster().catalog().routeOf(topic, index)))
                .mapToLong(route -> Objects.requireNonNull(led(route.journal())).retainedBytes(route.pieceId()))
                .sum();
    }
}
