package quire.bench.side;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import quire.bench.wire.BenchException;

class SideLoadTest {
    @Test
    @SuppressWarnings("NullAway") // Waiting uses nothing that loads share.
    void aWorkerWhoseTurnIsFarOffIsNotStuckWhenTheTrialEndsEarly() throws Exception {
        var worker = new CompletableFuture<Thread>();
        var load = new SideLoad(null) {
            @Override
            void begin(long measureFrom) {
                spawn(() -> {
                    worker.complete(Thread.currentThread());
                    awaitDue(measureFrom + TimeUnit.HOURS.toNanos(1));
                });
            }
        };
        load.start(System.nanoTime(), System.nanoTime() + TimeUnit.HOURS.toNanos(2));
        while (worker.get().getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }

        load.end();

        assertThat(load.finish(Duration.ofSeconds(20)).violations()).isZero();
    }

    @Test
    @SuppressWarnings("NullAway") // It uses nothing that loads share.
    void aWorkerThatGivesUpSpoilsTheVerdictWithoutWithholdingIt() {
        var load = new SideLoad(null) {
            @Override
            void begin(long measureFrom) {
                spawn(() -> {
                    throw new BenchException("could not read metadata");
                });
            }
        };
        load.start(System.nanoTime(), System.nanoTime());

        assertThat(load.finish(Duration.ofSeconds(20)).counts()).containsKey("gave up: could not read metadata");
    }
}
