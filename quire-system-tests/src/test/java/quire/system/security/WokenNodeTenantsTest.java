package quire.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.security.AccessKey;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.NodeProcess;
import quire.system.TestCluster;
import quire.system.admission.HttpRoutes;
import quire.system.sqs.BareSqsClient;

/** Requests lie in a paused node's sockets, and were sent after changes that it has yet to hear of. */
class WokenNodeTenantsTest {
    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(4);

    private final ClusterSecurity security = new ClusterSecurity(cluster);

    @Test
    void aSessionThatHasEndedIsShownNothingAndASendGoesByTheNewAttributes() throws IOException {
        NodeProcess sleeper = cluster.node(4);
        ClientLogin login = security.createTenants(List.of("acme", "shop")).getFirst();
        AccessKey key = security.accessKeyOf("shop");
        String token = HttpRoutes.ask(login, sleeper.port(), security.trust, "POST /api/session")
                .split("\"", -1)[3];
        try (var owner = new BareSqsClient(cluster.node(1).port(), key, security.trust);
                var sender = new BareSqsClient(sleeper.port(), key, security.trust)) {
            owner.call("CreateQueue", "{\"QueueName\":\"jobs\",\"Attributes\":{\"MaximumMessageSize\":\"1024\"}}")
                    .checked();
            sender.call("GetQueueUrl", "{\"QueueName\":\"jobs\"}").checked();
            try (var console =
                    (SSLSocket) security.trust.getSocketFactory().createSocket(sleeper.host(), sleeper.port() + 3)) {
                console.startHandshake();
                sleeper.pause();
                Await.sleep(Duration.ofSeconds(3));
                Await.until(
                        "the queue has changed",
                        Duration.ofSeconds(60),
                        () -> owner.call(
                                                "SetQueueAttributes",
                                                "{\"QueueUrl\":\"jobs\",\"Attributes\":{\"MaximumMessageSize\":\"4096\"}}")
                                        .status()
                                == 200);
                security.quire("tenant", "rotate", "acme").checked();
                sender.send("SendMessage", "{\"QueueUrl\":\"jobs\",\"MessageBody\":\"" + "x".repeat(2000) + "\"}");
                console.getOutputStream()
                        .write(("GET /api/list/topics HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token
                                        + "\r\n\r\n")
                                .getBytes(UTF_8));

                sleeper.resume();

                assertThat(sender.receive().status()).isIn(200, 503);
                assertThat(answerOn(console)).doesNotContain("200 OK");
            }
        }
    }

    /** Empty if the node has hung up, as it does on a connection that has taken long to log in. */
    private static String answerOn(Socket socket) {
        try {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
