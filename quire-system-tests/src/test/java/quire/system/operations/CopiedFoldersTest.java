package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.TestCluster;

/** Nodes start on copies of their folders, without --restored. */
class CopiedFoldersTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final Duration LONGER_THAN_A_START_TAKES = Duration.ofSeconds(15);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 4);

    @BeforeEach
    void writeAMessage() {
        cluster.createTopic("orders", 1);
        produce("ordered");
    }

    @Test
    void copiesFromACleanStopGoOnByThemselves() throws IOException {
        cluster.nodes().forEach(NodeProcess::terminate);
        replaceWithCopies(cluster.nodes());

        cluster.startStopped();

        assertThat(consumeOnceReady()).isEqualTo("ordered\n");
    }

    @Test
    void twoCopiesBesideAnOriginalGoOnByThemselves() throws IOException {
        cluster.killAll();
        replaceWithCopies(List.of(cluster.node(1), cluster.node(2)));

        cluster.startStopped();

        assertThat(consumeOnceReady()).isEqualTo("ordered\n");
    }

    @Test
    void threeCopiesFromACrashWaitUntilTheyAreTrusted() throws IOException {
        cluster.killAll();
        replaceWithCopies(cluster.nodes());
        cluster.startStopped();
        assertJournalsKeepWaiting();

        cluster.quire("node", "trust-copies").checked();

        assertThat(consumeOnceReady()).isEqualTo("ordered\n");
        produce("paid");
        assertThat(endOffset()).isEqualTo(2);
    }

    @Test
    void threeCopiesThatLackAnAcknowledgedWriteWaitAndUseNoOffsetTwice() throws IOException {
        cluster.killAll();
        for (NodeProcess node : cluster.nodes()) {
            Directories.copy(node.data(), spareFolderOf(node));
        }
        cluster.startStopped();
        cluster.awaitReady();
        produce("paid");
        cluster.killAll();
        for (NodeProcess node : cluster.nodes()) {
            Directories.delete(node.data());
            Files.move(spareFolderOf(node), node.data());
        }
        cluster.startStopped();
        assertJournalsKeepWaiting();

        cluster.quire("journal", "accept-loss", "--all", "--yes").checked();

        assertThat(consumeOnceReady()).isEqualTo("ordered\n");
        produce("packed");
        assertThat(endOffset()).isGreaterThan(2);
    }

    private void replaceWithCopies(List<NodeProcess> nodes) throws IOException {
        for (NodeProcess node : nodes) {
            Directories.copy(Files.move(node.data(), spareFolderOf(node)), node.data());
        }
    }

    private Path spareFolderOf(NodeProcess node) {
        return cluster.directory().resolve("spare-" + node.id());
    }

    private void assertJournalsKeepWaiting() {
        Await.until(
                "the journals wait", LIMIT, () -> cluster.quire("status").out().contains("folder is a copy"));
        Await.sleep(LONGER_THAN_A_START_TAKES);
        assertThat(cluster.quire("status").out()).contains("`quire node trust-copies`", "`quire journal accept-loss`");
    }

    private void produce(String message) {
        cluster.quireWithInput(message + "\n", "produce", "orders").checked();
    }

    private String consumeOnceReady() {
        cluster.awaitReady();
        return cluster.quire("consume", "orders", "--until-end").checked();
    }

    private long endOffset() {
        var partition = new TopicPartition("orders", 0);
        return cluster.admin()
                .listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .offset();
    }
}
