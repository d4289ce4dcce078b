package quire.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.TestCluster;
import quire.system.recorder.RawConnection;

/** Bad input gets the right error from a real node, and leaves no trace in the partition or the node. */
class BadInputTest {
    private static final String ORDERS = "shop.orders";

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    @Test
    void eachBadRequestIsRefusedWhileANeighbourCarriesOn() throws Exception {
        CLUSTER.createTopic(ORDERS, 1);
        MemoryRecords corrupt = batch(100);
        corrupt.buffer().put(100, (byte) 1);

        try (var neighbour =
                new KafkaProducer<>(CLUSTER.clientSettings(), new StringSerializer(), new StringSerializer())) {
            assertThat(neighbour
                            .send(new ProducerRecord<>(ORDERS, "before"))
                            .get()
                            .offset())
                    .isZero();
            NodeProcess leader = CLUSTER.leaderOf(ORDERS, 0);

            assertThat(produce(leader, "shop.missing", batch(100))).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
            assertThat(produce(leader, ORDERS, corrupt)).isEqualTo(Errors.CORRUPT_MESSAGE);
            assertThat(produce(leader, ORDERS, batch(2 << 20))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
            assertThat(ask(leader, new StreamsGroupHeartbeatRequestData(), 0, new StreamsGroupHeartbeatResponseData())
                            .errorCode())
                    .isEqualTo(Errors.UNSUPPORTED_VERSION.code());
            try (Socket browser = new Socket(leader.host(), leader.port())) {
                browser.setSoTimeout(20_000);
                browser.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(new String(browser.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                        .startsWith("HTTP/1.1 400");
            }
            try (Socket other = new Socket(leader.host(), leader.port())) {
                other.setSoTimeout(20_000);
                other.getOutputStream().write("SSH-2.0-other\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(other.getInputStream().read()).isEqualTo(-1);
            }

            assertThat(neighbour
                            .send(new ProducerRecord<>(ORDERS, "after"))
                            .get()
                            .offset())
                    .isOne();
            assertThat(leader.log()).doesNotContain("\tat quire.kafka");
        }
    }

    @Test
    void theLargestBatchIsAcceptedAndReadBack() {
        CLUSTER.createTopic("shop.photos", 1);

        assertThat(produce(CLUSTER.leaderOf("shop.photos", 0), "shop.photos", batch(1 << 20)))
                .isEqualTo(Errors.NONE);

        assertThat(Processes.run("kcat", "-b", CLUSTER.bootstrap(), "-C", "-t", "shop.photos", "-c", "1", "-f", "%S")
                        .checked())
                .isEqualTo("" + (1 << 20));
    }

    private static MemoryRecords batch(int valueBytes) {
        return MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(System.currentTimeMillis(), new byte[valueBytes]));
    }

    /** Like any client, it tries again while the answer is a passing one. */
    private static Errors produce(NodeProcess node, String topic, MemoryRecords records) {
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
        List<Errors> answers = new ArrayList<>();
        Await.until(node + " gives a final answer", Duration.ofSeconds(30), () -> {
            var response = ask(node, request, 9, new ProduceResponseData());
            answers.add(Errors.forCode(response.responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst()
                    .errorCode()));
            return answers.getLast() != Errors.NOT_LEADER_OR_FOLLOWER;
        });
        return answers.getLast();
    }

    private static <R extends ApiMessage> R ask(NodeProcess node, ApiMessage request, int version, R response) {
        try (var connection = new RawConnection(node.host(), node.port())) {
            return connection.ask(request, version, response).orElseThrow();
        }
    }
}
