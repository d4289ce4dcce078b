package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.produce;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.Change;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;

/** Which clients keep a topic's partitions on their nodes, and from when. */
class FragileClientsTest {
    private static final String ORDERS = "acme.orders";
    private static final MetadataRequestData LOOK_UP =
            new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(ORDERS)));

    private final TestServer node = new TestServer();
    private final RawClient client = new RawClient(node.port);
    private final Topic topic = node.broker.createTopic(ORDERS, 1);
    private final List<String> pinned = new CopyOnWriteArrayList<>();

    FragileClientsTest() {
        node.broker.pins = wanted -> {
            pinned.add(wanted.name());
            return CompletableFuture.completedFuture(null);
        };
    }

    @AfterEach
    void close() {
        client.close();
        node.close();
    }

    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, false",
        "librdkafka, false",
        "confluent-kafka-go, false",
        "ClickHouse, true",
        "platformatic-kafka, true",
        "sarama, true",
        "'', true"
    })
    void onlyClientsThatAreKnownToFollowAMoveLeaveATopicUnpinned(String name, boolean pins) {
        client.send(new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion("2.1"), 3);
        client.receive(ApiVersionsResponseData.class);

        client.call(LOOK_UP, MetadataResponseData.class);
        assertThat(pinned).as("by a look-up").hasSize(pins ? 1 : 0);

        client.call(fetch(topic, 0).setMaxWaitMs(0), FetchResponseData.class);
        assertThat(pinned).as("by a read").hasSize(pins ? 2 : 0);

        var records = MemoryRecords.withIdempotentRecords(Compression.NONE, 0, (short) 0, 0, Requests.records("paid"));
        client.send(produce(ORDERS, 0, records), 10);
        Requests.outcome(client);
        assertThat(node.broker.lastRetry.style().isFragile()).as("by a write").isEqualTo(pins);
    }

    @Test
    void anUnknownClientIsToldOfTheLeaderThatTheTopicHasOnceItIsPinned() throws IOException {
        var recorded = new CompletableFuture<Void>();
        node.broker.pins = _ -> recorded;
        int journal = node.broker.cluster().catalog().routeOf(topic, 0).journal();

        client.send(LOOK_UP);
        assertThat(client.staysSilentFor(300)).isTrue();
        node.broker.setLeader(journal, InMemoryBroker.NODE + 1);
        recorded.complete(null);

        var described = client.receive(MetadataResponseData.class).topics().find(ORDERS);
        assertThat(described.partitions().getFirst().leaderId()).isNotEqualTo(InMemoryBroker.NODE);
    }

    @Test
    void aTopicThatIsPinnedAlreadyCostsNothing() {
        node.broker.change(new Change.PutTopic(topic.withWriters(TopicWriters.FRAGILE)));

        client.call(LOOK_UP, MetadataResponseData.class);

        assertThat(pinned).isEmpty();
    }

    /** As every monitoring tool does. */
    @Test
    void listingAllTopicsPinsNone() {
        client.call(new MetadataRequestData().setTopics(null), MetadataResponseData.class);

        assertThat(pinned).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "Its listing is that of any monitoring tool", withExceptions = AssertionError.class)
    void saramaIsToldOnlyOfLeadersThatBalancingWillLeave() {
        client.send(new ApiVersionsRequestData().setClientSoftwareName("sarama").setClientSoftwareVersion("1.45"), 3);
        client.receive(ApiVersionsResponseData.class);

        client.call(new MetadataRequestData().setTopics(null), MetadataResponseData.class);

        assertThat(pinned).containsExactly(ORDERS);
    }
}
