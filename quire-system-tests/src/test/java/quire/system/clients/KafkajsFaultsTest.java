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
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.Distribution;
import quire.system.MoveClient;
import quire.system.NodeProcess;
import quire.system.Placement;
import quire.system.Processes;
import quire.system.TestCluster;

/**
 * Every kind of kafkajs producer sends to many partitions at once, through kills, clean stops and moves in a seeded order. For a longer
 * run, set {@code KAFKAJS_FAULTS} and {@code KAFKAJS_SEED}. The figures of each kind are printed.
 */
class KafkajsFaultsTest {
    private static final int FAULTS = Integer.parseInt(System.getenv().getOrDefault("KAFKAJS_FAULTS", "3"));
    private static final int SEED = Integer.parseInt(System.getenv().getOrDefault("KAFKAJS_SEED", "1"));
    private static final String TOPIC = "acme.orders";
    private static final String DOOR_SOURCE = "127.0.0.2";
    private static final String NODE_OPTIONS = "-Xmx256m -XX:TieredStopAtLevel=1";
    private static final int PARTITIONS = 12;
    private static final int MESSAGES_IN_A_SEND = 12;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    enum Setup {
        ADDRESSES,
        SHORT_NAMES,
        TLS_AND_DOOR
    }

    private enum Fault {
        KILL,
        STOP,
        MOVE
    }

    private record Tally(int confirmed, int lost, int repeated, int failedSends) {
        Tally plus(Tally other) {
            return new Tally(
                    confirmed + other.confirmed,
                    lost + other.lost,
                    repeated + other.repeated,
                    failedSends + other.failedSends);
        }
    }

    private final TestCluster cluster = TestCluster.ofNodes(3).javaOptions(NODE_OPTIONS);
    private final List<Process> started = new ArrayList<>();
    private final Random random = new Random(SEED);
    private final Path outcomes = cluster.directory().resolve("sends.log");
    private @Nullable ClusterSecurity security;

