package quire.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.system.Await;
import quire.system.NodeProcess;
import quire.system.Placement;
import quire.system.TestCluster;

class ReadErrorAtStartTest {
    @Test
    void aNodeWhoseReadErrorPassesGoesOnWithoutBeingStartedAgain(@TempDir Path dir) throws IOException {
        assumeTrue(Equipment.available(false).contains(Equipment.FLUSH_HOOK), Equipment.FLUSH_HOOK.requirement);
        var hook = new FlushHook(dir);
        try (TestCluster cluster = TestCluster.ofNodes(3)) {
            start(cluster, hook, dir);
            NodeProcess struck = cluster.node(3);
            struck.kill();
            hook.failReads(struck, ".log");
            struck.start();
            Await.until(
                    "it waits for its log",
                    Duration.ofSeconds(60),
                    () -> (struck.log() + struck.get("/health/ready").body()).contains("can't read part of"));

            hook.restore(struck);

            struck.awaitReady();
            assertThat(struck.data().resolve("store")).isDirectoryNotContaining("glob:**/set-aside-*");
            assertThat(cluster.quire("consume", "orders", "--until-end").checked())
                    .contains("precious");
        }
    }

    /** Without a checkpoint the store can't open at all, not even to wait. Nor can it when only some of its reads fail. */
    @Test
    void aNodeWhoseStoreCannotOpenGoesOnOnceTheErrorHasPassed(@TempDir Path dir) throws IOException {
        assumeTrue(Equipment.available(false).contains(Equipment.FLUSH_HOOK), Equipment.FLUSH_HOOK.requirement);
        var hook = new FlushHook(dir);
        try (TestCluster cluster = TestCluster.ofNodes(3)) {
            start(cluster, hook, dir);
            NodeProcess struck = cluster.node(3);
            struck.kill();
            try (var checkpoints = Files.newDirectoryStream(struck.data().resolve("store"), "*.checkpoint")) {
                for (Path checkpoint : checkpoints) {
                    Files.delete(checkpoint);
                }
            }
            hook.failReads(struck, ".log");
            struck.start();
            Await.until(
                    "it names the file",
                    Duration.ofSeconds(60),
                    () -> struck.log().contains(".log can't be read"));

            hook.restore(struck);

            struck.awaitReady();
            assertThat(cluster.quire("consume", "orders", "--until-end").checked())
                    .contains("precious");
        }
    }

    private static void start(TestCluster cluster, FlushHook hook, Path dir) {
        cluster.placedBy(id ->
                        new Placement("127.0.0.1", cluster.sparePort(), dir.resolve(id + "/data"), hook.wrapper(id)))
                .start();
        cluster.createTopic("orders", 1);
        cluster.quireWithInput("precious\n", "produce", "orders").checked();
    }
}
