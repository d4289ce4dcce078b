package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.broker.LedJournal;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.CleanupPolicy;
import quire.simulator.SimulatedPartition;

class PreparedReadTest extends TieringStory {
    private static final int READ_BYTES = 1 << 20;

    PreparedReadTest() {
        super(ofMinutes(60));
    }

    @Test
    void aReadThatWasPreparedBeforeACleaningIsNotServedAfterIt() {
        SimulatedPartition table =
                neighbour("shop.table", Map.of(CleanupPolicy.POLICY, "compact", CleanupPolicy.MAX_LAG_MS, "100"));
        table.produce("a=1").awaitAcknowledged();
        cluster.runFor(ofSeconds(3));
        LedJournal led = requireNonNull(table.ledBy(table.leader()));
        requireNonNull(led.prepareRead(table.topic(), table.route(), 0, READ_BYTES, () -> {}))
                .run();
        cluster.runFor(ofSeconds(1));

        table.produce("a=").awaitAcknowledged();
        cluster.runFor(ofSeconds(3));

        assertThat(endsOf(led.readPrepared(table.topic(), table.route(), 0, READ_BYTES)))
                .containsExactly(2L);
    }

    private List<Long> endsOf(CompletableFuture<List<CommittedBatch>> read) {
        return cluster.await(read).stream().map(CommittedBatch::endOffset).toList();
    }
}
