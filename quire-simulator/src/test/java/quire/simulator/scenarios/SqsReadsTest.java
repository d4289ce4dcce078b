package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.feature.queues.SqsAnswer;
import quire.simulator.TransactionalProducer;

/** What an SQS queue's leader reads to find a message, and what its tenant pays for that. */
class SqsReadsTest extends SqsStory {
    private static final String LARGE = "x".repeat(200_000);

    @Test
    void aReceivePassesALongAbortedTransaction() {
        var producer =
                new TransactionalProducer(cluster, "acme.t", TransactionalProducer.Protocol.KIP_890, ofSeconds(60));
        assertThat(cluster.await(producer.init())).isTrue();
        for (int batch = 0; batch < 50; batch++) {
            assertThat(cluster.await(producer.write(queue, "aborted " + batch, 4000)))
                    .isTrue();
        }
        assertThat(cluster.await(producer.end(false))).isTrue();
        cluster.runFor(ofSeconds(1));
        send("job", 1);

        assertThat(receive(1, HOUR_MILLIS)).map(SqsAnswer.Delivery::offset).containsExactly(200_001L);
        assertThat(count()).isEqualTo(new SqsAnswer.Counts(0, 1, 0));
    }

    @Test
    void jobsThatAreTakenOneAtATimeCostTheirBatchOnceAtMost() {
        send(LARGE, 100);

        for (int job = 0; job < 100; job++) {
            assertThat(receive(1, HOUR_MILLIS)).hasSize(1);
        }

        assertThat(chargedReadBytes).isLessThanOrEqualTo(LARGE.length());
    }

    @Test
    void aBacklogThatHasMovedIsNotReadAheadAtItsTenantsCost() {
        sendBacklog();
        moveQueue();

        assertThat(receive(1, HOUR_MILLIS)).hasSize(1);
        cluster.runFor(ofSeconds(5));

        assertThat(chargedReadBytes).isLessThan(2L * LARGE.length());
    }

    @Test
    void norIsOneWithADelayedMessage() {
        sendDelayed(1, 600_000);
        sendBacklog();
        moveQueue();

        assertThat(receive(1, HOUR_MILLIS)).map(SqsAnswer.Delivery::offset).containsExactly(1L);
        cluster.runFor(ofSeconds(5));

        assertThat(chargedReadBytes).isLessThan(2L * LARGE.length());
    }

    @Test
    void aDebtForWritingHoldsUpNoSweep() {
        writeDebtMillis = 20_000;
        sendDelayed(1, 600_000);
        sendBacklog();

        for (int job = 0; job < 10; job++) {
            assertThat(receive(1, HOUR_MILLIS)).hasSize(1);
        }
    }

    @Test
    void delayedMessagesBehindABacklogAreCountedAndReadOnlyOnceForThat() {
        sendBacklog();
        send("jobs", 2990);
        sendDelayed(2000, 20_000);
        send("more", 500);
        sendDelayed(3000, 600_000);

        assertThat(count()).isEqualTo(new SqsAnswer.Counts(3500, 0, 5000));
        chargedReadBytes = 0;
        cluster.runFor(ofSeconds(22));
        assertThat(count()).isEqualTo(new SqsAnswer.Counts(5500, 0, 3000));
        assertThat(chargedReadBytes).isZero();

        while (!receive(256, HOUR_MILLIS).isEmpty()) {
            assertThat(count().delayed()).isEqualTo(3000);
        }
        assertThat(count()).isEqualTo(new SqsAnswer.Counts(0, 5500, 3000));
    }

    private void sendBacklog() {
        for (int job = 0; job < 10; job++) {
            send(job + LARGE, 1);
        }
    }
}
