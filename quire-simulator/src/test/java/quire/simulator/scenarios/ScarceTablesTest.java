package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.compaction.Cleaner;
import quire.model.Outcome;
import quire.model.entry.SealedPiece;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.CleanupPolicy;
import quire.simulator.SimulatedPartition;

/** A table is cleaned on disks that have no room for a copy of its values. Twelve of those take 48 KB. */
class ScarceTablesTest extends LossStory {
    private static final String VALUE = "x".repeat(4000);

    /** The share of these small disks that leaves room for about half of those values. */
    private static final double SCARCE = 0.14;

    ScarceTablesTest() {
        super(1);
        configure(CleanupPolicy.MAX_LAG_MS, "100");
    }

    @Test
    void eachKeyKeepsAValueThoughTheJournalWithItsLastOneGoesBack() {
        writeRounds("key", 1);
        Backup backup = backUp(a);
        writeRounds("key", 5);
        orders.moveTo(b);
        fillWithOthers(b);
        leaveFree(SCARCE);
        configure(CleanupPolicy.POLICY, "compact");
        Cleaner cleaner = orders.leader().broker().service(Cleaner.class);
        cluster.runUntil(
                () -> cleaner.totals().finishedPasses() + cleaner.totals().failedPasses() > 0, ofSeconds(30));
        configure(CleanupPolicy.POLICY, "delete");

        goBackTo(backup);

        assertThat(keys().stream().distinct()).hasSize(13);
    }

    @Test
    void aMovedTableIsCleanedByTheKeysInItsPresentJournal() {
        IntStream.range(0, 24).forEach(_ -> write("busy=" + VALUE));
        writeRounds("lasting", 2);
        orders.moveTo(b);
        IntStream.range(0, 96).forEach(_ -> write("busy=" + VALUE));
        leaveFree(SCARCE);

        configure(CleanupPolicy.POLICY, "compact");

        cluster.runFor(ofSeconds(20));

        assertThat(keys().indexOf("lasting0")).isLessThan(2);
    }

    @Test
    void aTableIsCleanedThoughWhatIsLeftOfItsLastCopyWouldNotFit() {
        writeRounds("key", 1);
        writeRounds("lasting", 1);
        configure(CleanupPolicy.POLICY, "compact");
        cluster.runFor(ofSeconds(10));
        configure(CleanupPolicy.POLICY, "delete");
        IntStream.range(0, 96).forEach(i -> write("key" + 2 * (i % 6) + "=" + VALUE));
        leaveFree(SCARCE);

        configure(CleanupPolicy.POLICY, "compact");
        cluster.runFor(ofSeconds(120));

        assertThat(keys()).hasSize(25);
    }

    @Test
    @ExpectedToFail(
            value = "Its oldest values lie on other disks, and these have no room for them",
            withExceptions = AssertionError.class)
    void aMovedTableIsCleanedThoughItsOldestValuesWouldNotFit() {
        writeRounds("lasting", 1);
        orders.moveTo(b);
        IntStream.range(0, 96).forEach(_ -> write("busy=" + VALUE));
        leaveFree(SCARCE);

        configure(CleanupPolicy.POLICY, "compact");
        cluster.runFor(ofSeconds(20));

        assertThat(orders.earlierPieces()).anyMatch(SealedPiece::isCopy);
    }

    /** They are scarce only while a copy is being written. */
    @Test
    void aTableIsCleanedOnDisksThatSeemToHaveRoom() {
        for (int round = 0; round < 4; round++) {
            writeRounds("key", 1);
            writeRounds("other", 1);
        }
        leaveFree(0.27);
        // The longer a pass has taken, the longer the next waits, and so the first's copy is gone by then.
        nodesOf(a).forEach(node -> node.slowDisk(ofMillis(30)));

        configure(CleanupPolicy.POLICY, "compact");
        cluster.runFor(ofSeconds(60));

        assertThat(keys()).hasSize(25);
    }

    @Test
    void aTableOfLiveMessagesIsNotCopiedIntoAFullDisksMargin() {
        IntStream.range(0, 240).forEach(i -> write("key" + i + "=" + "x".repeat(500)));
        leaveFree(SCARCE);
        orders.replicas().forEach(node -> node.fillDisk(node.copyDisk().usedBytes() / 14));
        cluster.runFor(ofSeconds(5));

        configure(CleanupPolicy.POLICY, "compact");
        cluster.runFor(ofSeconds(15));

        // The first pass can't know that it will gain nothing.
        assertThat(orders.leader().broker().service(Cleaner.class).totals().finishedPasses())
                .isLessThanOrEqualTo(1);
        assertThat(orders.produce("refused=1").awaitOutcome()).isEqualTo(Outcome.DISK_FULL);
    }

    private void configure(String name, String value) {
        cluster.administer(new AdminCommand.ConfigureTopic(orders.topic().number(), Map.of(name, value), List.of()));
    }

    private void writeRounds(String prefix, int rounds) {
        IntStream.range(0, 12 * rounds).forEach(i -> write(prefix + i % 12 + "=" + VALUE));
    }

    /** The room that counts as scarce goes by the size of the disk. */
    private void fillWithOthers(int journal) {
        for (SimulatedPartition other : cluster.partitions()) {
            if (other != orders && other.journal() == journal) {
                IntStream.range(0, 96).forEach(_ -> other.produce(VALUE).awaitAcknowledged());
            }
        }
    }

    private void leaveFree(double share) {
        // Until the stores have sorted their segments, and freed the first ones.
        cluster.runFor(ofSeconds(300));
        orders.replicas().forEach(node -> node.fillDisk((long) (node.copyDisk().usedBytes() * share / (1 - share))));
        cluster.runFor(ofSeconds(1));
        // Followers tell of their room when they acknowledge something.
        write("last=1");
    }

    private List<String> keys() {
        return orders.readRecords().stream()
                .map(record -> record.text().substring(0, record.text().indexOf('=')))
                .toList();
    }
}
