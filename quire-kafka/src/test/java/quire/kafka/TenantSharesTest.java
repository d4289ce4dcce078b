package quire.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.batch;
import static quire.kafka.TestServer.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.kafka.KafkaConfig.Limits;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Quota;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Whatever mallory leaves lying in the node, on however many connections, acme is served while it lies there. */
class TenantSharesTest {
    private static final int MEMORY_BYTES = 4 << 20;

    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private final AtomicInteger joins = new AtomicInteger();
    private final AtomicInteger listings = new AtomicInteger();
    private final SecureServer node = new SecureServer(
            new Limits(MEMORY_BYTES, Duration.ofMinutes(10), Duration.ofSeconds(30)),
            List.of(
                    StubApi.of(ApiKeys.JOIN_GROUP, JoinGroupRequestData.class, 2 << 20, (_, _) -> {
                        joins.incrementAndGet();
                        return new CompletableFuture<>();
                    }),
                    StubApi.of(ApiKeys.LIST_GROUPS, ListGroupsRequestData.class, 1024, (_, request) -> {
                        if (request.statesFilter().contains("slow")) {
                            listings.incrementAndGet();
                            end.join();
                        }
                        return CompletableFuture.completedFuture(new ListGroupsResponseData());
                    }),
                    StubApi.of(
                            ApiKeys.DESCRIBE_GROUPS,
                            DescribeGroupsRequestData.class,
                            1024,
                            (_, request) -> CompletableFuture.completedFuture(description(request)))));
    private final Topic orders = node.broker.createTopic("acme.orders", 1);
    private final RawClient acme = node.connectAs("acme");
    private final List<RawClient> mallory = new ArrayList<>();

    TenantSharesTest() throws IOException {}

    @AfterEach
    void stop() {
        end.complete(null);
        acme.close();
        mallory.forEach(RawClient::close);
        try {
            await(
                    "all memory is given back",
                    () -> node.server.stats().heldRequestBytes()
                                    + node.server.stats().heldReplyBytes()
                            == 0);
        } finally {
            node.close();
        }
    }

    @Test
    void requestsLeftHalfSent() {
        connect(12);
        for (RawClient client : mallory) {
            byte[] frame = client.frame(Requests.produce("mallory.t", 0, batch("x".repeat(900_000))), PRODUCE_BY_NAME);
            client.write(Arrays.copyOf(frame, 8000));
        }
        await("hers wait", () -> node.server.stats().pausedConnections() >= 6);

        assertThat(Requests.write(acme, "acme.orders", 0, batch("x".repeat(500_000))))
                .isEqualTo(Errors.NONE);
        assertThat(node.server.stats().pausedConnections()).isGreaterThanOrEqualTo(6);
    }

    @Test
    void aRequestLargerThanAllTheMemoryLeftHalfSent() {
        connect(8);
        for (RawClient client : mallory) {
            byte[] frame = client.frame(Requests.produce("mallory.t", 0, batch("x".repeat(6 << 20))), PRODUCE_BY_NAME);
            client.write(Arrays.copyOf(frame, 8000));
        }
        await("hers wait", () -> node.server.stats().pausedConnections() == 7);

        assertThat(Requests.write(acme, "acme.orders", 0, batch("x".repeat(5 << 20))))
                .isEqualTo(Errors.MESSAGE_TOO_LARGE);
        assertThat(node.server.stats().pausedConnections()).isGreaterThanOrEqualTo(4);
    }

    @Test
    void joinsLeftWaiting() {
        connect(60);
        var join = new JoinGroupRequestData().setGroupId("mallory.group");
        join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setMetadata(new byte[12_000]));
        mallory.forEach(client -> client.send(join));
        await("each holds no more than its size, so all fit", () -> joins.get() == 60);

