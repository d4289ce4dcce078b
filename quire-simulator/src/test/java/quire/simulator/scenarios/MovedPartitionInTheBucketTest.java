package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quire.model.entry.CommittedBatch;
import quire.protocol.HistoryMessage.PieceBatches;
import quire.protocol.HistoryMessage.PieceQuery;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;
import quire.spi.BucketSettings;

/** A partition has moved to other nodes, and its first piece is only in the bucket. */
class MovedPartitionInTheBucketTest {
    private static final int MESSAGES = 300;
    private static final int FETCH_BYTES = 64 << 10;

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(6)
            .bucket(new BucketSettings(2000, 1000, 256 << 10, 16 << 10, 8 << 20))
            .start();
    private final SimulatedPartition orders =
            cluster.createPartitionOn("shop.orders", Map.of(), cluster.nodes().subList(0, 3));
    private final List<Long> offsets = new ArrayList<>();

    MovedPartitionInTheBucketTest() {
        int target = cluster.createPartitionOn(
                        "other.events", Map.of(), cluster.nodes().subList(3, 6))
                .journal();
        IntStream.range(0, MESSAGES)
                .forEach(_ -> orders.produce("x".repeat(3000)).awaitAcknowledged());
        cluster.runFor(ofSeconds(20));
        orders.moveTo(target);
    }

    @Test
    void aConsumerThatGoesOnStopsWaitingForTheLinkAndMissesNothing() {
        IntStream.range(0, 5).forEach(_ -> take(readOn(FETCH_BYTES)));
        cluster.runFor(ofMillis(500));

        var queries = cluster.network().hold(sent -> sent.message() instanceof PieceQuery);
        var next = readOn(FETCH_BYTES);
        cluster.runFor(ofMillis(1));
        assertThat(next).isCompleted();

        queries.deliver();
        take(next);
        while (offsets.size() < MESSAGES) {
            take(readOn(FETCH_BYTES));
        }
        assertThat(offsets).isEqualTo(LongStream.range(0, MESSAGES).boxed().toList());
    }

    @Test
    void aConsumerThatTakesLittleCannotMakeTheNodesMoveMuchMoreThanItsQuotaSees() {
        List<CommittedBatch> moved = new ArrayList<>();
        cluster.network().hold(sent -> {
            if (sent.message() instanceof PieceBatches answer) {
                moved.addAll(answer.batches());
            }
            return false;
        });

        IntStream.range(0, 60).forEach(_ -> take(readOn(1)));
        cluster.runFor(ofMillis(500));

        assertThat(moved).hasSizeBetween(offsets.size(), 3 * offsets.size());
    }

    private CompletableFuture<List<CommittedBatch>> readOn(int maxBytes) {
        return requireNonNull(orders.ledBy(orders.leader()))
                .read(orders.topic(), orders.route(), offsets.size(), maxBytes);
    }

    private void take(CompletableFuture<List<CommittedBatch>> read) {
        cluster.await(read).forEach(batch -> offsets.add(batch.bytes().baseOffset()));
    }
}
