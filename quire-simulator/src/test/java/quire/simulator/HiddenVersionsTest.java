package quire.simulator;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.object.ObjectName;
import quire.model.metadata.AdminCommand;
import quire.spi.BucketSettings;

/** A bucket that keeps versions, in which deletions have only hidden objects. */
class HiddenVersionsTest {
    private static final long PERIOD_MILLIS = 300;

    /** Six hours, in the default proportions, and the hour between two prunings. */
    private static final int SWEEP_PERIODS = 90;

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3)
            .bucket(new BucketSettings(
                    12 * PERIOD_MILLIS, PERIOD_MILLIS, 4 << 10, 4 << 10, 1 << 20, 144 * PERIOD_MILLIS))
            .start();
    private final SimulatedBucket bucket = cluster.bucket();
    private final SimulatedPartition orders = cluster.createPartition("shop.orders");

    private static void run(SimulatedCluster cluster, int periods) {
        cluster.runFor(ofMillis(periods * PERIOD_MILLIS));
    }

    private void restartInTurn() {
        for (SimulatedNode node : cluster.nodes()) {
            node.restart();
            run(cluster, 10);
        }
    }

    @Test
    void whatARefusalLeftIsErasedThoughEveryNodeHasForgottenIt() {
        SimulatedPartition table = cluster.createTopic("bank.table", 1, Map.of("cleanup.policy", "compact"))
                .getFirst();
        orders.produce("a secret").awaitAcknowledged();
        table.produce("key=a secret").awaitAcknowledged();
        run(cluster, 3);
        bucket.refuseVersions(true);
        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));
        cluster.administer(new AdminCommand.DeleteTopic(table.topic().number()));
        run(cluster, 288);
        assertThat(cluster.bucketWatch().objectsHolding("a secret"))
                .hasSize(2)
                .isSubsetOf(bucket.hidden().keySet());
        assertThat(bucket.hidden().keySet()).anyMatch(key -> key.contains("/catalog/"));

        restartInTurn();
        bucket.refuseVersions(false);
        run(cluster, SWEEP_PERIODS);

        assertThat(bucket.hidden().keySet()).isEmpty();
        assertThat(cluster.nodes())
                .allSatisfy(
                        node -> assertThat(node.broker().status().warnings()).isEmpty());
    }

    @Test
    void aNodeThatStartsWithALoginThatCannotEraseSaysSoAtOnce() {
        bucket.refuseVersions(true);

        restartInTurn();

        assertThat(cluster.nodes())
                .allSatisfy(node ->
                        assertThat(node.broker().status().warnings()).anyMatch(line -> line.contains("can't erase")));
    }

    @Test
    void anIdleClusterFindsWhatIsHiddenOfEachKindWithoutARestart() {
        orders.produce("an order").awaitAcknowledged();
        run(cluster, 288);
        long id = Remains.of(cluster).clusterId();
        String oldest = "/" + "ffffffffffffffff-".repeat(3) + "ffffffffffffffff";
        List.of(
                        new ObjectName(id, ObjectName.copiesOf(orders.journal()), 0, 0, 0).key(),
                        "backup/%016x/".formatted(id) + orders.journal() + oldest,
                        "backup/%016x/catalog".formatted(id) + oldest)
                .forEach(key -> bucket.hidden().put(key, new byte[1]));

        run(cluster, SWEEP_PERIODS);

        assertThat(bucket.hidden().keySet()).isEmpty();
    }

    @Test
    void sweepsThatFindNothingAskNoController() {
        orders.produce("an order").awaitAcknowledged();
        run(cluster, 288);
        long decisions = cluster.decisions();

        run(cluster, SWEEP_PERIODS);

        assertThat(cluster.decisions()).isEqualTo(decisions);
    }

    @Test
    void theVersionsOfLiveObjectsThatSomebodyElseDeletedStay() {
        orders.produce("an order").awaitAcknowledged();
        run(cluster, 40);
        List<String> live = cluster.bucketWatch().objectsHolding("an order");
        assertThat(live).isNotEmpty();
        live.forEach(bucket::hide);

        run(cluster, 288);

        assertThat(bucket.hidden()).containsOnlyKeys(live);
    }

    @Test
    void whatIsHiddenUnderAnOldPrefixIsErasedOnlyOnceThatIsTakenOver() {
        orders.produce("an order").awaitAcknowledged();
        run(cluster, 5);
        Remains remains = Remains.of(cluster);
        SimulatedCluster restored = remains.restore(-1, OptionalLong.empty(), UnaryOperator.identity())
                .cluster();
        Set<String> hidden = Set.of(
                remains.prefix() + new ObjectName(remains.clusterId(), orders.journal(), 9, 9, 9).key(),
                remains.prefix() + new ObjectName(remains.clusterId(), 999, 9, 9, 9).key(),
                remains.prefix() + "backup/%016x/999/old".formatted(remains.clusterId()));
        hidden.forEach(key -> restored.bucket().hidden().put(key, new byte[1]));
        run(restored, SWEEP_PERIODS);
        assertThat(restored.bucket().hidden()).containsOnlyKeys(hidden);

        Remains.takeOver(restored);
        run(restored, SWEEP_PERIODS);

        assertThat(restored.bucket().hidden().keySet()).isEmpty();
    }
}
