package quire.system.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.TestCluster;

class AbandonedSeekTest {
    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3);

    @Test
    void aSeekWhoseUserHungUpOnAPausedNodeIsNotCarriedOutWhenItWakes() throws Exception {
        cluster.createTopic("acme.orders", 1);
        cluster.quire("group", "seek", "acme.other", "--to", "start", "--topic", "acme.orders")
                .checked();
        NodeProcess sleeper = cluster.node(3);
        sleeper.pause();
        try (var socket = new Socket(
                sleeper.host(), Integer.parseInt(sleeper.httpAddress().replaceFirst(".*:", "")))) {
            socket.getOutputStream()
                    .write(
                            ("POST /api/group/seek?name=acme.app&to=end&topic=acme.orders HTTP/1.1\r\nHost: localhost\r\n"
                                            + "Content-Type: application/json\r\nContent-Length: 0\r\n\r\n")
                                    .getBytes(US_ASCII));
        }

        sleeper.resume();

        Await.until(
                "the node has judged it",
                Duration.ofSeconds(60),
                () -> sleeper.log().contains("acme.app"));
        assertThat(sleeper.log()).contains("refused: its caller had gone");
        assertThat(cluster.admin()
                        .listConsumerGroupOffsets("acme.app")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEmpty();
    }
}
