package quire.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.model.metadata.Controllers;
import quire.node.disk.KnownControllersFile;

/** The nodes in --controllers, 1 to 3, are no longer the controllers. */
class SeedsTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(6).set("journals", 4).set("controller.replace.seconds", 0);

    @BeforeEach
    void createATopic() {
        cluster.createTopic("orders", 4);
    }

    @Test
    void seedsThatAllReturnEmptyRejoinTheLiveClusterAndCannotTakeItOver() {
        setControllers("1,4,5");

        returnEmpty(1, 2, 3);

        awaitTheTopicAt(1, 2, 3);
        assertThat(cluster.quire("controller", "accept-loss", "--yes").err()).contains("no loss to accept");
    }

    @Test
    void emptySeedsAcceptNoLossWhileTheControllersOfTheirCallersAreAway() {
        setControllers("1,4,5");
        cluster.node(4).pause();
        cluster.node(5).pause();

        returnEmpty(1, 2, 3);

        for (NodeProcess seed : cluster.controllerNodes()) {
            awaitReason(seed, "may still have controllers at 4@");
        }
        Processes.Result refused = cluster.quire("controller", "accept-loss", "--yes");
        assertThat(refused.err()).contains("has controllers elsewhere").doesNotContain("--cluster-id");
        cluster.node(4).resume();
        cluster.node(5).resume();
        awaitTheTopicAt(1, 2, 3);
    }

    @Test
    void aBrokerThatMissedAChangeOfControllersLetsNoEmptySeedsTakeOver() {
        cluster.node(6).terminate();
        cluster.quire("controller", "set", "1,4,5").checked();
        cluster.node(4).pause();
        cluster.node(5).pause();

        returnEmpty(1, 2, 3);

        cluster.controllerNodes().forEach(seed -> awaitReason(seed, "among its nodes that haven't called"));
        assertThat(cluster.quire("controller", "accept-loss", "--yes").err())
                .contains("has controllers elsewhere")
                .doesNotContain("--cluster-id");
        cluster.node(4).resume();
        cluster.node(5).resume();
        awaitTheTopicAt(1, 2, 3);
    }

    @Test
    void twoSeedsThatAreReplacedAtNewAddressesRejoinThroughTheThird() {
        setControllers("1,4,5");
        cluster.node(2).moveTo(cluster.sparePort());
        cluster.node(3).moveTo(cluster.sparePort());

        returnEmpty(2, 3);

        awaitTheTopicAt(2, 3);
    }

    @Test
    void anAcceptedLossKeepsTheMetadataOfAControllerThatIsNoSeed() {
        setControllers("1,2,4");

        returnEmpty(1, 2);

        awaitReason(cluster.node(1), "the disks of controllers 1, 2, a majority, are empty");
        assertThat(cluster.quire("controller", "accept-loss").err()).doesNotContain("IS FORGOTTEN");
        cluster.quire("controller", "accept-loss", "--yes").checked();
        awaitTheTopicAt(1, 2);
    }

    @Test
    void theWholeClusterMovesThoughNoControllerIsASeed() {
        cluster.quireWithInput("paid\n", "produce", "orders").checked();
        setControllers("4,5,6");
        cluster.nodes().forEach(NodeProcess::terminate);
        cluster.nodes().forEach(node -> node.moveTo(cluster.sparePort()));

        cluster.startStopped();

        cluster.awaitReady();
        cluster.node(4).restart();
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");
    }

    @Test
    void theWholeClusterMovesThoughOnlyTheRostersSayWhoTheControllersAre() throws IOException {
        setControllers("1,4,5");
        cluster.killAll();
        for (NodeProcess node : cluster.nodes()) {
            Files.deleteIfExists(node.data().resolve("controllers.known"));
            node.moveTo(cluster.sparePort());
        }

        cluster.startStopped();

        awaitTheTopicAt(1, 4, 5);
        cluster.awaitReady();
    }

    @Test
    void theWholeClusterMovesThoughAControllerThatIsNoSeedHasLostItsDisk() {
        cluster.quireWithInput("paid\n", "produce", "orders").checked();
        setControllers("1,4,5");
        cluster.nodes().forEach(NodeProcess::terminate);
        Directories.delete(cluster.node(4).data());
        cluster.nodes().forEach(node -> node.moveTo(cluster.sparePort()));

        cluster.startStopped();

        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");
    }

    /** As after a crash just after the change. */
    @Test
    void theWholeClusterMovesThoughEverySavedListNamesEarlierControllers() throws IOException {
        setControllers("1,2,6");
        Path list = cluster.node(1).data().resolve("controllers.known");
        Await.until(
                "node 1 has saved its list",
                LIMIT,
                () -> savedControllers(cluster.node(1)).equals(List.of(1, 2, 6)));
        byte[] outdated = Files.readAllBytes(list);
        setControllers("1,4,5");
        cluster.killAll();
        for (NodeProcess node : cluster.nodes()) {
            Files.write(node.data().resolve(list.getFileName()), outdated);
            node.moveTo(cluster.sparePort());
        }

        cluster.startStopped();

        awaitTheTopicAt(1, 4, 5);
        cluster.awaitReady();
    }

    private static List<Integer> savedControllers(NodeProcess node) {
        return new KnownControllersFile(node.data())
                .known().stream().map(Controllers.Seat::node).toList();
    }

    private void setControllers(String ids) {
        cluster.quire("controller", "set", ids).checked();
        cluster.awaitReady();
    }

    private void returnEmpty(int... ids) {
        for (int id : ids) {
            cluster.node(id).kill();
            Directories.delete(cluster.node(id).data());
        }
        cluster.startStopped();
    }

    /** They needn't become ready, since a journal may have had most of its replicas on them. */
    private void awaitTheTopicAt(int... ids) {
        for (int id : ids) {
            Await.until(
                    "node " + id + " knows the topic",
                    LIMIT,
                    () -> cluster.node(id).get("/api/node/catalog").body().contains("orders"));
        }
    }

    private static void awaitReason(NodeProcess node, String words) {
        Await.until(
                node + " says: " + words,
                LIMIT,
                () -> node.get("/health/ready").body().contains(words));
    }
}
