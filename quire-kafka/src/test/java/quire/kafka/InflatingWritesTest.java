package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A kilobyte of gzip is a megabyte in a topic that stores its batches uncompressed. */
class InflatingWritesTest {
    private static final String TOPIC = "shop.logs";
    private static final int BATCH_BYTES = 1_000_000;
    private static final int BATCHES = 40;
    private static final int MEMORY_BYTES = 16 << 20;

    private final TestServer node = new TestServer(MEMORY_BYTES);
    private final MemoryRecords batch =
            MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[BATCH_BYTES]));

    @BeforeEach
    void createTopicAndHoldItsAppends() throws Exception {
        try (var admin = node.admin()) {
            var topic = new NewTopic(TOPIC, BATCHES, (short) 1).configs(Map.of("compression.type", "uncompressed"));
            admin.createTopics(List.of(topic)).all().get();
        }
        node.broker.holdAppends(true);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void pipelinedRequestsAreChargedForWhatTheyBecomeAndAreStoredInOrder() {
        try (var client = new RawClient(node.port)) {
            IntStream.range(0, BATCHES).forEach(_ -> Requests.send(client, TOPIC, 0, batch));

            releaseOnceSomeAreCharged();

            for (int offset = 0; offset < BATCHES; offset++) {
                assertThat(Requests.acknowledgement(client).baseOffset()).isEqualTo(offset);
            }
        }
        TestServer.await("nothing is held", () -> node.server.stats().heldRequestBytes() == 0);
    }

    @Test
    void oneRequestForManyPartitionsKeepsOnlySomeOfThemAtATime() {
        var request = Requests.produce(TOPIC, 0, batch);
        request.topicData()
                .iterator()
                .next()
                .setPartitionData(IntStream.range(0, BATCHES)
                        .mapToObj(index ->
                                new PartitionProduceData().setIndex(index).setRecords(batch))
                        .toList());
        try (var client = new RawClient(node.port)) {
            client.send(request, Requests.PRODUCE_BY_NAME);

            releaseOnceSomeAreCharged();

            assertThat(client.receive(ProduceResponseData.class)
                            .responses()
                            .iterator()
                            .next()
                            .partitionResponses())
                    .hasSize(BATCHES)
                    .allMatch(answer -> answer.errorCode() == Errors.NONE.code() && answer.baseOffset() == 0);
        }
        TestServer.await("nothing is held", () -> node.server.stats().heldRequestBytes() == 0);
    }

    private void releaseOnceSomeAreCharged() {
        TestServer.await("three are charged", () -> node.server.stats().heldRequestBytes() > 3 * BATCH_BYTES);
        assertThat(node.server.stats().heldRequestBytes()).isLessThan(MEMORY_BYTES);
        node.broker.holdAppends(false);
    }
}
