package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.feature.quotas.GroupHoldings;
import quire.groups.coordinator.Shards;
import quire.groups.limits.GroupStats;
import quire.kafka.FrontEndClock;
import quire.kafka.InMemoryBroker;
import quire.kafka.InternalTopics;
import quire.kafka.RequestContext;
import quire.kafka.cluster.UnadvertisedBrokers;
import quire.kafka.compat.ClientSoftware;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.spec.ApiSpec;
import quire.model.RequestCancellation;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Placeholder;
import quire.model.metadata.Change;
import quire.model.metadata.Topic;

/** Groups on an in-memory broker, asked through their handlers. Requests and answers pass through the wire codec. */
final class GroupsFixture implements AutoCloseable {
    static final String GROUP = "acme.billing";
    static final String TOPIC = "acme.orders";
    static final int OTHER_NODE = 2;

    final InMemoryBroker broker = new InMemoryBroker(9092);
    volatile KafkaPrincipal principal = KafkaPrincipal.ANONYMOUS;
    volatile InetSocketAddress client = new InetSocketAddress("127.0.0.1", 1);
    volatile String clientSoftware = "";
    volatile String clientId = "test";
    volatile RequestCancellation cancellation = RequestCancellation.CERTAIN;
    /** Added to the clock by which listings judge how long ago a shard left. */
    volatile Duration skipped = Duration.ZERO;

    private Groups groups;

    GroupsFixture() {
        this(Groups.EXPIRY_CHECK_INTERVAL);
    }

    private GroupsFixture(Duration expiryCheckInterval) {
        groups = Groups.start(
                broker, expiryCheckInterval, Groups.MEMORY_BYTES, () -> System.nanoTime() + skipped.toNanos());
    }

    static GroupsFixture inUse() {
        return inUse(Groups.EXPIRY_CHECK_INTERVAL);
    }

    static GroupsFixture inUse(Duration expiryCheckInterval) {
        GroupsFixture fixture = new GroupsFixture(expiryCheckInterval);
        fixture.broker.addNode(OTHER_NODE, 9192);
        fixture.broker.createTopic(TOPIC, 4);
        fixture.send(new FindCoordinatorRequestData().setKey(GROUP), 2).join();
        fixture.committedOffset();
        return fixture;
    }

    /** As another node with that much memory for groups, which takes over all the shards. */
    void restartWith(long memoryBytes) {
        groups.close();
        IntStream.range(0, InMemoryBroker.JOURNALS).forEach(journal -> broker.setLeader(journal, InMemoryBroker.NODE));
        groups = Groups.start(broker, Groups.EXPIRY_CHECK_INTERVAL, memoryBytes);
    }

    /** As a new process, which leads whatever the metadata gives to this node. */
    void restart() {
        groups.close();
        groups = Groups.start(
                broker, Groups.EXPIRY_CHECK_INTERVAL, Groups.MEMORY_BYTES, () -> System.nanoTime() + skipped.toNanos());
    }

    UnadvertisedBrokers unadvertised() {
        return groups.unadvertised();
    }

    GroupHoldings holdings() {
        return groups.holdings();
    }

    boolean hasLoadedAll() {
        return IntStream.range(0, InMemoryBroker.JOURNALS).allMatch(groups::hasLoaded);
    }

    GroupStats stats() {
        return groups.stats();
    }

    <T extends ApiMessage> CompletableFuture<T> send(ApiMessage request, int version) {
        return handle(
                overTheWire(request, ApiMessageType.fromApiKey(request.apiKey()).newRequest(), version), version);
    }

    /** Only the answer passes through the codec. */
    @SuppressWarnings("unchecked")
    <T extends ApiMessage> CompletableFuture<T> handle(ApiMessage request, int version) {
        ApiSpec api = groups.specs().stream()
                .filter(each -> each.key().id == request.apiKey())
                .findFirst()
                .orElseThrow();
        ApiMessageType type = api.key().messageType;
        RequestContext context = new RequestContext(
                new RequestHeader(api.key(), (short) version, clientId, 1),
                client,
                principal,
                Runnable::run,
                Runnable::run,
                new ConnectionAllowance(new Accounts(broker, false, Runnable::run, FrontEndClock.SYSTEM)),
                () -> true,
                cancellation,
                clientSoftware.isEmpty() ? ClientSoftware.UNGREETED : new ClientSoftware(3, clientSoftware, "1"),
                false,
                0);
        return ((ApiSpec.ByHandler) api.serving())
                .handler()
                .apply(context, request)
                .thenApply(response -> (T) overTheWire(response, type.newResponse(), version));
    }

    <T extends ApiMessage> T ask(ApiMessage request, int version) {
        return this.<T>send(request, version).join();
    }

    private static ApiMessage overTheWire(ApiMessage sent, ApiMessage received, int version) {
        received.read(MessageUtil.toByteBufferAccessor(sent, (short) version), (short) version);
        return received;
    }

