package quire.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.kafka.batch.BatchRewriter;
import quire.model.Outcome;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;

/** The topic settings that change what becomes of a batch, as a stock client sees them. */
class TopicRulesTest {
    private static final TopicPartition ORDERS = new TopicPartition("shop.orders", 0);
    private static final long HOUR = Duration.ofHours(1).toMillis();

    private final TestServer node = new TestServer();
    private final List<byte[]> appended = new CopyOnWriteArrayList<>();
    private final long now = System.currentTimeMillis();

    TopicRulesTest() {
        node.broker.appendFault = batch -> {
            appended.add(batch.clone());
            return Outcome.OK;
        };
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void aTimestampInMicrosecondsIsRefusedByDefaultAndSpoilsNoSearch() throws Exception {
        create(Map.of());
        send(1000, "old");
        assertThatThrownBy(() -> send(now * 1000, "microseconds"))
                .hasCauseInstanceOf(InvalidTimestampException.class)
                .hasMessageContaining("message.timestamp.after.max.ms");
        send(now + HOUR / 2, "soon");

        try (var consumer = node.consumer(Map.of())) {
            assertThat(consumer.offsetsForTimes(Map.of(ORDERS, now)).get(ORDERS))
                    .extracting("offset", "timestamp")
                    .containsExactly(1L, now + HOUR / 2);
        }
    }

    @ParameterizedTest
    @CsvSource({"none, key", "zstd, key", "none, timestamp", "gzip, timestamp"})
    void onlyTheMessageThatBreaksARuleIsReportedAsInvalid(String codec, String fault) throws Exception {
        create(Map.of("cleanup.policy", "compact"));
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        try (var producer = node.producer(Map.of("linger.ms", 60_000, "compression.type", codec))) {
            for (int i = 0; i < 3; i++) {
                long timestamp = i == 1 && fault.equals("timestamp") ? now + 2 * HOUR : now;
                String key = i == 1 && fault.equals("key") ? null : "key";
                sent.add(producer.send(new ProducerRecord<>(ORDERS.topic(), 0, timestamp, key, "value")));
            }
        }

        assertThatThrownBy(sent.get(1)::get)
                .cause()
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(fault);
        for (var neighbour : List.of(sent.getFirst(), sent.getLast())) {
            assertThatThrownBy(neighbour::get).cause().isNotInstanceOf(ApiException.class);
        }
        assertThat(appended).isEmpty();
    }

    @Test
    void aReplyBlamesABoundedNumberOfMessages() throws Exception {
        create(Map.of("cleanup.policy", "compact"));
        try (var client = new RawClient(node.port)) {
            var keyless = Stream.generate(() -> new SimpleRecord(now, null, new byte[0]))
                    .limit(40_000);
            Requests.send(
                    client,
                    ORDERS.topic(),
                    0,
                    MemoryRecords.withRecords(Compression.NONE, keyless.toArray(SimpleRecord[]::new)));

            var answer = Requests.acknowledgement(client);
            assertThat(answer.recordErrors()).hasSize(16_384);
            assertThat(answer.logStartOffset())
                    .as("which a deposed leader would get wrong")
                    .isEqualTo(-1);
        }
    }

    @Test
    void aTopicSetsItsOwnBoundsOnTimestamps() throws Exception {
        create(Map.of(
                "message.timestamp.after.max.ms", "" + Long.MAX_VALUE, "message.timestamp.before.max.ms", "" + HOUR));

        send(Long.MAX_VALUE, "far ahead");
        send(now - HOUR / 2, "recent");
        assertThatThrownBy(() -> send(now - 2 * HOUR, "old")).hasMessageContaining("message.timestamp.before.max.ms");

        assertThat(appended).hasSize(2);
    }

    @Test
    void aBatchOverItsTopicsLimitIsRefused() throws Exception {
        create(Map.of("max.message.bytes", "2000"));

        send(now, "x".repeat(1900));
        assertThatThrownBy(() -> send(now, "x".repeat(2000))).hasCauseInstanceOf(RecordTooLargeException.class);

        assertThat(appended).hasSize(1);
    }

    @Test
    void aNodeThatHasNotHeardOfARaisedLimitAsksBeforeItRefuses() throws Exception {
        create(Map.of("max.message.bytes", "2000"));
        long number = node.broker.cluster().catalog().topics().iterator().next().number();
        node.broker.learntAtSync =
                List.of(new AdminCommand.ConfigureTopic(number, Map.of("max.message.bytes", "9000"), List.of()));

        assertThat(send(now, "x".repeat(5000)).offset()).isZero();
    }

    @Test
    void aLimitHoldsWhileNoControllerAnswers() throws Exception {
        create(Map.of("max.message.bytes", "2000"));
        node.broker.synced = CompletableFuture.completedFuture(false);

        assertThatThrownBy(() -> send(now, "x".repeat(5000))).hasCauseInstanceOf(RecordTooLargeException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "lz4"})
    void withLogAppendTimeProducersConsumersAndSearchesAllSeeTheLeadersTime(String codec) throws Exception {
        create(Map.of("message.timestamp.type", "LogAppendTime"));
        List<CompletableFuture<RecordMetadata>> sent = new ArrayList<>();
        try (var producer = node.producer(Map.of("compression.type", codec, "linger.ms", 10_000))) {
            for (long time : new long[] {now * 1000, 5}) {
                var answer = new CompletableFuture<RecordMetadata>();
                producer.send(
                        new ProducerRecord<>(ORDERS.topic(), 0, time, "key", "value"),
                        (metadata, _) -> answer.complete(metadata));
                sent.add(answer);
            }
        }
        long told = sent.getFirst().get().timestamp();

        assertThat(told).isBetween(now, System.currentTimeMillis());
        assertThat(consume(2))
                .allMatch(record ->
                        record.timestamp() == told && record.timestampType() == TimestampType.LOG_APPEND_TIME);
        try (var consumer = node.consumer(Map.of())) {
            assertThat(consumer.offsetsForTimes(Map.of(ORDERS, 6L)).get(ORDERS))
                    .extracting("offset", "timestamp")
                    .containsExactly(0L, told);
            assertThat(consumer.offsetsForTimes(Map.of(ORDERS, told + 1)).get(ORDERS))
                    .isNull();
        }
    }

    @Test
    void aRepeatIsToldTheAppendTimeOfItsOriginal() throws Exception {
        create(Map.of("message.timestamp.type", "LogAppendTime"));
        RecordMetadata original = send(5, "once");
        TestServer.await("the clock has moved on", () -> System.currentTimeMillis() > original.timestamp());
        node.broker.repeatedOffset = original.offset();

        assertThat(send(5, "once").timestamp()).isEqualTo(original.timestamp());
    }

    @Test
    void aRepeatWhoseOriginalLayInAGapIsNotToldALaterBatchsAppendTime() throws Exception {
        create(Map.of("message.timestamp.type", "LogAppendTime"));
        send(5, "gone");
        send(5, "later");
        long id = requireNonNull(node.broker.cluster().catalog().topic(ORDERS.topic()))
                .partitionId(0);
        node.broker.log(id).byEndOffset.pollFirstEntry();
        node.broker.repeatedOffset = 0;

        assertThat(send(5, "gone").timestamp()).isEqualTo(5);
    }

    @Test
    void aRetryThatIsStampedAndCompressedAnewIsStillACopyOfItsOriginal() throws Exception {
        create(Map.of("message.timestamp.type", "LogAppendTime", "compression.type", "gzip"));
        node.broker.appendFault = batch -> {
            appended.add(batch.clone());
            return appended.size() == 1 ? Outcome.TIMED_OUT : Outcome.OK;
        };

        send(now, "once");

        assertThat(new BatchBytes(appended.get(1)).maxTimestamp())
                .isGreaterThan(new BatchBytes(appended.get(0)).maxTimestamp());
        assertThat(new BatchBytes(appended.get(1)).isCopyOf(new BatchBytes(appended.get(0)).fingerprint()))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "none,gzip,GZIP",
        "none,zstd,ZSTD",
        "gzip,snappy,SNAPPY",
        "zstd,lz4,LZ4",
        "snappy,uncompressed,NONE",
        "lz4,lz4,LZ4",
        "gzip,producer,GZIP"
    })
    void batchesAreStoredInTheTopicsCodecAndKeepTheirOrder(String sentIn, String setting, CompressionType stored)
            throws Exception {
        create(Map.of("compression.type", setting));
        List<String> values = IntStream.range(0, 2000)
                .mapToObj(i -> i + "x".repeat(i % 700 == 0 ? 500_000 : i % 50))
                .toList();

        try (var producer = node.producer(Map.of("compression.type", sentIn, "batch.size", 2000))) {
            values.forEach(value -> producer.send(new ProducerRecord<>(ORDERS.topic(), 0, "key", value)));
        }

        assertThat(appended).isNotEmpty().allMatch(batch -> BatchRewriter.hasCodec(new BatchBytes(batch), stored));
        assertThat(consume(values.size()).stream()
                        .map(ConsumerRecord::value)
                        .toList()
                        .equals(values))
                .isTrue();
    }

    @Test
    void aBatchThatOutgrowsTheLimitInTheTopicsCodecIsRefused() throws Exception {
        create(Map.of("compression.type", "uncompressed", "max.message.bytes", "50000"));
        String value = new SplittableRandom(1)
                .ints(100)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining())
                .repeat(100);

        try (var producer = node.producer(Map.of("compression.type", "zstd"))) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>(ORDERS.topic(), value))
                            .get())
                    .hasCauseInstanceOf(RecordTooLargeException.class);
        }
        assertThat(appended).isEmpty();
    }

    private void create(Map<String, String> settings) throws Exception {
        try (var admin = node.admin()) {
            admin.createTopics(List.of(new NewTopic(ORDERS.topic(), 1, (short) 1).configs(settings)))
                    .all()
                    .get();
        }
    }

    private RecordMetadata send(long timestamp, String value) throws Exception {
        try (var producer = node.producer(Map.of())) {
            return producer.send(new ProducerRecord<>(ORDERS.topic(), 0, timestamp, "key", value))
                    .get();
        }
    }

    private List<ConsumerRecord<String, String>> consume(int count) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = node.consumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(ORDERS));
            TestServer.await(count + " messages have come", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return records.size() >= count;
            });
        }
        return records;
    }
}
