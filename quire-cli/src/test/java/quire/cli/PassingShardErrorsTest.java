package quire.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class PassingShardErrorsTest {
    @Test
    void aTopicDeletedWhileAShardChangesHandsIsNoError() {
        assertThat(logAfterDeletionMeets(Errors.COORDINATOR_LOAD_IN_PROGRESS)).isEmpty();
        assertThat(logAfterDeletionMeets(Errors.NOT_COORDINATOR)).isEmpty();
    }

    @Test
    void anyOtherFailureToDeleteOffsetsIs() {
        assertThat(logAfterDeletionMeets(Errors.UNKNOWN_SERVER_ERROR)).contains("Could not delete", "Unable to");
    }

    /** Logs as the library does. */
    private static String logAfterDeletionMeets(Errors error) {
        Logger library = LoggerFactory.getLogger(GroupCoordinatorService.class);
        var log = new ByteArrayOutputStream();
        PrintStream stderr = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            library.error("Could not delete offsets for deleted topics {} due to: {}.", "[a]", "", error.exception());
            library.error(
                    "Unable to cleanup state for the deleted topics {}",
                    "[a]",
                    new CompletionException(error.exception()));
        } finally {
            System.setErr(stderr);
        }
        return log.toString(UTF_8);
    }
}
