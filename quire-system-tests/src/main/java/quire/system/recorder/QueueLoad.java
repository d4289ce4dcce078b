package quire.system.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.SharePartitionOffsetInfo;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import quire.system.Await;
import quire.system.history.Event;

/** Stock share consumers on partitions that others write to and move. They release and reject some messages, and record all that they hear. */
final class QueueLoad {
    private static final int WORKERS = 4;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration CALL_LIMIT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(120);

    private final RecordingSession session;
    private final Admin admin;
    private final String group;
    private final List<TopicPartition> partitions;
    private final List<TopicPartition> shared;
    private final TopicPartition deadLetters;

    /**
     * @param plain all the partitions of some topics
     * @param shared those of the {@link SharedTopic}, if there is one
     */
    QueueLoad(
            RecordingSession session,
            Admin admin,
            String run,
            List<TopicPartition> plain,
            List<TopicPartition> shared) {
        this.session = session;
        this.admin = admin;
        this.group = "queue." + run;
        this.partitions = Stream.concat(plain.stream(), shared.stream()).toList();
        this.shared = shared;
        this.deadLetters = new TopicPartition("queue.dead-" + run, 0);
    }

    void start() {
        join(admin.createTopics(List.of(Topics.topic(deadLetters.topic(), 1, -1)))
                .all());
        var settings = Map.of(
                "share.auto.offset.reset",
                "earliest",
                "errors.deadletterqueue.topic.name",
                deadLetters.topic(),
                "share.record.lock.duration.ms",
                "10000",
                "share.redelivery.backoff.ms",
                "100",
                "share.isolation.level",
                shared.isEmpty() ? "read_uncommitted" : "read_committed");
        join(admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.GROUP, group),
                        settings.entrySet().stream()
                                .map(each -> new AlterConfigOp(
                                        new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                                .toList()))
                .all());
        partitions.forEach(partition -> session.history.add(new Event.QueueExpected(partition.toString())));
        for (int i = 0; i < WORKERS; i++) {
            String name = "worker-" + i;
            session.spawn(name, () -> work(name, session::isRunning));
        }
        // A cleaning spares no job for a queue that has yet to start.
        Await.until(
                "every queue has started",
                RECOVERY_LIMIT,
                () -> shared.stream().allMatch(partition -> queues().get(partition) != null));
    }

    /** Once the writers and the other workers have stopped. */
    void finish() {
        long deadline = System.nanoTime() + RECOVERY_LIMIT.toNanos();
        work("last-worker", () -> System.nanoTime() - deadline < 0 && hasLag());
        try (var reader = session.consumer("dead-letters", Map.of("auto.offset.reset", "earliest"))) {
            reader.assign(List.of(deadLetters));
            long end = reader.endOffsets(List.of(deadLetters)).getOrDefault(deadLetters, 0L);
            Await.until("the dead letters are read", RECOVERY_LIMIT, () -> {
                reader.poll(POLL)
                        .forEach(letter -> session.history.add(new Event.DeadLetter(
                                header(letter, "topic") + "-" + header(letter, "partition"),
                                Long.parseLong(header(letter, "offset")),
                                RecordedPayloads.checksum(letter.value()))));
                return reader.position(deadLetters) >= end;
            });
        }
    }

    private boolean hasLag() {
        return queues().values().stream()
                .anyMatch(queue -> queue == null || queue.lag().orElse(1L) > 0);
    }

    private Map<TopicPartition, SharePartitionOffsetInfo> queues() {
        return join(admin.listShareGroupOffsets(Map.of(group, new ListShareGroupOffsetsSpec()))
                .partitionsToOffsetInfo(group));
    }

    private void work(String name, BooleanSupplier goesOn) {
        Map<String, Object> settings = session.clientSettings(name);
        settings.putAll(Map.of("group.id", group, "share.acknowledgement.mode", "explicit", "max.poll.records", 50));
        var worker = new KafkaShareConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        try {
            worker.subscribe(
                    partitions.stream().map(TopicPartition::topic).distinct().toList());
            while (goesOn.getAsBoolean()) {
                step(name, worker);
            }
        } finally {
            worker.close(Duration.ZERO);
        }
    }

    private void step(String name, KafkaShareConsumer<byte[], byte[]> worker) {
        Map<ConsumerRecord<byte[], byte[]>, AcknowledgeType> verdicts = new LinkedHashMap<>();
        for (ConsumerRecord<byte[], byte[]> message : worker.poll(POLL)) {
            int dice = ThreadLocalRandom.current().nextInt(20);
            verdicts.put(
                    message,
                    dice == 0 ? AcknowledgeType.REJECT : dice < 3 ? AcknowledgeType.RELEASE : AcknowledgeType.ACCEPT);
        }
        long deliveredAt = session.now();
        verdicts.forEach(worker::acknowledge);
        Set<TopicPartition> confirmed = new HashSet<>();
        try {
            worker.commitSync(CALL_LIMIT).forEach((partition, failure) -> {
                if (failure.isEmpty()) {
                    confirmed.add(partition.topicPartition());
                }
            });
        } catch (RetriableException _) {
            // None of them is confirmed.
        }
        verdicts.forEach((message, verdict) -> {
            var partition = new TopicPartition(message.topic(), message.partition());
            session.history.add(new Event.Delivery(
                    deliveredAt,
                    session.now(),
                    name,
                    partition.toString(),
                    message.offset(),
                    RecordedPayloads.checksum(message.value()),
                    message.deliveryCount().orElseThrow(),
                    verdict.name(),
                    confirmed.contains(partition)));
            if (shared.contains(partition)) {
                TransactionalLoad.partIn(message)
                        .ifPresent(part ->
                                session.history.add(new Event.PartDelivered(deliveredAt, partition.toString(), part)));
            }
        });
    }

    private static String header(ConsumerRecord<?, ?> letter, String name) {
        return new String(letter.headers().lastHeader("__dlq.errors." + name).value(), UTF_8);
    }

    private static <T> T join(KafkaFuture<T> answer) {
        return answer.toCompletionStage().toCompletableFuture().join();
    }
}
