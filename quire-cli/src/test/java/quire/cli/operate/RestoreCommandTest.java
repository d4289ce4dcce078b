package quire.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import quire.cli.Quire;
import quire.cli.support.CommandFailure;

class RestoreCommandTest {
    @Test
    void noRestoreIsBegunOnNodesThatDoNotCheckTheBackups() throws IOException {
        byte[] versions = """
                {"version": 1, "nodes": [{"node": 1, "running": true, "release": "0.2.0", "newest": 1}]}""".getBytes(UTF_8);
        List<String> requests = new CopyOnWriteArrayList<>();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            requests.add(exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(200, versions.length);
            exchange.getResponseBody().write(versions);
            exchange.close();
        });
        node.start();
        try {
            String address = "127.0.0.1:" + (node.getAddress().getPort() - 3);

            int exitCode = Quire.run("restore", "--from-prefix", "old", "--bootstrap", address);

            assertThat(exitCode).isEqualTo(CommandFailure.FAILED);
            assertThat(requests).contains("/api/upgrade").noneMatch(path -> path.contains("restore"));
        } finally {
            node.stop(0);
        }
    }
}
