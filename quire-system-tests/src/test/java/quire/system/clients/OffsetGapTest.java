package quire.system.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.Directories;
import quire.system.Distribution;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.TestCluster;

/** The whole cluster goes back to a backup, which has one of a partition's three messages. Stock clients had read them all. */
class OffsetGapTest {
    private static final String TOPIC = "orders";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final int NEW_MESSAGES = 4;

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 4);

    private final List<Process> clients = new ArrayList<>();

    @AfterEach
    void stopClients() {
        clients.forEach(Process::destroyForcibly);
    }

    @Test
    void stockClientsWaitBeyondTheLostEndAndSkipNothingThatIsWrittenAfterARestore() throws Exception {
        cluster.createTopic(TOPIC, 1);
        try (var producer =
                        new KafkaProducer<>(cluster.clientSettings(), new StringSerializer(), new StringSerializer());
                var withEpochs = consumer("latest");
                var withoutEpochs = consumer("none")) {
            send(producer, "kept");
            cluster.quire("group", "seek", "behind", "--topic", TOPIC, "--to", "start")
                    .checked();
            backUp();
            send(producer, "lost");
            send(producer, "lost too");
            withEpochs.seek(PARTITION, 0);
            assertThat(read(withEpochs, 3)).hasSize(3);
            restore();

            withoutEpochs.seek(PARTITION, 3);
            assertThat(withoutEpochs.poll(Duration.ofSeconds(1))).isEmpty();
            Process kcat = start(kcat("-o", "3", "-c", "" + NEW_MESSAGES, "-X", "auto.offset.reset=error"));
            Process kafkajs = start(List.of(
                    "node",
                    Distribution.checkout() + "/quire-system-tests/src/test/resources/clients/resume.js",
                    TOPIC,
                    "3",
                    "" + NEW_MESSAGES,
                    cluster.bootstrap()));
            assertThat(kafkajs.inputReader(UTF_8).readLine()).isEqualTo("fetched");
            List<String> written = new ArrayList<>();
            for (int i = 0; i < NEW_MESSAGES; i++) {
                written.add(send(producer, "new") + " new");
            }

            assertThat(written).allMatch(line -> line.matches("\\d{15,16} new"));
            assertThat(read(withEpochs, NEW_MESSAGES)).isEqualTo(written);
            assertThat(read(withoutEpochs, NEW_MESSAGES)).isEqualTo(written);
            assertThat(outputOf(kcat)).isEqualTo(written);
            assertThat(outputOf(kafkajs)).isEqualTo(written);
            assertThat(outputOf(start(kcat("-o", "beginning", "-e"))))
                    .hasSize(1 + NEW_MESSAGES)
                    .startsWith("0 kept")
                    .containsAll(written);
            assertThat(cluster.quire("consume", TOPIC, "--until-end").checked())
                    .isEqualTo("kept\n" + "new\n".repeat(NEW_MESSAGES));
            assertThat(cluster.quire("group", "describe", "kafkajs").checked()).contains("a lag of 0.");
            assertThat(cluster.quire("group", "describe", "behind").checked()).contains("a lag of 5.");
            assertThat(cluster.node(1).get("/api/topic/pieces?name=" + TOPIC).body())
                    .contains("[{\"from\":1,\"to\":" + written.getFirst().replace(" new", "}]"));
            assertThat(cluster.node(1).get("/api/group?name=behind").body()).contains("\"lag\":5,\"member\":");
        }
    }

    private void backUp() throws IOException {
        cluster.killAll();
        for (NodeProcess node : cluster.nodes()) {
            Directories.copy(node.data(), backupOf(node));
        }
        cluster.startStopped();
        cluster.awaitReady();
    }

    private void restore() throws IOException {
        cluster.killAll();
        for (NodeProcess node : cluster.nodes()) {
            Directories.delete(node.data());
            Files.move(backupOf(node), node.data());
            node.startWith("--restored");
        }
        Await.until(
                "the controllers wait for an operator",
                LIMIT,
                () -> cluster.node(1).get("/api/cluster").body().contains("or was restored"));
        cluster.quire("controller", "accept-loss", "--yes").checked();
        cluster.awaitReady();
    }

    private Path backupOf(NodeProcess node) {
        return cluster.directory().resolve("backup-" + node.id());
    }

    private static long send(KafkaProducer<String, String> producer, String text) throws Exception {
        return producer.send(new ProducerRecord<>(TOPIC, text)).get().offset();
    }

    private KafkaConsumer<String, String> consumer(String ifOutOfRange) {
        Map<String, Object> settings = new HashMap<>(cluster.clientSettings());
        settings.put("auto.offset.reset", ifOutOfRange);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.assign(List.of(PARTITION));
        return consumer;
    }

    private static List<String> read(KafkaConsumer<String, String> consumer, int count) {
        List<String> lines = new ArrayList<>();
        Await.until(count + " messages are read", LIMIT, () -> {
            consumer.poll(Duration.ofMillis(200))
                    .forEach(message -> lines.add(message.offset() + " " + message.value()));
            return lines.size() >= count;
        });
        return lines;
    }

    private List<String> kcat(String... options) {
        List<String> command =
                new ArrayList<>(List.of("kcat", "-C", "-q", "-b", cluster.bootstrap(), "-t", TOPIC, "-f", "%o %s\\n"));
        command.addAll(List.of(options));
        return command;
    }

    private Process start(List<String> command) {
        var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("NODE_PATH", Distribution.checkout() + "/.tools/node_modules");
        clients.add(Processes.start(builder));
        return clients.getLast();
    }

    private static List<String> outputOf(Process client) {
        assertThat(Processes.awaitExit(client, LIMIT, "a consumer")).isZero();
        return client.inputReader(UTF_8).lines().toList();
    }
}
