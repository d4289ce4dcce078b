package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.cli.door.Haproxy;
import quire.cli.door.HaproxyConfig;
import quire.http.report.DoorReport;
import quire.model.metadata.Address;
import quire.system.Await;
import quire.system.PortBlock;
import quire.system.Processes;

/** The real HAProxy, before nodes that only greet their callers. */
class FrontDoorLimitTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int NODES = 30;

    /** Instead of the real one, which would take thousands of this JVM's open files. */
    private static final int LIMIT = 40;

    private final PortBlock ports = PortBlock.reserve();
    private final Address node = new Address("127.0.0.1", ports.first());
    private final Address door = new Address("127.0.0.1", node.httpPort());
    private final List<AutoCloseable> open = new CopyOnWriteArrayList<>(List.of(ports));

    private volatile boolean hangsUp;

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : List.copyOf(open).reversed()) {
            each.close();
        }
    }

    /** Or what it takes to fill the door would shrink as the cluster grew. */
    @Test
    void oneAddressHoldsNoMoreConnectionsForThereBeingMoreNodes(@TempDir Path dir) throws IOException {
        startNode();
        startDoor(dir);

        long served = IntStream.range(0, 3 * NODES)
                .filter(call -> isServed("127.0.0.66", 1 + call % NODES))
                .count();

        assertThat(served).isEqualTo(LIMIT);
        assertThat(isServed("127.0.0.7", 1)).isTrue();
    }

    @Test
    void anAddressThatKeepsTryingTooFastIsStillLetIn(@TempDir Path dir) throws IOException {
        startNode();
        startDoor(dir);
        hangsUp = true;
        Await.until(
                "the address is refused",
                PATIENCE,
                () -> IntStream.range(0, LIMIT).noneMatch(_ -> isServedBriefly()));

        Await.until(
                "the address is served",
                PATIENCE,
                () -> IntStream.range(0, LIMIT).anyMatch(_ -> isServedBriefly()));
    }

    private boolean isServedBriefly() {
        try (var socket = new Socket(door.host(), door.port() + 1)) {
            return socket.getInputStream().read() >= 0;
        } catch (IOException refused) {
            return false;
        }
    }

    private void startNode() throws IOException {
        var health = HttpServer.create(new InetSocketAddress(node.host(), node.httpPort()), 100, "/", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        health.start();
        open.add(() -> health.stop(0));
        var clients = new ServerSocket(node.port(), 100, InetAddress.ofLiteral(node.host()));
        open.add(clients);
        Thread.ofPlatform().daemon().start(() -> {
            while (!clients.isClosed()) {
                try {
                    Socket caller = clients.accept();
                    open.add(caller);
                    caller.getOutputStream().write(1);
                    if (hangsUp) {
                        caller.shutdownOutput();
                    }
                } catch (IOException _) {
                    // The test is over.
                }
            }
        });
    }

    private void startDoor(Path dir) throws IOException {
        List<DoorReport.Node> nodes = IntStream.rangeClosed(1, NODES)
                .mapToObj(id -> new DoorReport.Node(id, node.host(), node.port(), "", false))
                .toList();
        // No pause of this JVM may pass for a node's failure.
        String text = new HaproxyConfig(door, null, false, LIMIT).text(nodes).replace("1500ms", "1m");
        Path config = Files.writeString(dir.resolve("door.cfg"), text);
        Process haproxy =
                Processes.start(new ProcessBuilder(Haproxy.program().toString(), "-db", "-f", config.toString())
                        .redirectError(dir.resolve("door.log").toFile()));
        open.add(() -> haproxy.destroyForcibly().waitFor());
        Await.until("the door is open", PATIENCE, () -> isServed("127.0.0.7", NODES));
    }

    /** The connection stays open. */
    private boolean isServed(String from, int id) {
        try {
            var socket = new Socket(door.host(), door.port() + id, InetAddress.ofLiteral(from), 0);
            open.add(socket);
            socket.setSoTimeout((int) PATIENCE.toMillis());
            return socket.getInputStream().read() >= 0;
        } catch (SocketException refused) {
            return false;
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
