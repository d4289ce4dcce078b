package quire.simulator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.feature.tiering.object.ObjectName;
import quire.spi.BucketSettings;

/** An operator deletes records up to the last offset that {@code quire tier verify} names as lost. */
class VerifiedOffsetsTest {
    @Test
    void aLostMapIsNotBlamedForWhatIsStillOnTheDisks() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(20_000, 1000, 16 << 10, 2 << 10, 1 << 20))
                .start();
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        orders.fill(10);
        cluster.runFor(ofSeconds(60));
        orders.fill(10);
        cluster.runFor(ofSeconds(3));

        cluster.bucket()
                .objects()
                .keySet()
                .removeIf(key -> ObjectName.parse(key).isPresent());

        assertThat(Remains.verify(cluster, orders.journal()))
                .filteredOn(fault -> !fault.why().contains("from the disks"))
                .isNotEmpty()
                .allMatch(fault -> fault.to() <= 10);
    }
}
