package quire.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import quire.broker.read.BacklogReads;

/** It is here since only this module has a logger. */
@Isolated
class BrokenReadLogTest {
    @Test
    void aReadThatBreaksDownFailsAndIsLoggedWithItsCause() {
        var result = new CompletableFuture<Object>();
        var log = new ByteArrayOutputStream();
        PrintStream stderr = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            BacklogReads.complete(result, () -> {
                throw new IllegalStateException();
            });
        } finally {
            System.setErr(stderr);
        }

        assertThat(result).isCompletedExceptionally();
        assertThat(log.toString(UTF_8)).contains("A read from the disk broke down", "IllegalStateException");
    }
}
