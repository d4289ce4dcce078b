package quire.groups;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quire.broker.Broker;
import quire.feature.quotas.GroupHoldings;
import quire.groups.api.CompleteListing;
import quire.groups.api.FindCoordinatorApi;
import quire.groups.api.GroupAdminApis;
import quire.groups.api.ListingShares;
import quire.groups.api.MembershipApis;
import quire.groups.api.OffsetCommitApi;
import quire.groups.api.OffsetDeleteApi;
import quire.groups.api.OffsetFetchApi;
import quire.groups.api.ReusedOffsets;
import quire.groups.api.ShardListings;
import quire.groups.api.ShareOffsetApis;
import quire.groups.api.TransactionAdminApis;
import quire.groups.api.TransactionalOffsetApis;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.GroupSummary;
import quire.groups.limits.GroupMemory;
import quire.groups.limits.GroupStats;
import quire.kafka.Caller;
import quire.kafka.FrontDoor;
import quire.kafka.ThreadProgress;
import quire.kafka.api.transaction.TransactionApis;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.kafka.screen.MemberTables;
import quire.kafka.spec.ApiSpec;
import quire.model.WatchedFuture;

/** A node's share of the consumer groups. It starts no thread until some client in the cluster has used a group. */
public final class Groups implements AutoCloseable {
    static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofMinutes(10);
    static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 10 * 3;

    private final GroupMemory memory;
    private final Coordinator coordinator;
    private final UnadvertisedBrokers unadvertised;
    private final List<ApiSpec> specs;

    private Groups(
            Broker broker,
            FrontDoor frontDoor,
            Duration expiryCheckInterval,
            long memoryBytes,
            LongSupplier nanoClock) {
        MemberTables.rehash();
        memory = new GroupMemory(broker.cluster().catalog().tenants(), memoryBytes);
        coordinator = new Coordinator(broker, memory, expiryCheckInterval);
        unadvertised = new UnadvertisedBrokers(nanoClock);
        var listings = new ShardListings(broker, coordinator);

        var shares = ListingShares.watch(broker, unadvertised, nanoClock);
        broker.answerWith(
                ListingShares.KIND,
                in -> WatchedFuture.completedFuture(in).thenApplyAsync(shares::answer, coordinator.worker()));
        broker.answerWith(
                ShardListings.KIND,
                in -> WatchedFuture.completedFuture(in).thenComposeAsync(listings::answer, coordinator.worker()));
        var reusedOffsets = new ReusedOffsets(broker);
        broker.answerWith(
                ReusedOffsets.KIND,
                in -> WatchedFuture.completedFuture(in)
                        .thenComposeAsync(_ -> reusedOffsets.answer(in, coordinator.worker()), coordinator.worker()));
        var commits = new OffsetCommitApi(broker, coordinator);
        specs = Stream.of(
                        List.of(
                                new FindCoordinatorApi(broker, frontDoor).spec(),
                                commits.spec(),
                                new OffsetFetchApi(broker, coordinator, reusedOffsets).spec(),
                                new OffsetDeleteApi(broker, coordinator).spec()),
                        new MembershipApis(broker, coordinator).specs(),
                        new TransactionApis(broker).specs(),
                        new TransactionalOffsetApis(broker, coordinator, commits).specs(),
                        new TransactionAdminApis(broker).specs(),
                        new ShareOffsetApis(broker, coordinator).specs(),
                        new GroupAdminApis(
                                        coordinator, new CompleteListing(broker, listings, shares, nanoClock), broker)
                                .specs())
                .flatMap(List::stream)
                .toList();
    }

    public static Groups start(Broker broker) {
        return start(broker, FrontDoor.NONE);
    }

    public static Groups start(Broker broker, FrontDoor frontDoor) {
        return new Groups(broker, frontDoor, EXPIRY_CHECK_INTERVAL, MEMORY_BYTES, System::nanoTime).started();
    }

    static Groups start(Broker broker, Duration expiryCheckInterval, long memoryBytes) {
        return start(broker, expiryCheckInterval, memoryBytes, System::nanoTime);
    }

    static Groups start(Broker broker, Duration expiryCheckInterval, long memoryBytes, LongSupplier nanoClock) {
        return new Groups(broker, FrontDoor.NONE, expiryCheckInterval, memoryBytes, nanoClock).started();
    }

    private Groups started() {
        coordinator.start();
        return this;
    }

    public List<ApiSpec> specs() {
        return specs;
    }

    /** For the server to fill, since listings of groups go by it. */
    public UnadvertisedBrokers unadvertised() {
        return unadvertised;
    }

    /** For the engine to share with other nodes. Until it does, this node counts only its own groups. */
    public GroupHoldings holdings() {
        return memory.holdings();
    }

    /** See {@link Coordinator#isSettled}. */
    public boolean isSettled(String tenant) {
        return coordinator.isSettled(tenant);
    }

    /** See {@link Coordinator#hasLoaded}. */
    public boolean hasLoaded(int journal) {
        return coordinator.hasLoaded(journal);
    }

    public ThreadProgress progress() {
        return coordinator.progress();
    }

    /** The caller's groups whose shards are in this journal. It fails unless this node coordinates them. */
    public CompletableFuture<List<GroupSummary>> summarise(Caller caller, int journal) {
        return coordinator.summarise(caller, journal);
    }

    public GroupStats stats() {
        return memory.stats();
    }

    @Override
    public void close() {
        coordinator.close();
    }
}
