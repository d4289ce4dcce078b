package quire.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.system.operations.ConsoleUser.basic;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.feature.queues.delivery.QueueSettings;
import quire.input.ClientConfigFile;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.TestCluster;

/** The console and the scrape of a secure cluster. It leaves its screenshots in target/. */
@Tag("cores:2")
@EnabledIf(value = "quire.system.operations.ConsoleTest#hasBrowser", disabledReason = "needs chromium on the PATH")
class TenantConsoleTest {
    /** Those of the alerts and the dashboard that a node has only with TLS, zones or lag. */
    static final List<String> METRICS = List.of(
            "quire_certificate_expiry_seconds",
            "quire_zone_running_nodes",
            "quire_group_lag_messages",
            "quire_queue_waiting_messages",
            "quire_tenant_stored_bytes");

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String MARKUP = "<img src=x onerror=window.ran=1><script>window.ran=1</script>";
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 2).set("rack", "east");

    private static final ClusterSecurity SECURITY = new ClusterSecurity(CLUSTER);
    private static final ClientLogin REPORTS =
            new ClientLogin("acme.reports", "reports-secret", SECURITY.operator.authorities());
    private static ClientLogin acme;
    private static ClientLogin rival;
    private static Browser browser;

    @BeforeAll
    static void createTenants() throws Exception {
        List<ClientLogin> logins = SECURITY.createTenants(List.of("acme", "rival"));
        acme = logins.getFirst();
        rival = logins.getLast();
        try (Admin admin = Admin.create(SECURITY.settings(acme));
                var producer = producer(acme)) {
            admin.createTopics(Stream.of("orders", "payroll", "jobs", "jobs-dead")
                            .map(name -> new NewTopic(name, 2, (short) 3))
                            .toList())
                    .all()
                    .get();
            for (int n = 0; n < 120; n++) {
                producer.send(new ProducerRecord<>(
                        "orders",
                        0,
                        "order-" + n,
                        "{\"id\":9007199254740993,\"n\":%d,\"items\":[\"pen\"]}".formatted(n),
                        List.<Header>of(new RecordHeader("trace", ("t" + n).getBytes(UTF_8)))));
            }
            producer.send(new ProducerRecord<>(
                            "payroll", 0, MARKUP, MARKUP, List.<Header>of(new RecordHeader(MARKUP, new byte[] {-1}))))
                    .get();
            producer.flush();
            for (String group : List.of("billing", "shipping", MARKUP)) {
                admin.alterConsumerGroupOffsets(group, Map.of(ORDERS, new OffsetAndMetadata(20)))
                        .all()
                        .get();
            }
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                            REPORTS.name(),
                            new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096),
                            REPORTS.password())))
                    .all()
                    .get();
            admin.createAcls(List.of(
                            acl(ResourceType.TOPIC, "orders", "*", AclOperation.READ),
                            acl(ResourceType.GROUP, "shipping", "*", AclOperation.DESCRIBE)))
                    .all()
                    .get();
        }
        browser = new Browser();
    }

    @AfterAll
    static void closeBrowser() {
        browser.close();
    }

    @Test
    void aTenantLogsInBrowsesItsMessagesAndResetsAGroup() throws Exception {
        logIn(acme, "topics");
        browser.awaitText("tbody", "^jobs\\s.*\\norders\\s+2\\s+120\\s");
        browser.click("tbody a[href*=orders]");
        browser.awaitText("tbody tr", "order-119");
        browser.click("summary");
        browser.awaitText("details", "\"id\": 9007199254740993,.*trace\\s+t119");
        screenshot("messages");
        browser.type("[name=q]", "order-7");
        browser.press("Enter", "\r");
        browser.awaitText("main", "11 shown of 120 messages read");
        go("topic?name=orders&partition=0&from=30");
        browser.click(".pager a");
        browser.awaitText("tbody tr", "order-80");

        go("group?name=billing");
        browser.awaitText(".figures", "Lag\\s+100");
        browser.click("#reset");
        browser.click("dialog button:not([type])");
        browser.awaitText("dialog", "would move 2 offsets.*orders\\s+0\\s+20\\s+0");
        screenshot("reset");
        assertThat(call("GET", "api/group?name=billing", acme).body()).contains("\"committed\":20");
        browser.click("dialog .primary");
        browser.awaitText(".figures", "Lag\\s+120");
        go("groups");
        browser.awaitText("tbody tr", "^billing.*120");
        screenshot("groups");
    }

    @Test
    void markupInMessagesNamesAndLinksStaysText() throws Exception {
        logIn(acme, "topic?name=payroll&partition=0");
        browser.click("summary");
        for (String place : List.of(
                "topic?name=payroll&partition=0",
                "groups",
                "group?name=" + URLEncoder.encode(MARKUP, UTF_8),
                "queue?name=" + URLEncoder.encode(MARKUP, UTF_8))) {
            go(place);
            browser.awaitText("#app:not(:has(.skeleton))", Pattern.quote(MARKUP));
            assertThat(browser.evaluate("!!(window.ran || document.querySelector('body img, body script'))")
                            .asText())
                    .as(place)
                    .isEqualTo("false");
        }
        screenshot("error");
    }

    @Test
    void deadLettersAreRedrivenOnce() throws Exception {
        try (Admin admin = Admin.create(SECURITY.settings(acme));
                var producer = producer(acme)) {
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.GROUP, "workers"),
                            Stream.of(
                                            new ConfigEntry(QueueSettings.DEAD_LETTER_TOPIC, "jobs-dead"),
                                            new ConfigEntry("share.auto.offset.reset", "earliest"))
                                    .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
                                    .toList()))
                    .all()
                    .get();
            for (int n = 0; n < 3; n++) {
                producer.send(new ProducerRecord<>("jobs", n % 2, "job", "job " + n))
                        .get();
            }
        }
        Map<String, Object> settings = SECURITY.settings(acme);
        settings.putAll(Map.of("group.id", "workers", "share.acknowledgement.mode", "explicit"));
        try (var worker = new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            worker.subscribe(List.of("jobs"));
            Set<String> rejected = new HashSet<>();
            Await.until("all have been rejected", PATIENCE, () -> {
                worker.poll(Duration.ofMillis(200)).forEach(job -> {
                    rejected.add(job.value());
                    worker.acknowledge(job, AcknowledgeType.REJECT);
                });
                worker.commitSync();
                return rejected.size() == 3;
            });
        }

        logIn(acme, "queues");
        browser.awaitText("tbody", "workers\\s+jobs\\s+\\d\\s+0\\s+0\\s+0\\s+0\\s+3");
        browser.click("tbody a");
        browser.click("#redrive");
        browser.click("dialog button:not([type])");
        browser.awaitText("dialog", "would redrive 3 messages");
        browser.click("dialog .primary");
        browser.awaitText("dialog", "Redrove 3 messages");
        browser.click("dialog button:not([type])");
        browser.awaitText("dialog", "would redrive 0 messages");
        browser.click("dialog button");
        browser.awaitText(".figures", "Waiting\\s+3");
        browser.awaitText(".figures", "Dead so far\\s+3\\s+To redrive\\s+None");
        screenshot("queue");
        Await.until(
                "the scrape has the queue",
                PATIENCE,
                () -> call("GET", "metrics", SECURITY.operator)
                        .body()
                        .contains("quire_queue_waiting_messages{group=\"acme.workers\"} 3.0"));
        assertThat(call("GET", "metrics", SECURITY.operator).body()).contains(METRICS);
    }

    @Test
    void aNewQueueAndANewQuotaAreShownAtOnce() throws Exception {
        ClientLogin fresh = SECURITY.createTenants(List.of("fresh")).getFirst();
        try {
            assertThat(call("POST", "api/queue/create?name=mail", fresh).statusCode())
                    .isEqualTo(200);
            assertThat(call("GET", "api/queue?name=mail", fresh).body()).contains("\"counted\"");
            Await.until(
                    "the topic's queue is listed",
                    PATIENCE,
                    () -> call("GET", "api/list/queues?topic=mail", fresh)
                            .body()
                            .contains("\"total\":1"));

            logIn(fresh, "");
            browser.awaitText("#quotas", "of 4,000");
            SECURITY.quire("tenant", "quota", "fresh", "partitions=77").checked();
            browser.awaitText("#quotas", "of 77");
        } finally {
            SECURITY.quire("tenant", "delete", "fresh", "--with-topics").checked();
        }
    }

    @Test
    void aTenantSeesItsUsageQuotasLoginsAndWhyItWasRefused() throws Exception {
        try (var restricted = producer(REPORTS);
                var owner = producer(acme)) {
            assertThatThrownBy(() -> restricted
                            .send(new ProducerRecord<>("payroll", "raise"))
                            .get())
                    .hasMessageContaining("uthoriz");
            assertThatThrownBy(() -> owner.send(new ProducerRecord<>("payroll", 1, "", "x".repeat(2 << 20)))
                            .get())
                    .isInstanceOf(ExecutionException.class);
        }

        logIn(acme, "");
        browser.awaitText("#usage", "Written\\s+[1-9][\\d.]* [kM]B.*Stored\\s+[1-9]");
        browser.awaitText(
                "main",
                "acme.reports\\s+Metadata\\s+payroll\\s+TOPIC_AUTHORIZATION_FAILED\\s+No ACL allows this login DESCRIBE");
        browser.awaitText("main", "acme\\s+Produce\\s+payroll\\s+MESSAGE_TOO_LARGE");
        browser.awaitText("main", "8 of 4,000.*acme.reports\\s+by ACLs");
        screenshot("tenant");
        assertThat(call("GET", "api/account/refusals?tenant=acme", REPORTS).body())
                .contains("No ACL")
                .doesNotContain("TOO_LARGE");
        assertThat(call("GET", "api/account/refusals?tenant=rival", rival).body())
                .doesNotContain("acme.reports");
    }

    @Test
    void aTenantSeesAndChangesNothingOfAnothers() throws Exception {
        for (String list : List.of("list/topics?tenant=acme", "list/groups?tenant=acme", "list/queues?tenant=acme")) {
            assertThat(call("GET", "api/" + list, rival).body()).as(list).contains("\"total\":0");
        }
        assertThat(call("GET", "api/search?q=e", rival).body())
                .isEqualTo("{\"tenants\":[],\"topics\":[],\"groups\":[],\"queues\":[]}");
        for (String path :
                List.of("topic?name=acme.orders", "topic/messages?name=acme.orders", "group?name=acme.shipping")) {
            assertThat(call("GET", "api/" + path, rival).statusCode()).as(path).isEqualTo(404);
        }
        for (String path : List.of(
                "account",
                "account/bills",
                "account/refusals",
                "list/tenants",
                "node/inventory",
                "node/refusals",
                "bills",
                "usage")) {
            assertThat(call("GET", "api/" + path + "?tenant=acme", rival).statusCode())
                    .as(path)
                    .isEqualTo(403);
        }
        assertThat(call("POST", "api/group/seek?name=acme.shipping&to=end", rival)
                        .statusCode())
                .isEqualTo(409);
        assertThat(call("GET", "api/group?name=shipping", acme).body()).contains("\"committed\":20");
    }

    @Test
    void aRestrictedLoginsAclsHold() throws Exception {
        assertThat(call("GET", "api/search?q=", REPORTS).body())
                .contains("\"topics\":[\"orders\"],\"groups\":[\"shipping\"],\"queues\":[]");
        assertThat(call("GET", "api/topic/messages?name=orders", REPORTS).body())
                .contains("order-119");
        assertThat(call("GET", "api/topic/messages?name=payroll", REPORTS).statusCode())
                .isEqualTo(403);
        assertThat(call("GET", "api/account?tenant=acme", REPORTS).statusCode()).isEqualTo(403);
        assertThat(call("POST", "api/group/seek?name=shipping&to=end", REPORTS).statusCode())
                .isEqualTo(403);

        AclBinding fromTheNodes = acl(ResourceType.TOPIC, "payroll", "127.0.0.1", AclOperation.READ);
        try (Admin admin = Admin.create(SECURITY.settings(acme))) {
            admin.createAcls(List.of(fromTheNodes)).all().get();
            assertThat(call("GET", "api/topic/messages?name=payroll", REPORTS).body())
                    .contains("ACLs that name hosts");
            admin.deleteAcls(List.of(fromTheNodes.toFilter())).all().get();
        }
    }

    @Test
    void onlyTheStartOfAValueThatInflatesFarIsShown() throws Exception {
        Map<String, Object> settings = SECURITY.settings(acme);
        settings.putAll(Map.of("compression.type", "zstd", "max.request.size", 30 << 20));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("payroll", 1, "", "x".repeat(20 << 20)))
                    .get();
        }

        assertThat(call("GET", "api/topic/messages?name=payroll&partition=1", acme)
                        .body())
                .contains("\"bytes\":" + (20 << 20) + ",\"cut\":true")
                .hasSizeLessThan(20_000);
    }

    @Test
    void aReadOnlyOperatorScrapesLagAndSeesListsButNeitherReadsNorChangesAnything() throws Exception {
        Path settings = Files.writeString(
                CLUSTER.directory().resolve("prometheus.properties"),
                Processes.run(
                                "",
                                Distribution.command(List.of(
                                        "operator",
                                        "add",
                                        "operator.prometheus",
                                        "--read-only",
                                        "--file",
                                        CLUSTER.directory()
                                                .resolve("security/operators")
                                                .toString())))
                        .checked());
        var viewer = new ClientLogin(
                "operator.prometheus",
                ClientConfigFile.read(settings).login().orElseThrow().password(),
                null);
        Await.until(
                "the scrape has the lag",
                PATIENCE,
                () -> call("GET", "metrics", viewer)
                        .body()
                        .contains("quire_group_lag_messages{group=\"acme.shipping\"} 100.0"));

        assertThat(call("GET", "metrics", viewer).body())
                .contains(
                        "quire_certificate_expiry_seconds{",
                        "quire_security_warnings ",
                        "quire_zone_running_nodes{zone=\"east\"} 3.0",
                        "quire_tenant_stored_bytes{tenant=\"acme\"}")
                .containsPattern("quire_zone_dependent_journals [1-9]");
        assertThat(call("POST", "api/group/seek?name=acme.shipping&to=end", viewer)
                        .statusCode())
                .isEqualTo(403);
        assertThat(call("POST", "api/queue/redrive?name=acme.workers", viewer).statusCode())
                .isEqualTo(403);
        Await.until(
                "every node knows the login, and refuses it messages",
                PATIENCE,
                () -> call("GET", "api/topic/messages?name=acme.orders", viewer).statusCode() == 403);
        logIn(viewer, "group?name=acme.shipping");
        browser.awaitText(".figures", "Lag\\s+100");
        assertThat(browser.text("#app")).contains("read-only").doesNotContain("Reset");
    }

    @Test
    void aWrongPasswordIsExplainedAndASessionEndsWithItsLogout() throws Exception {
        logIn(new ClientLogin("rival", "a guess", null), "topics");
        browser.awaitText("#login-error", "rong login or password");
        screenshot("login");
        browser.type("#login-password", rival.password());
        browser.press("Enter", "\r");
        browser.awaitText("main", "No topics");
        screenshot("empty");
        String session =
                "Bearer " + browser.evaluate("localStorage['quire-session']").asText();
        assertThat(call("GET", "api/session", session).statusCode()).isEqualTo(200);
        assertThat(browser.evaluate("fetch('api/session').then(r => r.status)").asInt())
                .as("what the browser sends by itself")
                .isEqualTo(401);

        browser.click("#who button");
        browser.awaitText("#login:not([hidden])", "Log in");
        assertThat(call("GET", "api/session", session).statusCode()).isEqualTo(401);
    }

    @Test
    void whoeverLogsInNextIsNotShownTheLastTenantsTopic() {
        logIn(acme, "topic?name=orders");
        browser.awaitText("tbody tr", "order-119");
        browser.click("#who button");
        browser.awaitText("#login:not([hidden])", "Log in");

        browser.type("#login-name", rival.name());
        browser.type("#login-password", rival.password());
        browser.press("Enter", "\r");

        browser.awaitText("#heading", "Overview");
        assertThat(browser.evaluate("location.href").asText()).doesNotContain("orders");
    }

    @Test
    void aSignUpWithAPasswordCanLogInAndIsToldOfItsSuspension() throws Exception {
        var globex = new ClientLogin("globex", "correct-horse", null);
        String signUp = "[{\"name\": \"globex\", \"%s\": \"correct-horse\"}]";
        assertThat(order("api/tenants", signUp.formatted("pasword")).body())
                .contains("no field pasword")
                .doesNotContain("horse");

        assertThat(order("api/tenants", signUp.formatted("password")).body()).isEqualTo("[\"\"]");
        assertThat(call("GET", "api/list/topics", globex).statusCode()).isEqualTo(200);

        assertThat(order("api/tenant/suspend?name=globex", "").statusCode()).isEqualTo(200);
        Await.until(
                "it is told",
                PATIENCE,
                () -> call("GET", "api/session", globex).body().contains("suspended"));
        assertThat(call("GET", "api/session", new ClientLogin("globex", "a guess", null))
                        .body())
                .contains("wrong login or password");
        order("api/tenant/delete?name=globex", "");
    }

    @Test
    void aRedriveOfANegativeCountIsRefused() throws Exception {
        assertThat(call("POST", "api/queue/redrive?name=workers&count=-1", acme).body())
                .contains("count can't be negative");
    }

    @Test
    void everyTabClearsWhenOneLogsOut() {
        logIn(acme, "topic?name=orders");
        browser.awaitText("tbody tr", "order-119");

        browser.inAnotherTab(() -> {
            browser.open(address());
            browser.click("#who button");
            browser.awaitText("#login:not([hidden])", "Log in");
        });

        browser.awaitText("#login:not([hidden])", "Log in");
        assertThat(browser.text("body")).doesNotContain("order");
    }

    @Test
    void aTabThatHasMissedAnothersLoginDoesNotActAsThatTenant() throws Exception {
        logIn(acme, "groups");
        browser.awaitText("tbody", "shipping");
        browser.evaluate("localStorage['quire-session'] = ("
                + call("POST", "api/session", rival).body() + ").token");

        go("topics");

        browser.awaitText("tbody", "payroll");
    }

    @Test
    void aConsumerSeesItsTopicsPartitionsButNotItsSettings() {
        logIn(REPORTS, "topic?name=orders&tab=partitions");
        browser.awaitText("main", "Next offset.*\\s120");
        browser.click(".tabs a[href*=settings]");
        browser.awaitText("main", "settings are hidden");
        go("group?name=shipping");
        browser.click("#reset");
        browser.click("dialog button:not([type])");
        browser.awaitText("dialog", "Read to move it");
    }

    @Test
    void aLoginWithOnlyASha512PasswordBrowsesMessages() throws Exception {
        ClientLogin strong = SECURITY.createTenants(List.of("strong")).getFirst();
        try (Admin admin = Admin.create(SECURITY.settings(strong))) {
            admin.createTopics(List.of(new NewTopic("notes", 1, (short) 3)))
                    .all()
                    .get();
            var mechanism = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion("strong", mechanism, "long")))
                    .all()
                    .get();
        }

        logIn(new ClientLogin("strong", "long", null), "topic?name=notes");

        browser.awaitText("main", "No messages");
    }

    private static void logIn(ClientLogin login, String place) {
        ConsoleUser.logIn(browser, address(), login, place);
    }

    private static void go(String place) {
        browser.evaluate("location.hash = '#/" + place + "'");
    }

    private static void screenshot(String name) throws IOException {
        browser.screenshot(Path.of("target/console-" + name + ".png"));
    }

    private static String address() {
        return "https://" + CLUSTER.node(3).httpAddress() + "/";
    }

    private static HttpResponse<String> call(String method, String path, ClientLogin login) throws Exception {
        return call(method, path, basic(login));
    }

    private static HttpResponse<String> order(String path, String body) throws Exception {
        return call("POST", path, basic(SECURITY.operator), body);
    }

    private static HttpResponse<String> call(String method, String path, String authorization) throws Exception {
        return call(method, path, authorization, "");
    }

    private static HttpResponse<String> call(String method, String path, String authorization, String body) {
        return ConsoleUser.call(SECURITY.trust, method, address() + path, authorization, body);
    }

    private static KafkaProducer<String, String> producer(ClientLogin login) {
        Map<String, Object> settings = SECURITY.settings(login);
        settings.putAll(Map.of("max.request.size", 4 << 20, "enable.idempotence", login.equals(acme)));
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static AclBinding acl(ResourceType type, String name, String host, AclOperation operation) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + REPORTS.name(), host, operation, AclPermissionType.ALLOW));
    }
}
