package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.cli.local.LocalCluster;
import quire.cli.local.LocalLayout;
import quire.cli.local.LocalNode;
import quire.system.Distribution;
import quire.system.Processes;
import quire.system.Processes.Result;

/** What a newcomer does first, with nothing but the quire command. */
class LocalClusterTest {
    private final Path dir;
    private final LocalLayout layout;

    LocalClusterTest(@TempDir Path dir) {
        this.dir = dir;
        this.layout = LocalLayout.onFreePorts(dir, 3);
    }

    @AfterEach
    void killWhatIsLeft() {
        LocalLayout.read(dir).ifPresent(_ -> LocalCluster.open(dir).close());
    }

    @Test
    void messagesOutlastARollingRestartAndAFullOne() {
        assertThat(cluster("up", "--port", "" + layout.port()).checked()).contains(layout.bootstrap());
        quire("", "topic", "create", "acme.orders", "--partitions", "2").checked();
        quire("a:paid\na:shipped\n", "produce", "acme.orders", "--key-separator", ":")
                .checked();
        List<Long> before = pids();

        cluster("restart").checked();
        assertThat(pids()).doesNotContainAnyElementsOf(before);
        cluster("down").checked();
        assertThat(LocalCluster.open(dir).nodes()).noneMatch(LocalNode::isRunning);
        cluster("up").checked();

        assertThat(quire("", "consume", "acme.orders", "--until-end").checked()).isEqualTo("paid\nshipped\n");
        assertThat(LocalCluster.open(dir).nodes())
                .allSatisfy(node -> assertThat(node.log()).doesNotContain("\tat ", "ERROR"));
    }

    @Test
    void aNodeInMaintenanceHoldsUpNoStart() {
        cluster("up", "--port", "" + layout.port()).checked();
        quire("", "maintenance", "enable", "3", "--wait").checked();
        cluster("down").checked();

        cluster("up").checked();

        quire("", "maintenance", "disable", "3").checked();
    }

    @Test
    void upChangesNoSettingBehindTheBackOfRunningNodes() {
        cluster("up", "--port", "" + layout.port()).checked();

        assertThat(cluster("up", "--set", "rebuild.grace.seconds=5").err()).contains("quire cluster restart");
        assertThat(cluster("up", "--secure").err()).contains("quire cluster down");

        cluster("up").checked();
        quire("", "topic", "list").checked();
    }

    @Test
    void upChangesNoSettingBehindTheBackOfRunningNodesAfterARestartThatGaveUp() {
        cluster("up", "--port", "" + layout.port()).checked();
        // Its journals then can't spare another node, so the restart gives up however quickly nodes start.
        quire("", "topic", "create", "orders").checked();
        quire("", "maintenance", "enable", "3", "--wait").checked();
        assertThat(cluster("restart", "--timeout", "1", "--set", "rebuild.grace.seconds=5")
                        .exitCode())
                .isOne();

        assertThat(cluster("up", "--set", "rebuild.grace.seconds=5").err()).contains("quire cluster restart");
    }

    @Test
    void downFindsItsNodesThroughALinkAndFailsIfOneStillRuns(@TempDir Path elsewhere) throws IOException {
        cluster("up", "--port", "" + layout.port()).checked();
        Path link = Files.createSymbolicLink(elsewhere.resolve("link"), dir);
        Path pid = Files.move(dir.resolve("node-3.pid"), elsewhere.resolve("pid"));

        Result down = Processes.run("", Distribution.command(List.of("cluster", "down", "--dir", link.toString())));
        Files.move(pid, dir.resolve("node-3.pid"));

        assertThat(LocalCluster.open(dir).nodes())
                .extracting(LocalNode::isRunning)
                .containsExactly(false, false, true);
        assertThat(down.exitCode()).isEqualTo(1);
        assertThat(down.err()).contains("node 3");
    }

    @Test
    void aPortInUseIsFoundBeforeAnythingIsStartedOrWritten() throws IOException {
        try (var squatter = new ServerSocket(layout.address(3).httpPort(), 1, InetAddress.getLoopbackAddress())) {
            Result up = cluster("up", "--port", "" + layout.port());

            assertThat(up.exitCode()).isEqualTo(1);
            assertThat(up.err()).contains("port " + squatter.getLocalPort());
            assertThat(dir).isEmptyDirectory();
        }
    }

    @Test
    void ifOneNodeCannotStartTheOthersAreNotLeftRunning() throws IOException {
        Files.createFile(layout.data(2));

        Result up = cluster("up", "--port", "" + layout.port());

        assertThat(up.err()).contains("node 2 exited");
        assertThat(LocalCluster.open(dir).nodes()).noneMatch(LocalNode::isRunning);
    }

    @Test
    void downSparesAnotherProgramThatHasBeenGivenANodesOldPid() throws IOException {
        LocalCluster.prepare(layout);
        Process bystander = Processes.start(new ProcessBuilder("sleep", "600"));
        try {
            Files.writeString(dir.resolve("node-1.pid"), bystander.pid() + "\n");

            assertThat(cluster("down").checked()).startsWith("Stopped 0 nodes");
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroy();
        }
    }

    private List<Long> pids() {
        return LocalCluster.open(dir).nodes().stream().map(LocalNode::pid).toList();
    }

    private Result cluster(String... arguments) {
        return run("", List.of("cluster"), List.of(arguments), List.of("--dir", dir.toString()));
    }

    private Result quire(String input, String... arguments) {
        return run(input, List.of(), List.of(arguments), List.of("--bootstrap", layout.bootstrap()));
    }

    private static Result run(String input, List<String> first, List<String> middle, List<String> last) {
        return Processes.run(
                input,
                Distribution.command(
                        Stream.of(first, middle, last).flatMap(List::stream).toList()));
    }
}
