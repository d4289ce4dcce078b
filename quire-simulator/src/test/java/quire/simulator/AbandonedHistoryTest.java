package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A cluster goes back to copies of its folders, and finds the backups that it had made since. Two simulations with one id stand for
 * the two histories.
 */
class AbandonedHistoryTest extends RestoreStory {
    private static final Map<String, String> TABLE = Map.of("cleanup.policy", "compact");

    private Map<String, byte[]> bucketOfAnotherHistory(int restarts) {
        SimulatedCluster other = start(1);
        SimulatedPartition[] partitions = create(other);
        other.runFor(ofMillis(70));
        other.node(1).restart();
        restart(other);
        for (int i = 0; i <= restarts; i++) {
            partitions[1].produce("abandoned" + i + "=1").awaitAcknowledged();
            other.runFor(ofMillis(3 * PERIOD_MILLIS));
            if (i < restarts) {
                restart(other);
            }
        }
        Map<String, byte[]> objects = new TreeMap<>(other.bucket().objects());
        objects.keySet().removeIf(key -> key.startsWith("nodes/"));
        return objects;
    }

    private static SimulatedPartition[] create(SimulatedCluster cluster) {
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        SimulatedPartition table = cluster.createTopic("shop.table", 1, TABLE).getFirst();
        table.produce("shared=1").awaitAcknowledged();
        return new SimulatedPartition[] {orders, table};
    }

    private static void restart(SimulatedCluster cluster) {
        cluster.nodes().forEach(SimulatedNode::restart);
        cluster.healAndSettle();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsOwnBackupsAreRestoredThoughTheOthersGotFurther(boolean restarts) {
        Map<String, byte[]> abandoned = bucketOfAnotherHistory(6);
        SimulatedCluster cluster = start(1);
        SimulatedPartition[] partitions = create(cluster);
        cluster.runFor(ofMillis(PERIOD_MILLIS));
        cluster.bucket().objects().putAll(abandoned);
        if (restarts) {
            restart(cluster);
        }
        writeFor(2 * PERIOD_MILLIS, partitions);
        writeFor(PERIOD_MILLIS, cluster.createPartition("shop.later"));
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));

        assertComplete(
                new Remains.Restored(restore(cluster, OptionalLong.empty()).cluster(), Long.MAX_VALUE, List.of()));
    }

    @Test
    void itsBackupsUseNoCopyOfTheOtherHistory() {
        Map<String, byte[]> abandoned = bucketOfAnotherHistory(1);
        SimulatedCluster cluster = start(1);
        cluster.bucket().refuse(key -> key.startsWith("backup/"));
        SimulatedPartition[] partitions = create(cluster);
        writeFor(PERIOD_MILLIS, partitions);
        restart(cluster);
        restart(cluster);
        cluster.bucket().objects().putAll(abandoned);
        restart(cluster);
        cluster.bucket().refuse(_ -> false);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));

        SimulatedCluster restored = restore(cluster, OptionalLong.empty()).cluster();
        assertThat(Remains.readAll(restored.partition(partitions[1].id())).values())
                .isNotEmpty()
                .noneMatch(record -> record.text().contains("abandoned"));
    }

    @Test
    void beforeTheUpgradeIsFinalisedItSaysThatItHasNoBackups() {
        Map<String, byte[]> abandoned = bucketOfAnotherHistory(6);
        SimulatedCluster cluster =
                SimulatedCluster.withNodes(3).unfinalisedAt(3).bucket(SETTINGS).start();
        cluster.bucket().objects().putAll(abandoned);
        SimulatedPartition orders = create(cluster)[0];
        write(orders);
        cluster.runFor(ofSeconds(40));

        assertThat(orders.leader().broker().status().warnings())
                .anyMatch(warning -> warning.contains("quire upgrade finalize"));
    }

    @Test
    @ExpectedToFail(value = "That waits for cluster version 4", withExceptions = AssertionError.class)
    void beforeTheUpgradeIsFinalisedItsOwnMessagesAreRestoredToo() {
        Map<String, byte[]> abandoned = bucketOfAnotherHistory(6);
        SimulatedCluster cluster =
                SimulatedCluster.withNodes(3).unfinalisedAt(3).bucket(SETTINGS).start();
        SimulatedPartition table = create(cluster)[1];
        cluster.bucket().objects().putAll(abandoned);
        writeFor(4 * PERIOD_MILLIS, table);

        SimulatedCluster restored = restore(cluster, OptionalLong.empty()).cluster();

        assertThat(Remains.readAll(restored.partition(table.id())).values())
                .noneMatch(record -> record.text().contains("abandoned"));
    }
}
