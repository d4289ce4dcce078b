package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.write;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.kafka.cluster.TopicIds;

/** The stock consumer's own session code, which forgets topic ids in an outage and learns them again afterwards. */
class SessionNamingTest {
    private static final short LAST_VERSION_WITH_NAMES = 12;
    private static final TopicPartition STAYS = new TopicPartition("shop.orders", 0);
    private static final TopicPartition MOVES = new TopicPartition("shop.orders", 1);

    private final TestServer node = new TestServer(4 << 20);
    private final Uuid id = TopicIds.of(node.broker.createTopic(STAYS.topic(), 2));
    private final RawClient client = new RawClient(node.port);
    private final FetchSessionHandler session = new FetchSessionHandler(new LogContext(), 1);

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    @Test
    void aConsumerThatLearnsTopicIdsDuringASessionStillGetsItsMessages() {
        fetch(Map.of(STAYS, Uuid.ZERO_UUID, MOVES, Uuid.ZERO_UUID));
        // It can forget the other only by name, so this request carries no ids, though it thinks that it has sent one.
        fetch(Map.of(STAYS, id));

        write(client, STAYS.topic(), STAYS.partition(), batch("paid"));

        assertThat(fetch(Map.of(STAYS, id)) + fetch(Map.of(STAYS, id))).isPositive();
    }

    /** Returns how many bytes of records the consumer would take from the reply. */
    private int fetch(Map<TopicPartition, Uuid> partitions) {
        var builder = session.newBuilder();
        partitions.forEach((partition, topicId) ->
                builder.add(partition, new FetchRequest.PartitionData(topicId, 0, -1, 1 << 20, Optional.empty())));
        var next = builder.build();
        short version = next.canUseTopicIds() ? ApiKeys.FETCH.latestVersion(false) : LAST_VERSION_WITH_NAMES;
        FetchRequest request = FetchRequest.Builder.forConsumer(version, 0, 1, next.toSend())
                .metadata(next.metadata())
                .removed(next.toForget())
                .replaced(next.toReplace())
                .build(version);
        client.send(request.data(), version);
        FetchResponse response = FetchResponse.of(client.receive(FetchResponseData.class));
        if (!session.handleResponse(response, version)) {
            return 0;
        }
        return response.responseData(session.sessionTopicNames(), version).values().stream()
                .mapToInt(FetchResponse::recordsSize)
                .sum();
    }
}
