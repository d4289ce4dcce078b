package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.entry.BatchBytes;
import quire.system.Await;
import quire.system.Clients;
import quire.system.TestCluster;
import quire.system.differential.service.KafkaService;

/** Compacted topics as stock clients see them, and beside Apache Kafka's. */
class CompactedTopicsTest {
    private static final Duration LIMIT = Duration.ofSeconds(120);
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final long START_MILLIS = System.currentTimeMillis() - 60_000;
    private static final int PER_CODEC = 300;
    private static final int KEYS_PER_PASS = 917_504;

    /** Kafka cleans only the segments that a later message has closed. */
    private static final String TICK = "tick";

    private static final Map<String, String> PROMPT = Map.of(
            "cleanup.policy",
            "compact",
            "max.compaction.lag.ms",
            "100",
            "segment.ms",
            "100",
            "min.cleanable.dirty.ratio",
            "0");

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 4);

    private record Message(
            long offset, String key, @Nullable String value, long timestamp, List<Header> headers) {
        static Message of(ConsumerRecord<String, String> read) {
            return new Message(
                    read.offset(),
                    read.key(),
                    read.value(),
                    read.timestamp(),
                    List.of(read.headers().toArray()));
        }
    }

    @Test
    void javaLibrdkafkaAndKafkajsReadFromAnyOffsetToTheEnd() throws Exception {
        List<Message> everyCodec = writeAndAwaitCleaning("all-codecs", CODECS);
        List<Long> offsets = offsetsToTry(everyCodec, 13);
        try (var consumer = consumer(CLUSTER.bootstrap(), "all-codecs")) {
            for (long offset : offsets) {
                assertThat(readToEnd(consumer, offset)).isEqualTo(from(everyCodec, offset));
            }
        }
        assertReads(StockClient.PYTHON, "all-codecs", everyCodec, offsets);

        // By itself, kafkajs knows no other codec.
        List<Message> plainAndGzip = writeAndAwaitCleaning("two-codecs", List.of("none", "gzip", "none"));

        assertReads(StockClient.KAFKAJS, "two-codecs", plainAndGzip, offsetsToTry(plainAndGzip, 61));
    }

    @Test
    void compactionKeepsWhatKafkaKeepsAndRefusesWhatKafkaRefuses(@TempDir Path folder) throws Exception {
        try (var kafka = new KafkaService(folder, false)) {
            kafka.start();

            assertThat(observe(CLUSTER.bootstrap())).containsExactlyElementsOf(observe("127.0.0.1:" + kafka.port(1)));
        }
    }

    @Test
    void noCleanedBatchExceedsItsTopicsLimit() throws Exception {
        var settings = new TreeMap<>(PROMPT);
        settings.put("max.message.bytes", "1000");
        create(CLUSTER.admin(), "narrow", settings);
        try (var producer = producer(CLUSTER.bootstrap(), "none")) {
            for (int i = 0; i <= 20; i++) {
                producer.send(new ProducerRecord<>("narrow", "key" + i % 20, "x".repeat(600)))
                        .get();
            }
        }
        try (var consumer = consumer(CLUSTER.bootstrap(), "narrow")) {
            Await.until(
                    "a message is replaced", LIMIT, () -> readToEnd(consumer, 0).size() == 20);
        }

        assertThat(storedBytes("narrow")).as("with a header for each message").isGreaterThan(20 * (600 + 61));
    }

    @Test
    void aMessageOfExactlyTheLargestSizeIsCleanedAround() throws Exception {
        var settings = new TreeMap<>(PROMPT);
        settings.put("max.message.bytes", "" + BatchBytes.MAX_BYTES);
        create(CLUSTER.admin(), "exact", settings);
        Map<String, Object> large = Map.of("bootstrap.servers", CLUSTER.bootstrap(), "max.request.size", 9 << 20);
        try (var producer = new KafkaProducer<>(large, new StringSerializer(), new StringSerializer())) {
            IntStream.range(0, 100).forEach(_ -> {
                var _ = producer.send(new ProducerRecord<>("exact", "small", "old"));
            });
            producer.send(new ProducerRecord<>("exact", "big", "x".repeat(BatchBytes.MAX_BYTES - 77)))
                    .get();
            producer.send(new ProducerRecord<>("exact", "small", "new")).get();
        }

        try (var consumer = consumer(CLUSTER.bootstrap(), "exact")) {
            Await.until(
                    "the old values are gone",
                    LIMIT,
                    () -> readToEnd(consumer, 0).size() == 2);
            assertThat(readToEnd(consumer, 50)).map(Message::offset).containsExactly(100L, 101L);
            for (StockClient client : List.of(StockClient.PYTHON, StockClient.KAFKAJS)) {
                assertReads(client, "exact", readToEnd(consumer, 0), List.of(0L, 99L));
            }
        }
    }

    @Test
    void aMessageThatFitsOnlyAsItsProducerCompressedItKeepsItsBatchAndNoMore() throws Exception {
        var settings = new TreeMap<>(PROMPT);
        settings.putAll(Map.of("max.message.bytes", "" + BatchBytes.MAX_BYTES, "delete.retention.ms", "0"));
        create(CLUSTER.admin(), "inseparable", settings);
        writeBatches(
                "inseparable",
                List.of(List.of("replaced"), List.of("deleted", "big"), List.of("replaced"), List.of("-deleted")));

        try (var consumer = consumer(CLUSTER.bootstrap(), "inseparable")) {
            Await.until(
                    "the old value is gone",
                    LIMIT,
                    () -> readToEnd(consumer, 0).getFirst().offset() > 0);
            assertThat(readToEnd(consumer, 0))
                    .map(Message::key)
                    .containsExactly("deleted", "big", "replaced", "deleted");
        }
        CLUSTER.admin().deleteTopics(List.of("inseparable")).all().get();
    }

    /** @param fitting how many of the batch's keys the first pass has room for */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aPassThatRunsOutOfRoomForKeysWithinAnIndivisibleBatchStillCleans(int fitting) throws Exception {
        String topic = "crowded" + fitting;
        var settings = new TreeMap<>(PROMPT);
        settings.putAll(Map.of("max.message.bytes", "" + BatchBytes.MAX_BYTES, "cleanup.policy", "delete"));
        create(CLUSTER.admin(), topic, settings);
        int fillers = KEYS_PER_PASS - fitting - 2;
        try (var producer = producer(CLUSTER.bootstrap(), "none")) {
            for (int key = 0; key < fillers; key++) {
                var _ = producer.send(new ProducerRecord<>(topic, "" + key, ""));
            }
        }
        writeBatches(
                topic,
                List.of(List.of("replaced", "late"), List.of("before", "big", "new", "late"), List.of("replaced")));

        try (var consumer = consumer(CLUSTER.bootstrap(), topic)) {
            assertThat(readToEnd(consumer, fillers)).hasSize(7);
            assertThat(alter(CLUSTER.admin(), topic, OpType.SET, "cleanup.policy", "compact"))
                    .isEqualTo("done");

            Await.until(
                    "the old values are gone",
                    LIMIT,
                    () -> readToEnd(consumer, fillers).size() <= 5);
            assertThat(readToEnd(consumer, fillers - 1))
                    .map(Message::key)
                    .containsExactly("" + (fillers - 1), "before", "big", "new", "late", "replaced");
        }
        CLUSTER.admin().deleteTopics(List.of(topic)).all().get();
    }

    /** The key "big" gets a message that fits only as it is compressed here. A minus stands for a tombstone. */
    private static void writeBatches(String topic, List<List<String>> batches) {
        // Its halves are alike, and further apart than a cleaning's compressor looks.
        byte[] noise = new byte[5 << 20];
        new Random(1).nextBytes(noise);
        byte[] big =
                ByteBuffer.allocate(14 << 20).put(noise).put(9 << 20, noise).array();
        Map<String, Object> tight = Map.of(
                "bootstrap.servers",
                CLUSTER.bootstrap(),
                "max.request.size",
                20 << 20,
                // The producer expects the big message to grow as tiny batches do, and must still see room behind it.
                "batch.size",
                48 << 20,
                "buffer.memory",
                48 << 20,
                "linger.ms",
                60_000,
                "compression.type",
                "zstd",
                "compression.zstd.level",
                20);
        try (var producer = new KafkaProducer<>(tight, new StringSerializer(), new ByteArraySerializer())) {
            for (List<String> batch : batches) {
                for (String key : batch) {
                    byte[] value = key.startsWith("-") ? null : key.equals("big") ? big : new byte[1];
                    var _ = producer.send(new ProducerRecord<>(topic, key.replace("-", ""), value));
                }
                producer.flush();
            }
        }
    }

    private static long storedBytes(String topic) throws Exception {
        return CLUSTER.admin().describeLogDirs(List.of(1, 2, 3)).allDescriptions().get().values().stream()
                .flatMap(folders -> folders.values().stream())
                .map(folder -> folder.replicaInfos().get(new TopicPartition(topic, 0)))
                .mapToLong(replica -> replica == null ? 0 : replica.size())
                .max()
                .orElseThrow();
    }

    @Test
    void theMostAwkwardMessagesSurviveACleaning() throws Exception {
        String topic = "awkward";
        create(CLUSTER.admin(), topic, Map.of("max.message.bytes", "" + (8 << 20)));
        byte[] noise = new byte[3 << 20];
        new Random(1).nextBytes(noise);
        List<ProducerRecord<String, String>> records = new ArrayList<>(List.of(
                new ProducerRecord<>(topic, "replaced", "first"),
                new ProducerRecord<>(
                        topic,
                        "too large at the default level",
                        Base64.getEncoder().encodeToString(noise).repeat(4)),
                new ProducerRecord<>(topic, "inflated", "x".repeat(20 << 20)),
                new ProducerRecord<>(topic, 0, "headers", "", Collections.nCopies(500_000, new RecordHeader("", null))),
                new ProducerRecord<>(topic, 0, 0L, "earliest", "")));
        IntStream.range(0, 20_000).forEach(i -> records.add(new ProducerRecord<>(topic, "key" + i, "")));
        records.add(new ProducerRecord<>(topic, "replaced", "second"));
        Map<String, Object> tight = Map.of(
                "bootstrap.servers",
                CLUSTER.bootstrap(),
                "compression.type",
                "zstd",
                "compression.zstd.level",
                17,
                "max.request.size",
                30 << 20);
        try (var producer = new KafkaProducer<>(tight, new StringSerializer(), new StringSerializer())) {
            for (var sent : records.stream().map(producer::send).toList()) {
                sent.get();
            }
        }

        for (var setting : PROMPT.entrySet()) {
            alter(CLUSTER.admin(), topic, OpType.SET, setting.getKey(), setting.getValue());
        }

        try (var consumer = consumer(CLUSTER.bootstrap(), topic)) {
            Await.until(
                    "the first is replaced", LIMIT, () -> readToEnd(consumer, 0).size() < records.size());
            assertThat(readToEnd(consumer, 0))
                    .map(read -> Objects.hash(
                            read.key(), read.value(), read.headers().size()))
                    .isEqualTo(records.stream()
                            .skip(1)
                            .map(sent -> Objects.hash(
                                    sent.key(), sent.value(), sent.headers().toArray().length))
                            .toList());
        }
    }

    private static List<Object> observe(String bootstrap) throws Exception {
        String topic = "beside-kafka";
        var partition = new TopicPartition(topic, 0);
        List<Object> seen = new ArrayList<>();
        try (Admin admin = Admin.create(Clients.settings(bootstrap));
                var producer = producer(bootstrap, "none");
                var consumer = consumer(bootstrap, topic)) {
            // It starts as an ordinary topic, with a message that compaction can't keep.
            create(admin, topic, Map.of("delete.retention.ms", "0"));
            producer.send(new ProducerRecord<>(topic, "no key")).get();
            List<Message> written = write(bootstrap, topic, CODECS);
            for (var setting : new TreeMap<>(PROMPT).entrySet()) {
                seen.add(alter(admin, topic, OpType.SET, setting.getKey(), setting.getValue()));
            }
            long values = lastOfEachKey(written).stream()
                    .filter(message -> message.value() != null)
                    .count();
            Await.until("replaced messages and tombstones are gone", LIMIT, () -> {
                producer.send(new ProducerRecord<>(topic, TICK, "")).get();
                return withoutTicks(readToEnd(consumer, 0)).size() <= values;
            });
            seen.addAll(withoutTicks(readToEnd(consumer, 0)));
            seen.add(consumer.beginningOffsets(List.of(partition)));
            for (int index = 0; index < written.size() - PER_CODEC; index += 97) {
                seen.add(consumer
                        .offsetsForTimes(Map.of(partition, written.get(index).timestamp()))
                        .values()
                        .stream()
                        .map(OffsetAndTimestamp::offset)
                        .toList());
            }
            seen.add(outcome(producer.send(new ProducerRecord<>(topic, "no key"))));
            seen.add(outcome(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(5)))
                    .all()));
            seen.add(alter(admin, topic, OpType.SET, "min.compaction.lag.ms", "101"));
            seen.add(alter(admin, topic, OpType.APPEND, "cleanup.policy", "archive"));
            seen.add(alter(admin, topic, OpType.APPEND, "cleanup.policy", "delete"));
            Await.until(
                    "records can be deleted",
                    LIMIT,
                    () -> outcome(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(700)))
                                    .all())
                            .equals("done"));
            seen.add(consumer.beginningOffsets(List.of(partition)));
            seen.add(alter(admin, topic, OpType.SUBTRACT, "cleanup.policy", "compact"));
            Await.until(
                    "a message needs no key",
                    LIMIT,
                    () -> outcome(producer.send(new ProducerRecord<>(topic, TICK)))
                            .equals("done"));
            seen.add(withoutTicks(readToEnd(consumer, 700)));
        }
        return seen;
    }

    private static List<Message> writeAndAwaitCleaning(String topic, List<String> codecs) throws Exception {
        create(CLUSTER.admin(), topic, PROMPT);
        List<Message> survivors = lastOfEachKey(write(CLUSTER.bootstrap(), topic, codecs));
        try (var consumer = consumer(CLUSTER.bootstrap(), topic)) {
            Await.until(
                    "replaced messages are gone",
                    LIMIT,
                    () -> readToEnd(consumer, 0).size() <= survivors.size());
        }
        return survivors;
    }

    /** Mostly a few keys, so that survivors are far apart. Each run writes the same, with the same times. */
    private static List<Message> write(String bootstrap, String topic, List<String> codecs) throws Exception {
        var random = new Random(1);
        List<Message> written = new ArrayList<>();
        for (String codec : codecs) {
            Map<ProducerRecord<String, String>, Future<RecordMetadata>> sent = new LinkedHashMap<>();
            try (var producer = producer(bootstrap, codec)) {
                for (int i = 0; i < PER_CODEC; i++) {
                    String key = "key" + random.nextInt(random.nextInt(10) == 0 ? 1000 : 5);
                    long time = START_MILLIS + 10L * (written.size() + i) + random.nextInt(50);
                    var record = new ProducerRecord<>(topic, 0, time, key, random.nextInt(5) == 0 ? null : codec + i);
                    record.headers().add("index", ("" + i).getBytes(StandardCharsets.UTF_8));
                    Future<RecordMetadata> answer = producer.send(record);
                    sent.put(record, answer);
                    if (i == 0) {
                        // Kafka may refuse a new topic's first batch, and accept the second.
                        answer.get();
                    }
                }
            }
            for (var each : sent.entrySet()) {
                ProducerRecord<String, String> record = each.getKey();
                written.add(new Message(
                        each.getValue().get().offset(),
                        record.key(),
                        record.value(),
                        record.timestamp(),
                        List.of(record.headers().toArray())));
            }
        }
        return written;
    }

    private static void assertReads(StockClient client, String topic, List<Message> survivors, List<Long> offsets) {
        assertThat(client.readToEnd(
                        CLUSTER.bootstrap(), topic, survivors.getLast().offset() + 1, offsets))
                .containsExactlyElementsOf(offsets.stream()
                        .flatMap(offset -> from(survivors, offset).stream()
                                .map(message ->
                                        offset + " " + message.offset() + " " + message.key() + " " + message.value()))
                        .toList());
    }

    /** Those around each change of codec too, since a cleaned batch ends there. */
    private static List<Long> offsetsToTry(List<Message> survivors, int stride) {
        return LongStream.rangeClosed(0, survivors.getLast().offset())
                .filter(offset -> offset % stride == 0 || (offset + 1) % PER_CODEC < 2)
                .boxed()
                .toList();
    }

    private static List<Message> readToEnd(KafkaConsumer<String, String> consumer, long offset) {
        return StockClient.readToEnd(consumer, offset).stream().map(Message::of).toList();
    }

    private static List<Message> lastOfEachKey(List<Message> written) {
        SequencedMap<String, Message> last = new LinkedHashMap<>();
        written.forEach(message -> last.putLast(message.key(), message));
        return List.copyOf(last.values());
    }

    private static List<Message> from(List<Message> messages, long offset) {
        return messages.stream().filter(message -> message.offset() >= offset).toList();
    }

    private static List<Message> withoutTicks(List<Message> messages) {
        return messages.stream()
                .filter(message -> !TICK.equals(message.key()) && !TICK.equals(message.value()))
                .toList();
    }

    private static void create(Admin admin, String topic, Map<String, String> settings) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(settings)))
                .all()
                .get();
    }

    private static String alter(Admin admin, String topic, OpType operation, String name, String value)
            throws InterruptedException {
        var change = new AlterConfigOp(new ConfigEntry(name, value), operation);
        return outcome(admin.incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                .all());
    }

    private static String outcome(Future<?> request) throws InterruptedException {
        try {
            request.get();
            return "done";
        } catch (ExecutionException e) {
            return Errors.forException(e.getCause()).name();
        }
    }

    private static KafkaProducer<String, String> producer(String bootstrap, String codec) {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", bootstrap, "compression.type", codec),
                new StringSerializer(),
                new StringSerializer());
    }

    private static KafkaConsumer<String, String> consumer(String bootstrap, String topic) {
        var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        bootstrap,
                        "auto.offset.reset",
                        "none",
                        "fetch.max.wait.ms",
                        10,
                        "allow.auto.create.topics",
                        false),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(List.of(new TopicPartition(topic, 0)));
        return consumer;
    }
}
