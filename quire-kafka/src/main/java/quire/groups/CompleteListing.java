package quire.groups;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import quire.broker.Broker;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.Directory;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topic;
import quire.model.Topology;

/**
 * Says when this node may give its part of a listing of groups. A client adds up all the nodes' answers, and asks again
 * only those that refused or were unreachable. So a shard would pass for empty if it had no coordinator, or if it moved to
 * a node that had already answered from one that had yet to.
 *
 * <p>Every node therefore refuses while any shard has no coordinator, since any of them may get it. And shards move away
 * from their journal's first replica, or back to it, so that node refuses until they are back.
 */
final class CompleteListing implements Broker.Listener {
    /** How long Kafka's clients go on with one call. A listing that began before that has been given up. */
    static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(60);

    /** Some clients don't ask again, so an election is waited out here. */
    private static final Duration PATIENCE = Duration.ofMillis(2500);

    private static final long RETRY_MILLIS = 50;

    private final Directory directory;
    private final LongSupplier nanoClock;
    private volatile long lastMoveNanos;

    private CompleteListing(Broker broker, LongSupplier nanoClock) {
        this.directory = new Directory(broker);
        this.nanoClock = nanoClock;
        this.lastMoveNanos = nanoClock.getAsLong();
    }

    static CompleteListing watch(Broker broker, LongSupplier nanoClock) {
        CompleteListing listing = new CompleteListing(broker, nanoClock);
        broker.listen(listing);
        return listing;
    }

    @Override
    public void leadershipChanged(int journal) {
        lastMoveNanos = nanoClock.getAsLong();
    }

    /** @param listOwnShards fails rather than leave out a shard that the metadata gives to this node */
    <T> CompletableFuture<T> list(Supplier<CompletableFuture<T>> listOwnShards, Executor executor) {
        return listUntil(nanoClock.getAsLong() + PATIENCE.toNanos(), listOwnShards, executor);
    }

    private <T> CompletableFuture<T> listUntil(
            long deadlineNanos, Supplier<CompletableFuture<T>> listOwnShards, Executor executor) {
        return directory
                .sync()
                .thenComposeAsync(
                        synced -> {
                            if (!synced || !areShardsInPlace()) {
                                throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
                            }
                            return listOwnShards.get().thenApply(this::unlessAShardHasLeft);
                        },
                        executor)
                .exceptionallyComposeAsync(
                        failure -> nanoClock.getAsLong() - deadlineNanos > 0
                                ? CompletableFuture.failedFuture(failure)
                                : listUntil(deadlineNanos, listOwnShards, executor),
                        CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS, executor));
    }

    /** One may have gone between the check and the listing. */
    private <T> T unlessAShardHasLeft(T listed) {
        if (!areShardsInPlace()) {
            throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
        }
        return listed;
    }

    private boolean areShardsInPlace() {
        Topic shards = directory.catalog().topic(InternalTopics.GROUPS);
        Topology topology = directory.topology();
        return shards == null
                || IntStream.range(0, shards.partitionCount())
                        .mapToObj(shard -> topology.journal(shards.journalOf(shard)))
                        .allMatch(row -> hasCoordinator(row, topology) && !isAwaitedHere(row, topology));
    }

    private static boolean hasCoordinator(JournalRow row, Topology topology) {
        return topology.node(row.leader()) instanceof NodeInfo leader && leader.isRunning();
    }

    /** A node that is drained, or that takes long to catch up, must not hold up all listings for as long as that lasts. */
    private boolean isAwaitedHere(JournalRow row, Topology topology) {
        return row.awaitsPreferredLeader()
                && row.preferredLeader() == directory.broker().nodeId()
                && topology.node(row.preferredLeader()) instanceof NodeInfo self
                && self.duty() == NodeInfo.Duty.NORMAL
                && nanoClock.getAsLong() - lastMoveNanos < CLIENT_TIMEOUT.toNanos();
    }
}
