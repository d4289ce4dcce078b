package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.PortBlock;
import quire.system.Processes;
import quire.system.TestCluster;

/** {@code quire door run} after its own mishaps. */
class DoorRecoveryTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 2);

    @TempDir
    Path dir;

    private final PortBlock ports = PortBlock.reserve();
    private final List<ProcessHandle> started = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        started.forEach(ProcessHandle::destroyForcibly);
        ports.close();
    }

    @Test
    void aNodeWhosePortIsBusyHoldsUpNoOtherAndIsServedOnceItIsFree() throws IOException {
        startDoor();
        try (var _ = new ServerSocket(ports.first() + 4, 1, InetAddress.getLoopbackAddress())) {
            CLUSTER.addNode().awaitReady();
            CLUSTER.addNode();
            awaitPortOf(5);
        }

        awaitPortOf(4);
    }

    @Test
    void aDoorEndsTheHaproxyOfAKilledOneButNotThatOfARunningOne() throws Exception {
        Process door = startDoor();
        ProcessHandle haproxy = door.children().findAny().orElseThrow();
        assertThat(Processes.run("", command()).err()).contains("another door is running");
        door.destroyForcibly().waitFor();
        assertThat(haproxy.info().command()).isPresent();

        Process next = startDoor();

        Await.until(
                "the first HAProxy has ended",
                PATIENCE,
                () -> haproxy.info().command().isEmpty());
        awaitPortOf(1);
        assertThat(next.isAlive()).isTrue();
    }

    private List<String> command() {
        return Distribution.command(List.of(
                "door", "run", "--dir=" + dir, "--listen=127.0.0.1:" + ports.first(), "-b", CLUSTER.bootstrap()));
    }

    private Process startDoor() {
        Process door = Processes.start(new ProcessBuilder(command())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        CLUSTER.directory().resolve("door.log").toFile())));
        started.add(door.toHandle());
        Await.until("the door has started HAProxy", PATIENCE, () -> {
            long pid = Long.parseLong(
                    Files.readString(dir.resolve("front-door.pid")).strip());
            return door.children().anyMatch(child -> child.pid() == pid);
        });
        awaitPortOf(1);
        door.descendants().forEach(started::add);
        return door;
    }

    private void awaitPortOf(int node) {
        Await.until("the door listens for node " + node, PATIENCE, () -> {
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), ports.first() + node)) {
                return socket.isConnected();
            }
        });
    }
}
