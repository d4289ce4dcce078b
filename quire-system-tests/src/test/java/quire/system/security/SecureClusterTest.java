package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import quire.input.ClientConfigFile;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.Directories;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.SecureCluster;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecureClusterTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final Path dir = Directories.temporary("quire-secure");
    private final SecureCluster cluster = new SecureCluster(dir.resolve("cluster"));

    @AfterAll
    void stop() {
        cluster.close();
        Directories.delete(dir);
    }

    @Test
    void javaKcatAndKafkajsEachWriteAsATenantAndReadWhatAllWroteInAGroup() throws Exception {
        ClientLogin acme = cluster.createTenantWithFullNames("acme");
        Map<String, Object> settings = cluster.settings(acme);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("acme.orders", "java".repeat(100_000)))
                    .get();
        }
        Processes.run("kcat\n", kcat(acme, "SCRAM-SHA-512", "-P", "-t", "acme.orders"))
                .checked();
        String script = Distribution.checkout()
                .resolve("quire-system-tests/src/test/resources/clients/secure.js")
                .toString();
        String readByKafkajs = Processes.run(
                        acme.password(),
                        List.of(
                                "env",
                                "NODE_PATH=" + Distribution.checkout().resolve(".tools/node_modules"),
                                "node",
                                script,
                                cluster.layout.bootstrap(),
                                cluster.authorities().toString(),
                                "acme",
                                "acme.orders"))
                .checked();

        List<String> all = List.of("java".repeat(100_000), "kcat", "kafkajs");
        assertThat(readByKafkajs.lines()).isEqualTo(all);
        assertThat(Processes.run(
                                "",
                                kcat(
                                        acme,
                                        "SCRAM-SHA-256",
                                        "-G",
                                        "acme.kcat",
                                        "-X",
                                        "auto.offset.reset=earliest",
                                        "-c",
                                        "3",
                                        "acme.orders"))
                        .checked()
                        .lines())
                .isEqualTo(all);
        settings.putAll(Map.of("group.id", "acme.java", "auto.offset.reset", "earliest"));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("acme.orders"));
            List<String> read = new ArrayList<>();
            Await.until("Java has read all three", PATIENCE, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> read.add(record.value()));
                return read.equals(all);
            });
        }
        assertThat(cluster.quire("", "tenant", "usage", "acme").checked()).containsPattern("acme +400\\d{3} +1\\d{6} ");
        assertThat(cluster.get(1, "api/search?q=acme", cluster.operator()).body())
                .contains("acme.orders", "acme.java");
    }

    @Test
    void aReadOnlyOperatorSeesMetricsStatusAndTheConsoleAndChangesNothing() throws Exception {
        try (Admin admin = Admin.create(cluster.settings(cluster.createTenant("watched")))) {
            admin.createTopics(List.of(new NewTopic("orders", 1, (short) 3)))
                    .all()
                    .get();
        }
        String operators = cluster.authorities().resolveSibling("operators").toString();
        Processes.run(
                        "",
                        Distribution.command(
                                List.of("operator", "add", "operator.viewer", "--read-only", "--file", operators)))
                .checked();
        // A new password, which must not widen it.
        Path settings = Files.writeString(
                dir.resolve("viewer.properties"),
                Processes.run(
                                "",
                                Distribution.command(
                                        List.of("operator", "add", "operator.viewer", "--file", operators)))
                        .checked());
        var viewer = new ClientLogin(
                "operator.viewer",
                ClientConfigFile.read(settings).login().orElseThrow().password(),
                cluster.authorities());
        for (int node : cluster.layout.ids()) {
            Await.until(
                    "node " + node + " has read the file",
                    PATIENCE,
                    () -> cluster.get(node, "metrics", viewer).statusCode() == 200);
        }
        Function<String, Processes.Result> quire = words -> Processes.run(
                "",
                Distribution.command(Stream.concat(
                                Stream.of(words.split(" ")),
                                Stream.of(
                                        "--bootstrap",
                                        cluster.layout.bootstrap(),
                                        "--client-config",
                                        settings.toString()))
                        .toList()));

        for (String path : List.of("", "api/cluster", "api/search?q=watched", "api/topic?name=watched.orders")) {
            assertThat(cluster.get(1, path, viewer).statusCode()).as(path).isEqualTo(200);
        }
        quire.apply("status").checked();
        assertThat(quire.apply("tenant usage watched").checked()).contains("watched");
        assertThatThrownBy(quire.apply("tenant delete watched --with-topics")::checked)
                .hasMessageContaining("operator.viewer is read-only");
        assertThatThrownBy(quire.apply("topic delete watched.orders")::checked).hasMessageContaining("uthoriz");
        assertThat(quire.apply("topic list").checked()).contains("watched.orders");
    }

    private List<String> kcat(ClientLogin login, String mechanism, String... arguments) throws IOException {
        Map<String, String> settings = login.forLibrdkafka();
        settings.put("sasl.mechanism", mechanism);
        Path file = Files.write(
                dir.resolve("kcat.conf"),
                settings.entrySet().stream().map(Object::toString).toList());
        return Stream.concat(
                        Stream.of("kcat", "-F", file.toString(), "-b", cluster.layout.bootstrap()),
                        Stream.of(arguments))
                .toList();
    }

    @Test
    void theCommandsAndThePrintedConfigurationsWork() throws IOException {
        assertThat(cluster.printed).contains(Files.readString(cluster.dir.resolve("client.properties")));
        cluster.quire("", "topic", "create", "ops.notes").checked();
        cluster.quire("hello\n", "produce", "ops.notes").checked();

        assertThat(Processes.run(
                                "kcat",
                                "-F",
                                cluster.dir.resolve("kcat.conf").toString(),
                                "-b",
                                cluster.layout.bootstrap(),
                                "-C",
                                "-t",
                                "ops.notes",
                                "-e",
                                "-q")
                        .checked())
                .isEqualTo("hello\n");
        // A node calls itself healthy only if the others answer it, on their own HTTP ports.
        Await.until(
                "the cluster is healthy",
                PATIENCE,
                () -> cluster.quire("", "health").exitCode() == 0);
    }

    @Test
    void overHttpAnybodyMayAskAboutHealthAndOnlyAnOperatorAboutMore() throws IOException {
        ClientLogin tenant = cluster.createTenant("curious");

        assertThat(cluster.get(1, "health/live", null).statusCode()).isEqualTo(200);
        for (String path :
                List.of("metrics", "api/cluster", "api/tenants", "api/list/tenants", "health/live/../../metrics")) {
            assertThat(cluster.get(1, path, null).statusCode()).isEqualTo(401);
            assertThat(cluster.get(1, path, tenant).statusCode()).isEqualTo(403);
        }
        assertThat(cluster.get(1, "metrics", new ClientLogin("operator", tenant.password(), null))
                        .statusCode())
                .isEqualTo(401);
        HttpResponse<String> metrics = cluster.get(1, "metrics", cluster.operator());
        assertThat(metrics.statusCode()).isEqualTo(200);
        assertThat(metrics.body()).doesNotContain("curious");
    }

    @Test
    void aTenantIsImportedLimitedRotatedAndDeletedAndTheLogsTellOfItButKeepNoSecret() throws Exception {
        Path names = Files.writeString(dir.resolve("names"), "shop\nbank,a password of its own\n");
        String[] made = cluster.quire("", "tenant", "import", names.toString(), "--full-names")
                .checked()
                .strip()
                .split(",");
        cluster.quire("", "tenant", "quota", "shop", "partitions=2").checked();
        assertThat(cluster.quire("", "tenant", "quota", "bank", "bytes-in=10MB", "retention-ms=7d")
                        .checked())
                .contains(" 10000000 ", " 604800000 ");
        cluster.createTenant("last");
        assertThat(cluster.quire("", "tenant", "list").checked()).contains("shop", "bank");

        try (Admin shop = Admin.create(cluster.settings(new ClientLogin(made[0], made[1], cluster.authorities())))) {
            shop.createTopics(List.of(new NewTopic("shop.small", 2, (short) 3)))
                    .all()
                    .get();
            assertThatThrownBy(shop.createTopics(List.of(new NewTopic("shop.more", 1, (short) 3)))
                            .all()::get)
                    .hasCauseInstanceOf(PolicyViolationException.class);

            cluster.quire("", "tenant", "suspend", "last").checked();
            assertThat(cluster.quire("", "tenant", "describe", "last").checked())
                    .contains("suspended");
            cluster.quire("", "tenant", "resume", "last").checked();
            assertThat(cluster.quire("", "tenant", "quota", "last", "retention-ms=5000")
                            .checked())
                    .contains("active", "5000");

            cluster.quire("a second password\n", "tenant", "rotate", "shop.2", "--password-stdin")
                    .checked();
            cluster.quire("", "tenant", "revoke", "shop").checked();
            Await.until(
                    "the old login is shut out",
                    PATIENCE,
                    () -> shop.listTopics()
                            .names()
                            .toCompletionStage()
                            .handle((_, failure) ->
                                    failure != null && failure.toString().contains("Wrong login"))
                            .toCompletableFuture()
                            .get());
        }
        try (Admin shop =
                Admin.create(cluster.settings(new ClientLogin("shop.2", "a second password", cluster.authorities())))) {
            assertThat(shop.listTopics().names().get()).containsExactly("shop.small");
        }
        assertThat(cluster.quire("", "tenant", "delete", "shop").err()).contains("still has 1 topics");
        cluster.quire("", "tenant", "delete", "shop", "--with-topics").checked();
        assertThat(cluster.quire("", "tenant", "describe", "shop").err()).contains("there is no tenant shop");

        assertThat(cluster.logs())
                .contains("who=\"shop\" from=\"127.0.0.1\" action=\"CreateTopics shop.small\" outcome=\"done\"")
                .contains("who=\"shop\" from=\"127.0.0.1\" action=\"log in\" outcome=\"done\"")
                .contains("action=\"CreateTopics shop.more\" outcome=\"{POLICY_VIOLATION=1}\"")
                .contains("action=\"Create[tenant=shop, logins=[shop], quotas={")
                .contains("who=\"operator\" from=\"127.0.0.1\" action=\"Revoke[login=shop]\" outcome=\"done\"")
                .doesNotContain(
                        made[1],
                        "a second password",
                        "of its own",
                        cluster.operator().password(),
                        "AAAQA");
    }

    @Test
    void aTenantThatGetsADeletedOnesNameGetsNoneOfItsGroups() throws Exception {
        var partition = new TopicPartition("reborn.orders", 0);
        try (Admin first = Admin.create(cluster.settings(cluster.createTenantWithFullNames("reborn")));
                var member = new KafkaConsumer<>(
                        withGroup(cluster.settings(cluster.operator()), "reborn.billing"),
                        new StringDeserializer(),
                        new StringDeserializer())) {
            first.createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 3)))
                    .all()
                    .get();
            member.subscribe(List.of(partition.topic()));
            Await.until("the member has its partition", PATIENCE, () -> {
                member.poll(Duration.ofMillis(100));
                return !member.assignment().isEmpty();
            });
            assertThat(first.listGroups().all().get()).hasSize(1);
        }

        cluster.quire("", "tenant", "delete", "reborn", "--with-topics").checked();

        try (Admin second = Admin.create(cluster.settings(cluster.createTenantWithFullNames("reborn")))) {
            assertThat(second.listGroups().all().get()).isEmpty();
        }
    }

    private static Map<String, Object> withGroup(Map<String, Object> settings, String group) {
        settings.put("group.id", group);
        return settings;
    }

    @Test
    void theBenchmarksTenantsLogInAsThemselvesWithEitherStyleOfNames() throws IOException {
        Path full = Files.write(
                dir.resolve("full"),
                IntStream.range(1, 6).mapToObj(i -> "quiet" + i).toList());
        Path brief = Files.write(
                dir.resolve("short"),
                Stream.concat(Stream.of("hot0"), IntStream.range(6, 12).mapToObj(i -> "quiet" + i))
                        .toList());
        Path passwords = Files.writeString(
                dir.resolve("passwords"),
                cluster.quire("", "tenant", "import", full.toString(), "--full-names")
                                .checked()
                        + cluster.quire("", "tenant", "import", brief.toString())
                                .checked());

        var run = cluster.quire(
                "",
                "bench",
                "--tenant-passwords",
                passwords.toString(),
                "--partitions",
                "12",
                "--tenants",
                "12",
                "--hot-partitions",
                "1",
                "--hot-clients",
                "1",
                "--stock-tenants",
                "1",
                "--idle-groups",
                "12",
                "--rate",
                "200",
                "--warmup",
                "0s",
                "--duration",
                "1s",
                "--threads",
                "1");

        assertThat(run.err()).doesNotContain("could not");
        assertThat(cluster.quire("", "tenant", "usage", "hot0").checked())
                .containsPattern("hot0 +[1-9]\\d+ +[1-9]\\d+ +[1-9]");
        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(cluster.quire("", "topic", "list").checked()).doesNotContain("hot0.hot0", "quiet6.quiet6");
    }

    @Test
    void aNewTenantsSettingsWorkAsTheyAreWrittenAndOperatorsSeeFullNames() {
        Path folder = dir.resolve("settings");
        cluster.quire(
                        "pass\\word \"with\" \u00e9 in it\n",
                        "tenant",
                        "create",
                        "fresh",
                        "--password-stdin",
                        "--client-settings",
                        folder.toString())
                .checked();
        String java = folder.resolve("fresh.properties").toString();

        asTenant(java, "", "topic", "create", "orders");
        asTenant(java, "hello\n", "produce", "orders");

        assertThat(asTenant(java, "", "topic", "describe", "orders"))
                .contains("orders")
                .doesNotContain("fresh.");
        assertThat(Processes.run("kcat", "-F", folder.resolve("fresh.conf").toString(), "-Cqe", "-t", "orders")
                        .checked())
                .isEqualTo("hello\n");
        assertThat(cluster.quire("", "topic", "list").checked()).contains("fresh.orders");
    }

    private String asTenant(String settings, String input, String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of("--bootstrap", cluster.layout.bootstrap(), "--client-config", settings));
        return Processes.run(input, Distribution.command(command)).checked();
    }

    @Test
    void aRotationKeepsTheStyleOfNamesUnlessItIsToldOtherwise() throws IOException {
        cluster.createTenantWithFullNames("mover");
        cluster.quire("", "tenant", "rotate", "mover.1").checked();
        cluster.quire("", "tenant", "rotate", "mover.2", "--short-names").checked();
        for (String login : List.of("mover", "mover.2", "mover.3")) {
            cluster.quire("", "tenant", "rotate", login).checked();
        }
        cluster.quire("", "tenant", "rotate", "mover.4", "--full-names").checked();

        assertThat(cluster.quire("", "tenant", "describe", "mover").checked())
                .contains("mover (full names), mover.1 (full names), mover.2, mover.3, mover.4 (full names)");
    }
}