    @AfterEach
    void stop() {
        for (Process process : started) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void noConfirmedMessageWithAKeyIsLost(Setup setup) throws Exception {
        String bootstrap = start(setup);
        try (Admin admin = Admin.create(settings())) {
            admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 3)))
                    .all()
                    .get();
        }
        Process clients = startClients(bootstrap);
        awaitSends();

        for (int done = 0; done < FAULTS; done++) {
            inflict(Fault.values()[(SEED + done) % Fault.values().length]);
            clients.outputWriter(UTF_8).append('\n').flush();
        }
        clients.getOutputStream().close();
        assertThat(Processes.awaitExit(clients, PATIENCE, "kafkajs")).isZero();

        Map<String, Tally> tallies = tally(readCopies());
        tallies.forEach((kind, tally) -> System.out.println(setup + " " + kind + " " + tally));
        List<String> ends = Files.readAllLines(outcomes).stream()
                .filter(line -> line.startsWith("ended"))
                .toList();
        ends.forEach(line -> System.out.println(setup + " the consumer " + line));
        // kafkajs takes a node that stops during its login for a wrong password. Nothing else may end its consumer.
        assertThat(ends).allMatch(line -> security != null && line.contains("SASL"));
        assertThat(tallies).hasSize(8);
        tallies.remove("keyless");
        assertThat(tallies).allSatisfy((kind, tally) -> {
            assertThat(tally.confirmed()).as(kind).isPositive();
            assertThat(tally.lost()).as(kind + " lost").isZero();
        });
    }

    /** Returns where kafkajs bootstraps from. */
    private String start(Setup setup) throws IOException {
        if (setup == Setup.SHORT_NAMES) {
            Path hosts = Files.writeString(cluster.directory().resolve("hosts"), "127.0.0.1 localhost n1 n2 n3\n");
            cluster.javaOptions(NODE_OPTIONS + " -Djdk.net.hosts.file=" + hosts)
                    .placedBy(id -> new Placement(
                            "n" + id, cluster.sparePort(), cluster.directory().resolve("node-" + id), List.of()));
        }
        if (setup != Setup.TLS_AND_DOOR) {
            return cluster.start().bootstrap();
        }
        security = new ClusterSecurity(cluster);
        int port = cluster.sparePort();
        cluster.set("front.door", "localhost:" + port)
                .set("front.door.proxies", DOOR_SOURCE)
                .start();
        Path dir = Files.createDirectory(cluster.directory().resolve("door"));
        List<String> door = Distribution.command(List.of(
                "door",
                "run",
                "--dir=" + dir,
                "--listen=127.0.0.1:" + port,
                "--source=" + DOOR_SOURCE,
                "--client-config=" + cluster.directory().resolve("operator.properties"),
                "--bootstrap=" + cluster.bootstrap()));
        started.add(Processes.start(new ProcessBuilder(door)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile())));
        Await.until("the door runs", PATIENCE, () -> Files.exists(dir.resolve("front-door.json")));
        return IntStream.rangeClosed(1, 3)
                .mapToObj(id -> "localhost:" + (port + id))
                .collect(Collectors.joining(","));
    }

    private Process startClients(String bootstrap) {
        Path script =
                Distribution.checkout().resolve("quire-system-tests/src/test/resources/clients/every-kind-of-send.js");
        var command = new ArrayList<>(List.of("node", script.toString(), TOPIC, "" + SEED, bootstrap));
        if (security != null) {
            ClientLogin login = security.operator;
            command.addAll(List.of("" + login.authorities(), login.name(), login.password()));
        }
        var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outcomes.toFile());
        builder.environment().put("NODE_PATH", Distribution.checkout() + "/.tools/node_modules");
        started.add(Processes.start(builder));
        return started.getLast();
    }

    private void inflict(Fault fault) throws IOException {
        NodeProcess node = cluster.node(1 + random.nextInt(3));
        switch (fault) {
            case KILL -> node.kill();
            case STOP -> node.terminate();
            case MOVE -> moveTo(node, random.nextInt(PARTITIONS), random.nextInt(Integer.MAX_VALUE));
        }
        awaitSends();
        cluster.startStopped();
        cluster.awaitReady();
        Await.until(
                "every node leads again",
                PATIENCE,
                () -> mover(node).journals().stream()
                        .allMatch(journal -> journal.inSync().size() == 3
                                && journal.leader() == journal.replicas().getFirst()));
        awaitSends();
    }

    private void moveTo(NodeProcess node, int partition, int choice) {
        List<MoveClient.Journal> targets = mover(node).journals().stream()
                .filter(journal -> journal.isQuiet() && journal.leader() == node.id())
                .toList();
        int target = targets.get(choice % targets.size()).id();
        Await.until("the move", PATIENCE, () -> mover(node).move(TOPIC, List.of(partition), target));
    }

    private MoveClient mover(NodeProcess node) {
        return security == null ? new MoveClient(node.httpAddress(), PATIENCE) : security.moveClient(node, PATIENCE);
    }

    private void awaitSends() throws IOException {
        long before = awaitedSends();
        Await.until("sends succeed", PATIENCE, () -> awaitedSends() > before + 15);
    }

    private long awaitedSends() throws IOException {
        return Files.readString(outcomes)
                .lines()
                .filter(line -> line.startsWith("confirmed awaited/"))
                .count();
    }

    private Map<String, Object> settings() {
        return security == null ? new HashMap<>(cluster.clientSettings()) : security.settings(security.operator);
    }

    /** How often each message is stored. */
    private Map<String, Integer> readCopies() {
        Map<String, Object> settings = settings();
        settings.put("isolation.level", "read_committed");
        Map<String, Integer> copies = new HashMap<>();
        List<TopicPartition> partitions = IntStream.range(0, PARTITIONS)
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
                Admin admin = Admin.create(settings())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            // Unlike the consumer's, these lie beyond any transaction that is still open.
            var ends = admin.listOffsets(
                            partitions.stream().collect(Collectors.toMap(each -> each, _ -> OffsetSpec.latest())))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            Await.until("all is read", PATIENCE, () -> {
                for (var records = consumer.poll(Duration.ofMillis(500));
                        !records.isEmpty();
                        records = consumer.poll(Duration.ofMillis(500))) {
                    records.forEach(record -> copies.merge(record.value(), 1, Integer::sum));
                }
                return ends.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey())
                                >= end.getValue().offset());
            });
        }
        return copies;
    }

    private Map<String, Tally> tally(Map<String, Integer> copies) throws IOException {
        Map<String, Tally> tallies = new TreeMap<>();
        for (String line : Files.readAllLines(outcomes)) {
            String[] words = line.split("[ /]");
            if (words[0].equals("failed")) {
                tallies.merge(words[1], new Tally(0, 0, 0, 1), Tally::plus);
            }
            for (int i = 0; words[0].equals("confirmed") && i < MESSAGES_IN_A_SEND; i++) {
                int stored = copies.getOrDefault(words[1] + "/" + words[2] + "/" + i, 0);
                tallies.merge(words[1], new Tally(1, stored == 0 ? 1 : 0, Math.max(0, stored - 1), 0), Tally::plus);
            }
        }
        return tallies;
    }
}
