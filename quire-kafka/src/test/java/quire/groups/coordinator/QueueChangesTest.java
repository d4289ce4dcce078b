package quire.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueueChangesTest {
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void joinsWaitOnlyAfterADeletionThatFailedOnceItHadSentADrop(boolean drops, boolean fails) {
        var changes = new QueueChanges();

        var _ = changes.administer("g", () -> {
            if (drops) {
                changes.beginDrop("g");
            }
            return fails
                    ? CompletableFuture.failedFuture(Errors.COORDINATOR_NOT_AVAILABLE.exception())
                    : CompletableFuture.completedFuture("");
        });

        assertThat(
                        catchThrowable(() -> changes.requireNoAdministration("g"))
                                instanceof CoordinatorLoadInProgressException)
                .isEqualTo(drops && fails);
    }
}
