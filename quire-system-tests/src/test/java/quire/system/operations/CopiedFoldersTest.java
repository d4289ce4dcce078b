package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.TestCluster;

/** The three controllers start on copies of their folders, without --restored, while a fourth node stays down. */
class CopiedFoldersTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final Duration LONGER_THAN_A_STRAGGLER_GETS = Duration.ofSeconds(15);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(4).set("journals", 4);

    @Test
    void twoCopiesFromACrashWaitForTheThirdReplica() throws IOException {
        cluster.createTopic("orders", 16);
        cluster.quireWithInput("paid\n", "produce", "orders").checked();

        cluster.killAll();
        for (NodeProcess node : List.of(cluster.node(1), cluster.node(2), cluster.node(3))) {
            Path original = Files.move(node.data(), cluster.directory().resolve("original-" + node.id()));
            Directories.copy(original, node.data());
            node.start();
        }
        Await.until("the journals wait", LIMIT, this::journalsWaitBecauseOfCopies);
        Await.sleep(LONGER_THAN_A_STRAGGLER_GETS);
        Await.until("the journals still wait", LIMIT, this::journalsWaitBecauseOfCopies);

        cluster.startStopped();
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("paid\n");
    }

    private boolean journalsWaitBecauseOfCopies() {
        return cluster.quire("journal", "list", "--unhealthy").out().contains("folder is a copy");
    }
}
