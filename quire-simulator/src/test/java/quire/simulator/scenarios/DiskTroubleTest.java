package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.broker.BrokerStatus.Damage;
import quire.broker.EpochEnd;
import quire.model.Message;
import quire.model.OffsetGaps.Gap;
import quire.model.Outcome;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.simulator.SimulatedNode;
import quire.storage.disk.SimulatedDisk;

class DiskTroubleTest extends OneJournalStory {
    /** The oldest of the large files, which holds only batches that have left the cache. */
    private static String oldSegment(SimulatedDisk disk) {
        return disk.list().entrySet().stream()
                .filter(file -> file.getKey().contains(".log") && file.getValue() > 8000)
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    static String flipOldBatch(SimulatedDisk disk) {
        String name = oldSegment(disk);
        disk.flipBit(name, 4000);
        return "flipped a bit in " + name;
    }

    private long bytesCopiedBy(SimulatedNode node) {
        return node.broker().status().counters().copiedBytes();
    }

    @Test
    void aDamagedBatchIsNeverServedAndIsMendedFromAnotherReplica() {
        var written = orders.fill(100);
        a.damageDisk(DiskTroubleTest::flipOldBatch);

        assertThat(cluster.await(orders.readVia(a, 0, 1 << 20))).hasSizeLessThan(100);
        cluster.runFor(ofMillis(100));

        assertThat(orders.leader()).isEqualTo(a);
        assertThat(orders.consumeAll()).isEqualTo(written);
    }

    @Test
    void aDamagedBatchIsMendedOnDisksThatAreFull() {
        var written = orders.fill(100);
        List.of(a, b, c).forEach(node -> node.fillDisk(1000));
        cluster.runFor(ofSeconds(3));
        assertThat(orders.produce("refused").awaitOutcome()).isEqualTo(Outcome.DISK_FULL);
        orders.leader().damageDisk(DiskTroubleTest::flipOldBatch);

        readForTwentySeconds();

        assertThat(cluster.await(orders.readVia(orders.leader(), 0, 1 << 20))).isEqualTo(written);
    }

    @Test
    void aLeaderThatCanReadNothingGivesWay() {
        var written = orders.fill(100);
        a.failReads(true);

        readForTwentySeconds();

        assertThat(cluster.await(orders.readVia(orders.leader(), 0, 1 << 20))).isEqualTo(written);
    }

    private void readForTwentySeconds() {
        for (int second = 0; second < 20; second++) {
            orders.readVia(orders.leader(), 0, 1 << 20).isDone();
            cluster.runFor(ofSeconds(1));
        }
    }

    @Test
    void damageThatNobodyReadsIsFoundAndMendedAllTheSame() {
        orders.fill(100);
        c.damageDisk(DiskTroubleTest::flipOldBatch);

        cluster.runUntil(() -> bytesCopiedBy(c) > 0, ofSeconds(40));
    }

    private static String deleteOldSegment(SimulatedDisk disk) {
        String name = oldSegment(disk);
        try {
            disk.delete(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return "deleted " + name;
    }

    @Test
    void aNodeThatHasLostAFileMendsItAtOnceAndIsNotReadyBefore() {
        orders.fill(100);
        cluster.runFor(ofSeconds(6));
        c.kill();
        c.damageDisk(DiskTroubleTest::deleteOldSegment);
        var copies = cluster.network()
                .hold(sent -> sent.to() == c.id()
                        && sent.message().getClass().getSimpleName().equals("SomeBatches"));
        c.start();
        cluster.runFor(ofSeconds(3));
        assertThat(c.broker().status().notReady()).containsExactly("mending damaged data from other replicas");

        copies.deliver();
        cluster.runUntil(() -> c.broker().status().notReady().isEmpty(), ofSeconds(3));

        assertThat(bytesCopiedBy(c)).isPositive();
    }

    @Test
    void aWholeReplicaIsNotMovedAwayWhileAnotherHasHoles() {
        var written = orders.fill(100);
        cluster.runFor(ofSeconds(6));
        var repairs = cluster.network()
                .hold(sent -> sent.to() == a.id()
                        && sent.message().getClass().getSimpleName().equals("SomeBatches"));
        a.damageDisk(DiskTroubleTest::flipOldBatch);
        cluster.await(orders.readVia(a, 0, 1 << 20));

        c.setDuty(NodeInfo.Duty.DECOMMISSION);
        cluster.runFor(ofSeconds(15));
        cluster.deposeController();
        cluster.runFor(ofSeconds(5));
        assertThat(a.statusOf(orders).damage()).isEqualTo(Damage.UNMENDED);
        assertThat(orders.inSync()).hasSize(4).contains(c);

        repairs.close();
        cluster.runUntil(() -> !orders.replicas().contains(c), ofSeconds(15));
        assertThat(orders.consumeAll()).isEqualTo(written);
    }

    @Test
    void damageThatCannotBeMendedDoesNotKeepANodeUnreadyForGood() {
        orders.fill(100);
        cluster.runFor(ofSeconds(6));
        for (SimulatedNode node : List.of(a, b, c)) {
            node.damageDisk(DiskTroubleTest::flipOldBatch);
        }
        cluster.await(orders.readVia(a, 0, 1 << 20));
        cluster.runUntil(() -> !a.broker().status().notReady().isEmpty(), ofSeconds(3));

        cluster.runUntil(() -> a.broker().status().notReady().isEmpty(), ofSeconds(15));
    }

    @Test
    void aNewReplicaTurnsToTheLeaderForWhatIsDamagedOnTheFollowerThatItAskedFirst() {
        c.wipeDisk();
        var written = orders.fill(100);
        var repairs = cluster.network()
                .hold(sent -> sent.from() == a.id()
                        && sent.to() == b.id()
                        && sent.message().lane() == Message.Lane.BULK);
        b.damageDisk(DiskTroubleTest::flipOldBatch);

        c.start();
        orders.awaitInSync(a, b, c);

        assertThat(repairs.size()).isPositive();
        assertThat(orders.consumeAllFrom(c)).isEqualTo(written);
    }

    @Test
    void damageToWhatWasTrimmedHoldsNobodyUpThoughAPowerCutHasUndoneTheTrimsCommit() {
        c.wipeDisk();
        orders.fill(100);
        cluster.await(orders.trimVia(a, 90));
        a.losePower();
        a.damageDisk(DiskTroubleTest::flipOldBatch);
        b.wipeDisk();

        // A must copy its partitions to somebody before it can commit the trim again.
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).hasSize(10);
    }

    @Test
    void damageInTheOnlyCopyStopsTheJournalUntilAnOperatorGivesItUp() {
        var written = orders.fill(100);
        int epoch = orders.row().epoch();
        b.wipeDisk();
        c.wipeDisk();
        a.damageDisk(DiskTroubleTest::flipOldBatch);
        b.start();
        c.start();
        cluster.runFor(ofSeconds(20));
        assertThat(a.statusOf(orders).waitingFor()).contains("damaged", "accept-loss");

        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        orders.awaitInSync(a, b, c);

        long jumped = orders.produce("paid").awaitAcknowledged();
        assertThat(orders.gaps()).containsExactly(new Gap(100, jumped));
        assertThat(requireNonNull(orders.ledBy(a)).startEpoch(orders.route().pieceId()))
                .isEqualTo(epoch);
        assertThat(cluster.await(orders.epochEndVia(a, epoch))).isEqualTo(new EpochEnd(epoch, 100));
        for (SimulatedNode replica : List.of(a, b)) {
            assertJustOneIsGivenUp(written, orders.consumeAllFrom(replica).subList(0, 100));
            List.of(b, c).forEach(other -> other.setDuty(NodeInfo.Duty.NORMAL));
        }
    }

    static void remove(SimulatedNode node, String file) {
        node.damageDisk(disk -> {
            assertThatCode(() -> disk.delete(file)).doesNotThrowAnyException();
            return "removed " + file;
        });
    }

    /** The simulator reads a placeholder as an empty text. */
    static void assertJustOneIsGivenUp(List<String> written, List<String> read) {
        assertThat(read).containsOnlyOnce("");
        List<String> expected = new ArrayList<>(written);
        expected.set(read.indexOf(""), "");
        assertThat(read).isEqualTo(expected);
    }

    @Test
    void aFileThatTheOnlyCopyHasLostTakesNoOtherFilesMessagesWithIt() {
        var written = orders.fill(100);
        cluster.runFor(ofSeconds(10));
        String file = a.filesHolding(written.get(50)).getFirst();
        List<String> intact = written.stream()
                .filter(text -> !a.filesHolding(text).contains(file))
                .toList();
        List.of(b, c).forEach(SimulatedNode::wipeDisk);
        a.kill();
        remove(a, file);
        cluster.heal();
        cluster.runFor(ofSeconds(20));

        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        cluster.healAndSettle();

        assertThat(intact).contains(written.getFirst(), written.getLast());
        assertThat(cluster.await(orders.readVia(orders.leader(), 0, 1 << 20)))
                .filteredOn(text -> !text.isEmpty())
                .isEqualTo(intact);
    }

    @Test
    void aLeaderWithAFullDiskMakesWayForTheOthers() {
        orders.fill(10);

        a.fillDisk(0);
        orders.awaitLeaderOtherThan(a);
        orders.produce("paid").awaitAcknowledged();

        assertThat(orders.inSync()).containsExactlyInAnyOrder(b, c);
        a.freeDisk();
        orders.awaitInSync(a, b, c);
    }

    private void fillWithWhatExpiresSoon() {
        cluster.administer(new AdminCommand.ConfigureTopic(
                orders.topic().number(), Map.of(Topic.RETENTION_MS, "30000"), List.of()));
        orders.fill(400);
    }

    @Test
    void aReplicaLeftOutForItsFullDiskFreesWhatTheOthersHaveTrimmedAndReturns() {
        fillWithWhatExpiresSoon();
        c.fillDisk(1000);
        cluster.runFor(ofSeconds(1));
        assertThat(orders.inSync()).containsExactlyInAnyOrder(a, b);
        orders.fill(10);

        cluster.runFor(ofSeconds(40));

        assertThat(orders.inSync()).containsExactlyInAnyOrder(a, b, c);
        orders.produce("paid").awaitAcknowledged();
        assertThat(orders.consumeAllFrom(c)).containsExactly("paid");
    }

    @Test
    void whenAllDisksAreFullRetentionMakesRoom() {
        fillWithWhatExpiresSoon();
        List.of(a, b, c).forEach(node -> node.fillDisk(1000));
        cluster.runFor(ofSeconds(1));
        assertThat(orders.produce("refused").awaitOutcome()).isEqualTo(Outcome.DISK_FULL);

        cluster.runFor(ofSeconds(40));

        assertThat(orders.produce("paid").awaitAcknowledged()).isEqualTo(400);
        orders.awaitInSync(a, b, c);
    }

    @Test
    @ExpectedToFail(value = "retention gets a minute first", withExceptions = AssertionError.class)
    void threeFullReplicasAreReplacedWithinTenSecondsIfOthersHaveRoom() {
        orders.fill(10);
        List.of(a, b, c).forEach(node -> node.fillDisk(1000));

        cluster.runFor(ofSeconds(10));

        assertThat(orders.produce("paid").awaitOutcome()).isEqualTo(Outcome.OK);
    }

    @Test
    void whenAllDisksAreFullWritesAreRefusedUntilThereIsRoom() {
        var written = orders.fill(10);

        List.of(a, b, c).forEach(node -> node.fillDisk(1000));
        cluster.runFor(ofSeconds(1));
        assertThat(orders.produce("refused").awaitOutcome()).isEqualTo(Outcome.DISK_FULL);
        assertThat(orders.consumeAll()).isEqualTo(written);

        List.of(a, b, c).forEach(SimulatedNode::freeDisk);
        cluster.runFor(ofSeconds(2));
        assertThat(orders.produce("paid").awaitAcknowledged()).isEqualTo(10);
    }
}
