package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Processes;
import quire.system.TestCluster;

/** Leaves its screenshots in target/. */
@EnabledIf(value = "hasBrowser", disabledReason = "needs chromium on the PATH")
class ConsoleTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    static boolean hasBrowser() {
        return Processes.isInstalled(Browser.PROGRAM);
    }

    @Test
    void anOpenPageShowsANodeDieAndComeBack() throws IOException {
        CLUSTER.createTopic("hot.clicks", 6);
        try (var browser = new Browser();
                var producer =
                        new KafkaProducer<>(CLUSTER.clientSettings(), new StringSerializer(), new StringSerializer());
                var load = Executors.newSingleThreadScheduledExecutor()) {
            load.scheduleWithFixedDelay(
                    () -> producer.send(new ProducerRecord<>("hot.clicks", "x".repeat(1000))),
                    0,
                    10,
                    TimeUnit.MILLISECONDS);
            browser.open("http://" + CLUSTER.node(1).httpAddress());
            browser.awaitText("#health", "Healthy");
            browser.awaitText("#throughput-now", "kB/s");
            browser.awaitText("#latency-now", "p99 \\d");
            browser.awaitText("#tenants", "hot");

            CLUSTER.node(3).kill();
            browser.awaitText("#node-3", "down");
            browser.awaitText("#health", "Degraded");
            browser.awaitText("#problems", "node 3 is down");
            browser.awaitText("#events", "[Nn]ode 3");
            browser.awaitText("#events", "took \\d+ of node 3's journals, \\d+ ms after");
            browser.screenshot(Path.of("target/console-node-down.png"));

            CLUSTER.node(3).restart();
            browser.awaitText("#health", "Healthy");
            assertThat(browser.errors()).isEmpty();
        }
    }

    @Test
    void aTenantsGroupIsFoundWithItsLagAndItsNameIsNotTakenForMarkup()
            throws IOException, ExecutionException, InterruptedException {
        CLUSTER.createTopic("acme.orders", 1);
        CLUSTER.quireWithInput("order\n".repeat(50), "produce", "acme.orders").checked();
        CLUSTER.admin()
                .alterConsumerGroupOffsets(
                        "acme.<b>billing", Map.of(new TopicPartition("acme.orders", 0), new OffsetAndMetadata(8)))
                .all()
                .get();

        try (var browser = new Browser()) {
            browser.open("http://" + CLUSTER.node(2).httpAddress());
            browser.awaitText("#summary", "3 nodes");
            browser.type("#search", "acme.");
            browser.awaitText("#matches", "acme.orders.*acme.<b>billing");

            browser.click("#matches a[href*=tenant]");
            browser.awaitText("#details", "Tenant acme.*Topics\\s+1\\s+Partitions\\s+1");
            browser.click("#matches a[href*=group]");
            browser.awaitText("#details", "acme.orders\\s+0\\s+8\\s+50\\s+42");
            browser.screenshot(Path.of("target/console-search.png"));
            browser.click("#details a");
            browser.awaitText("#details", "Topic acme.orders.*0\\s+50\\s+50");
            assertThat(browser.errors()).isEmpty();
        }
    }
}
