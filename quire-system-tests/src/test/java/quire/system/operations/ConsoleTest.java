package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.admin.Offsets;
import quire.system.Await;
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
            browser.awaitText("#writers", "hot");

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
            browser.press("/", "/");
            browser.type("#search:focus", "acme.");
            browser.awaitText(".matches", "acme.orders.*acme.<b>billing");
            browser.screenshot(Path.of("target/console-search.png"));
            browser.click(".matches a[href*=tenant]");
            browser.click("main a[href*=topics]");
            browser.awaitText("tbody", "^acme.orders\\s+1\\s+50\\s+[\\d.]+ k?B$");
            browser.click("#nav a[href*=groups]");
            browser.click("tbody a[href*=billing]");

            browser.awaitText("tbody", "acme.orders\\s+nobody\\s+0\\s+8\\s+50\\s+42");
            browser.click("tbody a");
            browser.click(".tabs a[href*=partitions]");
            browser.awaitText("#app", "acme.orders.*First offset.*\\s0\\s+50\\s");
            assertThat(browser.errors()).isEmpty();
        }
    }

    @Test
    void aLongListIsSortedPagedAndFilteredByLinksThatCanBeShared() throws Exception {
        CLUSTER.admin()
                .createTopics(IntStream.range(100, 220)
                        .mapToObj(n -> new NewTopic("many.t" + n, n == 217 ? 9 : 1, (short) 3))
                        .toList())
                .all()
                .get();
        try (var browser = new Browser()) {
            browser.open("http://" + CLUSTER.node(1).httpAddress() + "/#/topics?q=many.&page=2");
            browser.awaitText("main", "many.t150.*many.t199.*51–100 of 120");
            browser.click("a[rel=next]");
            browser.awaitText("main", "many.t200.*101–120 of 120");
            browser.click("th a[href*=partitions]");
            browser.awaitText("tbody", "^many.t217\\s+9");
            browser.screenshot(Path.of("target/console-topics.png"));
            browser.type("#filter", "nonesuch");
            browser.awaitText("main", "No name contains “nonesuch”");
            assertThat(browser.evaluate("document.activeElement.id").asText()).isEqualTo("filter");
            assertThat(browser.errors()).isEmpty();
        }
    }

    /** Without authentication, so that only the browser's and the node's rules stand in the way. */
    @Test
    void anotherSitesPageCanNeitherReadMessagesNorResetAGroupNorFrameTheConsole() throws Exception {
        var partition = new TopicPartition("bank.ledger", 0);
        CLUSTER.createTopic(partition.topic(), 1);
        CLUSTER.quireWithInput("secret\n", "produce", partition.topic()).checked();
        CLUSTER.admin()
                .alterConsumerGroupOffsets("bank.audit", Map.of(partition, new OffsetAndMetadata(0)))
                .all()
                .get();
        var otherSite = HttpServer.create(
                new InetSocketAddress("127.0.0.1", CLUSTER.sparePort()),
                0,
                "/",
                HttpHandlers.of(
                        200,
                        Headers.of("Content-Type", "text/html"),
                        "<h1>Elsewhere</h1><iframe name=sink></iframe><form method=post target=sink enctype=text/plain></form>"));
        otherSite.start();
        String node = "http://" + CLUSTER.node(1).httpAddress();
        String seek = node + "/api/group/seek?name=bank.audit&to=end";
        String order =
                "fetch('%s', {method: 'POST', mode: '%s', headers: {'Content-Type': 'application/json'}}).then(r => r.status, () => 0)";
        try (var browser = new Browser()) {
            browser.open("http://127.0.0.1:" + otherSite.getAddress().getPort());
            browser.awaitText("h1", "Elsewhere");
            browser.evaluate(order.formatted(seek, "cors"));
            browser.evaluate(order.formatted(seek, "no-cors"));
            String inFrame =
                    "new Promise(done => { const frame = document.querySelector('iframe'); frame.onload = () => done(); %s })";
            browser.evaluate(inFrame.formatted("Object.assign(document.forms[0], {action: '" + seek + "'}).submit()"));
            browser.evaluate(inFrame.formatted("frame.src = '" + node + "'"));

            assertThat(browser.evaluate("fetch('" + node
                                    + "/api/topic/messages?name=bank.ledger').then(r => r.text(), () => 'refused')")
                            .asText())
                    .isEqualTo("refused");
            Await.until(
                    "the frame is refused",
                    Duration.ofSeconds(30),
                    () -> browser.errors().toString().contains("frame-ancestors"));
            assertThat(Offsets.committed(CLUSTER.admin(), "bank.audit")).containsEntry(partition, 0L);

            browser.open(node);
            browser.awaitText("h1", "Cluster");
            browser.evaluate(order.formatted(seek, "cors"));
            assertThat(Offsets.committed(CLUSTER.admin(), "bank.audit"))
                    .as("after the same order from the console")
                    .containsEntry(partition, 1L);
        } finally {
            otherSite.stop(0);
        }
    }
}
