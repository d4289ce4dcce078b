package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.system.Distribution;
import quire.system.PortBlock;
import quire.system.Processes.Result;

/** A command that can't start says why in one line. */
class StartUpTest {
    @AutoClose
    final PortBlock ports = PortBlock.reserve();

    @TempDir
    Path dir;

    @Test
    void aBadFlag() {
        assertRefused(Distribution.run("status", "--jsno"), 2, "--jsno");
        assertRefused(Distribution.run("node", "--id", "one"), 2, "--id");
    }

    @Test
    void anUnknownOrInvalidSetting() throws IOException {
        Path file = Files.writeString(dir.resolve("quire.properties"), "journals=many\n");

        assertRefused(node("127.0.0.1", "--set", "jornals=3"), 2, "jornals");
        assertRefused(node("127.0.0.1", "--config", file.toString()), 2, "journals");
        assertThat(dir.resolve("data")).doesNotExist();
    }

    @Test
    void aPublicAddressWithoutAuthentication() {
        assertRefused(node("192.0.2.1"), 2, "auth=none");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void anyOfItsPortsInUse(int offset) throws IOException {
        try (var squatter = new ServerSocket(ports.first() + offset, 1, InetAddress.getLoopbackAddress())) {
            assertRefused(node("127.0.0.1"), 1, "" + squatter.getLocalPort());
        }
    }

    @Test
    void aFileWhereItsDataShouldBe() throws IOException {
        Files.createFile(dir.resolve("data"));

        assertRefused(node("127.0.0.1"), 1, dir.resolve("data").toString());
    }

    @Test
    void noClusterToTalkTo() {
        String nobody = "127.0.0.1:" + ports.first();

        assertRefused(Distribution.run("status", "--bootstrap", nobody), 3, nobody);
        assertRefused(Distribution.run("topic", "list", "--bootstrap", nobody), 3, nobody);
    }

    private Result node(String host, String... more) {
        String port = "" + ports.first();
        String controllers = "1@127.0.0.1:%s,2@127.0.0.2:%s,3@127.0.0.3:%s".formatted(port, port, port);
        var arguments = new ArrayList<>(
                List.of("node", "--id", "1", "--data", dir.resolve("data").toString()));
        arguments.addAll(List.of("--host", host, "--port", port, "--controllers", controllers));
        arguments.addAll(List.of(more));
        return Distribution.run(arguments.toArray(String[]::new));
    }

    private static void assertRefused(Result result, int exitCode, String culprit) {
        assertThat(result.err()).hasLineCount(1).startsWith("quire: ").contains(culprit);
        assertThat(result.out()).isEmpty();
        assertThat(result.exitCode()).isEqualTo(exitCode);
    }
}
