package quire.simulator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.Outcome;
import quire.spi.BucketSettings;

class RetryAfterARestoreTest {
    @Test
    @ExpectedToFail(value = "Backups have no sequence numbers", withExceptions = AssertionError.class)
    void aRetryOfARestoredBatchIsNotStoredAgain() {
        SimulatedCluster old = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 12_000))
                .start();
        var batch = new Attempt.Content("paid", 1, 7, 0);
        old.createPartition("shop.orders").produce(batch).awaitAcknowledged();
        old.runFor(ofSeconds(30));
        SimulatedCluster restored = Remains.of(old)
                .restore(2, OptionalLong.empty(), UnaryOperator.identity())
                .cluster();
        SimulatedPartition orders = restored.partitions().stream()
                .filter(each -> each.topic().name().equals("shop.orders"))
                .findFirst()
                .orElseThrow();

        for (int tries = 0; tries < 10 && orders.produce(batch).awaitOutcome() != Outcome.OK; tries++) {
            restored.runFor(ofSeconds(1));
        }

        assertThat(Remains.readAll(orders)).hasSize(1);
    }
}
