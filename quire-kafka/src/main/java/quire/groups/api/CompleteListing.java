package quire.groups.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import quire.broker.Broker;
import quire.groups.coordinator.Futures;
import quire.kafka.InternalTopics;
import quire.kafka.RequestContext;
import quire.kafka.cluster.Directory;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topic;
import quire.model.Topology;

/**
 * Gives this node's answer to a listing of groups. A client asks all the nodes that it knows, each at its own time, and
 * adds up their answers, while shards move between them.
 *
 * <p>The Java client merges the answers by name, so it gets every shard from every node, fetched from whoever
 * coordinates it. Each answer is then complete or refused by itself. Other clients would show every group once for each
 * node, so they get the shards that this node has. Of one that it may have had when their listing began, it can't tell
 * whether another node has answered. So librdkafka is refused if it has groups there, and the rest get them.
 */
public final class CompleteListing implements Broker.Listener {
    /** How long Kafka's clients go on with one call, unless told otherwise. */
    public static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(60);

    /** What the Java client calls itself. */
    public static final String MERGING_CLIENT = "apache-kafka-java";

    /** Some clients don't ask again, so an election is waited out here. */
    private static final Duration PATIENCE = Duration.ofMillis(2500);

    private static final long RETRY_MILLIS = 100;

    private final Broker broker;
    private final Directory directory;
    private final ShardListings listings;
    private final LongSupplier nanoClock;

    private final long startNanos;

    /** When this node last began or ceased to serve each journal, since there have been groups. */
    private final Map<Integer, Long> changeNanosByJournal = new ConcurrentHashMap<>();

    private CompleteListing(Broker broker, ShardListings listings, LongSupplier nanoClock) {
        this.broker = broker;
        this.directory = new Directory(broker);
        this.listings = listings;
        this.nanoClock = nanoClock;
        this.startNanos = nanoClock.getAsLong();
    }

    public static CompleteListing watch(Broker broker, ShardListings listings, LongSupplier nanoClock) {
        CompleteListing listing = new CompleteListing(broker, listings, nanoClock);
        broker.listen(listing);
        return listing;
    }

    @Override
    public void leadershipChanged(int journal) {
        if (directory.catalog().topic(InternalTopics.GROUPS) != null) {
            changeNanosByJournal.put(journal, nanoClock.getAsLong());
        }
    }

    CompletableFuture<List<ListedGroup>> list(RequestContext context, ListGroupsRequestData request) {
        return listUntil(nanoClock.getAsLong() + PATIENCE.toNanos(), context, request);
    }

    private CompletableFuture<List<ListedGroup>> listUntil(
            long deadlineNanos, RequestContext context, ListGroupsRequestData request) {
        return directory
                .sync()
                .thenComposeAsync(
                        synced -> synced ? gather(context, request) : Futures.refuse(Errors.COORDINATOR_NOT_AVAILABLE),
                        context.executor())
                .exceptionallyComposeAsync(
                        failure -> nanoClock.getAsLong() - deadlineNanos > 0
                                        || !context.isConnected().getAsBoolean()
                                ? CompletableFuture.failedFuture(failure)
                                : listUntil(deadlineNanos, context, request),
                        CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS, context.executor()));
    }

    private CompletableFuture<List<ListedGroup>> gather(RequestContext context, ListGroupsRequestData request) {
        Topic shards = directory.catalog().topic(InternalTopics.GROUPS);
        Topology topology = directory.topology();
        boolean wantsAll = context.clientSoftware().equals(MERGING_CLIENT);
        Map<Integer, List<Integer>> shardsByNode = new TreeMap<>();
        for (int shard = 0; shards != null && shard < shards.partitionCount(); shard++) {
            JournalRow row = topology.journal(shards.birthJournal(shard));
            // Whoever's share it is, since any node may get it, and a client asks again only those that refuse.
            if (!hasCoordinator(row, topology)) {
                return Futures.refuse(Errors.COORDINATOR_NOT_AVAILABLE);
            }
            if (wantsAll || row.leader() == broker.nodeId() || wasLatelyHere(row, topology)) {
                shardsByNode
                        .computeIfAbsent(row.leader(), _ -> new ArrayList<>())
                        .add(shard);
            }
        }
        return Futures.all(shardsByNode.entrySet().stream()
                        .map(each -> listings.list(
                                        each.getKey(), each.getValue(), context.caller(), request, context.executor())
                                .thenCompose(groups -> !RequestContext.isLibrdkafka(context.clientSoftware())
                                                || each.getKey() == broker.nodeId()
                                                || groups.isEmpty()
                                        ? CompletableFuture.completedFuture(groups)
                                        : Futures.<List<ListedGroup>>refuse(Errors.COORDINATOR_NOT_AVAILABLE)))
                        .toList())
                .thenApplyAsync(parts -> parts.stream().flatMap(List::stream).toList(), context.executor());
    }

    /** The shards of a node that has died, or is stopping, are about to move. Only it knows that it still has them. */
    private boolean hasCoordinator(JournalRow row, Topology topology) {
        return topology.node(row.leader()) instanceof NodeInfo leader
                && (leader.id() == broker.nodeId() ? leader.isRunning() : leader.liveness() == NodeInfo.Liveness.LIVE)
                && !broker.suspects().containsKey(leader.id());
    }

    /** The others may have answered while a shard was still here. After a restart, that is one that this node will get back. */
    private boolean wasLatelyHere(JournalRow row, Topology topology) {
        int self = broker.nodeId();
        return broker.led(row.id()) != null
                || (row.preferredLeader() == self && topology.takesWork(self) && isRecent(startNanos))
                || (changeNanosByJournal.get(row.id()) instanceof Long changeNanos && isRecent(changeNanos));
    }

    private boolean isRecent(long nanos) {
        return nanoClock.getAsLong() - nanos < CLIENT_TIMEOUT.toNanos();
    }
}
