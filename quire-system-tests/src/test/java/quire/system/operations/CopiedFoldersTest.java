package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.TestCluster;

/** Every node starts on a copy of its folder, without --restored. */
class CopiedFoldersTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 2);

    @Test
    void copiesFromAfterACleanStopGoOnAndOthersWaitForAnOriginal() throws IOException {
        cluster.createTopic("orders", 1);
        cluster.quireWithInput("paid\n", "produce", "orders").checked();

        cluster.nodes().forEach(NodeProcess::terminate);
        for (NodeProcess alone : cluster.nodes()) {
            alone.start();
            Await.until("it runs", LIMIT, () -> alone.get("/health/live").statusCode() == 200);
            alone.terminate();
        }
        startOnCopies();
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");

        cluster.killAll();
        startOnCopies();
        Await.until(
                "the journals wait",
                LIMIT,
                () -> cluster.quire("journal", "list", "--unhealthy").out().contains("folder is a copy"));
        assertThat(cluster.quire("health", "--timeout", "15").exitCode()).isNotZero();

        NodeProcess first = cluster.node(1);
        first.kill();
        Directories.delete(first.data());
        Files.move(originalOf(first), first.data());
        first.start();
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");
    }

    private Path originalOf(NodeProcess node) {
        return cluster.directory().resolve("original-" + node.id());
    }

    private void startOnCopies() throws IOException {
        for (NodeProcess node : cluster.nodes()) {
            Directories.delete(Files.createDirectories(originalOf(node)));
            Files.move(node.data(), originalOf(node));
            Directories.copy(originalOf(node), node.data());
        }
        cluster.startStopped();
    }
}
