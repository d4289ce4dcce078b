package quire.system.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.http.client.ApiClient;
import quire.http.client.HttpAccess;
import quire.http.report.MoveReport;
import quire.model.metadata.Address;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.TestCluster;

/** Stock clients write and read while their partitions go round the nodes. */
@Execution(ExecutionMode.CONCURRENT)
class MovingPartitionsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final int MOVES = 6;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    @Test
    void theJavaClientWritesEachMessageOnceAndReadsThemInOrderInRisingEpochs() throws Exception {
        var partition = new TopicPartition("acme.moving", 0);
        CLUSTER.createTopic(partition.topic(), 1);
        Map<String, Object> settings = Map.of("bootstrap.servers", CLUSTER.bootstrap(), "auto.offset.reset", "none");
        List<Future<RecordMetadata>> acknowledgements = new ArrayList<>();
        List<ConsumerRecord<Long, Long>> read = new ArrayList<>();
        try (var producer = new KafkaProducer<>(settings, new LongSerializer(), new LongSerializer());
                var consumer = new KafkaConsumer<>(settings, new LongDeserializer(), new LongDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            for (int move = 0; move <= MOVES; move++) {
                var moving = move < MOVES
                        ? CompletableFuture.runAsync(
                                () -> moveToNextNode(partition.topic()), Thread::startVirtualThread)
                        : CompletableFuture.completedFuture(null);
                do {
                    long value = acknowledgements.size();
                    acknowledgements.add(producer.send(new ProducerRecord<>(partition.topic(), value)));
                    consumer.poll(Duration.ofMillis(1)).forEach(read::add);
                } while (!moving.isDone());
                moving.join();
                producer.flush();
            }
            Await.until("all has been read", PATIENCE, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(read::add);
                return read.size() >= acknowledgements.size();
            });
        }

        List<Long> expected =
                LongStream.range(0, acknowledgements.size()).boxed().toList();
        assertThat(acknowledgements).extracting(ack -> ack.get().offset()).isEqualTo(expected);
        assertThat(read.stream().map(ConsumerRecord::value).toList()).isEqualTo(expected);
        assertThat(read.stream()
                        .map(record -> record.leaderEpoch().orElseThrow())
                        .toList())
                .isSorted();
        assertThat(read.getLast().leaderEpoch().orElseThrow()).isGreaterThan(MOVES);
    }

    @Test
    void librdkafkaAndKafkajsCarryOnInTheirGroups() throws Exception {
        try (var kcat = new Application(StockClient.KCAT, CLUSTER, false);
                var python = new Application(StockClient.PYTHON, CLUSTER, false);
                var kafkajs = new Application(StockClient.KAFKAJS, CLUSTER, false)) {
            List<Application> applications = List.of(kcat, python, kafkajs);
            for (int round = 0; round < 3; round++) {
                for (Application application : applications) {
                    application.sendSome();
                    moveToNextNode(application.topic());
                    application.sendSome();
                }
                Await.until(
                        "all have caught up",
                        PATIENCE,
                        () -> applications.stream().allMatch(Application::hasCaughtUp));
            }
            for (Application application : applications) {
                application.finishProducing();
                Await.until(application + " has received everything", PATIENCE, application::hasReceivedAll);
            }
            applications.parallelStream().forEach(Application::stopConsumingHavingSeenExactlyWhatWasSent);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/usr/bin/python3", ".tools/librdkafka/bin/python"})
    void idempotentLibrdkafkaWritesEachMessageOnceAndReadsThemInOrder(String interpreter) throws IOException {
        Path python = Distribution.checkout().resolve(interpreter);
        assumeTrue(Files.exists(python), "bin/install-clients installs a current librdkafka only with micromamba");
        String topic = "acme.steady-" + python.getFileName();
        CLUSTER.createTopic(topic, 1);
        Path script = Distribution.checkout().resolve("quire-system-tests/src/test/resources/clients/steady.py");
        Process client =
                Processes.start(new ProcessBuilder(python.toString(), script.toString(), topic, CLUSTER.bootstrap())
                        .redirectError(ProcessBuilder.Redirect.INHERIT));
        try {
            assertThat(client.inputReader(UTF_8).readLine()).isEqualTo("reading");
            IntStream.range(0, MOVES).forEach(_ -> moveToNextNode(topic));
            client.getOutputStream().close();

            assertThat(client.inputReader(UTF_8).readLine()).isEqualTo("ok");
        } finally {
            client.destroyForcibly();
        }
    }

    @Test
    void theBenchmarkVerifiesEveryMessageAndPinsNothing() {
        var run = CompletableFuture.supplyAsync(
                () -> CLUSTER.quire(
                        "bench",
                        "--topic=moved",
                        "--partitions=20",
                        "--hot-partitions=5",
                        "--rate=2000",
                        "--warmup=0",
                        "--duration=20"),
                Thread::startVirtualThread);
        // Its hot tenant's partitions are born together, so only balancing parts them.
        Await.until("balancing has spread its partitions", PATIENCE, () -> leadersOf("hot0.moved") > 1);
        moveToNextNode("hot0.moved");

        run.join().checked();
    }

    private static long leadersOf(String topic) {
        try (Admin admin = Admin.create(CLUSTER.clientSettings())) {
            return admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
                    .flatMap(described -> described.partitions().stream())
                    .map(TopicPartitionInfo::leader)
                    .distinct()
                    .count();
        } catch (ExecutionException _) {
            return 0;
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The cluster moves partitions and leaders too, so it looks afresh each time. It asks again if a journal isn't fit. */
    private static void moveToNextNode(String topic) {
        var api = new ApiClient(
                new Address(CLUSTER.node(1).host(), CLUSTER.node(1).port()), PATIENCE, HttpAccess.OPEN);
        Await.until(topic + " has moved", PATIENCE, () -> {
            int journal = api.pieces(topic).partitions().getFirst().journal();
            int leader =
                    Objects.requireNonNull(api.cluster().journals().get(journal).leader());
            MoveReport report =
                    api.move(topic, List.of(), null, leader % CLUSTER.nodes().size() + 1, false);
            return report.journal() != journal;
        });
    }
}
