package quire.system.queues;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.SharePartitionOffsetInfo;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidRecordStateException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.system.Await;
import quire.system.MoveClient;
import quire.system.Processes;
import quire.system.clients.StockClient;

/** Stock workers and Kafka's tools, on real nodes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class QueuesTest extends TenantWithQueues {
    @Test
    void failedMessagesBackOffAndThenBecomeDeadLettersThatCanBeRedriven() throws Exception {
        createQueue("failed");
        createQueue(
                "mail",
                "errors.deadletterqueue.topic.name",
                "failed",
                "share.delivery.count.limit",
                "3",
                "share.redelivery.backoff.ms",
                "300");
        producer.send(new ProducerRecord<>(
                        "mail", 0, "key", "poison", List.of(new RecordHeader("trace", "7".getBytes(UTF_8)))))
                .get();
        send("mail", List.of("flaky", "good"));

        List<ConsumerRecord<String, String>> letters = new CopyOnWriteArrayList<>();
        try (var workers = new StockWorkers(1, settings("mail"), "mail", message -> switch (message.value()) {
                    case "poison" -> AcknowledgeType.REJECT;
                    case "flaky" -> AcknowledgeType.RELEASE;
                    default -> AcknowledgeType.ACCEPT;
                });
                var undertaker = new StockWorkers(1, settings("failed"), "failed", letter -> {
                    letters.add(letter);
                    return AcknowledgeType.ACCEPT;
                })) {
            undertaker.awaitAll(List.of("poison", "flaky"));

            assertThat(workers.deliveries)
                    .map(each -> each.value() + each.count())
                    .containsExactly("poison1", "flaky1", "good1", "flaky2", "flaky3");
            assertThat(workers.deliveries.get(4).atMillis()
                            - workers.deliveries.get(3).atMillis())
                    .isGreaterThan(590);
        }
        assertThat(letters.getFirst().key()).isEqualTo("key");
        assertThat(letters.getFirst().headers())
                .map(header -> header.key() + "=" + new String(header.value(), UTF_8))
                .contains(
                        "trace=7",
                        "__dlq.errors.topic=mail",
                        "__dlq.errors.offset=0",
                        "__dlq.errors.group=mail",
                        "__dlq.errors.delivery.count=1");

        Await.until(
                "both are counted as dead",
                PATIENCE,
                () -> offsetsOf("mail").values().iterator().next().startOffset() == 3);
        assertThat(quire("redrive mail")).contains("Redrove 2 messages from failed");
        assertThat(quire("redrive mail")).contains("Redrove 0 messages");
        assertThat(quire("consume mail mail --count 1 --json"))
                .contains("\"offset\":3", "\"deliveries\":1", "\"value\":\"poison\"");
        assertThat(quire("list mail")).containsPattern("mail +0 +1 +0 +0 +0 +2 +0 +0 +\\d+s");
    }

    @Test
    void jobOutlivesWorkersThatCloseOnItsLastDeliveryButOnlyThree() throws Exception {
        createQueue("closing", "share.delivery.count.limit", "2", "share.redelivery.backoff.ms", "0");
        send("closing", List.of("job"));

        for (int delivery = 1; delivery <= 5; delivery++) {
            try (var worker = StockWorkers.subscribe(settings("closing"), "closing")) {
                assertThat(takeOne(worker).deliveryCount()).hasValue((short) delivery);
            }
        }

        Await.until(
                "the job has died",
                PATIENCE,
                () -> offsetsOf("closing").values().iterator().next().startOffset() == 1);
    }

    @Test
    void delayedMessageWaitsForItsTimestampAndHoldsUpNoOther() throws Exception {
        createQueue("reminders", "share.delayed.delivery.enable", "true");
        long dueMillis = System.currentTimeMillis() + 4000;
        producer.send(new ProducerRecord<>("reminders", 0, dueMillis + 1_800_000, null, "much later"))
                .get();
        producer.send(new ProducerRecord<>("reminders", 0, dueMillis, null, "soon"))
                .get();
        send("reminders", List.of("now"));

        try (var workers = accepting(1, "reminders")) {
            workers.awaitAll(List.of("now", "soon"));

            assertThat(workers.values()).containsExactlyInAnyOrder("now", "soon");
            assertThat(workers.deliveries)
                    .filteredOn(each -> each.value().equals("soon"))
                    .allMatch(each -> each.atMillis() >= dueMillis);
        }
    }

    @Test
    void stuckMessageHoldsUpNoneOfTenThousandBehindIt() throws Exception {
        createQueue("bulk", "share.record.lock.duration.ms", "600000");
        send("bulk", List.of("stuck"));
        Map<String, Object> oneAtATime = settings("bulk");
        oneAtATime.put("max.poll.records", 1);
        try (var stuck = StockWorkers.subscribe(oneAtATime, "bulk")) {
            ConsumerRecord<String, String> held = takeOne(stuck);
            assertThat(held.value()).isEqualTo("stuck");
            stuck.acknowledge(held, AcknowledgeType.RENEW);
            stuck.commitSync();
            // If a poll began just as that job arrived, the client goes on fetching until it has another.
            send("bulk", List.of("spare"));
            List<String> jobs = numbered(10_000);
            send("bulk", jobs);

            try (var workers = accepting(3, "bulk")) {
                workers.awaitAll(jobs);
                assertThat(workers.values().stream()
                                .filter(job -> !job.equals("spare"))
                                .sorted())
                        .isEqualTo(jobs);
            }
        }
    }

    @Test
    void lockThatRunsOutGoesToAnotherWorkerAndTheFirstOnesAcceptanceFails() throws Exception {
        createQueue(
                "slow",
                "share.record.lock.duration.ms",
                "1000",
                "share.redelivery.backoff.ms",
                "0",
                "share.delivery.count.limit",
                "100");
        send("slow", List.of("job"));
        try (var first = StockWorkers.subscribe(settings("slow"), "slow")) {
            ConsumerRecord<String, String> job = takeOne(first);
            try (var second = accepting(1, "slow")) {
                second.awaitAll(List.of("job"));
            }

            first.acknowledge(job);
            assertThat(first.commitSync().values())
                    .singleElement()
                    .matches(error -> error.orElseThrow() instanceof InvalidRecordStateException);
        }
    }

    @ParameterizedTest
    @CsvSource({"batch_optimized, none", "record_limit, zstd"})
    void workersShareOneLargeBatchInEitherAcquireMode(String mode, String codec) throws Exception {
        createQueue(mode);
        var random = new Random(1);
        List<String> jobs = numbered(200).stream()
                .map(name -> name + new BigInteger(6000, random).toString(36))
                .toList();
        sendAsOneBatch(mode, jobs, codec);
        Map<String, Object> settings = settings(mode);
        settings.putAll(Map.of("share.acquire.mode", mode, "max.poll.records", 7));

        try (var first = StockWorkers.subscribe(settings, mode)) {
            List<String> held = poll(first).stream().map(ConsumerRecord::value).toList();
            assertThat(held).isEqualTo(jobs.subList(0, 7));
            try (var others = new StockWorkers(2, settings, mode, _ -> AcknowledgeType.ACCEPT)) {
                others.awaitAll(jobs.subList(7, 200));
                assertThat(others.values().stream().sorted()).isEqualTo(jobs.subList(7, 200));
            }
        }
    }

    @Test
    void queuePassesOverTheGapsOfACompactedTopic() throws Exception {
        createQueue("prices");
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, "prices"),
                        setting(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100"))))
                .all()
                .get();
        IntStream.range(0, 5000).forEach(i -> producer.send(new ProducerRecord<>("prices", "key" + i / 1000, "" + i)));
        producer.flush();
        try (var reader =
                new KafkaConsumer<>(security.settings(login), new StringDeserializer(), new StringDeserializer())) {
            reader.assign(List.of(new TopicPartition("prices", 0)));
            Await.until("the topic has been cleaned", PATIENCE, () -> {
                reader.seekToBeginning(reader.assignment());
                return reader.poll(Duration.ofSeconds(5)).iterator().next().offset() > 0;
            });
        }

        try (var workers = accepting(1, "prices")) {
            workers.awaitAll(List.of("999", "1999", "2999", "3999", "4999"));
            Await.until(
                    "the queue has finished",
                    PATIENCE,
                    () -> offsetsOf("prices").values().iterator().next().startOffset() == 5000);
            assertThat(workers.values()).doesNotContain("0").doesNotHaveDuplicates();
        }
    }

    @Test
    void newGroupStartsAtTheEndButReadsAnAddedPartitionFromItsStart() throws Exception {
        createQueue("growing", "share.auto.offset.reset", "latest");
        send("growing", List.of("before the group"));
        try (var workers = accepting(1, "growing")) {
            Await.until(
                    "the group has started",
                    PATIENCE,
                    () -> !offsetsOf("growing").isEmpty());
            assertThat(workers.values()).isEmpty();
        }
        admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(2)))
                .all()
                .get();
        producer.send(new ProducerRecord<>("growing", 1, null, "added")).get();
        send("growing", List.of("after"));

        try (var workers = accepting(1, "growing")) {
            workers.awaitAll(List.of("added", "after"));
            assertThat(workers.values()).containsExactlyInAnyOrder("added", "after");
        }
    }

    @Test
    void kafkasToolsConsumeDescribeResetAndDeleteAQueue() throws Exception {
        createQueue("tools");
        send("tools", List.of("a", "b", "c"));
        String groups = "consumer.group.ShareGroupCommand";

        assertThat(tool("consumer.ConsoleShareConsumer", "--topic tools --group tools --max-messages 3"))
                .contains("a\nb\nc\n");
        assertThat(tool(groups, "--describe --group tools")).containsPattern("tools +tools +0 +3 +0");
        tool(groups, "--reset-offsets --group tools --topic tools --to-earliest --execute");
        assertThat(offsetsOf("tools").values())
                .singleElement()
                .matches(info -> info.startOffset() == 0 && info.lag().equals(Optional.of(3L)));
        assertThat(tool(groups, "--list --state")).containsPattern("tools +Empty");

        admin.deleteShareGroupOffsets("tools", Set.of("tools")).all().get();
        assertThat(offsetsOf("tools")).isEmpty();
        admin.alterShareGroupOffsets("tools", Map.of(new TopicPartition("tools", 0), 2L))
                .all()
                .get();
        assertThat(tool(groups, "--delete --group tools")).contains("successful");
        try (var namesake = accepting(1, "tools")) {
            namesake.awaitAll(List.of("a", "b", "c"));
        }
    }

    @Test
    void movesCauseNoRedeliveryOfShortJobs() throws Exception {
        createQueue("moving");
        Map<String, Object> settings = settings("moving");
        settings.put("max.poll.records", 1);
        List<String> jobs = numbered(600);
        send("moving", jobs);
        MoveClient moves = security.moveClient(cluster.nodes().getFirst(), PATIENCE);
        var isMoving = new AtomicBoolean(true);

        try (var workers = new StockWorkers(4, settings, "moving", _ -> {
            Await.sleep(Duration.ofMillis(isMoving.get() ? 150 : 0));
            return AcknowledgeType.ACCEPT;
        })) {
            Await.until(
                    "all four work",
                    PATIENCE,
                    () -> workers.deliveries.stream()
                                    .map(StockWorkers.Delivery::worker)
                                    .distinct()
                                    .count()
                            == 4);
            for (boolean changesNode : List.of(true, false, true)) {
                int from = moves.routes("acme.moving").getFirst().journal();
                List<MoveClient.Journal> journals = moves.journals();
                int leader = journals.stream()
                        .filter(each -> each.id() == from)
                        .findFirst()
                        .orElseThrow()
                        .leader();
                int target = journals.stream()
                        .filter(each -> each.id() != from && each.isQuiet() && (each.leader() != leader) == changesNode)
                        .findFirst()
                        .orElseThrow()
                        .id();
                Await.until("the partition has moved", PATIENCE, () -> moves.move("acme.moving", List.of(0), target));
                int before = workers.deliveries.size();
                Await.until(
                        "deliveries go on",
                        PATIENCE,
                        () -> workers.deliveries.size() >= Math.min(jobs.size(), before + 8));
            }
            isMoving.set(false);
            workers.awaitAll(jobs);

            assertThat(workers.values()).doesNotHaveDuplicates();
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void acceptancesAndTheGroupsStartSurviveTheLeadersDeath() throws Exception {
        createQueue("orders", "share.auto.offset.reset", "latest");
        Map<String, Object> settings = settings("orders");
        settings.put("max.poll.records", 1);
        try (var worker = StockWorkers.subscribe(settings, "orders")) {
            Await.until(
                    "the group has started",
                    PATIENCE,
                    () -> worker.poll(Duration.ofMillis(100)).isEmpty()
                            && !offsetsOf("orders").isEmpty());
            send("orders", List.of("accepted", "in flight", "waiting"));
            worker.acknowledge(takeOne(worker));
            assertThat(worker.commitSync().values()).containsExactly(Optional.empty());
            ConsumerRecord<String, String> inFlight = takeOne(worker);
            worker.acknowledge(inFlight, AcknowledgeType.RENEW);
            assertThat(worker.commitSync().values()).containsExactly(Optional.empty());

            cluster.node(admin.describeTopics(List.of("orders"))
                            .allTopicNames()
                            .get()
                            .values()
                            .iterator()
                            .next()
                            .partitions()
                            .getFirst()
                            .leader()
                            .id())
                    .kill();

            try (var successor = accepting(1, "orders")) {
                successor.awaitAll(List.of("in flight", "waiting"));
                assertThat(successor.values()).doesNotContain("accepted");
            }
        }
    }

    private Map<String, Object> settings(String group) {
        Map<String, Object> settings = security.settings(login);
        settings.put("group.id", group);
        return settings;
    }

    private StockWorkers accepting(int count, String name) {
        return new StockWorkers(count, settings(name), name, _ -> AcknowledgeType.ACCEPT);
    }

    private void send(String topic, List<String> values) throws Exception {
        for (Future<?> sent : values.stream()
                .map(value -> producer.send(new ProducerRecord<>(topic, 0, null, value)))
                .toList()) {
            sent.get();
        }
    }

    private void sendAsOneBatch(String topic, List<String> values, String codec) {
        Map<String, Object> batching = security.settings(login);
        batching.putAll(Map.of("batch.size", 900_000, "linger.ms", 60_000, "compression.type", codec));
        try (var large = new KafkaProducer<>(batching, new StringSerializer(), new StringSerializer())) {
            values.forEach(value -> large.send(new ProducerRecord<>(topic, value)));
        }
    }

    private static ConsumerRecord<String, String> takeOne(KafkaShareConsumer<String, String> worker) {
        return poll(worker).getFirst();
    }

    private static List<ConsumerRecord<String, String>> poll(KafkaShareConsumer<String, String> worker) {
        List<ConsumerRecord<String, String>> got = new ArrayList<>();
        Await.until("a message has come", PATIENCE, () -> {
            worker.poll(Duration.ofMillis(100)).forEach(got::add);
            return !got.isEmpty();
        });
        return got;
    }

    private Map<TopicPartition, SharePartitionOffsetInfo> offsetsOf(String group) throws Exception {
        return admin.listShareGroupOffsets(Map.of(group, new ListShareGroupOffsetsSpec()))
                .partitionsToOffsetInfo(group)
                .get();
    }

    private String tool(String name, String arguments) throws IOException {
        return Processes.run(
                        "",
                        StockClient.kafkaTool(
                                name,
                                cluster.bootstrap(),
                                (arguments + " --command-config " + clientConfig()).split(" ")))
                .checked();
    }
}
