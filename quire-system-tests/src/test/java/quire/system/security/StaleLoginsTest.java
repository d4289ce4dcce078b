package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.cli.local.LocalCluster;
import quire.cli.local.LocalNode;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.SecureCluster;

class StaleLoginsTest {
    @Test
    void aNodeThatHasNoCatalogYetDoesNotCallARightPasswordWrong(@TempDir Path dir) throws IOException {
        try (var cluster = new SecureCluster(dir.resolve("cluster"))) {
            ClientLogin acme = cluster.createTenant("acme");
            var nodes = LocalCluster.open(cluster.dir).nodes();
            nodes.forEach(LocalNode::kill);
            nodes.getFirst().start();

            var status = new AtomicInteger();
            Await.until("the node answers", Duration.ofSeconds(60), () -> {
                status.set(cluster.get(1, "api/session", acme).statusCode());
                return true;
            });

            assertThat(status).hasValue(503);
        }
    }
}
