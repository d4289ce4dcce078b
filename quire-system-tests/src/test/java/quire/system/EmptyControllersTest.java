package quire.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** All the controllers start on empty folders, as when their volumes don't mount, while another node goes on running. */
@Execution(ExecutionMode.CONCURRENT)
class EmptyControllersTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(4).set("journals", 4);

    @Test
    void theyFoundNoSecondClusterAndGoOnOnceTheirDisksAreBack() throws IOException {
        cluster.createTopic("orders", 4);
        cluster.quireWithInput("paid\n", "produce", "orders").checked();
        for (NodeProcess node : cluster.controllerNodes()) {
            node.kill();
            Files.move(node.data(), unmounted(node));
        }
        cluster.startStopped();
        awaitReason("every controller's disk is empty or damaged, though nodes [4] belong to a cluster already");

        // They remember it, though nobody calls any more.
        cluster.killAll();
        cluster.controllerNodes().forEach(NodeProcess::start);
        awaitReason("every controller's disk is empty or damaged");

        for (NodeProcess node : cluster.controllerNodes()) {
            node.kill();
            Directories.delete(node.data());
            Files.move(unmounted(node), node.data());
        }
        cluster.startStopped();
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");
    }

    @Test
    void anOperatorWhoAcceptsTheLossKeepsTheOtherNodesInTheCluster() {
        for (NodeProcess node : cluster.controllerNodes()) {
            node.kill();
            Directories.delete(node.data());
        }
        cluster.startStopped();
        awaitReason("belong to a cluster already");

        Matcher offered = Pattern.compile("--cluster-id (\\d+)")
                .matcher(cluster.quire("controller", "accept-loss").err());
        assertThat(offered.find()).isTrue();
        assertThat(cluster.quire("controller", "accept-loss", "--cluster-id", "7", "--yes")
                        .err())
                .contains("cluster 7 is not");
        cluster.quire("controller", "accept-loss", "--cluster-id", offered.group(1), "--yes")
                .checked();

        NodeProcess survivor = cluster.node(4);
        Await.until("the node that was left running stops", LIMIT, () -> !survivor.isRunning());
        assertThat(survivor.log()).contains("start it again with the same disk");
        survivor.start();
        cluster.awaitReady();
    }

    @Test
    void noTakeOverIsOfferedOnTheWordOfANodeThatHasHeardNoControllerSinceItStarted() {
        cluster.createTopic("orders", 1);
        NodeProcess broker = cluster.node(4);
        broker.terminate();
        cluster.killAll();
        cluster.controllerNodes().forEach(node -> Directories.delete(node.data()));
        broker.start();
        Await.until("it runs", LIMIT, () -> broker.get("/health/live").statusCode() == 200);

        cluster.startStopped();

        awaitReason("their cluster may have others by now");
        assertThat(cluster.quire("status").out()).doesNotContain("--cluster-id");
    }

    @Test
    void aQuorumThatWasOutOfReachAtATakeOverKeepsItsNodesAndTopics() throws IOException {
        String id = new ObjectMapper()
                .readTree(cluster.node(1).get("/api/cluster").body())
                .path("clusterId")
                .asText();
        cluster.node(4).terminate();
        List<NodeProcess> later = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
        later.forEach(NodeProcess::awaitReady);
        cluster.quire("controller", "set", "1,5,6").checked();
        cluster.createTopic("orders", 1);
        later.forEach(EmptyControllersTest::awaitTheTopic);
        later.forEach(NodeProcess::pause);
        for (NodeProcess seed : cluster.controllerNodes()) {
            seed.kill();
            Directories.delete(seed.data());
        }
        cluster.node(4).start();
        Await.until("it runs", LIMIT, () -> cluster.node(4).get("/health/live").statusCode() == 200);
        cluster.startStopped();
        awaitReason("their cluster may have others by now");

        cluster.quire("controller", "accept-loss", "--cluster-id", id, "--yes").checked();

        later.forEach(NodeProcess::resume);
        // A node that starts has only its disk to go by.
        later.getLast().restart();
        for (NodeProcess node : later) {
            Await.until(node + " stays apart", LIMIT, () -> node.log().contains("stays apart from node"));
        }
        assertThat(cluster.quire("status").out()).contains("keeps node 5 out");

        // The runbook's way back.
        for (int taken = 1; taken <= 4; taken++) {
            cluster.node(taken).kill();
            Directories.delete(cluster.node(taken).data());
        }
        cluster.controllerNodes().forEach(NodeProcess::start);
        cluster.controllerNodes().forEach(EmptyControllersTest::awaitTheTopic);
        for (NodeProcess node : later) {
            assertThat(node.isRunning()).isTrue();
            assertThat(node.log()).doesNotContain("an operator has accepted");
        }
    }

    private static void awaitTheTopic(NodeProcess node) {
        Await.until(
                node + " knows the topic",
                LIMIT,
                () -> node.get("/api/node/catalog").body().contains("orders"));
    }

    @Test
    void aNodeThatCallsOnlyAfterTheyHaveFoundedAnotherIsNamedByStatus() {
        cluster.killAll();
        cluster.controllerNodes().forEach(node -> Directories.delete(node.data()));
        cluster.controllerNodes().forEach(NodeProcess::start);
        cluster.controllerNodes().forEach(NodeProcess::awaitReady);

        NodeProcess late = cluster.node(4);
        Await.until("status names node 4", LIMIT, () -> {
            // As its service manager would.
            if (!late.isRunning()) {
                late.start();
            }
            String status = cluster.quire("status").out();
            return status.startsWith("DEGRADED")
                    && status.contains("is called by node 4, whose disk belongs to another");
        });
    }

    private void awaitReason(String words) {
        for (NodeProcess node : cluster.controllerNodes()) {
            Await.until(
                    node + " says: " + words,
                    LIMIT,
                    () -> node.get("/health/ready").body().contains(words));
            assertThat(node.isReady()).isFalse();
        }
    }

    private Path unmounted(NodeProcess node) {
        return cluster.directory().resolve("unmounted-" + node.id());
    }
}
