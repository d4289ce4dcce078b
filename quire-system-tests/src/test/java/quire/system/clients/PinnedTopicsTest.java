package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.TestCluster;

class PinnedTopicsTest {
    private static final String TOPIC = "acme.orders";
    private static final int PARTITIONS = 6;
    private static final String WARNING = "is hot: 6 pinned partitions";

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).javaOptions("-Xmx256m");

    @Test
    void oneUnknownConsumerKeepsJavasHotTopicOnItsNodeUntilThatOptsIn() {
        cluster.createTopic(TOPIC, PARTITIONS);
        Set<Integer> born = leaders();
        try (var producer =
                new KafkaProducer<>(cluster.clientSettings(), new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(TOPIC, 0, "key", "first"));
            producer.flush();
            assertThat(StockClient.KAFKAJS.readToEnd(cluster.bootstrap(), TOPIC, 1, List.of(0L)))
                    .hasSize(1);

            // The warning goes once the writes have stopped, so only a status from among them shows anything.
            List<String> seen = new ArrayList<>();
            writeUntil(
                    producer,
                    "the status warns",
                    () -> seen.add(status()) && seen.getLast().contains(WARNING));
            assertThat(seen.getLast()).startsWith("HEALTHY").contains(TOPIC, "leader.moves.enable=true");
            assertThat(leaders()).isEqualTo(born);

            cluster.quire("topic", "alter", TOPIC, "--set", "leader.moves.enable=true")
                    .checked();
            writeUntil(producer, "it has been spread", () -> leaders().size() > 1 && seen.add(status()));
            assertThat(seen.getLast()).doesNotContain("pinned");
        }
    }

    private static void writeUntil(KafkaProducer<String, String> producer, String what, Callable<Boolean> condition) {
        Thread writer = Thread.ofPlatform().start(() -> {
            try {
                for (int sent = 0; ; sent++) {
                    producer.send(new ProducerRecord<>(TOPIC, sent % PARTITIONS, null, "x".repeat(20_000)));
                    Thread.sleep(5);
                }
            } catch (InterruptedException | org.apache.kafka.common.errors.InterruptException _) {
                // Its work is over.
            }
        });
        try {
            Await.until(what, Duration.ofSeconds(90), condition);
        } finally {
            writer.interrupt();
        }
    }

    private String status() {
        return cluster.quire("status").checked();
    }

    private Set<Integer> leaders() {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> cluster.leaderOf(TOPIC, partition).id())
                .collect(Collectors.toSet());
    }
}
