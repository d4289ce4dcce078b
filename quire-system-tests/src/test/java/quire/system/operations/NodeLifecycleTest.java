package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.http.report.ClusterReport;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.Processes.Result;
import quire.system.TestCluster;

/** The runbook's procedures, as an operator would follow them. */
class NodeLifecycleTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 6);

    @Test
    void whileOneNodeIsInMaintenanceNoOtherIsSafeToStop() throws IOException {
        writeSomething();

        cluster.quire("maintenance", "enable", "2", "--wait").checked();
        assertThat(status().node(2).orElseThrow().leads()).isZero();
        Result another = cluster.quire("safe-to-stop", "3");
        assertThat(another.exitCode()).isEqualTo(1);
        assertThat(another.out()).contains("journals 0, 1", "wait for node 2");
        assertThat(cluster.quire("health").exitCode()).isEqualTo(1);

        cluster.quire("maintenance", "disable", "2", "--wait").checked();
        cluster.quire("safe-to-stop", "3", "--wait").checked();
        cluster.quire("health", "--wait").checked();
    }

    @Test
    void aDecommissionedNodeIsDrainedAndThenForgotten() throws IOException {
        writeSomething();
        assertThat(cluster.quire("decommission", "3").err()).contains("needs three nodes");
        NodeProcess fourth = cluster.addNode();
        Await.until(
                "node 4 has replicas",
                LIMIT,
                () -> status().node(4).orElseThrow().inSync() > 0);

        cluster.quire("decommission", "4").checked();
        assertThat(fourth.terminate()).isZero();

        Await.until("node 4 is forgotten", LIMIT, () -> status().node(4).isEmpty());
        assertThat(read()).isEqualTo("kept\n");
    }

    @Test
    void aNodeIsNotSaidToHoldNothingWhileItHasMessagesThatWereSetAsideOrIsDown() throws IOException {
        NodeProcess fourth = cluster.addNode();
        fourth.awaitReady();
        fourth.kill();
        Path setAside = Files.writeString(fourth.data().resolve("store/given-up-2305843009213693952-0-99-e3"), "x-0\n");
        assertThat(cluster.quire("decommission", "4").checked())
                .contains("what its disk holds is unknown")
                .doesNotContain("holds nothing");

        fourth.start();
        fourth.awaitReady();
        Result refused = cluster.quire("decommission", "4");
        assertThat(refused.exitCode()).isEqualTo(1);
        assertThat(refused.err()).contains("KEEP ITS DISK");
        assertThat(cluster.quire("status").checked()).contains("warning: on node 4, the given-up files");

        Files.delete(setAside);
        assertThat(cluster.quire("decommission", "4").checked()).contains("holds nothing now");
    }

    @Test
    void theLastNodeSaysWhomItWaitsForAndStillStopsCleanly() throws IOException {
        writeSomething();
        cluster.node(1).kill();
        cluster.node(2).kill();

        Await.until("there is no controller", LIMIT, () -> status().controller() == null);
        assertThat(cluster.quire("status").checked())
                .startsWith("UNAVAILABLE")
                .contains("there is no controller", "waiting for nodes 1, 2", "no writes to journals");
        assertThat(cluster.node(3).terminate()).isZero();
    }

    @Test
    void afterTwoDisksAreLostTheClusterGoesOnOnlyWhenTheOperatorSaysSo() throws IOException {
        writeSomething();
        cluster.killAll();
        Directories.delete(cluster.node(2).data());
        cluster.node(1).start();
        cluster.node(2).start();
        Await.until(
                "both answer",
                LIMIT,
                () -> status().nodes().stream()
                                .filter(node -> node.report() != null)
                                .count()
                        == 2);
        assertThat(cluster.node(1).get("/health/ready").body()).contains("controller 3");

        Result unconfirmed = cluster.quire("controller", "accept-loss");
        assertThat(unconfirmed.err()).contains("WARNING", "--lost-nodes 3");
        assertThat(cluster.quire("controller", "accept-loss", "--lost-nodes", "3")
                        .err())
                .contains("--yes");
        assertThat(status().controller()).isNull();
        cluster.quire("controller", "accept-loss", "--lost-nodes", "3", "--yes").checked();

        Await.until("no journal has a leader", LIMIT, () -> {
            List<ClusterReport.Journal> journals = status().journals();
            return !journals.isEmpty() && journals.stream().allMatch(journal -> journal.leader() == null);
        });
        assertThat(cluster.quire("journal", "accept-loss", "--all").err())
                .contains("keeps offset 0; LOSES whatever it had from offset 1 on");
        cluster.quire("journal", "accept-loss", "--all", "--yes").checked();
        assertThat(read()).isEqualTo("kept\n");
    }

    @Test
    void anotherNodesDiskIsRefused() throws IOException {
        cluster.killAll();
        Directories.delete(cluster.node(1).data());
        Files.move(cluster.node(2).data(), cluster.node(1).data());

        assertRefusesItsDisk(cluster.node(1), "node 2");
    }

    @Test
    void anotherClustersDiskIsRefused() throws IOException {
        writeSomething();
        try (TestCluster other = TestCluster.ofNodes(3).start()) {
            other.killAll();
            cluster.node(1).kill();
            Directories.delete(cluster.node(1).data());
            Files.move(other.node(1).data(), cluster.node(1).data());
        }

        assertRefusesItsDisk(cluster.node(1), "cluster");
        cluster.quireWithInput("kept\n", "produce", "acme.orders").checked();
        assertThat(read()).isEqualTo("kept\nkept\n");
    }

    private static void assertRefusesItsDisk(NodeProcess node, String owner) {
        node.start();
        Await.until(node + " exits", LIMIT, () -> !node.isRunning());
        assertThat(node.log().lines().toList().getLast()).startsWith("quire: ").contains(owner);
        assertThat(node.terminate()).isEqualTo(1);
    }

    private void writeSomething() {
        cluster.createTopic("acme.orders", 6);
        cluster.quireWithInput("kept\n", "produce", "acme.orders").checked();
    }

    private String read() {
        return cluster.quire("consume", "acme.orders", "--until-end").checked();
    }

    private ClusterReport status() throws IOException {
        return new ObjectMapper().readValue(cluster.quire("status", "--json").checked(), ClusterReport.class);
    }
}
