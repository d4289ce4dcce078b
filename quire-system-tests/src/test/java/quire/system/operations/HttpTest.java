package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.TestCluster;

class HttpTest {
    private static final Path DEPLOY = Distribution.checkout().resolve("deploy");
    private static final Pattern METRIC = Pattern.compile("\\b(quire|jvm|process)_[a-z_]+");

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    @BeforeAll
    static void createManyPartitions() {
        CLUSTER.createTopic("acme.wide", 5_000);
    }

    @Test
    void aRunningNodeTakesANewLogLevelAndRateLimitButNoOtherSetting() {
        CLUSTER.quire("node", "set", "--node=2", "log.level=debug", "catch.up.mb.per.second=1GiB")
                .checked();

        assertThat(CLUSTER.quire("node", "set").checked())
                .contains("node 1: catch.up.mb.per.second=400 ", "node 2: catch.up.mb.per.second=1024 log.level=debug");
        Await.until("the node logs why it hung up", Duration.ofSeconds(30), () -> {
            try (var socket = new Socket(CLUSTER.node(2).host(), CLUSTER.node(2).port())) {
                socket.getOutputStream().write(new byte[] {-1, -1, -1, -1});
                return socket.getInputStream().read() < 0
                        && CLUSTER.node(2).log().contains("DEBUG Closing the connection");
            }
        });
        assertThat(CLUSTER.quire("node", "set", "rack=a").err()).contains("changing rack takes a restart");
    }

    @Test
    void seriesAreByNodeAndJournalNeverByPartition() {
        assertThat(metrics(1)).contains("quire_cluster_partitions 5000.0");
        assertThat(metrics(1).lines().count()).isLessThan(1_000);
    }

    @Test
    void theReferenceHasEveryMetricThatIsScraped() {
        List<String> scraped = allMetrics()
                .lines()
                .filter(line -> line.startsWith("# TYPE quire_"))
                .map(line -> line.replaceFirst("# TYPE (\\S+) (\\S+)", "| `$1` | $2 |"))
                .toList();

        assertThat(Distribution.checkout().resolve("docs/reference/metrics.md"))
                .content()
                .contains(scraped);
    }

    @Test
    void everyAcknowledgementIsCountedOnceAndTimed() {
        double before = sum("quire_appended_messages_total");

        CLUSTER.quireWithInput("one\ntwo\nthree\n", "produce", "acme.wide").checked();

        assertThat(sum("quire_appended_messages_total")).isEqualTo(before + 3);
        assertThat(sum("quire_ack_latency_seconds_count")).isEqualTo(sum("quire_appended_batches_total"));
        assertThat(sum("quire_flush_latency_seconds_count")).isPositive();
    }

    @Test
    void theAlertsAndTheDashboardAskOnlyForMetricsThatExist() throws IOException {
        String queries =
                Files.readString(DEPLOY.resolve("alerts.yml")) + Files.readString(DEPLOY.resolve("grafana.json"));
        // A tenant counts for only two seconds, so the next scrape may lack it again.
        var scraped = new AtomicReference<String>("");
        Await.until("a tenant counts as busy", Duration.ofSeconds(60), () -> {
            CLUSTER.quireWithInput("x".repeat(10_000), "produce", "acme.wide").checked();
            scraped.set(allMetrics());
            return String.valueOf(scraped.get()).contains("quire_tenant_write");
        });

        assertThat(Stream.concat(names(String.valueOf(scraped.get())).stream(), TenantConsoleTest.METRICS.stream()))
                .containsAll(names(queries));
    }

    @Test
    void everyAlertIsListedWithARunbookThatHasSteps() throws IOException {
        Path docs = Distribution.checkout().resolve("docs/runbooks");
        for (String rule : Stream.of(
                        Files.readString(DEPLOY.resolve("alerts.yml")).split("- alert: "))
                .skip(1)
                .toList()) {
            String page = rule.replaceFirst("(?s).*runbook: docs/runbooks/(\\S+).*", "$1");
            assertThat(docs.resolve(page)).content().contains("\n1. ");
            assertThat(docs.resolve("README.md"))
                    .content()
                    .containsPattern("`" + rule.substring(0, rule.indexOf('\n')) + "`.*" + page);
        }
    }

    @Test
    void promtoolAcceptsTheEndpointTheAlertsAndTheDashboardsQueries(@TempDir Path dir) throws IOException {
        assumeTrue(Processes.isInstalled("promtool"), "needs promtool on the PATH");
        var json = new ObjectMapper();
        List<Map<String, String>> queries =
                json.readTree(DEPLOY.resolve("grafana.json").toFile()).findValuesAsText("expr").stream()
                        .map(query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
                        .toList();
        Path rules = dir.resolve("dashboard.yml");
        json.writeValue(rules.toFile(), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", queries))));

        Processes.run(metrics(1), List.of("promtool", "check", "metrics")).checked();
        Processes.run(
                        "promtool",
                        "test",
                        "rules",
                        DEPLOY.resolve("alerts-test.yml").toString())
                .checked();
        Processes.run("promtool", "check", "rules", "--lint=none", rules.toString())
                .checked();
    }

    @Test
    void aWebPageOnAnotherSiteCannotGiveOrders() throws IOException {
        URI order = URI.create("http://" + CLUSTER.node(1).httpAddress() + "/api/duty?node=1&duty=maintenance");
        var form = (HttpURLConnection) order.toURL().openConnection();
        form.setRequestMethod("POST");
        form.setRequestProperty("Content-Type", "text/plain");

        assertThat(form.getResponseCode()).isEqualTo(400);
        assertThat(CLUSTER.node(1).get("/api/duty?node=1&duty=maintenance").statusCode())
                .isEqualTo(404);
    }

    @Test
    void aFlagThatIsNotTrueDeletesNothing() throws IOException {
        CLUSTER.quire("tenant", "create", "keep").checked();
        CLUSTER.createTopic("keep.orders", 1);
        String delete = "/api/tenant/delete?name=keep&with-topics=";

        assertThat(post(delete + "false")).isEqualTo(409);
        for (String unclear : List.of("", "0", "no", "true&with-topics=false")) {
            assertThat(post(delete + unclear)).as(unclear).isEqualTo(400);
        }
        assertThat(CLUSTER.quire("topic", "list", "keep.").checked()).isEqualTo("keep.orders\n");
        assertThat(post(delete + "true")).isEqualTo(200);
    }

    private static int post(String path) throws IOException {
        var call = (HttpURLConnection) URI.create("http://" + CLUSTER.node(1).httpAddress() + path)
                .toURL()
                .openConnection();
        call.setRequestMethod("POST");
        call.setRequestProperty("Content-Type", "application/json");
        return call.getResponseCode();
    }

    @Test
    void badRequestsAreRefusedWithAReason() {
        assertThat(CLUSTER.node(1).get("/api/safe-to-stop?node=x").body()).isEqualTo("node must be a whole number\n");
        assertThat(CLUSTER.node(1).get("/api/safe-to-stop?node=9").body()).isEqualTo("there is no node 9\n");
        assertThat(CLUSTER.node(1).get("/../Routes.class").statusCode()).isEqualTo(404);
    }

    private static String metrics(int node) {
        return CLUSTER.node(node).get("/metrics").body();
    }

    private static String allMetrics() {
        return metrics(1) + metrics(2) + metrics(3);
    }

    private static double sum(String name) {
        return allMetrics()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }

    private static List<String> names(String text) {
        return METRIC.matcher(text).results().map(MatchResult::group).distinct().toList();
    }
}
