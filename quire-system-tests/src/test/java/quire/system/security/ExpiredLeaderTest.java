package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.system.security.LoneNode.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.PortBlock;

/** No client can connect to a node whose certificate has expired, so none can begin to use the partitions that it leads. */
class ExpiredLeaderTest {
    private static final String HOST = "127.0.0.1";
    private static final Duration WRITES_RESUME = Duration.ofSeconds(10);

    private final TestAuthority authority = new TestAuthority("nodes");

    ExpiredLeaderTest() throws Exception {}

    @Test
    void itsJournalsGoToTheNodesThatClientsCanReach(@TempDir Path dir) throws Exception {
        Distribution.build();
        try (PortBlock ports = PortBlock.reserve();
                var first = new LoneNode(dir.resolve("first"), authority, HOST, ports.first());
                var second = new LoneNode(dir.resolve("second"), authority, HOST, ports.first() + 4);
                var third = new LoneNode(dir.resolve("third"), authority, HOST, ports.first() + 8)) {
            String controllers = LoneNode.controllers(first.port);
            first.start(1, HOST, controllers);
            second.start(2, HOST, controllers);
            third.start(3, HOST, controllers);
            createTopic(first);
            Await.until("all is well, and the third leads", PATIENCE, () -> isHealthy(first) && ledByThird(first) > 0);

            authority.issue(third.security, HOST, Duration.ofSeconds(12));
            third.awaitLog("the certificate in node.pem expired at");
            Await.sleep(WRITES_RESUME);

            if (ledByThird(first) > 0) {
                throw new StillLeads();
            }
            assertThat(nodesNamedToClients(first)).containsExactlyInAnyOrder(1, 2);
            assertThat(first.get("/health/serving", "operator.ada")).startsWith("HTTP/1.1 200");
            assertThat(doorsCheckOf(third)).startsWith("HTTP/1.1 503").endsWith("has an expired certificate\n");

            authority.issue(third.security, HOST, LoneNode.LONG);
            Await.until(
                    "clients are sent there again",
                    PATIENCE,
                    () -> nodesNamedToClients(first).size() == 3);
            Await.until(
                    "the door sends them too",
                    PATIENCE,
                    () -> doorsCheckOf(third).startsWith("HTTP/1.1 200"));
        }
    }

    /** As HAProxy makes it, whatever the certificate. */
    private static String doorsCheckOf(LoneNode node) throws Exception {
        var context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return node.http(context.getSocketFactory(), "GET /health/serving HTTP/1.1\r\n\r\n");
    }

    private static List<Integer> nodesNamedToClients(LoneNode asked) throws Exception {
        try (Admin admin = adminOf(asked)) {
            return admin.describeCluster().nodes().get().stream().map(Node::id).toList();
        }
    }

    private static Admin adminOf(LoneNode asked) {
        var login = new ClientLogin("operator.ada", LoneNode.PASSWORD, asked.security.resolve("ca.pem"));
        var settings = new HashMap<String, Object>(login.forJava());
        settings.put("bootstrap.servers", HOST + ":" + asked.port);
        return Admin.create(settings);
    }

    /** A cluster has no journals before its first. */
    private static void createTopic(LoneNode asked) throws Exception {
        Await.until("all three run", PATIENCE, () -> isHealthy(asked));
        try (Admin admin = adminOf(asked)) {
            admin.createTopics(List.of(new NewTopic("orders", 12, (short) 3)))
                    .all()
                    .get();
        }
    }

    private static boolean isHealthy(LoneNode asked) throws IOException {
        return report(asked).required("health").asText().equals("HEALTHY");
    }

    private static int ledByThird(LoneNode asked) throws IOException {
        return report(asked).requiredAt("/nodes/2/leads").asInt();
    }

    private static JsonNode report(LoneNode asked) throws IOException {
        String response = asked.get("/api/cluster", "operator.ada");
        return new ObjectMapper().readTree(response.substring(response.indexOf("\r\n\r\n")));
    }

    private static final class StillLeads extends AssertionError {
        private static final long serialVersionUID = 1;
    }
}
