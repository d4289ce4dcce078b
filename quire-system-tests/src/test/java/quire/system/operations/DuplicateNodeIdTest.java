package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.TestCluster;

@Execution(ExecutionMode.CONCURRENT)
class DuplicateNodeIdTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(4).set("journals", 4);

    @Test
    void aSecondProcessWithARunningNodesIdIsRefusedEvenWhileThatRestarts() {
        NodeProcess real = cluster.node(4);
        NodeProcess duplicate =
                real.twin(cluster.sparePort(), cluster.directory().resolve("duplicate"));
        try {
            duplicate.start();
            awaitExit(duplicate, "node 4 is already running at " + real.address());
            assertThat(real.log()).contains("second process", duplicate.address());
            assertThat(cluster.quire("status").checked()).startsWith("DEGRADED").contains(duplicate.address());

            real.kill();
            duplicate.start();
            Await.until(
                    "it is held off",
                    LIMIT,
                    () -> duplicate.get("/health/ready").body().contains("refused as a duplicate"));
            real.restart();
            awaitExit(duplicate, "node 4 is already running at " + real.address());
        } finally {
            duplicate.kill();
        }

        real.kill();
        Directories.delete(real.data());
        real.moveTo(cluster.sparePort());
        real.restart();
    }

    @Test
    void aFolderThatIsNotANodesIsRefusedAndLeftAlone() throws IOException {
        NodeProcess misdirected =
                cluster.node(4).twin(cluster.sparePort(), cluster.directory().resolve("kafka"));
        Path kafkas = Files.createFile(Files.createDirectory(misdirected.data()).resolve("meta.properties"));
        try {
            misdirected.start();
            awaitExit(misdirected, "not a Quire node's data folder");
        } finally {
            misdirected.kill();
        }
        assertThat(misdirected.data().toFile().listFiles()).containsExactly(kafkas.toFile());
    }

    private static void awaitExit(NodeProcess node, String lastWords) {
        Await.until(node + " exits", LIMIT, () -> !node.isRunning());
        assertThat(node.log()
                        .lines()
                        .filter(line -> line.startsWith("quire: "))
                        .toList()
                        .getLast())
                .contains(lastWords);
    }
}
