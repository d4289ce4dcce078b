package quire.http.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import quire.model.StepFailedException;

class LongStepsTest {
    private final LongSteps steps = new LongSteps(Duration.ofMillis(10));
    private final CompletableFuture<Boolean> slow = new CompletableFuture<>();

    @Test
    void aLaterRequestWaitsForTheStepThatIsUnderWay() {
        assertThat(steps.goOn(slow::join)).isFalse();
        assertThat(steps.goOn(() -> true)).isFalse();

        slow.complete(true);

        assertThat(finishes(() -> false)).isTrue();
    }

    @Test
    void aLateFailureIsToldOnceAndTheCommandCanBeginAgain() {
        assertThat(steps.goOn(slow::join)).isFalse();

        slow.completeExceptionally(new StepFailedException("refused"));

        assertThatThrownBy(() -> finishes(() -> true)).hasRootCauseMessage("refused");
        assertThat(finishes(() -> true)).isTrue();
    }

    private boolean finishes(Supplier<Boolean> step) {
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (System.nanoTime() - deadline < 0) {
            if (steps.goOn(step)) {
                return true;
            }
        }
        return false;
    }
}
