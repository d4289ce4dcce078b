package quire.system.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import quire.cli.operate.OperatorCommand;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.Distribution;
import quire.system.PortBlock;
import quire.system.Processes;
import quire.system.TestCluster;

class DoorLoginTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 2);

    private static final ClusterSecurity SECURITY = new ClusterSecurity(CLUSTER);

    @Test
    void aRunningDoorTakesUpItsNewClientSettings(@TempDir Path dir) throws IOException {
        Path settings = Files.copy(CLUSTER.directory().resolve("operator.properties"), dir.resolve("door.properties"));
        Path log = dir.resolve("door.log");
        try (PortBlock ports = PortBlock.reserve()) {
            List<String> command = Distribution.command(List.of(
                    "door",
                    "run",
                    "--dir=" + dir,
                    "--listen=127.0.0.1:" + ports.first(),
                    "--client-config=" + settings,
                    "-b",
                    CLUSTER.bootstrap()));
            Process door = Processes.start(
                    new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()));
            try {
                Await.until("the door runs", PATIENCE, () -> Files.exists(dir.resolve("front-door.json")));
                String password =
                        OperatorCommand.add("operator", CLUSTER.directory().resolve("security/operators"));
                Await.until(
                        "the door is refused",
                        PATIENCE,
                        () -> Files.readString(log).contains("wrong login or password"));

                Files.writeString(settings, Files.readString(settings).replace(SECURITY.operator.password(), password));
                CLUSTER.addNode();

                Await.until(
                        "the door has the new node",
                        PATIENCE,
                        () -> Files.readString(dir.resolve("front-door.cfg")).contains("listen node4"));
            } finally {
                door.descendants().forEach(ProcessHandle::destroyForcibly);
                Processes.awaitExit(door.destroyForcibly(), PATIENCE, "the door");
            }
        }
    }
}
