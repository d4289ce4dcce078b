package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.system.Await;
import quire.system.TestCluster;

/** Topics that transactions have written to, as stock consumers see them. */
class TransactionalTopicsTest {
    private static final Duration LIMIT = Duration.ofSeconds(120);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 4);

    private record Message(long offset, String key, String value) {
        static Message of(ConsumerRecord<String, String> read) {
            return new Message(read.offset(), read.key(), read.value());
        }
    }

    private final List<Writer> writers = new ArrayList<>();
    private final NavigableMap<Long, Message> committed = new TreeMap<>();

    private final class Writer {
        final String topic;
        final KafkaProducer<String, String> producer;
        final List<Message> open = new ArrayList<>();

        Writer(String topic) {
            this.topic = topic;
            producer = new KafkaProducer<>(
                    Map.of(
                            "bootstrap.servers",
                            CLUSTER.bootstrap(),
                            "transactional.id",
                            topic + writers.size(),
                            "transaction.timeout.ms",
                            600_000,
                            "linger.ms",
                            0),
                    new StringSerializer(),
                    new StringSerializer());
            writers.add(this);
            producer.initTransactions();
        }

        long write(String key, String value) throws Exception {
            if (open.isEmpty()) {
                producer.beginTransaction();
            }
            open.add(new Message(
                    producer.send(new ProducerRecord<>(topic, key, value)).get().offset(), key, value));
            return open.getLast().offset();
        }

        void end(boolean commits) {
            if (commits) {
                producer.commitTransaction();
                open.forEach(message -> committed.put(message.offset(), message));
            } else {
                producer.abortTransaction();
            }
            open.clear();
        }
    }

    @AfterEach
    void closeWriters() {
        writers.forEach(writer -> writer.producer.close());
    }

    @Test
    void javaLibrdkafkaAndKafkajsReadOnlyWhatIsCommittedFromAnyOffsetToTheStableOne() throws Exception {
        String topic = create("interleaved", Map.of());
        interleaveTransactions(topic);
        // More than a partition lists, so that the earlier ones must be found by their markers.
        for (int i = 0; i < 1030; i++) {
            writers.getFirst().write("brief", "aborted");
            writers.getFirst().end(false);
        }
        interleaveTransactions(topic);
        writers.getFirst().write("last", "aborted");
        writers.getFirst().end(false);
        awaitMarkers(topic);
        long stable = writers.getFirst().write("unstable", "open");
        writers.getLast().write("unstable", "committed");
        writers.getLast().end(true);
        committed.tailMap(stable).clear();

        List<Long> offsets = LongStream.range(0, stable)
                .filter(offset ->
                        offset % (offset < 200 || offset > stable - 200 ? 37 : 1001) == 0 || offset >= stable - 2)
                .boxed()
                .toList();
        assertAllRead(topic, stable, 2000, offsets);
    }

    @Test
    void theyReadEachKeysLastCommittedValueFromACleanedCopyThatEndsInAMarker() throws Exception {
        String topic = create("table", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100"));
        interleaveTransactions(topic);
        writers.getFirst().write("key0", "aborted");
        writers.getFirst().end(false);
        long end = awaitMarkers(topic);
        Set<String> laterKeys = new HashSet<>();
        committed.descendingMap().values().removeIf(message -> !laterKeys.add(message.key()));
        try (var consumer = consumer(topic, Map.of("isolation.level", "read_uncommitted"))) {
            Await.until(
                    "the others are gone",
                    LIMIT,
                    () -> StockClient.readToEnd(consumer, 0).size() <= committed.size());
        }

        assertAllRead(topic, end, 1 << 20, List.of(0L, end / 2, end - 2, end - 1));
    }

    @Test
    void lookUpsStopAtAnOpenTransactionAndItsCommitWakesAWaitingFetch() throws Exception {
        String topic = create("waiting", Map.of());
        var partition = new TopicPartition(topic, 0);
        var writer = new Writer(topic);
        writer.write("order", "placed");
        try (var careless = consumer(topic, Map.of("isolation.level", "read_uncommitted"));
                var careful = consumer(topic, Map.of("fetch.max.wait.ms", 200_000, "request.timeout.ms", 250_000))) {
            assertThat(StockClient.readToEnd(careless, 0)).hasSize(1);
            assertThat(careful.endOffsets(List.of(partition))).containsEntry(partition, 0L);
            assertThat(careful.offsetsForTimes(Map.of(partition, 0L)).get(partition))
                    .isNull();
            careful.seek(partition, 0);
            assertThat(careful.poll(Duration.ofMillis(500))).isEmpty();

            writer.end(true);

            assertThat(careful.poll(LIMIT)).map(ConsumerRecord::value).containsExactly("placed");
            careful.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueueThatReadsCommittedDeliversNoAbortedOrOpenMessage(boolean delaysDelivery) throws Exception {
        String topic = create("jobs-" + delaysDelivery, Map.of());
        var settings = Map.of(
                "share.isolation.level",
                "read_committed",
                "share.auto.offset.reset",
                "earliest",
                "share.delayed.delivery.enable",
                "" + delaysDelivery);
        List<AlterConfigOp> changes = settings.entrySet().stream()
                .map(each ->
                        new AlterConfigOp(new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        CLUSTER.admin()
                .incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.GROUP, topic), changes))
                .all()
                .get();
        interleaveTransactions(topic);
        writers.getFirst().write("late", "aborted");
        writers.getLast().write("late", "committed");
        Set<Message> delivered = new HashSet<>();
        try (var worker = new KafkaShareConsumer<>(
                Map.<String, Object>of("bootstrap.servers", CLUSTER.bootstrap(), "group.id", topic),
                new StringDeserializer(),
                new StringDeserializer())) {
            worker.subscribe(List.of(topic));
            Runnable work = () -> Await.until("all that is committed is delivered", LIMIT, () -> {
                worker.poll(Duration.ofMillis(100)).forEach(record -> delivered.add(Message.of(record)));
                return delivered.containsAll(committed.values());
            });
            work.run();
            assertThat(delivered).hasSameSizeAs(committed.values());

            writers.getFirst().end(false);
            writers.getLast().end(true);

            work.run();
            assertThat(delivered).hasSameSizeAs(committed.values());
        }
    }

    @Test
    void everyReplicaDescribesAnOpenTransactionAsFindHangingNeeds() throws Exception {
        var partition = new TopicPartition(create("hanging", Map.of()), 0);
        long first = new Writer(partition.topic()).write("key", "open");

        for (int node = 1; node <= 3; node++) {
            var described = CLUSTER.admin()
                    .describeProducers(List.of(partition), new DescribeProducersOptions().brokerId(node));
            assertThat(described.partitionResult(partition).get().activeProducers())
                    .map(producer -> producer.currentTransactionStartOffset().orElseThrow())
                    .containsExactly(first);
        }
    }

    private void interleaveTransactions(String topic) throws Exception {
        while (writers.size() < 4) {
            var _ = new Writer(topic);
        }
        var random = new Random(1);
        for (int i = 0; i < 150; i++) {
            Writer writer = writers.get(random.nextInt(writers.size()));
            writer.write("key" + random.nextInt(20), "value" + i);
            if (random.nextInt(4) == 0) {
                writer.end(random.nextBoolean());
            }
        }
        writers.stream().filter(writer -> !writer.open.isEmpty()).forEach(writer -> writer.end(true));
    }

    /** Returns the partition's end. */
    private static long awaitMarkers(String topic) {
        try (var careful = consumer(topic, Map.of());
                var careless = consumer(topic, Map.of("isolation.level", "read_uncommitted"))) {
            Set<TopicPartition> partition = careful.assignment();
            Await.until(
                    "no transaction is open",
                    LIMIT,
                    () -> careful.endOffsets(partition).equals(careless.endOffsets(partition)));
            return Collections.max(careless.endOffsets(partition).values());
        }
    }

    private void assertAllRead(String topic, long end, int fetchBytes, List<Long> offsets) {
        try (var consumer = consumer(topic, Map.of("max.partition.fetch.bytes", fetchBytes))) {
            for (long offset : offsets) {
                assertThat(StockClient.readToEnd(consumer, offset))
                        .map(Message::of)
                        .containsExactlyElementsOf(committed.tailMap(offset).values());
            }
        }
        List<String> lines = offsets.stream()
                .flatMap(from -> committed.tailMap(from).values().stream()
                        .map(message -> from + " " + message.offset() + " " + message.key() + " " + message.value()))
                .toList();
        for (StockClient client : List.of(StockClient.PYTHON, StockClient.KAFKAJS)) {
            assertThat(client.readToEnd(CLUSTER.bootstrap(), topic, end, fetchBytes, offsets))
                    .as(client.name())
                    .containsExactlyElementsOf(lines);
        }
    }

    private static String create(String topic, Map<String, String> settings) throws Exception {
        CLUSTER.admin()
                .createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(settings)))
                .all()
                .get();
        return topic;
    }

    private static KafkaConsumer<String, String> consumer(String topic, Map<String, Object> changes) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers",
                CLUSTER.bootstrap(),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "fetch.max.wait.ms",
                10));
        settings.putAll(changes);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.assign(List.of(new TopicPartition(topic, 0)));
        return consumer;
    }
}
