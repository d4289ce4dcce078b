package quire.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import quire.model.metadata.AdminCommand;
import quire.spi.BucketSettings;

/** Messages expire between the stated time and the backups, and nobody deletes any. So a restore has nothing to name. */
class SoundRestoresTest extends RestoreStory {
    private static final BucketSettings LONG_ON_DISK =
            new BucketSettings(60_000, PERIOD_MILLIS, 16 << 10, 2 << 10, 1 << 20, 600_000);

    private final SimulatedCluster old =
            SimulatedCluster.withNodes(3).seed(1).bucket(LONG_ON_DISK).start();

    private SimulatedPartition createKeeping(long millis) {
        return old.createTopic("shop.orders", 1, Map.of("retention.ms", "" + millis))
                .getFirst();
    }

    private List<String> missing() {
        Remains remains = Remains.of(old);
        return remains.restore(remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll)
                .missing();
    }

    @Test
    void anAddedPartitionWhoseMessagesExpiredLongAgoIsNotBlamedForAnothersExpiry() {
        SimulatedPartition busy = createKeeping(15_000);
        old.administer(new AdminCommand.GrowTopic(busy.topic().number(), 2));
        write(old.partitions().stream().filter(each -> each != busy).findFirst().orElseThrow());
        writeFor(40_000, busy);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        writeFor(PERIOD_MILLIS, busy);

        assertThat(missing()).isEmpty();
    }

    @Test
    void aTopicThatKeepsTooLittleToBeBackedUpIsNotNamed() {
        SimulatedPartition brief = createKeeping(2 * PERIOD_MILLIS);
        SimulatedPartition other = old.createPartition("bank.orders");
        writeFor(10_000, brief, other);

        for (int moment = 0; moment < 6; moment++) {
            writeFor(PERIOD_MILLIS / 6, brief, other);
            assertThat(missing()).isEmpty();
        }
    }

    @Test
    void butOneThatHasSinceBeenSetToKeepMoreIsNamedForADeletion() {
        SimulatedPartition raised = createKeeping(2 * PERIOD_MILLIS);
        SimulatedPartition other = old.createTopic("bank.orders", 24, Map.of()).stream()
                .filter(each -> each.journal() != raised.journal())
                .findFirst()
                .orElseThrow();
        writeFor(2 * PERIOD_MILLIS, other);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        old.administer(
                new AdminCommand.ConfigureTopic(raised.topic().number(), Map.of("retention.ms", "-1"), List.of()));
        write(raised);
        writeFor(2 * PERIOD_MILLIS, other);
        old.bucket().refuse(key -> key.matches("backup/\\w+/" + other.journal() + "/.*"));

        deleteRecords(raised, 1);
        writeFor(2 * PERIOD_MILLIS, other);

        assertThat(missing()).anyMatch(line -> line.startsWith("shop.orders:"));
    }
}
