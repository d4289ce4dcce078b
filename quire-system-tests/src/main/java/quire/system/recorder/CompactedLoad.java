package quire.system.recorder;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import quire.system.history.Event.Job;
import quire.system.history.Event.KeyWrite;
import quire.system.history.Event.KeyedMessage;
import quire.system.history.Event.TableRead;

/** Sets and deletes the keys of a topic that is cleaned every second or two, moves its partitions, and keeps reading them whole. */
final class CompactedLoad {
    private static final int PARTITIONS = 4;
    private static final long TOMBSTONE_MILLIS = 5000;
    private static final int HOT_KEYS = 10;
    private static final int COLD_KEYS = 1000;
    private static final int WRITES_PER_LARGE_ONE = 400;
    private static final int WRITES_UNTIL_IT_IS_REPLACED = 250;

    /** A dead letter's headers fit beside it. */
    private static final int LARGEST_VALUE_BYTES = (8 << 20) - 1024;

    private static final Duration READ_LIMIT = Duration.ofMinutes(4);

    private final RecordingSession session;
    private final Operator operator;
    private final List<TopicPartition> partitions;
    private final boolean isShared;
    private final Random random = new Random();
    private long sequence;

    /** @param isShared whether the partitions are those of the {@link SharedTopic}, where some values are large */
    CompactedLoad(RecordingSession session, Operator operator, List<TopicPartition> partitions, boolean isShared) {
        this.session = session;
        this.operator = operator;
        this.partitions = partitions;
        this.isShared = isShared;
    }

    static List<TopicPartition> createTopic(Topics topics) {
        return topics.createLasting("table", PARTITIONS, settings(Duration.ofMillis(500)));
    }

    /** In a map to add to. */
    static Map<String, String> settings(Duration longestLag) {
        return new HashMap<>(Map.of(
                "cleanup.policy",
                "compact",
                "max.compaction.lag.ms",
                "" + longestLag.toMillis(),
                "delete.retention.ms",
                "" + TOMBSTONE_MILLIS));
    }

    static String anyKey(Random random) {
        return "key" + random.nextInt(random.nextBoolean() ? HOT_KEYS : COLD_KEYS);
    }

    /** No other writer's messages have a header. */
    static boolean wrote(ConsumerRecord<?, ?> record) {
        return record.headers().iterator().hasNext();
    }

    void start(boolean withMoves) {
        session.spawn("table-writer", this::write);
        session.spawn("table-reader", () -> session.every(Duration.ofSeconds(isShared ? 4 : 1), this::readAll));
        if (withMoves) {
            session.spawn(
                    "table-mover",
                    () -> session.every(Duration.ofSeconds(2), () -> operator.moveBlindly(List.of(anyPartition()))));
        }
    }

    private void write() {
        Map<String, Object> settings = session.clientSettings("table-writer");
        if (isShared) {
            settings.put("max.request.size", SharedTopic.LARGEST_BATCH_BYTES);
        }
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            session.every(Duration.ofMillis(isShared ? 20 : 4), () -> send(producer));
        }
    }

    private void send(KafkaProducer<String, String> producer) {
        long number = sequence++;
        boolean hasLargeKey = isLarge(number) || isLarge(number - WRITES_UNTIL_IT_IS_REPLACED);
        TopicPartition partition = hasLargeKey
                ? partitions.get((int) (number / WRITES_PER_LARGE_ONE % partitions.size()))
                : anyPartition();
        String key = hasLargeKey ? "large" : anyKey(random);
        boolean tombstone = random.nextInt(4) == 0 && !isLarge(number);
        var record =
                new ProducerRecord<>(partition.topic(), partition.partition(), key, tombstone ? null : valueOf(number));
        record.headers().add(Long.toString(number), null);
        long askedAt = session.now();
        int checksum =
                RecordedPayloads.checksum(tombstone ? null : record.value().getBytes(StandardCharsets.UTF_8));
        var _ = producer.send(record, (metadata, failure) -> {
            var message = new KeyedMessage(failure == null ? metadata.offset() : -1, key, number, tombstone);
            session.history.add(new KeyWrite(askedAt, session.now(), session.nameOf(partition), message));
            if (isShared && message.offset() >= 0) {
                session.history.add(new Job(session.now(), session.nameOf(partition), message.offset(), checksum));
            }
        });
    }

    private boolean isLarge(long sequence) {
        return isShared && sequence % WRITES_PER_LARGE_ONE == 0;
    }

    /** Long enough that a cleaning takes several commits. Large ones go from the largest size down to a sixteenth of it, in turn. */
    private String valueOf(long sequence) {
        int length = isLarge(sequence) ? LARGEST_VALUE_BYTES >> (int) (sequence / WRITES_PER_LARGE_ONE % 5) : 1000;
        String digits = Long.toString(sequence);
        return " ".repeat(length - digits.length()) + digits;
    }

    void readAll() {
        String isolation = isShared ? "read_committed" : "read_uncommitted";
        // A committed reader would be told the stable offset, which may lie before acknowledged writes.
        try (var ends = session.consumer("table-ends", Map.of());
                var consumer = session.consumer(
                        "table-reader", Map.of("fetch.max.wait.ms", 10, "isolation.level", isolation))) {
            partitions.forEach(partition -> read(ends, consumer, partition));
        }
    }

    private void read(KafkaConsumer<?, ?> ends, KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition) {
        long askedAt = session.now();
        consumer.assign(List.of(partition));
        consumer.seek(partition, 0);
        long end = ends.endOffsets(List.of(partition), READ_LIMIT).getOrDefault(partition, 0L);
        List<KeyedMessage> messages = new ArrayList<>();
        while (consumer.position(partition, READ_LIMIT) < end) {
            if (session.now() - askedAt > READ_LIMIT.toNanos() / 1000) {
                throw new IllegalStateException(
                        partition + " can't be read beyond offset " + consumer.position(partition));
            }
            consumer.poll(Duration.ofMillis(200)).forEach(record -> {
                if (wrote(record)) {
                    messages.add(describe(record));
                }
            });
        }
        messages.removeIf(message -> message.offset() >= end);
        session.history.add(
                new TableRead(askedAt, session.now(), session.nameOf(partition), end, TOMBSTONE_MILLIS, messages));
    }

    /** One whose value isn't the one that goes with its sequence is given a sequence that nobody has written. */
    private KeyedMessage describe(ConsumerRecord<byte[], byte[]> record) {
        long number = Long.parseLong(record.headers().iterator().next().key());
        boolean isIntact =
                record.value() == null || valueOf(number).equals(new String(record.value(), StandardCharsets.UTF_8));
        return new KeyedMessage(
                record.offset(),
                new String(record.key(), StandardCharsets.UTF_8),
                isIntact ? number : -1,
                record.value() == null);
    }

    private TopicPartition anyPartition() {
        return partitions.get(random.nextInt(partitions.size()));
    }
}
