package quire.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.system.recorder.RawConnection;

/** What a stock Java producer does after a failover: see journal/bugs/producers/retry-older-than-five-batches.md. */
class OldRetryTest {
    private static final String TOPIC = "shop.orders";
    private static final long SLOW_PRODUCER = 1;
    private static final long BUSY_PRODUCER = 2;

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3);

    @Test
    void aRetryGetsItsOriginalOffsetHoweverManyBatchesHaveOvertakenIt() {
        cluster.createTopic(TOPIC, 1);
        NodeProcess leader = cluster.leaderOf(TOPIC, 0);
        List<Long> offsets = new ArrayList<>();
        try (var connection = new RawConnection(leader.host(), leader.port())) {
            for (int sequence = 0; sequence < 20; sequence++) {
                offsets.add(offsetOf(connection, SLOW_PRODUCER, sequence, 1));
                offsetOf(connection, BUSY_PRODUCER, 50 * sequence, 50);
            }

            for (int sequence = 0; sequence < 20; sequence++) {
                assertThat(offsetOf(connection, SLOW_PRODUCER, sequence, 1)).isEqualTo(offsets.get(sequence));
            }
            assertThat(send(connection, SLOW_PRODUCER, 3, 2).errorCode())
                    .as("the answer to a batch with old sequences that was never sent")
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
            assertThat(offsetOf(connection, SLOW_PRODUCER, 20, 1))
                    .as("nothing was appended twice")
                    .isEqualTo(20 * 51);

            aRetryWithNewTimesIsConfirmedAndOtherMessagesAreNot(connection, 20 * 51 + 1);
        }
    }

    @Test
    void aCompressedRetryWithNewTimesIsConfirmedHoweverManyBatchesHaveOvertakenIt() {
        cluster.createTopic(TOPIC, 1);
        NodeProcess leader = cluster.leaderOf(TOPIC, 0);
        Compression gzip = Compression.gzip().build();
        try (var connection = new RawConnection(leader.host(), leader.port())) {
            for (int sequence = 0; sequence < 20; sequence += 2) {
                assertThat(send(connection, stamped(gzip, sequence, "paid", 1), 9)
                                .baseOffset())
                        .isEqualTo(sequence);
            }

            assertThat(send(connection, stamped(gzip, 2, "paid", 900), 9).baseOffset())
                    .isEqualTo(2);
            assertThat(send(connection, stamped(gzip, 2, "owed", 1), 9).errorCode())
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"compression.type=zstd", "message.timestamp.type=LogAppendTime"})
    void anOldRetryIsConfirmedThoughASettingHasChangedSinceItsOriginal(String setting) {
        cluster.createTopic(TOPIC, 1);
        NodeProcess leader = cluster.leaderOf(TOPIC, 0);
        Compression gzip = Compression.gzip().build();
        IntFunction<MemoryRecords> batch = sequence -> stamped(gzip, sequence, "paid", 1);
        try (var unknown = new RawConnection(leader.host(), leader.port());
                var java = new RawConnection(leader.host(), leader.port())) {
            var greeting = new ApiVersionsRequestData()
                    .setClientSoftwareName("apache-kafka-java")
                    .setClientSoftwareVersion("4.0.0");
            assertThat(java.ask(greeting, 3, new ApiVersionsResponseData())).isPresent();
            for (int sequence = 0; sequence < 20; sequence += 2) {
                MemoryRecords original = sequence == 4 ? stamped(4, "paid", 1) : batch.apply(sequence);
                assertThat(send(java, original, 9).baseOffset()).isEqualTo(sequence);
            }
            assertThat(send(unknown, stamped(4, "paid", 1), 9).baseOffset()).isEqualTo(4);

            cluster.quire("topic", "alter", TOPIC, "--set", setting).checked();

            assertThat(send(java, batch.apply(2), 9).baseOffset()).isEqualTo(2);
            assertThat(send(java, batch.apply(2), 9).baseOffset()).isEqualTo(2);
            assertThat(send(java, stamped(gzip, 2, "owed", 1), 9).errorCode())
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
            assertThat(send(unknown, stamped(4, "paid", 1), 9).baseOffset()).isEqualTo(4);
        }
    }

    private static void aRetryWithNewTimesIsConfirmedAndOtherMessagesAreNot(RawConnection connection, long offset) {
        assertThat(send(connection, stamped(21, "paid", 1), 9).baseOffset()).isEqualTo(offset);
        assertThat(send(connection, stamped(21, "paid", 900), 9).baseOffset()).isEqualTo(offset);
        assertThat(send(connection, stamped(21, "owed", 1), 9).errorCode())
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());

        assertThat(sendAsKafkajs(connection, stamped(21, "paid", 900))).isEqualTo(offset);
        assertThat(sendAsKafkajs(connection, stamped(21, "owed", 1))).isEqualTo(offset + 2);
        assertThat(sendAsKafkajs(connection, stamped(21, "owed", 900))).isEqualTo(offset + 2);
        assertThat(sendAsKafkajs(connection, stamped(23, "next", 1))).isEqualTo(offset + 4);
    }

    private static MemoryRecords stamped(int sequence, String value, long secondTime) {
        return stamped(Compression.NONE, sequence, value, secondTime);
    }

    private static MemoryRecords stamped(Compression codec, int sequence, String value, long secondTime) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        return MemoryRecords.withIdempotentRecords(
                codec,
                SLOW_PRODUCER,
                (short) 0,
                sequence,
                new SimpleRecord(0, bytes),
                new SimpleRecord(secondTime, bytes));
    }

    private static long sendAsKafkajs(RawConnection connection, MemoryRecords batch) {
        batch.batches().forEach(each -> each.setPartitionLeaderEpoch(0));
        return send(connection, batch, 7).baseOffset();
    }

    private static long offsetOf(RawConnection connection, long producer, int sequence, int count) {
        PartitionProduceResponse answer = send(connection, producer, sequence, count);
        assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.NONE);
        return answer.baseOffset();
    }

    private static PartitionProduceResponse send(RawConnection connection, long producer, int sequence, int count) {
        SimpleRecord[] messages = Stream.generate(() -> new SimpleRecord(new byte[1000]))
                .limit(count)
                .toArray(SimpleRecord[]::new);
        var batch = MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) 0, sequence, messages);
        return send(connection, batch, 9);
    }

    /** Sends until the answer is final, as a producer would. */
    private static PartitionProduceResponse send(RawConnection connection, MemoryRecords batch, int version) {
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(1500);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
        List<PartitionProduceResponse> answers = new ArrayList<>();
        Await.until("the batch is answered", Duration.ofSeconds(30), () -> {
            var response =
                    connection.ask(request, version, new ProduceResponseData()).orElseThrow();
            answers.add(
                    response.responses().iterator().next().partitionResponses().getFirst());
            return !(Errors.forCode(answers.getLast().errorCode()).exception() instanceof RetriableException);
        });
        return answers.getLast();
    }
}
