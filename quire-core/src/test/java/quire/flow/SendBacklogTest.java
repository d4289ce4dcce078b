package quire.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.model.Ticks;

class SendBacklogTest {
    private final SendBacklog backlog = new SendBacklog();

    private long deliveredBytes;

    @ParameterizedTest
    @CsvSource({
        "500000, 8000000, true",
        "50000, 8000000, true",
        "9000000, 8000000, false",
        "2000, 8000000, false",
        "0, 8000000, false",
        "0, 0, false"
    })
    void aConnectionIsFullOnlyIfMuchWaitsAndMuchGetsThrough(long bytesPerTick, long waitingBytes, boolean isFull) {
        runForASecond(bytesPerTick, waitingBytes);

        assertThat(backlog.isFull()).isEqualTo(isFull);
    }

    @Test
    void aFullConnectionThatIsCutSoonStopsCountingAsFull() {
        runForASecond(5_000_000, 30_000_000);

        runForASecond(0, 30_000_000);

        assertThat(backlog.isFull()).isFalse();
    }

    private void runForASecond(long bytesPerTick, long waitingBytes) {
        for (int tick = 0; tick < Ticks.PER_SECOND; tick++) {
            deliveredBytes += bytesPerTick;
            backlog.tick(new SendBacklog.Reading(deliveredBytes, waitingBytes));
        }
    }

    @Test
    void theKernelIsAskedOnlyOnceEnoughHasBeenSentForABacklog() {
        var quiet = new SendBacklog();
        var questions = new AtomicInteger();

        for (int tick = 0; tick < 100; tick++) {
            quiet.onSent(1 << 10);
            quiet.tick(() -> new SendBacklog.Reading((64L << 10) * questions.incrementAndGet(), 0));
        }

        assertThat(questions).hasValue(1);
    }
}
