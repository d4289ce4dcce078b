package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.system.Distribution;

class ServiceUnitTest {
    @ParameterizedTest
    @ValueSource(strings = {"deploy/quire.service", "deploy/quire@.service"})
    void systemdNeverGivesUpRestartingANode(String unit) throws IOException {
        assertThat(Files.readAllLines(Distribution.checkout().resolve(unit)))
                .containsSubsequence("[Unit]", "StartLimitIntervalSec=0", "[Service]", "Restart=on-failure");
    }
}
