package quire.cli.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class JobTest {
    /** So its worker's death can't cut it short. */
    @Test
    void aCommandsWholeInputIsInAFileBeforeItStarts() throws Exception {
        byte[] value = new byte[200_000];
        var message = new ConsumerRecord<>("jobs", 0, 0, new byte[0], value);

        var job = new Job(
                "test -f /dev/stdin && test $(wc -c) -eq 200000",
                message,
                value,
                new Lock(System.nanoTime(), Duration.ofMinutes(1)));

        assertThat(job.awaitExitCode()).isZero();
    }
}
