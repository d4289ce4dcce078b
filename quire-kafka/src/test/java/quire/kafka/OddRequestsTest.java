package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static quire.kafka.Requests.outcome;
import static quire.kafka.Requests.produce;
import static quire.kafka.Requests.records;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Topic;

/** What today's Java client never sends, and others may. Each is answered as Kafka answers it. */
class OddRequestsTest {
    private static final String ORDERS = "shop.orders";
    private static final short INVALID = Errors.INVALID_REQUEST.code();

    private final TestServer node = new TestServer();
    private final Topic topic = node.broker.createTopic(ORDERS, 2);
    private final RawClient client = new RawClient(node.port);

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    @Test
    void theQuorumIsDescribedInEveryVersion() {
        for (short version : ApiKeys.DESCRIBE_QUORUM.allVersions()) {
            client.send(DescribeQuorumRequest.singletonRequest(new TopicPartition(InternalTopics.QUORUM, 0)), version);

            var answer = client.receive(DescribeQuorumResponseData.class);
            assertThat(answer.topics().getFirst().partitions().getFirst().leaderId())
                    .isEqualTo(1);
        }
    }

    @Test
    void zstdIsRefusedInVersionsFromBeforeIt() {
        var request =
                produce(ORDERS, 0, MemoryRecords.withRecords(Compression.zstd().build(), records("a")));

        client.send(request, 6);
        assertThat(outcome(client)).isEqualTo(Errors.UNSUPPORTED_COMPRESSION_TYPE);
        client.send(request, 7);
        assertThat(outcome(client)).isEqualTo(Errors.NONE);
    }

    @Test
    void aTopicDeletedByIdIsNamedInTheAnswer() {
        var request =
                new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setTopicId(TopicIds.of(topic))));

        assertThat(client.call(request, DeleteTopicsResponseData.class).responses())
                .extracting(result -> result.name(), result -> result.topicId())
                .containsExactly(tuple(ORDERS, TopicIds.of(topic)));
    }

    @Test
    void aNewTopicsIdDoesNotShowHowManyCameBeforeIt() {
        long salt = TopicIds.newSalt();
        Topic early = new Topic(ORDERS, 1, salt, 0, new int[1], Map.of());
        Topic late = new Topic(ORDERS, 1000, salt, 0, new int[1], Map.of());

        assertThat(TopicIds.of(late)).isEqualTo(TopicIds.of(early));
        assertThat(TopicIds.of(late).toString()).doesNotStartWith("-");
    }

    @Test
    void aTopicThatIsNamedTwiceIsAnsweredOnceAndNotChanged() {
        var growth = new CreatePartitionsRequestData();
        for (int count : new int[] {3, 4}) {
            growth.topics()
                    .add(new CreatePartitionsTopic()
                            .setName(ORDERS)
                            .setCount(count)
                            .setAssignments(null));
        }
        assertThat(client.call(growth, CreatePartitionsResponseData.class).results())
                .extracting(result -> result.errorCode())
                .containsExactly(INVALID);

        client.send(new DeleteTopicsRequestData().setTopicNames(List.of(ORDERS, ORDERS)), 5);
        assertThat(client.receive(DeleteTopicsResponseData.class).responses())
                .extracting(result -> result.errorCode())
                .containsExactly(INVALID);

        assertThat(node.broker.cluster().catalog().topic(ORDERS)).isEqualTo(topic);
    }

    @Test
    void aSettingThatIsGivenTwoValuesTakesNeither() {
        var resource = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(ORDERS);
        for (String value : List.of("-1", "1000")) {
            resource.configs()
                    .add(new AlterConfigsRequestData.AlterableConfig()
                            .setName("retention.ms")
                            .setValue(value));
        }
        var request = new AlterConfigsRequestData();
        request.resources().add(resource);

        assertThat(client.call(request, AlterConfigsResponseData.class).responses())
                .extracting(result -> result.errorCode())
                .containsExactly(INVALID);
    }
}
