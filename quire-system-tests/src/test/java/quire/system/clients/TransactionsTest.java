package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.system.Processes;
import quire.system.TestCluster;

/** Transactions as stock clients and Kafka's tools see them. */
class TransactionsTest {
    private static final Duration LIMIT = Duration.ofSeconds(120);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 4);

    @ParameterizedTest
    @EnumSource(names = {"PYTHON", "KAFKAJS"})
    void aClientOfTheOlderProtocolCommitsAndAbortsMessagesWithOffsets(StockClient client) throws Exception {
        String name = "by-" + client;
        CLUSTER.createTopic(name, 1);

        Processes.run("", client.program("transact", name, CLUSTER.bootstrap(), List.of()))
                .checked();

        assertThat(committedValues(name)).containsExactly("1", "3");
        assertThat(stableOffset(name)).isEqualTo(3);
    }

    @Test
    void javaLibrdkafkaAndKafkajsReadOnlyCommittedMessagesFromAnyOffsetToTheEnd() throws Exception {
        String topic = "interleaved";
        NavigableMap<Long, String> committed = writeInterleaved(topic);
        long end = committed.lastKey() + 1;
        List<String> expected = new ArrayList<>();
        try (var consumer = consumer(topic)) {
            for (long from = 0; from < end; from++) {
                assertThat(read(consumer, from, end)).isEqualTo(committed.tailMap(from));
                for (var message : committed.tailMap(from).entrySet()) {
                    expected.add("%d %d key %s".formatted(from, message.getKey(), message.getValue()));
                }
            }
        }
        for (StockClient client : List.of(StockClient.PYTHON, StockClient.KAFKAJS)) {
            assertThat(client.readToEnd(
                            CLUSTER.bootstrap(),
                            topic,
                            end,
                            LongStream.range(0, end).boxed().toList()))
                    .as(client.name())
                    .isEqualTo(expected);
        }
    }

    /** Returns the committed messages by offset. The last is in no transaction. */
    private static NavigableMap<Long, String> writeInterleaved(String topic) throws Exception {
        CLUSTER.createTopic(topic, 1);
        var random = new Random(1);
        NavigableMap<Long, String> committed = new TreeMap<>();
        try (var outer = producer("outer", 60_000);
                var inner = producer("inner", 60_000)) {
            for (int round = 0; round < 8; round++) {
                boolean outerCommits = round % 2 == 0;
                boolean innerCommits = random.nextBoolean();
                outer.beginTransaction();
                inner.beginTransaction();
                long first = send(outer, topic, "first" + round);
                long between = send(inner, topic, "between" + round);
                end(inner, innerCommits);
                long last = send(outer, topic, "last" + round);
                end(outer, outerCommits);
                committed.putAll(outerCommits ? Map.of(first, "first" + round, last, "last" + round) : Map.of());
                committed.putAll(innerCommits ? Map.of(between, "between" + round) : Map.of());
            }
        }
        committed.put(sendPlain(topic), "plain");
        return committed;
    }

    @Test
    void anAbandonedTransactionTimesOutAndItsProducerCannotCommit() throws Exception {
        CLUSTER.createTopic("abandoned", 1);
        try (var producer = producer("abandoned", 5000)) {
            producer.beginTransaction();
            send(producer, "abandoned", "late");

            assertThat(committedValues("abandoned")).isEmpty();
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
    }

    @Test
    void anOpenTransactionOutlivesACrashOfEveryNode() throws Exception {
        String name = "crashed";
        CLUSTER.createTopic(name, 1);
        try (var producer = producer(name, 600_000);
                var consumer = consumer(name)) {
            producer.beginTransaction();
            send(producer, name, "before");
            producer.sendOffsetsToTransaction(
                    Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(7)), consumer.groupMetadata());

            CLUSTER.killAll();
            CLUSTER.startStopped();
            CLUSTER.awaitReady();

            send(producer, name, "after");
            producer.commitTransaction();
        }
        assertThat(committedValues(name)).containsExactly("before", "after");
        assertThat(stableOffset(name)).isEqualTo(7);
    }

    @Test
    void kafkaTransactionsShowsAnOpenTransactionAndEndsIt() throws Exception {
        CLUSTER.createTopic("watched", 1);
        try (var producer = producer("stuck", 600_000)) {
            producer.beginTransaction();
            send(producer, "watched", "open");

            assertThat(tool("list --transactional-id-pattern st.*")).containsPattern("stuck.*Ongoing");
            assertThat(tool("describe --transactional-id stuck")).containsPattern("Ongoing.*600000.*watched-0");
            assertThat(tool("find-hanging --topic watched --max-transaction-timeout 0"))
                    .doesNotContain("watched");
            tool("forceTerminateTransaction --transactionalId stuck");

            assertThat(committedValues("watched")).isEmpty();
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
    }

    @Test
    void aTenantAtItsQuotaKeepsItsIdsButGetsNoMore() {
        CLUSTER.createTopic("small.orders", 1);
        CLUSTER.quire("tenant", "quota", "small", "transactional-ids=1").checked();
        producer("small.Aa", 60_000).close();

        // Both ids have one hash, and so one coordinator.
        assertThatThrownBy(() -> producer("small.BB", 60_000)).hasMessageContaining(Errors.POLICY_VIOLATION.message());
        producer("small.Aa", 60_000).close();
    }

    private static String tool(String arguments) {
        return Processes.run(
                        "", StockClient.kafkaTool("TransactionsCommand", CLUSTER.bootstrap(), arguments.split(" ")))
                .checked();
    }

    /** Waits for the topic's open transactions to end. */
    private static Collection<String> committedValues(String topic) throws Exception {
        long last = sendPlain(topic);
        try (var consumer = consumer(topic)) {
            return read(consumer, 0, last + 1).headMap(last).values();
        }
    }

    private static NavigableMap<Long, String> read(KafkaConsumer<String, String> consumer, long from, long end) {
        TopicPartition partition = consumer.assignment().iterator().next();
        NavigableMap<Long, String> read = new TreeMap<>();
        consumer.seek(partition, from);
        for (long start = System.nanoTime(); consumer.position(partition) < end; ) {
            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as("reading from %d", from)
                    .isLessThan(LIMIT);
            consumer.poll(Duration.ofMillis(100)).forEach(record -> read.put(record.offset(), record.value()));
        }
        return read;
    }

    private static long stableOffset(String name) {
        try (var consumer = consumer(name)) {
            return consumer.committed(consumer.assignment(), LIMIT)
                    .values()
                    .iterator()
                    .next()
                    .offset();
        }
    }

    private static long send(KafkaProducer<String, String> producer, String topic, String value) throws Exception {
        return producer.send(new ProducerRecord<>(topic, "key", value)).get().offset();
    }

    private static long sendPlain(String topic) throws Exception {
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", CLUSTER.bootstrap()), new StringSerializer(), new StringSerializer())) {
            return send(producer, topic, "plain");
        }
    }

    private static void end(KafkaProducer<String, String> producer, boolean commits) {
        if (commits) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }

    private static KafkaProducer<String, String> producer(String id, int timeoutMillis) {
        var producer = new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        CLUSTER.bootstrap(),
                        "transactional.id",
                        id,
                        "transaction.timeout.ms",
                        timeoutMillis),
                new StringSerializer(),
                new StringSerializer());
        try {
            producer.initTransactions();
        } catch (RuntimeException e) {
            producer.close();
            throw e;
        }
        return producer;
    }

    /** In a group of the topic's name. */
    private static KafkaConsumer<String, String> consumer(String topic) {
        var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        CLUSTER.bootstrap(),
                        "isolation.level",
                        "read_committed",
                        "group.id",
                        topic,
                        "enable.auto.commit",
                        false,
                        "fetch.max.wait.ms",
                        10),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(List.of(new TopicPartition(topic, 0)));
        return consumer;
    }
}
