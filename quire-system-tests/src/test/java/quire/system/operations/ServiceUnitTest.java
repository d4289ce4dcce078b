package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import quire.system.Distribution;

class ServiceUnitTest {
    @Test
    void systemdNeverGivesUpRestartingANode() throws IOException {
        assertThat(Files.readAllLines(Distribution.checkout().resolve("deploy/quire.service")))
                .containsSubsequence("[Unit]", "StartLimitIntervalSec=0", "[Service]", "Restart=on-failure");
    }
}
