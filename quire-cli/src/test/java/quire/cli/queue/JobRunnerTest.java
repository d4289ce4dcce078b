package quire.cli.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockShareConsumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.Metrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.cli.support.StopRequest;

class JobRunnerTest {
    private static final int LOCK_MILLIS = 1500;

    private int lockMillis = LOCK_MILLIS;
    private final Metrics metrics = new Metrics();
    private final List<AcknowledgeType> verdicts = new ArrayList<>();
    private final MockShareConsumer<byte[], byte[]> worker = new MockShareConsumer<>() {
        @Override
        public synchronized void acknowledge(ConsumerRecord<byte[], byte[]> message, AcknowledgeType verdict) {
            verdicts.add(verdict);
        }

        @Override
        public synchronized Optional<Integer> acquisitionLockTimeoutMs() {
            return Optional.of(lockMillis);
        }

        @Override
        public synchronized Map<MetricName, ? extends Metric> metrics() {
            return metrics.metrics();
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

    private void deliver(long offset) {
        worker.addRecord(new ConsumerRecord<>("jobs", 0, offset, new byte[0], new byte[0]));
    }

    private JobRunner afterAQuietSpell(StopRequest stop, double slowestFetchMillis) throws Exception {
        metrics.addMetric(metrics.metricName("fetch-latency-max", "any"), (Measurable) (_, _) -> slowestFetchMillis);
        worker.subscribe(List.of("jobs"));
        lockMillis = 6000;
        var jobs = new JobRunner(worker, "true", false, true, stop);
        Thread.sleep(lockMillis / 3);
        assertThat(jobs.work(Duration.ZERO)).isZero();
        return jobs;
    }

    @Test
    void aMessageThatCameQuicklyAfterAQuietSpellNeedsNoRenewal() throws Exception {
        try (var stop = new StopRequest()) {
            JobRunner jobs = afterAQuietSpell(stop, 1);
            deliver(0);

            assertThat(jobs.work(Duration.ZERO) == 1 || jobs.isBusy())
                    .as("whether its command was started")
                    .isTrue();
        }
    }

    @Test
    void aRefusedRenewalIsNotTriedBeforeTheNextCommand() throws Exception {
        try (var stop = new StopRequest()) {
            JobRunner jobs = afterAQuietSpell(stop, 60_000);
            deliver(0);
            assertThat(jobs.work(Duration.ZERO)).isZero();
            assertThat(jobs.isBusy()).isFalse();

            jobs.onLockLost();
            Thread.sleep(lockMillis / 3);
            assertThat(jobs.work(Duration.ZERO)).isZero();
            deliver(0);

            assertThat(jobs.work(Duration.ZERO) == 1 || jobs.isBusy())
                    .as("whether its command was started")
                    .isTrue();
        }
    }

    @Test
    void aMessageThatLayInTheClientWhileAJobRanIsRenewedBeforeItsCommandStarts(@TempDir Path folder) throws Exception {
        metrics.addMetric(metrics.metricName("fetch-latency-max", "any"), (Measurable) (_, _) -> 1);
        worker.subscribe(List.of("jobs"));
        lockMillis = 6000;
        try (var stop = new StopRequest()) {
            var jobs = new JobRunner(worker, "touch " + folder + "/$QUIRE_OFFSET; sleep 2.5", false, true, stop);
            do {
                deliver(0);
                var _ = jobs.work(Duration.ZERO);
                jobs.onConfirmed();
            } while (jobs.isBusy());
            deliver(1);

            assertThat(jobs.work(Duration.ZERO)).isZero();

            assertThat(verdicts).endsWith(AcknowledgeType.RENEW);
            assertThat(folder.resolve("1")).doesNotExist();
        }
    }

    @Test
    void aCommandEndsWithALockThatHasBeenShortened(@TempDir Path folder) throws Exception {
        worker.subscribe(List.of("jobs"));
        lockMillis = 9000;
        Path done = folder.resolve("done");
        try (var stop = new StopRequest()) {
            var jobs = new JobRunner(worker, "sleep 8 && touch " + done, false, true, stop);
            deliver(0);
            assertThat(jobs.work(Duration.ZERO)).isZero();
            jobs.onConfirmed();

            lockMillis = 1000;
            deliver(0);
            var _ = jobs.work(Duration.ZERO);
            while (jobs.isBusy()) {
                Thread.sleep(50);
                var _ = jobs.work(Duration.ZERO);
            }

            assertThat(done).doesNotExist();
        }
    }
}
