package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quire.system.Await;
import quire.system.MoveClient;
import quire.system.TestCluster;

/** Stock consumers in the rack of node 2 read partitions that node 1 leads. */
@Execution(ExecutionMode.CONCURRENT)
class FollowerReadsTest {
    /** Far less than the five minutes after which a consumer leaves a follower by itself. */
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private static final int LEADER = 1;
    private static final int NEAR = 2;
    private static final String VALUE = "x".repeat(10_000);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).inThreeRacks();

    @Test
    void theJavaConsumerGetsOnlyCommittedMessagesAndNineTenthsOfTheirBytesFromItsOwnRack() {
        var partition = new TopicPartition("acme.near", 0);
        CLUSTER.createTopic(partition.topic(), 1);
        try (var producer =
                        producer(Map.of("bootstrap.servers", CLUSTER.bootstrap(), "transactional.id", "acme.near"));
                var consumer = consumerOf(partition)) {
            producer.initTransactions();
            Await.until("a round is read in the consumer's rack", PATIENCE, () -> {
                moveTo("HOT", partition.topic(), 1);
                double nearBefore = bytesFrom(NEAR, consumer);
                double farBefore = bytesFrom(1, consumer) + bytesFrom(3, consumer);
                producer.beginTransaction();
                send("aborted", partition, producer);
                producer.abortTransaction();
                producer.beginTransaction();
                List<String> committed = send("committed", partition, producer);
                producer.commitTransaction();

                assertThat(read(committed.size(), consumer)).isEqualTo(committed);
                double far = bytesFrom(1, consumer) + bytesFrom(3, consumer) - farBefore;
                return bytesFrom(NEAR, consumer) - nearBefore > 9 * far;
            });
        }
    }

    @Test
    void aConsumerThatSeeksToDeletedMessagesAtAFollowerGoesOnFromTheStart() throws Exception {
        var partition = new TopicPartition("acme.trimmed", 0);
        CLUSTER.createTopic(partition.topic(), 1);
        moveTo("HOT", partition.topic(), 1);
        try (var producer = producer(Map.of("bootstrap.servers", CLUSTER.bootstrap()));
                var consumer = consumerOf(partition)) {
            List<String> sent = send("plain", partition, producer);
            assertThat(read(sent.size(), consumer)).isEqualTo(sent);
            CLUSTER.admin()
                    .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(20)))
                    .all()
                    .get();
            consumer.seek(partition, 0);

            assertThat(read(sent.size() - 20, consumer)).isEqualTo(sent.subList(20, sent.size()));
        }
    }

    /** No error makes librdkafka leave a follower while the leader stays the same. */
    @Test
    void librdkafkaAndKafkajsCarryOnWhenAPartitionCoolsUnderTheSameLeader() throws Exception {
        List<String> rack = List.of("client.rack=" + TestCluster.rackOf(NEAR));
        try (var python = new Application(StockClient.PYTHON, CLUSTER, List.of(), rack);
                var kafkajs = new Application(StockClient.KAFKAJS, CLUSTER, List.of(), rack)) {
            List<Application> applications = List.of(python, kafkajs);
            for (String kind : List.of("HOT", "QUIET")) {
                for (Application application : applications) {
                    moveTo(kind, application.topic(), Application.PARTITIONS);
                    application.sendSome();
                }
                applications.forEach(each -> Await.until(each + " has caught up", PATIENCE, each::hasCaughtUp));
            }
            for (Application application : applications) {
                application.finishProducing();
                Await.until(application + " has received everything", PATIENCE, application::hasReceivedAll);
            }
            applications.parallelStream().forEach(Application::stopConsumingHavingSeenExactlyWhatWasSent);
        }
    }

    private static void moveTo(String kind, String topic, int partitions) {
        var api = new MoveClient(CLUSTER.node(1).httpAddress(), PATIENCE);
        Await.until(
                topic + " has moved",
                PATIENCE,
                () -> api.journals().stream()
                        .filter(journal -> journal.kind().equals(kind) && journal.leader() == LEADER)
                        .anyMatch(journal -> api.move(
                                topic, IntStream.range(0, partitions).boxed().toList(), journal.id())));
    }

    private static KafkaProducer<String, String> producer(Map<String, Object> settings) {
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static KafkaConsumer<String, String> consumerOf(TopicPartition partition) {
        var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        CLUSTER.bootstrap(),
                        "client.rack",
                        TestCluster.rackOf(NEAR),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(List.of(partition));
        return consumer;
    }

    /** Returns their keys. */
    private static List<String> send(String prefix, TopicPartition partition, KafkaProducer<String, String> producer) {
        List<String> keys =
                IntStream.range(0, 50).mapToObj(number -> prefix + number).toList();
        keys.forEach(key -> producer.send(new ProducerRecord<>(partition.topic(), key, VALUE)));
        producer.flush();
        return keys;
    }

    private static List<String> read(int count, KafkaConsumer<String, String> consumer) {
        List<String> keys = new ArrayList<>();
        Await.until("all has been read", PATIENCE, () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
            return keys.size() >= count;
        });
        return keys;
    }

    private static double bytesFrom(int node, KafkaConsumer<?, ?> consumer) {
        return consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("incoming-byte-total")
                        && ("node-" + node).equals(metric.metricName().tags().get("node-id")))
                .mapToDouble(metric -> (double) metric.metricValue())
                .sum();
    }
}