        try (RawClient second = node.connectAs("acme")) {
            assertThat(second.call(new MetadataRequestData().setTopics(null), MetadataResponseData.class)
                            .topics())
                    .hasSize(1);
        }
    }

    @Test
    void repliesLeftUnread() {
        node.setQuotas("mallory", Map.of(Quota.BYTES_OUT, Quota.UNLIMITED));
        Topic loot = node.broker.createTopic("mallory.loot", 1);
        connect(12);
        Requests.write(mallory.getFirst(), "mallory.loot", 0, batch("x".repeat(400_000)));
        Requests.write(acme, "acme.orders", 0, batch("x".repeat(200_000)));
        mallory.forEach(deaf -> IntStream.range(0, 40).forEach(_ -> deaf.send(Requests.fetch(loot, 0))));
        await(
                "her fetches wait for memory",
                () -> node.server.stats().heldReplyBytes() > MEMORY_BYTES / 2
                        && node.server.stats().parkedFetches() > 0);

        for (int i = 0; i < 20; i++) {
            assertThat(Requests.values(acme.call(Requests.fetch(orders, 0), FetchResponseData.class)))
                    .hasSize(1);
            assertThat(node.server.stats().heldReplyBytes()).isLessThan(MEMORY_BYTES);
        }
    }

    @Test
    void readsOfACrowdOfTenantsLeftWaitingForTheDisk() {
        leaveACrowdWaitingForTheDisk(old -> Requests.fetch(old, 0));

        assertThat(Requests.values(mallory.getFirst().receive(FetchResponseData.class)))
                .hasSize(1);
        await("all have been answered", () -> node.server.stats().parkedFetches() == 0);
    }

    @Test
    void readsOfACrowdOfQueuesLeftWaitingForTheDisk() {
        leaveACrowdWaitingForTheDisk(old -> {
            Route route = node.broker.cluster().catalog().routeOf(old, 0);
            node.broker.queues.lendFirst(
                    route, requireNonNull(node.broker.led(route.journal())).epoch());
            return ShareRequests.fetch(old.tenant() + ".workers", TopicIds.of(old), 0)
                    .setMaxBytes(1 << 20);
        });

        for (RawClient worker : mallory) {
            // One that has stood in line for over a second is sent away with nothing, and asks again.
            assertThat(worker.receive(ShareFetchResponseData.class).responses())
                    .flatMap(topic -> topic.partitions())
                    .allMatch(partition -> partition.errorCode() == 0)
                    .flatMap(partition -> partition.acquiredRecords())
                    .hasSizeBetween(worker.equals(mallory.getFirst()) ? 1 : 0, 1);
        }
    }

    /** The disk answers once the others have been served. */
    private void leaveACrowdWaitingForTheDisk(Function<Topic, ApiMessage> request) {
        Requests.write(acme, "acme.orders", 0, batch("x".repeat(200_000)));
        node.broker.diskTurn = new CompletableFuture<>();
        Map<RawClient, Topic> readers = new LinkedHashMap<>();
        for (int i = 0; i < 20; i++) {
            String tenant = "reader" + i;
            node.setQuotas(tenant, Map.of());
            Topic old = node.broker.createTopic(tenant + ".old", 1);
            RawClient reader = node.connectAs(tenant);
            Requests.write(reader, old.name(), 0, batch("x".repeat(50_000)));
            node.broker.log(old.partitionId(0)).isOnDisk = true;
            readers.put(reader, old);
        }
        mallory.addAll(readers.keySet());
        readers.forEach((reader, old) -> {
            long before = node.server.stats().requests();
            reader.send(request.apply(old));
            await("it has begun", () -> node.server.stats().requests() > before);
        });
        acme.ping();

        assertThat(node.server.stats().heldReplyBytes()).isLessThan(MEMORY_BYTES);
        assertThat(Requests.values(acme.call(Requests.fetch(orders, 0), FetchResponseData.class)))
                .hasSize(1);
        try (RawClient second = node.connectAs("reader0")) {
            assertThat(second.call(new MetadataRequestData().setTopics(null), MetadataResponseData.class)
                            .topics())
                    .hasSize(1);
        }
        node.broker.diskTurn.complete(true);
    }

    @Test
    void largeRepliesToSmallRequestsLeftUnread() {
        connect(12);
        mallory.forEach(deaf -> deaf.send(describe("mallory.", 12)));
        await("one is built", () -> node.server.stats().heldReplyBytes() > MEMORY_BYTES);

        assertThat(acme.call(describe("acme.", 1), DescribeGroupsResponseData.class)
                        .groups())
                .hasSize(1);
        assertThat(node.server.stats().heldReplyBytes()).isLessThan(40 << 20);
    }

    @Test
    void aReplyTooLargeIsNeverBuilt() {
        int megabytes = (int) (Runtime.getRuntime().maxMemory() / 16 >> 20);

        assertThat(SecureServer.errorsIn(acme.call(describe("acme.", megabytes), DescribeGroupsResponseData.class)))
                .containsExactly(Errors.INVALID_REQUEST);
    }

    @Test
    void longTasksWhoseClientsLeave() {
        connect(6);
        mallory.forEach(client -> client.send(new ListGroupsRequestData().setStatesFilter(List.of("slow"))));
        var counted = new CountedTraffic(node.server, node.broker);
        await("all have started", () -> counted.of("mallory").requests() == 6 && listings.get() == 1);

        assertThat(acme.call(new MetadataRequestData().setTopics(null), MetadataResponseData.class)
                        .topics())
                .hasSize(1);

        mallory.forEach(RawClient::close);
        await("she has left", () -> node.server.stats().connections() == 1);
        end.complete(null);
        await("her queue is empty", () -> node.server.stats().heldRequestBytes() == 0);
        assertThat(listings).hasValue(1);
    }

    private void connect(int connections) {
        IntStream.range(0, connections).forEach(_ -> mallory.add(node.connectAs("mallory")));
    }

    private static DescribeGroupsRequestData describe(String tenant, int megabytes) {
        return new DescribeGroupsRequestData().setGroups(List.of(tenant + megabytes));
    }

    /** As many megabytes as the group's name says. */
    private static DescribeGroupsResponseData description(DescribeGroupsRequestData request) {
        String name = request.groups().getFirst();
        var member = new DescribeGroupsResponseData.DescribedGroupMember().setMemberMetadata(new byte[1 << 20]);
        return new DescribeGroupsResponseData()
                .setGroups(List.of(new DescribeGroupsResponseData.DescribedGroup()
                        .setMembers(
                                Collections.nCopies(Integer.parseInt(name.substring(name.indexOf('.') + 1)), member))));
    }
}
