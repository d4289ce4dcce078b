package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.http.report.ClusterReport;
import quire.model.metadata.JournalKind;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.TestCluster;

/** The controllers go back to before three nodes were added, to whose journal a partition has moved. */
class ForgottenNodesTest {
    private static final Duration LIMIT = Duration.ofSeconds(90);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3);

    @Test
    void theOperatorKeepsOneOfAPartitionsTwoHistories() throws IOException {
        cluster.createTopic("orders", 1);
        write("early");
        backUp();
        int added = moveToAddedNodes();
        write("there");
        cluster.killAll();
        for (NodeProcess node : cluster.controllerNodes()) {
            Directories.delete(node.data());
            Files.move(backupOf(node), node.data());
            node.start();
        }
        cluster.controllerNodes().forEach(NodeProcess::awaitReady);
        write("on the fork");
        cluster.killAll();
        cluster.startStopped();
        awaitStatus("metadata has gone back");
        Await.until("the loss is accepted", LIMIT, () -> succeeds("controller", "accept-loss", "--yes"));

        awaitStatus("orders-0 has forked");

        assertThat(cluster.quire("status").out())
                .contains("UNAVAILABLE", "quire controller keep-side", "sets aside offset 1 in journal " + added);
        assertThat(cluster.quire("controller", "keep-side").checked()).contains("orders-0:", "side 1", "side 2");
        assertThat(cluster.quire("controller", "keep-side", "1", "--all").err()).contains("nothing was done");
        assertThat(cluster.quire("controller", "keep-side", "3", "--all", "--yes")
                        .err())
                .contains("orders-0 has no side 3");
        assertThat(cluster.quire("controller", "keep-side", "1", "--partition", "other-0", "--yes")
                        .err())
                .contains("other-0 doesn't wait");
        cluster.quire("controller", "keep-side", "1", "--partition", "orders-0", "--yes")
                .checked();
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("early\non the fork\n");
        assertThat(cluster.nodes())
                .anyMatch(node -> node.get("/api/node").body().contains("given-up files"));
    }

    @Test
    void theLossWaitsForAJournalThatNoRunningNodeHolds() throws IOException {
        cluster.createTopic("orders", 1);
        write("early");
        backUp();
        int added = moveToAddedNodes();
        write("there");
        cluster.killAll();
        for (NodeProcess node : cluster.controllerNodes()) {
            Directories.delete(node.data().resolve("controller"));
            Files.move(backupOf(node).resolve("controller"), node.data().resolve("controller"));
            node.start();
        }
        Await.until("they halt", LIMIT, () -> cluster.quire("status").out().contains("metadata has gone back"));

        Processes.Result refused = cluster.quire("controller", "accept-loss", "--yes");

        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.err())
                .contains("WERE ADDED SINCE")
                .containsPattern("--lost-journals (\\d+,)*" + added + "\\b");
        cluster.startStopped();
        Await.until("the loss is accepted", LIMIT, () -> succeeds("controller", "accept-loss", "--yes"));
        cluster.awaitReady();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked()).isEqualTo("early\nthere\n");
    }

    @Test
    void thePreviewAsksAnAddedNodeWhileTheVotersWait() throws IOException {
        backUp();
        NodeProcess added = cluster.addNode();
        cluster.awaitReady();
        cluster.killAll();

        restoreTheFirstNodes();
        added.start();

        Await.until(
                "the preview has asked it",
                LIMIT,
                () -> cluster.quire("controller", "accept-loss").err().contains("nodes [1, 2, 3, 4] hold"));
    }

    @Test
    void emptiedSeedsJoinTheSideThatStayedApartThoughItHadRetiredThem() throws IOException {
        cluster.createTopic("orders", 1);
        backUp();
        List<NodeProcess> later = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
        cluster.awaitReady();
        cluster.quire("controller", "set", "4,5,6").checked();
        for (NodeProcess seed : firstNodes()) {
            cluster.quire("node", "decommission", "" + seed.id()).checked();
        }
        firstNodes().forEach(NodeProcess::kill);
        later.forEach(NodeProcess::terminate);
        restoreTheFirstNodes();
        Await.until("the loss is accepted", LIMIT, () -> succeeds("controller", "accept-loss", "--yes"));
        firstNodes().forEach(NodeProcess::awaitReady);
        later.forEach(NodeProcess::start);
        later.forEach(NodeProcess::awaitReady);
        Await.until(
                "they stay apart",
                LIMIT,
                () -> later.stream().anyMatch(node -> node.log().contains("stays apart")));

        for (NodeProcess seed : firstNodes()) {
            seed.kill();
            Directories.delete(seed.data());
        }
        firstNodes().forEach(NodeProcess::start);

        for (NodeProcess seed : firstNodes()) {
            Await.until(
                    seed + " knows the topic",
                    LIMIT,
                    () -> seed.get("/api/node/catalog").body().contains("orders"));
        }
    }

    private List<NodeProcess> firstNodes() {
        return List.of(cluster.node(1), cluster.node(2), cluster.node(3));
    }

    private void restoreTheFirstNodes() throws IOException {
        for (NodeProcess node : firstNodes()) {
            Directories.delete(node.data());
            Files.move(backupOf(node), node.data());
            node.startWith("--restored");
        }
    }

    private void write(String text) {
        cluster.quireWithInput(text + "\n", "produce", "orders").checked();
    }

    private void backUp() throws IOException {
        cluster.nodes().forEach(NodeProcess::terminate);
        for (NodeProcess node : cluster.nodes()) {
            Directories.copy(node.data(), backupOf(node));
        }
        cluster.startStopped();
        cluster.awaitReady();
    }

    /** Returns the journal, of which the first nodes hold one replica at most. */
    private int moveToAddedNodes() {
        int known = journals().size();
        for (int i = 0; i < 3; i++) {
            cluster.addNode();
        }
        cluster.awaitReady();
        Await.until(
                "the added nodes have a journal",
                LIMIT,
                () -> addedJournal(known).isPresent());
        int journal = addedJournal(known).orElseThrow().id();
        cluster.quire("topic", "move", "orders", "--journal", "" + journal).checked();
        return journal;
    }

    private Optional<ClusterReport.Journal> addedJournal(int known) {
        return journals().stream()
                .filter(journal -> journal.id() >= known && journal.kind() != JournalKind.GROUPS)
                .filter(journal -> addedReplicasOf(journal) >= 2)
                .max(Comparator.comparingLong(ForgottenNodesTest::addedReplicasOf));
    }

    private static long addedReplicasOf(ClusterReport.Journal journal) {
        return journal.replicas().stream().filter(node -> node > 3).count();
    }

    private List<ClusterReport.Journal> journals() {
        try {
            return new ObjectMapper()
                    .readValue(cluster.node(1).get("/api/cluster").body(), ClusterReport.class)
                    .journals();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private boolean succeeds(String... arguments) {
        return cluster.quire(arguments).exitCode() == 0;
    }

    /** Nodes that ran on the lost metadata stop, and a service manager would start them again. */
    private void awaitStatus(String words) {
        Await.until("the status says: " + words, LIMIT, () -> {
            cluster.startStopped();
            return cluster.quire("status").out().contains(words);
        });
    }

    private Path backupOf(NodeProcess node) {
        return cluster.directory().resolve("backup-" + node.id());
    }
}
