package quire.system.bucket;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.Directories;
import quire.system.Processes;
import quire.system.TestBucket;
import quire.system.TestCluster;

/** Stock clients and the command line, against real nodes whose messages leave their disks within seconds. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BucketTest {
    private static final Duration LIMIT = Duration.ofSeconds(90);
    private static final TopicPartition ORDERS = new TopicPartition("acme.orders", 0);
    private static final TopicPartition CLICKS = new TopicPartition("acme.orders", 1);
    private static final TopicPartition PRICES = new TopicPartition("acme.prices", 0);

    private static final TopicPartition JOBS = new TopicPartition("acme.jobs", 0);
    private static final String PASSWORD = "acme-password";

    private record Sent(String value, Instant acknowledged) {}

    private final Map<TopicPartition, NavigableMap<Long, Sent>> sent = new ConcurrentHashMap<>();
    private final TestBucket bucket = new TestBucket(Directories.temporary("quire-bucket"), "127.0.0.1");

    private final Set<Long> finishedJobs = new HashSet<>();

    /** Set while the cluster has logins. */
    private @Nullable ClusterSecurity security;

    BucketTest() throws IOException {}

    @BeforeEach
    void forget() {
        sent.clear();
        security = null;
    }

    @AfterAll
    void stop() {
        bucket.close();
    }

    private TestCluster start(String prefix) {
        return configured(prefix).start();
    }

    private TestCluster configured(String prefix) {
        return bucket.configure(TestCluster.ofNodes(3).set("journals", 6), prefix, 1, 1);
    }

    private NavigableMap<Long, Sent> sent(TopicPartition partition) {
        return sent.computeIfAbsent(partition, _ -> new ConcurrentSkipListMap<>());
    }

    private Map<String, Object> settings(TestCluster cluster) {
        return security == null ? cluster.clientSettings() : security.settings(security.operator);
    }

    private Processes.Result quire(TestCluster cluster, String... arguments) {
        return security == null ? cluster.quire(arguments) : security.quire(arguments);
    }

    private KafkaProducer<String, String> producer(TestCluster cluster) {
        return new KafkaProducer<>(settings(cluster), new StringSerializer(), new StringSerializer());
    }

    private KafkaConsumer<String, String> consumer(TestCluster cluster, TopicPartition... partitions) {
        Map<String, Object> settings = settings(cluster);
        settings.putAll(Map.of("group.id", "acme.billing", "enable.auto.commit", false, "auto.offset.reset", "none"));
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.assign(List.of(partitions));
        return consumer;
    }

    private void send(KafkaProducer<String, String> producer, TopicPartition to) {
        String value = UUID.randomUUID().toString().repeat(20);
        var _ = producer.send(
                new ProducerRecord<>(to.topic(), to.partition(), value.substring(0, 36), value), (stored, failure) -> {
                    if (failure == null) {
                        sent(to).put(stored.offset(), new Sent(value, Instant.now()));
                    }
                });
    }

    private void send(TestCluster cluster, int count, TopicPartition... partitions) {
        try (var producer = producer(cluster)) {
            Stream.of(partitions).forEach(to -> IntStream.range(0, count).forEach(_ -> send(producer, to)));
        }
    }

    /** From where the consumer stands to the partition's end. Whatever was acknowledged at an offset must be what is read there. */
    private List<Long> readOn(KafkaConsumer<String, String> consumer, TopicPartition partition) {
        long end = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
        List<Long> offsets = new ArrayList<>();
        for (Instant deadline = Instant.now().plus(LIMIT); consumer.position(partition) < end; ) {
            assertThat(Instant.now())
                    .as("the time by which %s is read", partition)
                    .isBefore(deadline);
            for (var record : consumer.poll(Duration.ofMillis(200)).records(partition)) {
                offsets.add(record.offset());
                if (sent(partition).get(record.offset()) instanceof Sent known) {
                    assertThat(record.value()).isEqualTo(known.value());
                }
            }
        }
        return offsets;
    }

    private List<Long> readAll(TestCluster cluster, TopicPartition partition) {
        try (var consumer = consumer(cluster, partition)) {
            consumer.seekToBeginning(List.of(partition));
            return readOn(consumer, partition);
        }
    }

    private static double sum(TestCluster cluster, String series) {
        return cluster.nodes().stream()
                .flatMap(node -> node.get("/metrics").body().lines())
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    @Test
    void oldMessagesAreServedFromTheBucketAndItsOutageHoldsUpNothingElse() throws Exception {
        try (TestCluster cluster = start("tiered")) {
            cluster.createTopic(ORDERS.topic(), 2);
            send(cluster, 5000, ORDERS);
            long between = System.currentTimeMillis() + 1;
            Await.until("the clock has moved on", LIMIT, () -> System.currentTimeMillis() > between);
            send(cluster, 5000, ORDERS);
            Await.until(
                    "all is evicted",
                    LIMIT,
                    () -> sum(cluster, "quire_bucket_evicted_bytes") > 10_000 * 756
                            && sum(cluster, "quire_bucket_waiting_bytes") == 0);

            bucket.inject(TestBucket.Fault.HANGING);
            try (var consumer = consumer(cluster, ORDERS, CLICKS)) {
                consumer.seek(ORDERS, 0);
                consumer.seek(CLICKS, 0);
                send(cluster, 100, CLICKS);
                assertThat(readOn(consumer, CLICKS)).hasSize(100);

                bucket.inject(TestBucket.Fault.DOWN);
                Await.until(
                        "the operator is told",
                        LIMIT,
                        () -> quire(cluster, "tier", "status").out().contains("its disk has room for"));
                assertThat(quire(cluster, "status").out()).contains("can't use the bucket");
                assertThat(consumer.poll(Duration.ofMillis(200))).isEmpty();

                bucket.inject(TestBucket.Fault.GARBLING_ALL);
                Await.until("wrong bytes are noticed", LIMIT, () -> {
                    assertThat(consumer.poll(Duration.ofMillis(200))).isEmpty();
                    return sum(cluster, "quire_bucket_damaged_reads") >= 3;
                });

                bucket.inject(TestBucket.Fault.GARBLING);
                assertThat(readOn(consumer, ORDERS))
                        .isEqualTo(List.copyOf(sent(ORDERS).keySet()))
                        .hasSize(10_000);
            } finally {
                bucket.inject(TestBucket.Fault.NONE);
            }

            assertThat(cluster.admin()
                            .listOffsets(Map.of(ORDERS, OffsetSpec.forTimestamp(between)))
                            .partitionResult(ORDERS)
                            .get()
                            .offset())
                    .isEqualTo(5000);
            cluster.admin()
                    .deleteRecords(Map.of(ORDERS, RecordsToDelete.beforeOffset(7777)))
                    .all()
                    .get();
            assertThat(readAll(cluster, ORDERS))
                    .isEqualTo(List.copyOf(sent(ORDERS).tailMap(7777L).keySet()));
            assertThat(quire(cluster, "tier", "verify").checked()).contains("all are sound");
        }
    }

    @Test
    void aClusterWhoseDisksAreAllDestroyedUnderLoadIsRestoredAndSoIsItsSuccessor() throws Exception {
        long committed;
        Instant promised;
        try (TestCluster first = start("first")) {
            first.quireWithInput(PASSWORD + "\n", "tenant", "create", "acme", "--password-stdin")
                    .checked();
            first.createTopic(JOBS.topic(), 1);
            first.createTopic(ORDERS.topic(), 2);
            first.admin()
                    .createTopics(List.of(new NewTopic(PRICES.topic(), 1, (short) 3)
                            .configs(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1000"))))
                    .all()
                    .get();
            first.admin()
                    .incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.GROUP, "acme.workers"),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
            send(first, 50, JOBS);
            committed = writeAndCommit(first);
            assertThat(quire(first, "restore", "--from-prefix", "first").err()).contains("this cluster's own prefix");
            promised = destroyUnderLoad(first);
        }
        try (TestCluster second = start("second")) {
            restore(second, "first", promised, committed);
            committed = writeAndCommit(second);
            promised = destroyUnderLoad(second);
        }
        try (TestCluster third = configured("third")) {
            var secured = new ClusterSecurity(third);
            security = secured;
            third.start();
            restore(third, "second", promised, committed);
            writeAndCommit(third);
            assertThat(quire(third, "tier", "verify").checked()).contains("all are sound");
            assertThat(quire(third, "restore", "--from-prefix", "first").err()).contains("has had topics");
            try (Admin tenant =
                    Admin.create(secured.settings(new ClientLogin("acme", PASSWORD, secured.operator.authorities())))) {
                assertThat(tenant.listTopics().names().get()).containsExactlyInAnyOrder("orders", "prices", "jobs");
            }
            takeOver(third);
        }
    }

    /** As docs/runbooks/lost-region.md says. */
    @Test
    void aClusterIsRestoredElsewhereFromACopyOfItsPrefixThatWasMadeWhileItRan() throws Exception {
        try (var elsewhere = new TestBucket(Directories.temporary("quire-bucket"), "127.0.0.1")) {
            Predicate<String> backups = key -> key.startsWith("home/backup/");
            Predicate<String> others = backups.negate().and(key -> key.startsWith("home/"));
            List<Long> saved;
            try (TestCluster home = start("home")) {
                home.createTopic(ORDERS.topic(), 2);
                send(home, 1000, ORDERS);
                bucket.copyTo(elsewhere, others);
                send(home, 1000, ORDERS);
                saved = List.copyOf(sent(ORDERS).keySet());
                awaitSaved(home, Instant.now());
                bucket.copyTo(elsewhere, backups);
                send(home, 1000, ORDERS);
                bucket.copyTo(elsewhere, others);
                home.killAll();
            }
            try (TestCluster away = elsewhere
                    .configure(TestCluster.ofNodes(3), "away", 1, 1)
                    .set("bucket.key", bucket.key())
                    .start()) {
                assertThat(quire(away, "restore", "--from-prefix", "home").checked())
                        .contains("acknowledged before");
                assertThat(quire(away, "tier", "verify").checked()).contains("all are sound");
                assertThat(readAll(away, ORDERS)).isEqualTo(saved).hasSize(2000);
                send(away, 10, ORDERS);
                assertThat(readAll(away, ORDERS)).hasSize(2010);
            }
        }
    }

    private void takeOver(TestCluster cluster) {
        assertThat(quire(cluster, "status").out()).contains("quire tier take-over");
        Await.until(
                "its own backups allow it to take over",
                LIMIT,
                () -> quire(cluster, "tier", "take-over").out().contains("are deleted"));
        assertThat(quire(cluster, "tier", "status").out()).contains("are read under the prefix 'first/'");
        assertThat(quire(cluster, "restore", "--from-prefix", "first").err()).contains("has taken over the prefix");
    }

    /** A worker gets just the jobs that no worker has finished, in this cluster or an earlier one. */
    private void finishJobs(TestCluster cluster) {
        Map<String, Object> settings = settings(cluster);
        settings.put("group.id", "acme.workers");
        Set<Long> finishedBefore = Set.copyOf(finishedJobs);
        try (var worker = new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            worker.subscribe(List.of(JOBS.topic()));
            for (Instant deadline = Instant.now().plus(LIMIT);
                    !finishedJobs.containsAll(sent(JOBS).keySet()); ) {
                assertThat(Instant.now())
                        .as("the time by which the jobs are finished")
                        .isBefore(deadline);
                List<Long> taken = worker.poll(Duration.ofMillis(200)).records(JOBS).stream()
                        .map(ConsumerRecord::offset)
                        .toList();
                assertThat(taken).noneMatch(finishedBefore::contains);
                if (worker.commitSync().values().stream().allMatch(Optional::isEmpty)) {
                    finishedJobs.addAll(taken);
                }
            }
        }
    }

    private long writeAndCommit(TestCluster cluster) {
        finishJobs(cluster);
        send(cluster, 50, JOBS);
        int before = sent(ORDERS).size();
        send(cluster, 500, ORDERS, CLICKS, PRICES);
        assertThat(sent(ORDERS)).as("no offset is used twice").hasSize(before + 500);
        long offset = sent(ORDERS).lastKey() - 200;
        try (var consumer = consumer(cluster, ORDERS)) {
            consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(offset)));
        }
        return offset;
    }

    /** Returns a time before which the nodes have said that all is saved. */
    private Instant destroyUnderLoad(TestCluster cluster) throws InterruptedException {
        var producer = producer(cluster);
        var isLoading = new AtomicBoolean(true);
        Thread load = Thread.startVirtualThread(() -> {
            while (isLoading.get()) {
                Stream.of(ORDERS, CLICKS, PRICES).forEach(to -> send(producer, to));
                Await.sleep(Duration.ofMillis(2));
            }
        });
        Await.until("the prices have a cleaned copy", LIMIT, () -> sum(cluster, "quire_compaction_passes_total") > 0);
        Instant promised = Instant.now().plusSeconds(2);
        awaitSaved(cluster, promised);
        cluster.killAll();
        isLoading.set(false);
        load.join();
        producer.close(Duration.ZERO);
        return promised;
    }

    private static void awaitSaved(TestCluster cluster, Instant promised) {
        Await.until(
                "the backups have caught up",
                LIMIT,
                () -> Duration.between(promised, Instant.now()).toMillis() / 1e3
                        > 2
                                + sum(cluster, "quire_bucket_waiting_seconds")
                                + sum(cluster, "quire_bucket_backup_lag_seconds"));
    }

    private void restore(TestCluster cluster, String prefix, Instant promised, long committed) throws IOException {
        JsonNode report = new ObjectMapper()
                .readTree(quire(cluster, "restore", "--from-prefix", prefix, "--json")
                        .checked());
        Instant limit = Collections.max(
                List.of(promised, Instant.parse(report.path("completeBefore").asText())));
        assertThat(report.path("topics").asInt()).isEqualTo(3);
        assertThat(quire(cluster, "tenant", "list").checked()).contains("acme");
        for (TopicPartition partition : List.of(ORDERS, CLICKS, PRICES)) {
            List<Long> read = readAll(cluster, partition);
            Set<Long> there = Set.copyOf(read);
            sent(partition).replaceAll((offset, message) -> {
                if (there.contains(offset)) {
                    return message;
                }
                assertThat(message.acknowledged())
                        .as("when the lost offset %d of %s was acknowledged", offset, partition)
                        .isAfter(limit);
                return new Sent("lost for good", Instant.MAX);
            });
            if (partition.equals(ORDERS)) {
                try (var group = consumer(cluster, ORDERS)) {
                    assertThat(readOn(group, ORDERS)).isEqualTo(read.subList(read.indexOf(committed), read.size()));
                }
            }
        }
    }
}
