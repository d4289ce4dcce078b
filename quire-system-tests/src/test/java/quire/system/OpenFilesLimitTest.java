package quire.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A store that can't open a file stops its node, so clients must not get the last descriptors. */
@EnabledOnOs(OS.LINUX)
class OpenFilesLimitTest {
    private static final int LIMIT = 1024;
    private static final int FOR_THE_STORE = 256;

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).placedBy(this::underALimit);

    private Placement underALimit(int id) {
        List<String> wrapper = List.of("sh", "-c", "ulimit -n " + LIMIT + " && exec \"$@\"", "sh");
        return new Placement(
                "127.0.0.1", cluster.sparePort(), cluster.directory().resolve("node-" + id), wrapper);
    }

    @Test
    void moreClientsThanThereAreDescriptorsAreTurnedAwayUntilOthersLeave() throws IOException {
        NodeProcess node = cluster.node(1);
        List<Socket> served = new ArrayList<>();
        try {
            while (call(node, served)) {
                assertThat(served).hasSizeLessThan(LIMIT - FOR_THE_STORE);
            }

            assertThat(served).hasSizeGreaterThan(LIMIT / 5);
            try (Stream<Path> open = Files.list(Path.of("/proc/" + node.pid() + "/fd"))) {
                assertThat(open.count()).isLessThan(LIMIT - FOR_THE_STORE);
            }
            served.removeLast().close();
            Await.until("another client is served", Duration.ofSeconds(60), () -> call(node, served));
        } finally {
            for (Socket socket : served) {
                socket.close();
            }
        }
    }

    /** Asks for the API versions, and keeps the connection if there is an answer. */
    private static boolean call(NodeProcess node, List<Socket> served) throws IOException {
        Socket socket = new Socket(node.host(), node.port());
        socket.setSoTimeout(60_000);
        try {

            socket.getOutputStream().write(new byte[] {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, -1, -1});
            if (socket.getInputStream().read() >= 0) {
                return served.add(socket);
            }
        } catch (SocketException reset) {
            // It closed before it had read the request.
        }
        socket.close();
        return false;
    }
}
