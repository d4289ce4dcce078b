package quire.cli.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockShareConsumer;
import org.junit.jupiter.api.Test;
import quire.cli.support.StopRequest;

class JobRunnerTest {
    private static final int LOCK_MILLIS = 1500;

    private final List<AcknowledgeType> verdicts = new ArrayList<>();
    private final MockShareConsumer<byte[], byte[]> worker = new MockShareConsumer<>() {
        @Override
        public synchronized void acknowledge(ConsumerRecord<byte[], byte[]> message, AcknowledgeType verdict) {
            verdicts.add(verdict);
        }

        @Override
        public synchronized Optional<Integer> acquisitionLockTimeoutMs() {
            return Optional.of(LOCK_MILLIS);
        }
    };

    @Test
    void aMessageThatMayHaveBeenLongOnItsWayIsRenewedBeforeItsCommandStarts() throws Exception {
        worker.subscribe(List.of("jobs"));
        try (var stop = new StopRequest()) {
            var jobs = new JobRunner(worker, "true", false, true, stop);
            Thread.sleep(LOCK_MILLIS);
            assertThat(jobs.work(Duration.ZERO)).isZero();
            worker.addRecord(new ConsumerRecord<>("jobs", 0, 0, new byte[0], new byte[0]));

            assertThat(jobs.work(Duration.ZERO)).isZero();

            assertThat(verdicts).containsExactly(AcknowledgeType.RENEW);
            assertThat(jobs.isBusy()).isFalse();
        }
    }
}
