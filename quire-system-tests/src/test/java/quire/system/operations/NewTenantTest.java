package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import quire.security.AccessKey;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.SqsClients;
import quire.system.TestCluster;

/** Tenants that sign up over HTTP, and then help themselves. Each case has its own. It leaves its screenshots in target/. */
@Tag("cores:2")
@EnabledIf(value = "quire.system.operations.ConsoleTest#hasBrowser", disabledReason = "needs chromium on the PATH")
class NewTenantTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final String PASSWORD = "a-chosen-password";
    private static final String MARKUP = "<img src=x onerror=window.ran=1>";

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 2);

    private static final ClusterSecurity SECURITY = new ClusterSecurity(CLUSTER);
    private static Browser browser;

    @BeforeAll
    static void openBrowser() throws IOException {
        browser = new Browser();
    }

    @AfterAll
    static void closeBrowser() {
        browser.close();
    }

    @Test
    void theConsoleAloneLeadsFromAFirstLoginToAWorkingProducer(@TempDir Path dir) throws Exception {
        logIn(signUp("shop"));
        browser.click("#new-topic");
        browser.type("dialog[open] [name=name]", "orders");
        browser.type("dialog[open] [name=partitions]", "2");
        browser.click("dialog[open] .primary");
        browser.click("#send");
        browser.type("dialog[open] [name=value]", MARKUP);
        browser.click("dialog[open] .primary");
        browser.awaitText("dialog[open]", "Stored at offset 0");
        browser.awaitText("tbody", MARKUP);
        assertThat(browser.evaluate("!!window.ran").asBoolean()).isFalse();
        String valueField = "document.querySelector('dialog[open] [name=value]').value";
        browser.type("dialog[open] [name=value]", "x".repeat(70_000));
        assertThat(browser.evaluate(valueField + ".length").asInt()).isGreaterThanOrEqualTo(70_000);
        browser.click("dialog[open] .primary");
        browser.awaitText("dialog[open]", "Nothing was sent: the console sends at most 64 KiB");

        go("connect");
        browser.awaitText("main", "END CERTIFICATE");
        browser.screenshot(Path.of("target/console-connect.png"));
        assertThat(browser.text("main")).doesNotContain(PASSWORD);
        var settings = new Properties();
        settings.load(new StringReader(snippet("bootstrap.servers")
                .replace("YOUR-PASSWORD", PASSWORD)
                .replace(
                        "ca.pem",
                        Files.writeString(dir.resolve("ca.pem"), snippet("CERTIFICATE"))
                                .toString())));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            go("");
            Await.until("the console shows what it uses", PATIENCE, () -> {
                producer.send(new ProducerRecord<>("orders", "more")).get();
                return browser.text("#quotas")
                        .matches(
                                "(?s).*Writes\\s+[1-9].* of 33.6 MB/s.*Storage\\s+[1-9].*Partitions\\s+2 of 4,000.*node\\s+[1-9]\\d* of 1,000.*");
            });
        }
        browser.screenshot(Path.of("target/console-quotas.png"));
    }

    @Test
    void messagesOfSeveralPartitionsArePagedBothWaysAndFoundInAnyCase() throws Exception {
        ClientLogin login = signUp("pages");
        try (Admin admin = Admin.create(SECURITY.settings(login));
                var producer =
                        new KafkaProducer<>(SECURITY.settings(login), new StringSerializer(), new StringSerializer())) {
            admin.createTopics(List.of(new NewTopic("Notes", 3, (short) 3)))
                    .all()
                    .get();
            long first = System.currentTimeMillis();
            for (int n = 0; n < 120; n++) {
                producer.send(new ProducerRecord<>("Notes", n % 3, first + n, "Note-" + n + ".", ""));
            }
        }

        ConsoleUser.logIn(browser, address(), login, "topics");
        browser.awaitText("#who", "pages");
        for (var way : Map.of("start", List.of(0, 50, 100), "end", List.of(119, 69, 19))
                .entrySet()) {
            go("topic?name=Notes&q=nOTE-&from=" + way.getKey());
            for (int top : way.getValue()) {
                browser.awaitText("tbody tr", "Note-" + top + "\\.");
                browser.evaluate("document.querySelector('.pager a')?.click()");
            }
            browser.awaitText(".pager", "^20 shown");
        }
        assertThat(get("search?q=notes", login)).contains("\"topics\":[\"Notes\"]");
        assertThat(call("topic/messages?name=Notes&past=0.x", login, null).statusCode())
                .isEqualTo(400);
        assertThat(call("topic?name=nonesuch", login, null).body().strip()).isEqualTo("there is no topic nonesuch");
    }

    @Test
    void aTenantSeesItsQueuesOfBothKindsAndScrapesOnlyWhatItsLoginMaySee(@TempDir Path dir) throws Exception {
        ClientLogin login = signUp("mail");
        logIn(login);
        browser.click("#new-queue");
        browser.type("dialog[open] [name=name]", "letters");
        browser.click("dialog[open] .primary");
        browser.click("#send");
        browser.click("dialog[open] .primary");
        browser.awaitText(".figures", "Waiting\\s+1\\s");

        assertThat(get("account/refusals", login)).doesNotContain("UNKNOWN_TOPIC", "ALREADY_EXISTS");

        go("connect?tab=sqs");
        browser.click("#show-key");
        browser.awaitText("main", "AWS_SECRET_ACCESS_KEY");
        var shown = new Properties();
        shown.load(new StringReader(snippet("AWS_SECRET").replace("export ", "")));
        try (var sqs = SqsClients.of(
                URI.create(shown.getProperty("AWS_ENDPOINT_URL")).getAuthority(),
                new AccessKey(shown.getProperty("AWS_ACCESS_KEY_ID"), shown.getProperty("AWS_SECRET_ACCESS_KEY")),
                Files.writeString(dir.resolve("ca.pem"), snippet("CERTIFICATE")))) {
            String url = sqs.createQueue(r -> r.queueName("parcels")).queueUrl();
            List.of("a", "b", "c")
                    .forEach(body -> sqs.sendMessage(r -> r.queueUrl(url).messageBody(body)));
            awaitScrape(login, "quire_own_queue_waiting_messages{api=\"sqs\",queue=\"parcels\"} 3.0");
            assertThat(SECURITY.quire("queue", "list", "mail.").checked())
                    .containsPattern("mail.letters +0 +1 +0 ")
                    .containsPattern("mail.parcels +sqs +3 +0 ");
            assertThat(sqs.receiveMessage(r -> r.queueUrl(url).visibilityTimeout(3600))
                            .messages())
                    .hasSize(1);
        }
        go("queues");
        browser.awaitText("tbody", "parcels\\s+parcels\\s+SQS\\s+2\\s+1\\s");
        browser.click("tbody a[href*=parcels]");
        browser.awaitText(".figures", "Waiting\\s+2\\s+In flight\\s+1\\s+Deleted\\s+0");

        var restricted = new ClientLogin("mail.watcher", PASSWORD, login.authorities());
        try (Admin admin = Admin.create(SECURITY.settings(login))) {
            admin.alterConsumerGroupOffsets(
                            "a\"b\nc", Map.of(new TopicPartition("parcels", 0), new OffsetAndMetadata(1)))
                    .all()
                    .get();
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                            restricted.name(), new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096), PASSWORD)))
                    .all()
                    .get();
            admin.createAcls(List.of(
                            mayDescribe(restricted, ResourceType.TOPIC, "parcels"),
                            mayDescribe(restricted, ResourceType.GROUP, "letters")))
                    .all()
                    .get();
        }
        awaitScrape(login, "quire_own_group_lag_messages{group=\"a\\\"b\\nc\"} 2.0");
        awaitScrape(login, "quire_own_queue_waiting_messages{api=\"kafka\",queue=\"letters\"} 1.0");
        assertThat(awaitScrape(restricted, "in_flight_messages{api=\"sqs\",queue=\"parcels\"} 1.0"))
                .doesNotContain("letters\"", "group=");
        assertThat(get("queue?name=parcels", restricted)).contains("\"sqs\":true");
        assertThat(call("topic/send?name=parcels", restricted, "{\"value\": \"x\"}")
                        .statusCode())
                .isEqualTo(403);
        assertThat(call("topic/send?name=parcels", login, "{\"value\": \"\\ud800\"}")
                        .statusCode())
                .isEqualTo(400);
        assertThat(call("queue/create?name=mine", restricted, "").statusCode()).isEqualTo(403);
        assertThat(call("account/use", restricted, null).statusCode()).isEqualTo(403);

        ClientLogin rival = signUp("rival");
        assertThat(get("metrics", rival)).doesNotContain("queue=", "group=");
        for (String path : List.of("metrics?tenant=mail", "account/use?tenant=mail", "node/use?tenant=mail")) {
            assertThat(call(path, rival, null).statusCode()).as(path).isEqualTo(403);
        }
        assertThat(call("queue?name=mail.parcels", rival, null).statusCode()).isEqualTo(404);
        assertThat(call("topic/send?name=mail.parcels", rival, "{\"value\": \"x\"}")
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void aQueueWhoseTopicWasDeletedHasNoCountInTheMetrics() throws Exception {
        ClientLogin login = signUp("remaker");
        assertThat(call("queue/create?name=jobs&partitions=1", login, "").statusCode())
                .isEqualTo(200);
        try (var producer =
                new KafkaProducer<>(SECURITY.settings(login), new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("jobs", "job")).get();
        }
        awaitScrape(login, "quire_own_queue_waiting_messages{");

        try (Admin admin = Admin.create(SECURITY.settings(login))) {
            admin.deleteTopics(List.of("jobs")).all().get();
        }

        Await.until("only its workers are counted", PATIENCE, () -> {
            String scrape = get("metrics", login);
            return scrape.contains("quire_own_queue_workers{") && !scrape.contains("quire_own_queue_waiting_messages{");
        });
    }

    @Test
    void jobsInAnAddedPartitionCountBeforeAnyWorkerHasCome() throws Exception {
        ClientLogin login = signUp("grower");
        assertThat(call("queue/create?name=jobs&partitions=1", login, "").statusCode())
                .isEqualTo(200);

        try (Admin admin = Admin.create(SECURITY.settings(login))) {
            admin.createPartitions(Map.of("jobs", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
        }
        try (var producer =
                new KafkaProducer<>(SECURITY.settings(login), new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("jobs", 1, null, "job")).get();
        }

        awaitScrape(login, "quire_own_queue_waiting_messages{api=\"kafka\",queue=\"jobs\"} 1.0");
        assertThat(SECURITY.quire("queue", "list", "grower.").checked()).containsPattern("grower.jobs +0 +1 +0 ");

        SECURITY.quire("queue", "alter", "grower.jobs", "--set", "share.delayed.delivery.enable=true")
                .checked();
        awaitScrape(login, "quire_own_queue_unexamined_messages{api=\"kafka\",queue=\"jobs\"} 1.0");
        Await.until(
                "the list says that it may be delayed",
                PATIENCE,
                () -> SECURITY.quire("queue", "list", "grower.").checked().contains("<=1"));
    }

    @Test
    void anOperatorWhoMisspellsATenantIsShownNoZeros() {
        signUp("idle");
        String bills = "account/bills?from=2026-01-01T00:00:00Z&to=2026-01-02T00:00:00Z&";
        for (String path : List.of("account/use?", "account/refusals?", "metrics?", bills)) {
            assertThat(call(path + "tenant=idle", SECURITY.operator, null).statusCode())
                    .as(path)
                    .isEqualTo(200);
            assertThat(call(path + "tenant=idel", SECURITY.operator, null))
                    .as(path)
                    .returns(404, HttpResponse::statusCode)
                    .returns("there is no tenant idel\n", HttpResponse::body);
        }
    }

    /** As docs/reference/http.md says. */
    private static ClientLogin signUp(String name) {
        assertThat(call(
                                "tenants",
                                SECURITY.operator,
                                "[{\"name\": \"%s\", \"password\": \"%s\"}]".formatted(name, PASSWORD))
                        .body())
                .isEqualTo("[\"\"]");
        var login = new ClientLogin(name, PASSWORD, SECURITY.operator.authorities());
        assertThat(get("session", login)).contains("\"tenant\":\"" + name + "\"");
        return login;
    }

    private static AclBinding mayDescribe(ClientLogin login, ResourceType type, String name) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + login.name(), "*", AclOperation.DESCRIBE, AclPermissionType.ALLOW));
    }

    private static String awaitScrape(ClientLogin login, String line) {
        List<String> scrapes = new ArrayList<>();
        Await.until(
                "the scrape has " + line,
                PATIENCE,
                () -> scrapes.add(get("metrics", login)) && scrapes.getLast().contains(line));
        return scrapes.getLast();
    }

    private static void logIn(ClientLogin login) {
        ConsoleUser.logIn(browser, address(), login, "");
    }

    private static void go(String place) {
        browser.evaluate("location.hash = '#/" + place + "'");
    }

    private static String snippet(String part) {
        return browser.evaluate(
                        "[...document.querySelectorAll('.snippet')].map(each => each.textContent).find(text => text.includes('"
                                + part + "'))")
                .asText();
    }

    private static String address() {
        return "https://" + CLUSTER.node(2).httpAddress() + "/";
    }

    private static String get(String path, ClientLogin login) {
        return call(path, login, null).body();
    }

    /** A POST if it has a body. */
    private static HttpResponse<String> call(String path, ClientLogin login, @Nullable String body) {
        return ConsoleUser.call(
                SECURITY.trust,
                body == null ? "GET" : "POST",
                address() + "api/" + path,
                ConsoleUser.basic(login),
                body == null ? "" : body);
    }
}
