package quire.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each way of letting go of messages frees the disks, spares a neighbour in the same files, and outlives the leader. */
class RetentionTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final int MESSAGE_BYTES = 500_000;
    private static final int MESSAGES = 80;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    @Test
    void aShorterRetentionTimeEmptiesThePartitionButKeepsItsOffsets() throws Exception {
        TopicPartition logs = filled("acme.by-time");

        configure(logs, "retention.ms", 1000);

        assertFreedAndStartsAt(logs, MESSAGES);
    }

    @Test
    void aSizeLimitKeepsTheNewestMessages() throws Exception {
        TopicPartition logs = filled("acme.by-size");

        configure(logs, "retention.bytes", 3 * MESSAGE_BYTES);

        assertFreedAndStartsAt(logs, MESSAGES - 3);
    }

    @Test
    void deletedRecordsGoAndTheRestStay() throws Exception {
        TopicPartition logs = filled("acme.by-offset");

        CLUSTER.admin()
                .deleteRecords(Map.of(logs, RecordsToDelete.beforeOffset(MESSAGES - 2)))
                .all()
                .get();

        assertFreedAndStartsAt(logs, MESSAGES - 2);
    }

    @Test
    void aDeletedTopicLeavesNothingBehind() throws Exception {
        TopicPartition logs = filled("acme.deleted");

        CLUSTER.admin().deleteTopics(List.of(logs.topic())).all().get();

        awaitSpace();
        CLUSTER.createTopic(logs.topic(), 1);
        assertThat(offset(logs, OffsetSpec.latest())).isZero();
        assertHolds(neighbourOf(logs), 0, 10);
    }

    /** With one small message of the neighbour's after each large one. */
    private static TopicPartition filled(String topic) throws Exception {
        var partition = new TopicPartition(topic, 0);
        CLUSTER.createTopic(topic, 1);
        CLUSTER.createTopic(neighbourOf(partition).topic(), 1);
        try (var producer =
                new KafkaProducer<>(CLUSTER.clientSettings(), new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int i = 0; i < MESSAGES; i++) {
                producer.send(new ProducerRecord<>(topic, message(i, MESSAGE_BYTES)))
                        .get();
                producer.send(new ProducerRecord<>(neighbourOf(partition).topic(), message(i, 10)))
                        .get();
            }
        }
        Await.until(
                "every node holds it all",
                LIMIT,
                () -> CLUSTER.nodes().stream().allMatch(node -> dataBytes(node) > MESSAGES * MESSAGE_BYTES));
        return partition;
    }

    private static TopicPartition neighbourOf(TopicPartition partition) {
        return new TopicPartition(partition.topic().replace("acme.", "quiet."), 0);
    }

    private static byte[] message(int number, int bytes) {
        byte[] value = new byte[bytes];
        Arrays.fill(value, (byte) number);
        return value;
    }

    private static void configure(TopicPartition partition, String key, long value) throws Exception {
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, partition.topic());
        var change = new AlterConfigOp(new ConfigEntry(key, Long.toString(value)), AlterConfigOp.OpType.SET);
        CLUSTER.admin()
                .incrementalAlterConfigs(Map.of(topic, List.of(change)))
                .all()
                .get();
    }

    private static void assertFreedAndStartsAt(TopicPartition partition, int start) throws Exception {
        Await.until("the start has moved", LIMIT, () -> offset(partition, OffsetSpec.earliest()) == start);
        awaitSpace();

        // With the limits lifted, only the journal can tell the next leader where the partition starts.
        configure(partition, "retention.ms", -1);
        configure(partition, "retention.bytes", -1);
        NodeProcess leader = CLUSTER.leaderOf(partition.topic(), 0);
        leader.kill();
        try {
            CLUSTER.leaderOf(partition.topic(), 0);
            assertThat(offset(partition, OffsetSpec.earliest())).isEqualTo(start);
            assertThat(offset(partition, OffsetSpec.latest())).isEqualTo(MESSAGES);
            assertHolds(partition, start, MESSAGE_BYTES);
            assertHolds(neighbourOf(partition), 0, 10);
        } finally {
            leader.start();
            CLUSTER.awaitReady();
        }
    }

    private static void awaitSpace() {
        Await.until(
                "every node has freed the space",
                LIMIT,
                () -> CLUSTER.nodes().stream().allMatch(node -> dataBytes(node) < MESSAGES * MESSAGE_BYTES / 2));
    }

    private static long dataBytes(NodeProcess node) {
        File[] files = node.data().resolve("store").toFile().listFiles((_, name) -> name.matches(".*\\.(log|sorted)"));
        return Arrays.stream(files).mapToLong(File::length).sum();
    }

    private static long offset(TopicPartition partition, OffsetSpec which) throws Exception {
        return CLUSTER.admin()
                .listOffsets(Map.of(partition, which))
                .partitionResult(partition)
                .get()
                .offset();
    }

    private static void assertHolds(TopicPartition partition, int start, int messageBytes) {
        try (var consumer = new KafkaConsumer<>(
                CLUSTER.clientSettings(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            List<byte[]> read = new ArrayList<>();
            Await.until("all of " + partition + " is read", LIMIT, () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> read.add(record.value()));
                return consumer.position(partition) == MESSAGES;
            });
            assertThat(read)
                    .containsExactlyElementsOf(IntStream.range(start, MESSAGES)
                            .mapToObj(i -> message(i, messageBytes))
                            .toList());
        }
    }
}
