package quire.system.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quire.cli.door.HaproxyConfig;
import quire.cli.local.LocalFrontDoor;
import quire.cli.local.LocalLayout;
import quire.http.report.DoorReport;
import quire.model.metadata.Address;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.PortBlock;
import quire.system.Processes;
import quire.system.SecureCluster;
import quire.system.hostile.BareTls;
import quire.system.hostile.StrangerAttack;
import quire.system.hostile.StrangerFlood;

/** {@code quire cluster up --front-door}, with the real HAProxy. FaultTest has what it is for. */
@Execution(ExecutionMode.CONCURRENT)
class LocalFrontDoorTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final HaproxyConfig PRODUCTION =
            new HaproxyConfig(new Address("*", 19_000), null, true, HaproxyConfig.DEFAULT_PER_ADDRESS);

    @Test
    void nodesSeeTheRealClientsBehindItAndItStopsWithThem(@TempDir Path dir) throws Exception {
        try (var cluster = new SecureCluster(dir, List.of("--front-door"))) {
            var door = new LocalFrontDoor(cluster.layout);
            assertThat(cluster.printed).contains("Bootstrap: " + door.bootstrap());
            Map<String, Object> settings = cluster.settings(cluster.operator());
            settings.put("bootstrap.servers", door.address(1).toString());

            try (var _ = StrangerFlood.start(
                            StrangerAttack.WRONG_KAFKA_PASSWORD, door.address(1).port(), 2, 1, Duration.ofMillis(50));
                    Admin admin = Admin.create(settings)) {
                Await.until(
                        "the guesser is on record",
                        PATIENCE,
                        () -> cluster.logs().contains("from=\"127.1.0.0\" action=\"log in\""));
                Await.until("an operator has made a topic", PATIENCE, () -> {
                    var topic = new NewTopic("acme.orders-" + System.nanoTime(), 1, (short) 3);
                    return admin.createTopics(List.of(topic))
                                    .numPartitions(topic.name())
                                    .get()
                            == 1;
                });
                assertThat(admin.describeCluster().nodes().get())
                        .isNotEmpty()
                        .allMatch(node -> node.port() == door.address(node.id()).port());
            }
            assertThat(isHungUpOnForForging(door.address(1))).isTrue();
            assertThat(isHungUpOnForForging(cluster.layout.address(1))).isTrue();
            assertThat(cluster.logs())
                    .containsPattern("from=\"127.0.0.1\" action=\"[^\"]*acme.orders")
                    .doesNotContain("from=\"127.0.0.2\"", "203.0.113.5");

            long pid = Long.parseLong(
                    Files.readString(dir.resolve("front-door.pid")).strip());
            Distribution.run("cluster", "down", "--dir", dir.toString()).checked();
            assertThat(ProcessHandle.of(pid).flatMap(process -> process.info().command()))
                    .isEmpty();
        }
    }

    @Test
    void theConfigurationForProductionIsTheOneThatIsTested() throws IOException {
        Path file = Distribution.checkout().resolve("deploy/haproxy.cfg");
        List<DoorReport.Node> nodes =
                IntStream.rangeClosed(1, 3).mapToObj(id -> node(id, "")).toList();

        assertThat(Files.readString(file)).endsWith(PRODUCTION.standaloneText(nodes));
    }

    @Test
    void aNodesStandInsAreInOtherRacks() {
        List<DoorReport.Node> nodes =
                IntStream.range(0, 9).mapToObj(id -> node(id, "zone" + id / 3)).toList();

        assertThat(PRODUCTION.text(nodes)).containsPattern("server own quire0.*\n  server node3 .*\n  server node6 ");
    }

    @Test
    void withoutRacksTheyAreOnOtherHosts() {
        List<DoorReport.Node> nodes = IntStream.range(0, 9)
                .mapToObj(id -> new DoorReport.Node(id, "host" + id / 3, 9092 + id % 3 * 4, "", false))
                .toList();

        assertThat(PRODUCTION.text(nodes))
                .containsPattern("server own host0:9092.*\n  server node3 .*\n  server node6 ");
    }

    @Test
    void aNewNodeCostsNoClientItsConnectionAndAFrozenOneStillDoes(@TempDir Path dir) throws IOException {
        try (PortBlock ports = PortBlock.reserve()) {
            String where = "--dir=" + dir;
            Distribution.run("cluster", "up", "--front-door", where, "--port=" + ports.first())
                    .checked();
            var layout = LocalLayout.read(dir).orElseThrow();
            var door = new LocalFrontDoor(layout);
            String frozen = Files.readString(dir.resolve("node-2.pid")).strip();
            try (Socket first = connect(door.address(1));
                    Socket second = connect(door.address(2))) {
                assertThat(isAnswered(first) && isAnswered(second)).isTrue();

                Distribution.run("cluster", "up", "--nodes=4", where).checked();
                Await.until("the new node is behind the door", PATIENCE, () -> {
                    try (Socket fourth = connect(door.address(4))) {
                        return isAnswered(fourth);
                    }
                });
                assertThat(isAnswered(first) && isAnswered(second)).isTrue();

                Processes.run("kill", "-STOP", frozen).checked();
                assertThat(isAnswered(second)).isFalse();
                assertThat(isAnswered(first)).isTrue();
            } finally {
                var _ = Processes.run("kill", "-CONT", frozen);
                Distribution.run("cluster", "down", where).checked();
            }
        }
    }

    private static DoorReport.Node node(int id, String rack) {
        return new DoorReport.Node(id, "quire" + id + ".example.com", 9092, rack, false);
    }

    private static Socket connect(Address address) throws IOException {
        var socket = new Socket(address.host(), address.port());
        socket.setSoTimeout((int) PATIENCE.toMillis());
        return socket;
    }

    /** Asks for the APIs' versions. False if the connection ends instead. */
    private static boolean isAnswered(Socket socket) throws IOException {
        try {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(14)
                            .putInt(10)
                            .putShort(ApiKeys.API_VERSIONS.id)
                            .array());
            var in = new DataInputStream(socket.getInputStream());
            in.skipNBytes(in.readInt());
            return true;
        } catch (SocketException | EOFException ended) {
            return false;
        }
    }

    private static boolean isHungUpOnForForging(Address address) throws IOException {
        try (var socket = connect(address)) {
            socket.getOutputStream().write("PROXY TCP4 203.0.113.5 127.0.0.1 40000 9092\r\n".getBytes(US_ASCII));
            BareTls.sayHello(socket);
            return socket.getInputStream().read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }
}
