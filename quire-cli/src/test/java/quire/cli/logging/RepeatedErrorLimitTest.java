package quire.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class RepeatedErrorLimitTest {
    @Test
    void aFloodOfTheGroupLibrarysErrorsIsCutShortAndHidesNoOthers() {
        var log = new ByteArrayOutputStream();
        PrintStream stderr = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            for (int i = 0; i < 100; i++) {
                LoggerFactory.getLogger(GroupCoordinatorService.class).error("unexpected request");
            }
            LoggerFactory.getLogger("quire.node").error("disk failed");
        } finally {
            System.setErr(stderr);
        }

        assertThat(log.toString(UTF_8)).containsOnlyOnce("unexpected request").contains("disk failed");
    }
}
