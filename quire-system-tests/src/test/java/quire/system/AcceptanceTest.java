package quire.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The suites of {@code bin/acceptance}: a tenant's applications, with nothing changed but the address and the login. */
class AcceptanceTest {
    @TempDir
    Path dir;

    @Test
    void javaClientsKcatPythonAndKafkajsWorkAsATenant() throws IOException {
        assertPasses("java", "scripts", "access", "eos");
    }

    @Test
    void kafkasToolsSpringAndStreamsWorkAsATenant() throws IOException {
        assertPasses("tools", "frameworks", "queues");
    }

    @Test
    void aCurrentLibrdkafkaWorksAsATenantInBothGroupProtocols() throws IOException {
        assumeTrue(
                Files.exists(Distribution.checkout().resolve(".tools/librdkafka/bin/python")),
                "bin/install-clients installs it where there is micromamba");
        assertPasses("librdkafka");
    }

    @Test
    void sqsClientsAndFrameworksWorkThroughTheFrontDoor() throws IOException {
        assertPasses("sqs");
    }

    @Test
    void aCurrentBoto3TheAwsCommandLineAndCeleryWork() throws IOException {
        assumeTrue(
                Files.exists(Distribution.checkout().resolve(".tools/sqs/bin/celery")),
                "bin/install-clients installs them where there is micromamba");
        assertPasses("sqs-python");
    }

    private void assertPasses(String... suites) throws IOException {
        try (PortBlock ports = PortBlock.reserve()) {
            Path output = dir.resolve("output");
            var command = new ProcessBuilder(
                    Distribution.checkout().resolve("bin/acceptance").toString(),
                    "--launcher",
                    Distribution.command(List.of()).getFirst(),
                    "--port",
                    "" + ports.first());
            command.command().addAll(List.of(suites));
            Process run = Processes.start(command.redirectErrorStream(true).redirectOutput(output.toFile()));

            int exitCode = Processes.awaitExit(run, Duration.ofMinutes(10), "bin/acceptance");

            assertThat(Files.readString(output)).containsPattern("[1-9]\\d* passed, 0 failed");
            assertThat(exitCode).isZero();
        }
    }
}
