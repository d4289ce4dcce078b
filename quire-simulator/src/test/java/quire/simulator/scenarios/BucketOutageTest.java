package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.write.UploadService;
import quire.model.Outcome;
import quire.simulator.Attempt;
import quire.simulator.Attempt.Content;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;
import quire.spi.BucketSettings;
import quire.storage.StoreConfig;

/** With the default times. Objects are tiny, but one fills in 7 s and takes about 1.4 s to upload and check, as in a hot journal. */
class BucketOutageTest {
    private static final int OBJECT_BYTES = 7 * 565;

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3)
            .journalsPerNode(5)
            .stores(node -> StoreConfig.sizedFor(node, 0))
            .bucket(new BucketSettings(3_600_000, 300_000, OBJECT_BYTES, 1200, 1 << 20))
            .start();
    private final List<SimulatedPartition> partitions = cluster.createTopic("shop.clicks", 15, Map.of());
    private final List<Attempt> attempts = new ArrayList<>();

    private void writeForASecond() {
        partitions.forEach(partition -> attempts.add(partition.produce("x".repeat(500))));
        cluster.runFor(ofSeconds(1));
    }

    private long longestWaitMillis() {
        return cluster.nodes().stream()
                .flatMap(node -> node.broker().service(UploadService.class).progress().stream())
                .mapToLong(UploadService.Progress::waitedMillis)
                .max()
                .orElseThrow();
    }

    @Test
    @ExpectedToFail(value = "Only the original has the offset", withExceptions = AssertionError.class)
    void aRetryWhoseOriginalIsInTheBucketIsConfirmedDuringAnOutage() {
        SimulatedPartition clicks = partitions.getFirst();
        IntStream.range(0, 7)
                .forEach(sequence ->
                        clicks.produce(Content.idempotent("paid", 7, sequence)).awaitAcknowledged());
        cluster.runFor(ofMinutes(75));
        cluster.bucket().inject(SimulatedBucket.Fault.SHORT_READ, 1);

        clicks.produce(Content.idempotent("paid", 7, 0)).awaitOutcome();
        cluster.runFor(ofSeconds(4));

        assertThat(clicks.produce(Content.idempotent("paid", 7, 0)).awaitOutcome())
                .matches(Outcome::isStored);
    }

    @Test
    void halfAnHourWithoutTheBucketDelaysNoWriteAndIsMadeUpWithinFifteenMinutes() {
        cluster.healAndSettle();
        cluster.awaitPreferredLeaders();
        cluster.delayBucket(ofMillis(300), ofMillis(400));
        cluster.bucket().inject(SimulatedBucket.Fault.UNAVAILABLE, 1);
        for (int second = 0; second < 1800; second++) {
            writeForASecond();
        }
        assertThat(longestWaitMillis()).isGreaterThan(1_790_000);

        cluster.bucket().heal();
        int seconds = 0;
        for (; longestWaitMillis() > 15_000 && seconds < 1800; seconds++) {
            writeForASecond();
        }
        assertThat(seconds).isLessThan(900);
        assertThat(attempts)
                .allMatch(attempt ->
                        attempt.wasAcknowledged() && attempt.latency().toMillis() < 100);
    }
}
