package quire.groups.coordinator;

import static quire.groups.coordinator.Futures.refuse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.ServingState;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.Decision;
import quire.groups.limits.AbsentTopicsException;
import quire.groups.limits.GroupMemory;
import quire.groups.limits.HeldElsewhereException;
import quire.kafka.Caller;
import quire.kafka.InternalTopics;
import quire.kafka.ThreadProgress;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * The way in to the library for requests. The library believes that it coordinates a shard until it is told otherwise,
 * so an answer that a deposed node could get wrong is held back until the journal's followers confirm this node.
 *
 * <p>Commits wait only in their tenant's one queue on their way in, so those of one connection keep their order.
 */
public final class Coordinator implements Broker.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration LOAD_PATIENCE = Duration.ofSeconds(2);
    private static final Duration LOAD_POLL = Duration.ofMillis(25);

    private final Broker broker;
    private final GroupMemory memory;
    private final Duration expiryCheckInterval;
    private final CoordinatorWorker worker = new CoordinatorWorker("quire-groups");
    private volatile @Nullable Shards shards;

    public Coordinator(Broker broker, GroupMemory memory, Duration expiryCheckInterval) {
        this.memory = memory;
        this.broker = broker;
        this.expiryCheckInterval = expiryCheckInterval;
    }

    public void start() {
        broker.listen(this);
        broker.service(TransactionDesk.class).attach(this::endTransaction);
        if (shardTopic() != null) {
            worker.run(this::embedLibrary);
        }
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (after != null && after.name().equals(InternalTopics.GROUPS)) {
            worker.run(this::embedLibrary);
        }
    }

    /** Even on a node that leads no shard now, so that a failover doesn't have to wait for it. */
    private void embedLibrary() {
        Topic topic = shardTopic();
        if (shards == null && topic != null) {
            shards = Shards.start(broker, topic, worker, memory, expiryCheckInterval);
            LOG.info("Ready to coordinate consumer groups");
        }
    }

    /** A shard that has never been written is otherwise loaded by the first question about one of its groups. */
    public void openShardOf(String groupId) {
        if (shards instanceof Shards running && shardTopic() instanceof Topic topic) {
            running.serving(Shards.shardOf(groupId, topic));
        }
    }

    private CompletableFuture<Boolean> endTransaction(int shard, String transactionalId, Decision decision) {
        return shards instanceof Shards running && running.serving(shard) instanceof HostedShard hosted
                ? hosted.endTransaction(transactionalId, decision)
                : WatchedFuture.completedFuture(false);
    }

    /** Asks the library about a group, and answers only if this node was still its coordinator afterwards. */
    public <T> CompletableFuture<T> ask(
            Caller caller, String groupId, Function<GroupTurn, CompletableFuture<T>> question) {
        return ask(caller, groupId, question, _ -> false);
    }

    /**
     * The same, but waits a little for a shard that is loading, and so may be overtaken by later requests. Clients that
     * are told to come back do so slowly, and kafkajs restarts its consumer.
     */
    public <T> CompletableFuture<T> askOnceLoaded(
            Caller caller, String groupId, Function<GroupTurn, CompletableFuture<T>> question) {
        return askUntil(System.nanoTime() + LOAD_PATIENCE.toNanos(), caller, groupId, question);
    }

    private <T> CompletableFuture<T> askUntil(
            long deadlineNanos, Caller caller, String groupId, Function<GroupTurn, CompletableFuture<T>> question) {
        // Joins give up their request memory when their clients leave, so only the queue's own limit bounds them.
        CompletableFuture<T> answer = ask(caller, groupId, true, question, _ -> false);
        boolean loading = answer.isCompletedExceptionally()
                && answer.exceptionNow() instanceof CoordinatorLoadInProgressException;
        return loading && System.nanoTime() - deadlineNanos < 0
                ? answer.exceptionallyComposeAsync(
                        _ -> askUntil(deadlineNanos, caller, groupId, question),
                        retry -> worker.runAfter(LOAD_POLL, retry))
                : answer;
    }

    /** @param safeWhenStale picks the answers that need no confirming, such as those that a committed write backs */
    public <T> CompletableFuture<T> ask(
            Caller caller,
            String groupId,
            Function<GroupTurn, CompletableFuture<T>> question,
            Predicate<T> safeWhenStale) {
        return ask(caller, groupId, false, question, safeWhenStale);
    }

    private <T> CompletableFuture<T> ask(
            Caller caller,
            String groupId,
            boolean refusable,
            Function<GroupTurn, CompletableFuture<T>> question,
            Predicate<T> safeWhenStale) {
        Topic topic = shardTopic();
        if (topic == null) {
            return refuse(Errors.NOT_COORDINATOR);
        }
        int shard = Shards.shardOf(groupId, topic);
        Shards running = shards;
        HostedShard hosted = running == null ? null : running.serving(shard);
        if (running != null && hosted == null && running.isStuck(shard)) {
            return WatchedFuture.failedFuture(new GroupDeferredException());
        }
        if (running == null || hosted == null) {
            return refuse(isAssignedHere(topic, shard) ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.NOT_COORDINATOR);
        }
        long quotasVersion = quotasVersion();
        Topology topology = broker.cluster().topology();
        BooleanSupplier holdsAsMuch = running.watchHoldingsOf(Topic.tenantOf(groupId));
        CompletableFuture<T> asked = hosted.ask(caller, groupId, refusable, question)
                .exceptionallyCompose(failure -> checkQuotas(failure, groupId, quotasVersion, topology, holdsAsMuch));
        return asked.handle((answer, failure) -> failure == null
                        ? safeWhenStale.test(answer)
                        : Errors.maybeUnwrapException(failure) instanceof RetriableException)
                .thenCompose(safe -> safe
                        ? asked
                        : hosted.log.confirm().thenCompose(leads -> leads ? asked : refuse(Errors.NOT_COORDINATOR)));
    }

    /**
     * Clients give up when a quota refuses them, so a controller, and the nodes whose groups it counts, must first confirm
     * what the refusal rests on. Other changes of metadata don't count, or a busy cluster would put off true refusals.
     */
    private <T> CompletableFuture<T> checkQuotas(
            Throwable failure, String groupId, long appliedVersion, Topology applied, BooleanSupplier holdsAsMuch) {
        Throwable cause = Errors.maybeUnwrapException(failure);
        if (!(cause instanceof PolicyViolationException || cause instanceof GroupMaxSizeReachedException)) {
            return WatchedFuture.failedFuture(failure);
        }
        BooleanSupplier stillHolds = () -> quotasVersion() == appliedVersion
                && holdsAsMuch.getAsBoolean()
                && !(cause instanceof AbsentTopicsException absent
                        && absent.anyExistsIn(broker.cluster().catalog()));
        CompletableFuture<Boolean> isRight = cause.getCause() instanceof HeldElsewhereException claim
                ? memory.holdings()
                        .countElsewhere(Topic.tenantOf(groupId))
                        .thenCompose(held -> afterSync(() ->
                                claim.isBorneOutBy(held) && hasCoordinatorsOf(applied) && stillHolds.getAsBoolean()))
                : afterSync(stillHolds);
        return isRight.thenCompose(
                right -> right ? WatchedFuture.failedFuture(failure) : refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS));
    }

    private CompletableFuture<Boolean> afterSync(BooleanSupplier check) {
        return broker.sync().thenApplyAsync(synced -> synced && check.getAsBoolean(), worker());
    }

    /** A shard that has changed its node since may have been counted at both. */
    private boolean hasCoordinatorsOf(Topology earlier) {
        return shards instanceof Shards running && running.areLedAsIn(earlier);
    }

    /** Whether none of what the tenant holds here is about to be deleted, or has gone to another node. Any thread. */
    public boolean isSettled(String tenant) {
        return shards instanceof Shards running
                && running.watchHoldingsOf(tenant).getAsBoolean();
    }

    /** Whether all the groups of a journal that this node leads count against their quotas here. Any thread. */
    public boolean hasLoaded(int journal) {
        return shards instanceof Shards running ? running.hasLoaded(journal) : shardTopic() == null;
    }

    private long quotasVersion() {
        return broker.cluster().catalog().tenants().version();
    }

    /**
     * Whether the group's shard can't be written for lack of disk space. Requests that need a write are then refused at
     * once, since a write that failed would have the shard loaded again.
     */
    public boolean isOutOfSpace(String groupId) {
        return shardTopic() instanceof Topic topic
                && broker.led(topic.birthJournal(Shards.shardOf(groupId, topic))) instanceof LedJournal journal
                && journal.isOutOfSpace();
    }

    /** For a group that isn't loaded. False if the followers confirm this node, or it has only just been elected. */
    public CompletableFuture<Boolean> mayBeDeposed(String groupId) {
        Topic topic = Objects.requireNonNull(shardTopic());
        int shard = Shards.shardOf(groupId, topic);
        return broker.led(topic.birthJournal(shard)) instanceof LedJournal journal
                ? journal.confirm().thenApply(leads -> !leads)
                : WatchedFuture.completedFuture(!isAssignedHere(topic, shard));
    }

    /** The caller's groups in these journals. It fails unless this node coordinates all their shards. */
    public CompletableFuture<List<ListedGroup>> list(
            Caller caller, ListGroupsRequestData request, List<Integer> journals) {
        return list(caller, journals, shard -> shard.list(caller, request));
    }

    /** The same with their offsets. */
    public CompletableFuture<List<GroupSummary>> summarise(Caller caller, int journal) {
        return list(caller, List.of(journal), shard -> shard.summarise(caller));
    }

    private <T> CompletableFuture<List<T>> list(
            Caller caller, List<Integer> journals, Function<HostedShard, CompletableFuture<List<T>>> groupsOf) {
        Shards running = shards;
        var leaderships = new ArrayList<LedJournal>();
        var all = new ArrayList<HostedShard>();
        for (int journal : journals) {
            Shards.ServedJournal served = running == null ? null : running.servingAllOf(journal);
            if (served == null) {
                return refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
            }
            leaderships.add(served.leadership());
            all.addAll(served.shards());
        }
        return Futures.all(all.stream()
                        .filter(shard -> shard.mayHoldGroupsOf(caller))
                        .map(groupsOf)
                        .toList())
                .exceptionallyCompose(_ -> refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS))
                .thenCompose(listed -> confirm(leaderships)
                        .thenApply(_ -> listed.stream().flatMap(List::stream).toList()));
    }

    /** Completes once the library knows every topic that was created before the call. */
    public CompletableFuture<Void> learnTopics() {
        return broker.sync()
                .thenCompose(isCurrent -> !isCurrent
                        ? refuse(Errors.COORDINATOR_NOT_AVAILABLE)
                        : shards instanceof Shards running ? running.caughtUp() : WatchedFuture.completedFuture(null));
    }

    /** For work that the engine's thread must not do. */
    public Executor worker() {
        return worker::run;
    }

    private static CompletableFuture<?> confirm(List<LedJournal> journals) {
        return Futures.all(journals.stream().map(LedJournal::confirm).toList())
                .thenCompose(confirmed -> confirmed.contains(false)
                        ? refuse(Errors.COORDINATOR_NOT_AVAILABLE)
                        : WatchedFuture.completedFuture(true));
    }

    /** Without a controller, the journal's row may go on naming this node long after it has been deposed. */
    private boolean isAssignedHere(Topic topic, int shard) {
        int journal = topic.birthJournal(shard);
        return broker.servingState() == ServingState.SERVING
                ? broker.cluster().topology().journal(journal).leader() == broker.nodeId()
                : broker.led(journal) != null;
    }

    public ThreadProgress progress() {
        Shards running = shards;
        return new ThreadProgress("group coordinator", running == null ? ThreadProgress.IDLE : running.step());
    }

    private @Nullable Topic shardTopic() {
        return broker.cluster().catalog().topic(InternalTopics.GROUPS);
    }

    @Override
    public void close() {
        worker.close();
        Shards running = shards;
        if (running != null) {
            running.close();
        }
    }
}
