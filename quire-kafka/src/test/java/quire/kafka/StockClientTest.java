package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.kafka.KafkaConfig.NewTopics;

/** The stock Java producer and consumer against the front end. */
class StockClientTest {
    private static final TopicPartition ORDERS = new TopicPartition("shop.orders", 0);

    private final TestServer node = new TestServer(new NewTopics(true, 2));

    @AfterEach
    void stop() {
        node.close();
    }

    @ParameterizedTest
    @CsvSource({"none,false", "none,true", "gzip,false", "snappy,true", "lz4,false", "zstd,true"})
    void whatIsProducedIsConsumedInOrder(String codec, boolean fromDisk) throws Exception {
        node.broker.readsFromDisk = fromDisk;
        try (var admin = node.admin()) {
            admin.createTopics(List.of(new NewTopic(ORDERS.topic(), 3, (short) 3)))
                    .all()
                    .get();
        }
        List<String> values = IntStream.range(0, 3000)
                .mapToObj(i -> i + "x".repeat(i % 500 == 0 ? 900_000 : i))
                .toList();
        try (var producer = node.producer(Map.of("compression.type", codec))) {
            for (String value : values) {
                var record = new ProducerRecord<>(ORDERS.topic(), 0, "key", value);
                record.headers().add("trace", new byte[] {1}).add("empty", null);
                producer.send(record);
            }
        }

        try (var consumer = node.consumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(ORDERS, new TopicPartition(ORDERS.topic(), 1)));
            assertThat(take(consumer, values.size()).equals(values)).isTrue();
        }
        TestServer.await(
                "all memory is given back",
                () -> node.stats().heldRequestBytes() == 0 && node.stats().heldReplyBytes() == 0);
    }

    @Test
    void clientsCarryOnThroughANewEpoch() throws Exception {
        node.broker.createTopic(ORDERS.topic(), 1);
        try (var producer = node.producer(Map.of());
                var consumer = node.consumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(ORDERS));
            producer.send(new ProducerRecord<>(ORDERS.topic(), "before")).get();
            assertThat(take(consumer, 1)).containsExactly("before");

            node.broker.setLeader(0, -1);
            var stalled = producer.send(new ProducerRecord<>(ORDERS.topic(), "after"));
            consumer.poll(Duration.ofMillis(100));
            node.broker.setLeader(0, InMemoryBroker.NODE);

            assertThat(stalled.get().offset()).isEqualTo(1);
            assertThat(take(consumer, 1)).containsExactly("after");
        }
    }

    @Test
    void aMentionedTopicIsCreatedWithTheDefaultPartitions() throws Exception {
        try (var producer = node.producer(Map.of())) {
            producer.send(new ProducerRecord<>("shop.new", "first")).get();
            assertThat(producer.partitionsFor("shop.new")).hasSize(2);
        }
    }

    @Test
    void aSearchByTimeFindsTheMessageInsideACompressedBatch() {
        node.broker.createTopic(ORDERS.topic(), 1);
        try (var producer = node.producer(Map.of("compression.type", "zstd", "linger.ms", 10_000))) {
            for (long time : new long[] {1000, 3000, 2000, 5000}) {
                producer.send(new ProducerRecord<>(ORDERS.topic(), 0, time, "key", "at " + time));
            }
        }

        try (var consumer = node.consumer(Map.of())) {
            assertThat(consumer.offsetsForTimes(Map.of(ORDERS, 1500L)).get(ORDERS))
                    .extracting("offset", "timestamp")
                    .containsExactly(1L, 3000L);
            assertThat(consumer.offsetsForTimes(Map.of(ORDERS, 5001L)).get(ORDERS))
                    .isNull();
            assertThat(consumer.beginningOffsets(List.of(ORDERS))).containsEntry(ORDERS, 0L);
            assertThat(consumer.endOffsets(List.of(ORDERS))).containsEntry(ORDERS, 4L);
        }
    }

    private static List<String> take(Consumer<String, String> consumer, int count) {
        List<String> values = new ArrayList<>();
        TestServer.await(count + " messages have come", () -> {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(50))) {
                values.add(record.value());
            }
            return values.size() >= count;
        });
        return values;
    }
}
