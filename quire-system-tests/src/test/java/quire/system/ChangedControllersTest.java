package quire.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An operator rolls out a {@code --controllers} list with other ids. */
@Execution(ExecutionMode.CONCURRENT)
class ChangedControllersTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String THREE_TO_FIVE =
            "--controllers lists nodes [1, 2, 3, 4, 5], but the cluster's controllers are nodes [1, 2, 3]";

    @Test
    void threeDoNotBecomeFive() throws IOException {
        try (TestCluster cluster = TestCluster.ofNodes(5).set("journals", 4).start()) {
            cluster.createTopic("orders", 4);
            cluster.quireWithInput("paid\n", "produce", "orders").checked();

            // An empty disk knows nothing, so it is told by the others.
            NodeProcess emptied = cluster.node(5);
            emptied.kill();
            Directories.delete(emptied.data());
            cluster.controllers(5);
            assertRefused(emptied, THREE_TO_FIVE);

            cluster.killAll();
            for (NodeProcess node : cluster.nodes().subList(0, 4)) {
                assertRefusedUntouched(node, THREE_TO_FIVE);
            }

            cluster.controllers(3).startStopped();
            cluster.awaitReady();
            assertThat(cluster.quire("consume", "orders", "--until-end").checked())
                    .isEqualTo("paid\n");
        }
    }

    @Test
    void fiveDoNotBecomeThree() throws IOException {
        try (TestCluster cluster =
                TestCluster.ofNodes(5).controllers(5).set("journals", 4).start()) {
            cluster.killAll();
            // The voter's own file is enough.
            Files.deleteIfExists(cluster.node(1).data().resolve("controllers.ids"));
            cluster.controllers(3);

            for (NodeProcess node : cluster.nodes()) {
                assertRefusedUntouched(
                        node, "lists nodes [1, 2, 3], but the cluster's controllers are nodes [1, 2, 3, 4, 5]");
            }
        }
    }

    private static void assertRefusedUntouched(NodeProcess node, String words) throws IOException {
        Map<Path, Integer> before = contents(node.data());
        assertRefused(node, words);
        assertThat(contents(node.data())).isEqualTo(before);
    }

    private static void assertRefused(NodeProcess node, String words) {
        node.start();
        Await.until(node + " exits", LIMIT, () -> !node.isRunning());
        assertThat(node.log().lines().filter(line -> line.startsWith("quire: ")))
                .last()
                .asString()
                .contains(words, "the same data folder");
    }

    private static Map<Path, Integer> contents(Path folder) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }
}
