package quire.groups.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import quire.broker.Broker;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.Directory;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topic;
import quire.model.Topology;

/**
 * Gives this node's part of a listing of groups. A client asks all the nodes at once, adds up their answers, and asks again
 * only those that refused or were unreachable. So a shard would pass for empty if it had no coordinator, or if it moved to
 * a node that had already answered from one that had yet to.
 *
 * <p>Every node therefore refuses while any shard has no coordinator, since any of them may get it. And each looks twice, a
 * moment apart, so a shard that is handed over meanwhile is in the giver's first look or the receiver's second.
 */
public final class CompleteListing implements Broker.Listener {
    /** How long Kafka's clients go on with one call. A listing that began before that has been given up. */
    public static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(60);

    /** Longer than a handover, plus the time between one listing's arrivals at two nodes. */
    private static final long BETWEEN_LOOKS_MILLIS = 200;

    /** Some clients don't ask again, so an election is waited out here. */
    private static final Duration PATIENCE = Duration.ofMillis(2500);

    private static final long RETRY_MILLIS = 50;

    private final Broker broker;
    private final Directory directory;
    private final LongSupplier nanoClock;
    private final Map<Integer, Long> lostNanosByJournal = new ConcurrentHashMap<>();

    private CompleteListing(Broker broker, LongSupplier nanoClock) {
        this.broker = broker;
        this.directory = new Directory(broker);
        this.nanoClock = nanoClock;
    }

    public static CompleteListing watch(Broker broker, LongSupplier nanoClock) {
        CompleteListing listing = new CompleteListing(broker, nanoClock);
        broker.listen(listing);
        return listing;
    }

    @Override
    public void leadershipChanged(int journal) {
        if (broker.led(journal) == null) {
            lostNanosByJournal.put(journal, nanoClock.getAsLong());
        } else {
            lostNanosByJournal.remove(journal);
        }
    }

    /** @param listOwnShards fails rather than leave out a shard that the metadata gives to this node */
    public CompletableFuture<List<ListedGroup>> list(
            Supplier<CompletableFuture<List<ListedGroup>>> listOwnShards, Executor executor) {
        long deadlineNanos = nanoClock.getAsLong() + PATIENCE.toNanos();
        Executor later = CompletableFuture.delayedExecutor(BETWEEN_LOOKS_MILLIS, MILLISECONDS, executor);
        // A stopping node receives nothing, and a client that it leaves unanswered would wait for its return.
        return look(deadlineNanos, listOwnShards, executor)
                .thenCompose(first -> isStopping()
                        ? CompletableFuture.completedFuture(first)
                        : CompletableFuture.runAsync(() -> {}, later)
                                .thenCompose(_ -> look(deadlineNanos, listOwnShards, executor))
                                .thenApplyAsync(second -> union(first, second), executor));
    }

    private static List<ListedGroup> union(List<ListedGroup> earlier, List<ListedGroup> later) {
        Map<String, ListedGroup> byId = new LinkedHashMap<>();
        earlier.forEach(group -> byId.put(group.groupId(), group));
        later.forEach(group -> byId.put(group.groupId(), group));
        return List.copyOf(byId.values());
    }

    private <T> CompletableFuture<T> look(
            long deadlineNanos, Supplier<CompletableFuture<T>> listOwnShards, Executor executor) {
        return directory
                .sync()
                .thenComposeAsync(
                        synced -> {
                            if (!synced) {
                                throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
                            }
                            List<Integer> epochs = epochsOfShards();
                            return listOwnShards.get().thenApply(listed -> unlessAShardHasMoved(epochs, listed));
                        },
                        executor)
                .exceptionallyComposeAsync(
                        failure -> nanoClock.getAsLong() - deadlineNanos > 0
                                ? CompletableFuture.failedFuture(failure)
                                : look(deadlineNanos, listOwnShards, executor),
                        CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS, executor));
    }

    /** A look can take as long as a failover, since it waits for a follower that has died. */
    private <T> T unlessAShardHasMoved(List<Integer> epochsBefore, T listed) {
        if (!epochsOfShards().equals(epochsBefore)) {
            throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
        }
        return listed;
    }

    /** Throws unless every shard is in place. */
    private List<Integer> epochsOfShards() {
        Topic shards = directory.catalog().topic(InternalTopics.GROUPS);
        Topology topology = directory.topology();
        List<Integer> epochs = new ArrayList<>();
        for (int shard = 0; shards != null && shard < shards.partitionCount(); shard++) {
            JournalRow row = topology.journal(shards.birthJournal(shard));
            if (!hasCoordinator(row, topology) || wasTakenFromHere(row, topology)) {
                throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
            }
            epochs.add(row.epoch());
        }
        return epochs;
    }

    /** The shards of a node that has died, or is stopping, are about to move. Only it knows that it still has them. */
    private boolean hasCoordinator(JournalRow row, Topology topology) {
        return topology.node(row.leader()) instanceof NodeInfo leader
                && (leader.id() == broker.nodeId() ? leader.isRunning() : leader.liveness() == NodeInfo.Liveness.LIVE)
                && !broker.suspects().containsKey(leader.id());
    }

    /**
     * While this node was frozen or cut off, the others went on answering for seconds as if it had its shards. Those
     * clients are still waiting for it, so it refuses until the shards are back or the clients have given up.
     */
    private boolean wasTakenFromHere(JournalRow row, Topology topology) {
        return row.awaitsPreferredLeader()
                && row.preferredLeader() == broker.nodeId()
                && topology.node(row.preferredLeader()) instanceof NodeInfo self
                && self.takesWork()
                && lostNanosByJournal.get(row.id()) instanceof Long lostNanos
                && nanoClock.getAsLong() - lostNanos < CLIENT_TIMEOUT.toNanos();
    }

    private boolean isStopping() {
        return directory.topology().node(broker.nodeId()) instanceof NodeInfo self
                && self.liveness() == NodeInfo.Liveness.STOPPING;
    }
}
