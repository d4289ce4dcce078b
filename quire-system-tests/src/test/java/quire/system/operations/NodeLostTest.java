package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.TestCluster;

/** All nodes crash, and only the three controllers return. */
class NodeLostTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final Pattern AWAITED =
            Pattern.compile("quire_cluster_awaited_node_journals\\{awaited=\"4\"} [1-9]");

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(4).set("journals", 4);

    @Test
    void statusAndAMetricNameTheNodeUntilItIsDeclaredLostAndItCanStillReturn() {
        cluster.createTopic("orders", 16);
        cluster.quireWithInput("paid\n", "produce", "orders").checked();
        assertThat(cluster.quire("node", "lost", "4").err()).contains("node 4 is running");
        assertThat(cluster.quire("node", "lost", "9").err()).contains("there is no node 9");

        cluster.killAll();
        cluster.node(1).start();
        cluster.node(2).start();
        Await.until("the controllers wait", LIMIT, () -> status().contains("there is no controller"));
        assertThat(cluster.quire("node", "lost", "3").err()).contains("start it, with an empty disk");
        cluster.node(3).start();
        Await.until("status names the command", LIMIT, () -> status().contains("`quire node lost 4`"));
        Await.until(
                "a metric names the node",
                LIMIT,
                () -> AWAITED.matcher(metrics()).find());

        cluster.quire("node", "lost", "4").checked();

        cluster.controllerNodes().forEach(NodeProcess::awaitReady);
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");
        assertThat(status()).contains("node 4 was declared lost");
        assertThat(metrics()).doesNotContainPattern(AWAITED);

        cluster.startStopped();
        cluster.quire("health", "--wait").checked();
    }

    private String status() {
        return cluster.quire("status").out();
    }

    private String metrics() {
        return cluster.node(1).get("/metrics").body();
    }
}