    static OffsetCommitRequestData commitRequest(String topic, int partitions, long offset) {
        return new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(IntStream.range(0, partitions)
                                .mapToObj(index -> new OffsetCommitRequestPartition()
                                        .setPartitionIndex(index)
                                        .setCommittedOffset(offset))
                                .toList())));
    }

    /** One try. Gives the last partition's error. */
    CompletableFuture<Errors> tryCommit(String topic, int partitions, long offset) {
        return this.<OffsetCommitResponseData>send(commitRequest(topic, partitions, offset), 9)
                .thenApply(response -> Errors.forCode(
                        response.topics().getFirst().partitions().getLast().errorCode()));
    }

    void commit(long offset) {
        eventually(() -> tryCommit(TOPIC, 1, offset).join(), Errors.NONE::equals);
    }

    void commit(OffsetCommitRequestData request, int version) {
        eventually(
                () -> this.<OffsetCommitResponseData>ask(request, version),
                response -> response.topics().getFirst().partitions().getFirst().errorCode() == 0);
    }

    /** Writes a record behind the coordinator's back, stamped with the id of the group's tenant. */
    void appendToShard(String group, byte[] key, byte[] value) {
        long tenant =
                broker.cluster().catalog().tenants().idOf(Topic.tenantOf(group)).value();
        byte[] stamped = ByteBuffer.allocate(value.length + Long.BYTES)
                .put(value)
                .putLong(tenant)
                .array();
        var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, key, stamped));
        appendToShard(group, new BatchBytes(Utils.toArray(records.buffer())));
    }

    void appendToShard(String group, BatchBytes batch) {
        Topic shards = topic(InternalTopics.GROUPS);
        CompletableFuture<Object> appended = new CompletableFuture<>();
        broker.append(shards, Shards.shardOf(group, shards), batch, Broker.ANY_OFFSET, appended::complete);
        appended.join();
    }

    void recreateTopic() {
        broker.change(new Change.RemoveTopic(topic(TOPIC).number()));
        broker.createTopic(TOPIC, 4);
    }

    /** One try, for partition 0 of a topic, or for all the group's offsets. */
    CompletableFuture<OffsetFetchResponseGroup> tryFetch(@Nullable String topic) {
        var group = new OffsetFetchRequestGroup()
                .setGroupId(GROUP)
                .setTopics(
                        topic == null
                                ? null
                                : List.of(new OffsetFetchRequestTopics()
                                        .setName(topic)
                                        .setPartitionIndexes(List.of(0))));
        return this.<OffsetFetchResponseData>send(new OffsetFetchRequestData().setGroups(List.of(group)), 9)
                .thenApply(response -> response.groups().getFirst());
    }

    OffsetFetchResponseGroup fetch(@Nullable String topic) {
        return eventually(() -> tryFetch(topic).join(), answer -> answer.errorCode() == 0);
    }

    long committedOffset() {
        return fetch(TOPIC).topics().getFirst().partitions().getFirst().committedOffset();
    }

    Topic topic(String name) {
        return Objects.requireNonNull(broker.cluster().catalog().topic(name));
    }

    int journal() {
        return topic(InternalTopics.GROUPS).birthJournal(shard());
    }

    long shardBytes() {
        return Objects.requireNonNull(broker.led(journal()))
                .retainedBytes(topic(InternalTopics.GROUPS).partitionId(shard()));
    }

    /** Rises with each compaction. */
    long shardStart() {
        return Objects.requireNonNull(broker.led(journal()))
                .startOffset(topic(InternalTopics.GROUPS).partitionId(shard()));
    }

    int shard() {
        return Shards.shardOf(GROUP, topic(InternalTopics.GROUPS));
    }

    /** A group of the given tenant that shares {@link #GROUP}'s shard. */
    String neighbour(String tenant) {
        return neighbour(tenant, "");
    }

    String neighbour(String tenant, String suffix) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> tenant + ".group" + number + suffix)
                .filter(name -> Shards.shardOf(name, topic(InternalTopics.GROUPS)) == shard())
                .findFirst()
                .orElseThrow();
    }

    void loseLeadership() {
        broker.setLeader(journal(), OTHER_NODE);
        eventually(() -> tryFetch(TOPIC).join().errorCode(), code -> code == Errors.NOT_COORDINATOR.code());
    }

    void regainLeadership() {
        broker.setLeader(journal(), InMemoryBroker.NODE);
    }

    /** Afterwards the group's state is only what its journal held. */
    void failOver() {
        loseLeadership();
        regainLeadership();
        committedOffset();
    }

    List<CommittedBatch> shardBatches() {
        return broker.batchesOf(topic(InternalTopics.GROUPS).partitionId(shard()));
    }

    /** The shard then has just these batches, with a placeholder for the one at that index, as after accepted damage. */
    void failOverWithout(List<CommittedBatch> batches, int lostIndex) {
        CommittedBatch lost = batches.get(lostIndex);
        BatchBytes placeholder =
                Placeholder.PLAIN.toMarker().toBatchAfter(lost.bytes().recordCount() - 1);
        placeholder.stamp(lost.bytes().baseOffset(), lost.bytes().leaderEpoch());
        List<CommittedBatch> left = new ArrayList<>(batches);
        left.set(lostIndex, new CommittedBatch(lost.partitionId(), lost.timeMillis(), lost.bytesBefore(), placeholder));
        loseLeadership();
        broker.replaceBatches(lost.partitionId(), left);
        regainLeadership();
        committedOffset();
    }

    static <T> T eventually(Supplier<T> attempt, Predicate<T> wanted) {
        long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        T result = attempt.get();
        while (!wanted.test(result) && System.nanoTime() < deadline) {
            LockSupport.parkNanos(2_000_000);
            result = attempt.get();
        }
        assertThat(result).matches(wanted);
        return result;
    }

    @Override
    public void close() {
        groups.close();
        broker.close();
    }
}
