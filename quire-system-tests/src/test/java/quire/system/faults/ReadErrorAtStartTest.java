package quire.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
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
            cluster.placedBy(id -> new Placement(
                            "127.0.0.1", cluster.sparePort(), dir.resolve(id + "/data"), hook.wrapper(id)))
                    .start();
            cluster.createTopic("orders", 1);
            cluster.quireWithInput("precious\n", "produce", "orders").checked();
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
}
