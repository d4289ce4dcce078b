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
    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 2);

    @Test
    void copiesFromAfterACleanStopGoOnAndOthersWaitForAnOperator() throws IOException {
        cluster.createTopic("orders", 1);
        cluster.quireWithInput("paid\n", "produce", "orders").checked();

        cluster.nodes().forEach(NodeProcess::terminate);
        startOnCopies();
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");

        cluster.killAll();
        startOnCopies();
        Await.until(
                "the journals wait",
                Duration.ofSeconds(60),
                () -> cluster.quire("journal", "list", "--unhealthy").out().contains("or were restored"));
    }

    private void startOnCopies() throws IOException {
        for (NodeProcess node : cluster.nodes()) {
            Path copy = cluster.directory().resolve("copy");
            Directories.copy(node.data(), copy);
            Directories.delete(node.data());
            Files.move(copy, node.data());
        }
        cluster.startStopped();
    }
}
