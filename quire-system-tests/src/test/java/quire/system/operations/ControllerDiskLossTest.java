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
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quire.http.report.ClusterReport;
import quire.model.metadata.JournalKind;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.TestCluster;

@Execution(ExecutionMode.CONCURRENT)
class ControllerDiskLossTest {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(4).set("journals", 4);

    private boolean hasWrittenWhatIsForgotten;

    @Test
    void twoEmptyControllersAndAStaleOneWaitForTheOperator() {
        writeWhatIsKept();
        cluster.node(3).kill();
        writeWhatIsForgotten();
        for (NodeProcess node : cluster.nodes().subList(0, 2)) {
            node.kill();
            Directories.delete(metadataOf(node));
        }

        cluster.startStopped();
        awaitStatus("controllers 1, 2, a majority, are empty or damaged");
        assertThat(cluster.node(1).get("/api/cluster").body()).contains("\"topics\":null");

        acceptTheLossAndCheck();
    }

    @Test
    void controllersThatAreAllOldCopiesAreExposedByTheNodes() throws IOException {
        writeWhatIsKept();
        backUpControllers();
        writeWhatIsForgotten();

        restoreControllers();

        acceptTheLossAndCheck();
    }

    @Test
    void aPartitionWhoseMovesAreForgottenKeepsItsMessages() throws IOException {
        writeWhatIsKept();
        cluster.createTopic("moved", 1);
        backUpControllers();
        List<String> journals = new ObjectMapper()
                .readValue(cluster.quire("status", "--json").checked(), ClusterReport.class).journals().stream()
                        .filter(journal -> journal.kind() != JournalKind.GROUPS)
                        .map(journal -> "" + journal.id())
                        .toList();
        for (int move = 1; move <= 3; move++) {
            cluster.quire("topic", "move", "moved", "--journal", journals.get(move % 2))
                    .checked();
            cluster.quireWithInput(move + "\n", "produce", "moved").checked();
        }

        restoreControllers();
        acceptTheLossAndCheck();

        assertThat(cluster.quire("journal", "accept-loss", "--moved").err()).contains("consumers then pass over");
        cluster.quire("journal", "accept-loss", "--moved", "--yes").checked();
        cluster.quireWithInput("4\n", "produce", "moved").checked();
        assertThat(cluster.quire("consume", "moved", "--until-end").checked()).isEqualTo("1\n2\n3\n4\n");
    }

    /** After a restart of all, only the controller that it has called knows of it. */
    @Test
    void thePreviewAsksANodeThatWasAddedSinceTheCopies() throws IOException {
        writeWhatIsKept();
        backUpControllers();
        cluster.addNode();
        cluster.awaitReady();
        cluster.killAll();

        restoreControllers();

        Await.until(
                "the preview has asked it",
                LIMIT,
                () -> cluster.quire("controller", "accept-loss").err().contains("nodes [1, 2, 3, 4, 5] hold"));
    }

    @Test
    void aCommitInAForgottenPartitionStopsNoGroupCommand() throws IOException {
        commitInAPartitionThatIsForgotten();

        assertThat(cluster.quire("group", "describe", "readers").checked()).contains("a lag of 0");
        cluster.quire("group", "seek", "readers", "--to", "start", "--back-only")
                .checked();
        assertThat(cluster.quire("group", "describe", "readers").checked()).contains("a lag of 1");
    }

    @Test
    void aCommitInAForgottenPartitionHidesNoNewMessagesFromTheLag() throws IOException {
        commitInAPartitionThatIsForgotten();

        cluster.quire("topic", "alter", "grown", "--partitions", "2").checked();
        cluster.quireWithInput("new\n", "produce", "grown", "--partition", "1").checked();

        assertThat(cluster.quire("group", "describe", "readers").checked()).contains("a lag of 1");
    }

    private void commitInAPartitionThatIsForgotten() throws IOException {
        writeWhatIsKept();
        cluster.createTopic("grown", 1);
        cluster.quireWithInput("first\n", "produce", "grown").checked();
        cluster.quire("consume", "grown", "--group", "readers", "--until-end").checked();
        backUpControllers();
        cluster.quire("topic", "alter", "grown", "--partitions", "2").checked();
        cluster.quireWithInput("lost\n", "produce", "grown", "--partition", "1").checked();
        cluster.quire("consume", "grown", "--group", "readers", "--until-end").checked();
        restoreControllers();
        acceptTheLossAndCheck();
    }

    private void backUpControllers() throws IOException {
        cluster.killAll();
        for (NodeProcess node : cluster.controllerNodes()) {
            Directories.copy(metadataOf(node), backupOf(node));
        }
        cluster.startStopped();
        cluster.awaitReady();
    }

    private void restoreControllers() throws IOException {
        for (NodeProcess node : cluster.controllerNodes()) {
            node.kill();
            Directories.delete(metadataOf(node));
            Files.move(backupOf(node), metadataOf(node));
        }
        cluster.startStopped();
        awaitStatus("metadata has gone back");
    }

    private void writeWhatIsKept() {
        cluster.createTopic("kept", 4);
        cluster.quireWithInput("kept\n", "produce", "kept").checked();
    }

    private void writeWhatIsForgotten() {
        hasWrittenWhatIsForgotten = true;
        cluster.quire("topic", "create", "alice.secret", "--partitions", "4").checked();
        cluster.quireWithInput("secret\n", "produce", "alice.secret").checked();
    }

    private void awaitStatus(String words) {
        Await.until(
                "the status says: " + words,
                LIMIT,
                () -> cluster.node(1).get("/api/cluster").body().contains(words));
    }

    private void acceptTheLossAndCheck() {
        String preview = cluster.quire("controller", "accept-loss").err();
        assertThat(preview).contains("MESSAGES ARE DELETED", "come back").doesNotContain("kept-");
        if (hasWrittenWhatIsForgotten) {
            assertThat(preview).containsPattern("alice.secret-\\d IS FORGOTTEN: nodes .* set aside their offset 0\\.");
        }
        cluster.quire("controller", "accept-loss", "--yes").checked();

        NodeProcess ahead = cluster.node(4);
        Await.until("the node that was left running stops", LIMIT, () -> !ahead.isRunning());
        assertThat(ahead.log()).contains("metadata that the controllers have lost");
        ahead.start();
        cluster.awaitReady();

        cluster.quire("topic", "create", "bob.inbox", "--partitions", "4").checked();
        assertThat(cluster.quire("consume", "bob.inbox", "--until-end").checked())
                .isEmpty();
        assertThat(cluster.quire("consume", "kept", "--until-end").checked()).isEqualTo("kept\n");
        cluster.quire("health", "--wait").checked();
    }

    private static Path metadataOf(NodeProcess node) {
        return node.data().resolve("controller");
    }

    private Path backupOf(NodeProcess node) {
        return cluster.directory().resolve("backup-" + node.id());
    }
}
