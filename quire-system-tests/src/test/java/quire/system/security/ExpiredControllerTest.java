package quire.system.security;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.PortBlock;

class ExpiredControllerTest {
    @Test
    void anActiveControllerWhoseCertificateExpiresHandsOver(@TempDir Path dir) throws Exception {
        Distribution.build();
        var authority = new TestAuthority("nodes");
        List<LoneNode> nodes = new ArrayList<>();
        try (PortBlock ports = PortBlock.reserve()) {
            for (int id = 1; id <= 3; id++) {
                nodes.add(
                        new LoneNode(dir.resolve("node-" + id), authority, "127.0.0.1", ports.first() + 4 * (id - 1)));
                nodes.getLast().start(id, "127.0.0.1", LoneNode.controllers(ports.first()));
            }
            int first = awaitController(nodes.getFirst(), 0);

            authority.issue(nodes.get(first - 1).security, "127.0.0.1", Duration.ofSeconds(12));
            nodes.get(first - 1).awaitLog("the certificate in node.pem expired at");

            awaitController(nodes.get(first % 3), first);
        } finally {
            nodes.forEach(LoneNode::close);
        }
    }

    private static int awaitController(LoneNode asked, int otherThan) {
        var found = new AtomicInteger();
        Await.until("a controller other than " + otherThan + " is active", LoneNode.PATIENCE, () -> {
            found.set(new ObjectMapper()
                    .readTree(asked.get("/api/cluster", "operator.ada").replaceFirst("(?s)^[^{]*", ""))
                    .path("controller")
                    .asInt());
            return found.get() != 0 && found.get() != otherThan;
        });
        return found.get();
    }
}
