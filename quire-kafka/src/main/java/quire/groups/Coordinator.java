package quire.groups;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.broker.Standing;
import quire.kafka.Caller;
import quire.kafka.InternalTopics;
import quire.model.Topic;

/**
 * The way in to the library for requests. The library believes that it coordinates a shard until it is told otherwise,
 * so an answer that a deposed node could get wrong is held back until the journal's followers confirm this node.
 *
 * <p>Commits never wait here on their way in, because that could reorder those of one connection.
 */
final class Coordinator implements Broker.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration LOAD_PATIENCE = Duration.ofSeconds(2);
    private static final Duration LOAD_POLL = Duration.ofMillis(25);

    private final Broker broker;
    private final Duration expiryCheckInterval;
    private final Worker worker = new Worker("quire-groups");
    private volatile @Nullable Shards shards;

    Coordinator(Broker broker, Duration expiryCheckInterval) {
        this.broker = broker;
        this.expiryCheckInterval = expiryCheckInterval;
    }

    void start() {
        broker.listen(this);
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
            shards = Shards.start(broker, topic, worker, expiryCheckInterval);
            LOG.info("Ready to coordinate consumer groups");
        }
    }

    /** Asks the library about a group, and answers only if this node was still its coordinator afterwards. */
    <T> CompletableFuture<T> ask(
            Caller caller, String groupId, Function<GroupCoordinator, CompletableFuture<T>> question) {
        return ask(caller, groupId, question, _ -> false);
    }

    /**
     * The same, but waits a little for a shard that is loading, and so may be overtaken by later requests. Clients that
     * are told to come back do so slowly, and kafkajs restarts its consumer.
     */
    <T> CompletableFuture<T> askOnceLoaded(
            Caller caller, String groupId, Function<GroupCoordinator, CompletableFuture<T>> question) {
        return askUntil(System.nanoTime() + LOAD_PATIENCE.toNanos(), caller, groupId, question);
    }

    private <T> CompletableFuture<T> askUntil(
            long deadlineNanos,
            Caller caller,
            String groupId,
            Function<GroupCoordinator, CompletableFuture<T>> question) {
        CompletableFuture<T> answer = ask(caller, groupId, question);
        boolean loading = answer.isCompletedExceptionally()
                && answer.exceptionNow() instanceof CoordinatorLoadInProgressException;
        return loading && System.nanoTime() - deadlineNanos < 0
                ? answer.exceptionallyComposeAsync(
                        _ -> askUntil(deadlineNanos, caller, groupId, question),
                        retry -> worker.runAfter(LOAD_POLL, retry))
                : answer;
    }

    /** @param safeWhenStale picks the answers that need no confirming, such as those that a committed write backs */
    <T> CompletableFuture<T> ask(
            Caller caller,
            String groupId,
            Function<GroupCoordinator, CompletableFuture<T>> question,
            Predicate<T> safeWhenStale) {
        Topic topic = shardTopic();
        if (topic == null) {
            return refuse(Errors.NOT_COORDINATOR);
        }
        int shard = Shards.shardOf(groupId, topic);
        Shards running = shards;
        ShardLog log = running == null ? null : running.serving(shard);
        if (running == null || log == null) {
            return refuse(isAssignedHere(topic, shard) ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.NOT_COORDINATOR);
        }
        Optional<CompletableFuture<T>> asked =
                log.tenants().admit(caller, groupId, () -> question.apply(running.library()));
        if (asked.isEmpty()) {
            return refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }
        return asked.get()
                .thenCompose(answer -> safeWhenStale.test(answer)
                        ? CompletableFuture.completedFuture(answer)
                        : confirm(List.of(log), Errors.NOT_COORDINATOR).thenApply(_ -> answer));
    }

    /**
     * Whether the group's shard can't be written for lack of disk space. Requests that need a write are then refused with
     * an error that applications see. The library's own would have clients look for a coordinator for ever, in silence.
     */
    boolean isOutOfSpace(String groupId) {
        return shardTopic() instanceof Topic topic
                && broker.led(topic.journalOf(Shards.shardOf(groupId, topic))) instanceof LedJournal journal
                && journal.isOutOfSpace();
    }

    /** Asks about all of this node's shards. It fails rather than leave out one that is changing hands. */
    <T> CompletableFuture<T> askAll(Function<GroupCoordinator, CompletableFuture<T>> question, T withoutShards) {
        Topic topic = shardTopic();
        Shards running = shards;
        var logs = new ArrayList<ShardLog>();
        for (int shard = 0; topic != null && shard < topic.partitionCount(); shard++) {
            ShardLog log = running == null ? null : running.serving(shard);
            if (log == null ? isAssignedHere(topic, shard) : log.tenants().reloadIfAnyIsDeleted()) {
                return refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
            }
            if (log != null) {
                logs.add(log);
            }
        }
        if (running == null || logs.isEmpty()) {
            return CompletableFuture.completedFuture(withoutShards);
        }
        return question.apply(running.library())
                .thenCompose(answer ->
                        confirm(logs, Errors.COORDINATOR_NOT_AVAILABLE).thenApply(_ -> answer));
    }

    private static CompletableFuture<?> confirm(List<ShardLog> logs, Errors otherwise) {
        return Futures.all(logs.stream().map(ShardLog::confirm).toList())
                .thenCompose(confirmed ->
                        confirmed.contains(false) ? refuse(otherwise) : CompletableFuture.completedFuture(true));
    }

    /** Without a controller, the journal's row may go on naming this node long after it has been deposed. */
    private boolean isAssignedHere(Topic topic, int shard) {
        int journal = topic.journalOf(shard);
        return broker.standing() == Standing.SERVING
                ? broker.cluster().topology().journal(journal).leader() == broker.nodeId()
                : broker.led(journal) != null;
    }

    private @Nullable Topic shardTopic() {
        return broker.cluster().catalog().topic(InternalTopics.GROUPS);
    }

    private static <T> CompletableFuture<T> refuse(Errors error) {
        return CompletableFuture.failedFuture(error.exception());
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
