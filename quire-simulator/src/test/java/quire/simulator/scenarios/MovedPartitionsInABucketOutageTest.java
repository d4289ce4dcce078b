package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.tiering.SimulatedBucket;
import quire.simulator.Attempt;
import quire.simulator.Attempt.Content;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.spi.BucketSettings;

/** Two partitions of a tenant have moved to other nodes. Its consumers keep asking for the one whose first piece is in the bucket. */
class MovedPartitionsInABucketOutageTest {
    private static final int CONSUMERS = 60;

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(6)
            .maxProducers(30)
            .bucket(new BucketSettings(2000, 1000, 16 << 10, 2 << 10, 1 << 20))
            .start();
    private final List<SimulatedNode> first = cluster.nodes().subList(0, 3);
    private final int target = cluster.createPartitionOn(
                    "other.events", Map.of(), cluster.nodes().subList(3, 6))
            .journal();
    private final SimulatedPartition clicks = cluster.createPartitionOn("shop.clicks", Map.of(), first);
    private final SimulatedPartition orders = cluster.createPartitionOn("shop.orders", Map.of(), first);
    private final List<String> evicted = clicks.fill(10);
    private final List<CompletableFuture<List<String>>> reads = new ArrayList<>();

    MovedPartitionsInABucketOutageTest() {
        cluster.runFor(ofSeconds(20));
        clicks.moveTo(target);
    }

    @Test
    void aForgottenProducersWriteDoesNotWaitBehindReadsFromTheBucket() {
        cluster.delayBucket(ofSeconds(2), ofSeconds(2));
        IntStream.range(0, 50)
                .forEach(id -> orders.produce(Content.idempotent("paid", id, 0)).awaitAcknowledged());
        cluster.runFor(ofSeconds(1));
        orders.moveTo(target);
        consumeFor(5);

        Attempt write = orders.produce(Content.idempotent("shipped", 0, 1));

        assertThat(write.awaitAcknowledged()).isEqualTo(50);
        assertThat(write.searchedBytes()).isPositive();
        assertThat(write.latency()).isLessThan(ofMillis(100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierPieceThatIsStillOnDiskIsReadAtOnceAndTheOtherAfterTheOutage(boolean hangs) {
        if (hangs) {
            cluster.delayBucket(ofSeconds(60), ofSeconds(60));
        } else {
            cluster.bucket().inject(SimulatedBucket.Fault.UNAVAILABLE, 1);
        }
        List<String> local = orders.fill(10);
        orders.moveTo(target);
        consumeFor(80);

        for (int offset = 0; offset < local.size(); offset++) {
            var read = orders.readVia(orders.leader(), offset, 1);
            consumeFor(2);
            assertThat(read).isCompletedWithValue(List.of(local.get(offset)));
        }
        assertThat(reads).noneMatch(each -> each.state() == CompletableFuture.State.SUCCESS);

        cluster.delayBucket(ofMillis(1), ofMillis(50));
        cluster.bucket().heal();
        // A GET that hangs is given up after 20 s.
        consumeFor(hangs ? 250 : 30);
        assertThat(clicks.consumeAll()).isEqualTo(evicted);
    }

    @Test
    @ExpectedToFail(value = "For 3 s, the bucket may only be slow", withExceptions = AssertionError.class)
    void anEarlierPieceThatIsStillOnDiskIsReadAtOnceAsAnOutageBegins() {
        cluster.delayBucket(ofSeconds(60), ofSeconds(60));
        List<String> local = orders.fill(1);
        orders.moveTo(target);
        consumeFor(5);

        var read = orders.readVia(orders.leader(), 0, 1);
        consumeFor(2);

        assertThat(read).isCompletedWithValue(local);
    }

    /** Each consumer asks again once it has had an answer. */
    private void consumeFor(int tenthsOfASecond) {
        for (int step = 0; step < tenthsOfASecond; step++) {
            reads.removeIf(CompletableFuture::isDone);
            while (reads.size() < CONSUMERS) {
                reads.add(clicks.readVia(clicks.leader(), 0, 1 << 20));
            }
            cluster.runFor(ofMillis(100));
        }
    }
}
