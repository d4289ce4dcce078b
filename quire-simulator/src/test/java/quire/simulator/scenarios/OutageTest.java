package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Message;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.simulator.SimulatedNode;
import quire.storage.disk.SimulatedDisk;

/** When every member has restarted, no single disk can be believed. */
class OutageTest extends OneJournalStory {
    private void cutAllPower() {
        List.of(a, b, c).forEach(SimulatedNode::losePower);
    }

    @Test
    void aPowerCutOfEveryNodeLosesNothingThatWasAcknowledged() {
        var saved = orders.fill(60);

        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).isEqualTo(saved);
    }

    @Test
    void anOldDiskThatStartsFirstWaitsForASecondAndLosesToIt() {
        var old = a.copyDisk();
        orders.produce("paid").awaitAcknowledged();
        cutAllPower();

        a.replaceDisk(old);
        a.start();
        assertItKeepsWaiting();
        b.start();
        giveUpOn(c);

        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    /** The set has shrunk to A and B by the time they stop. B stays down, and C missed "paid". */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatStoppedCleanlyNeedsNoSecondUnlessItsDiskIsFromBeforeThat(boolean isOldCopy) {
        cluster.network().holdFloorReports();
        a.stopCleanly();
        cluster.runUntil(() -> !a.isRunning(), ofSeconds(10));
        a.start();
        c.kill();
        orders.awaitInSync(a, b);
        var old = a.copyDisk();
        orders.produce("paid").awaitAcknowledged();
        b.kill();
        a.stopCleanly();
        cluster.runUntil(() -> !a.isRunning(), ofSeconds(10));

        if (isOldCopy) {
            a.replaceDisk(old);
        }
        a.start();
        c.start();
        if (isOldCopy) {
            assertItKeepsWaiting();
            b.start();
        }

        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void anEmptyDiskIsNoWitnessUntilAllHaveAnswered() {
        orders.produce("paid").awaitAcknowledged();
        cutAllPower();

        a.wipeDisk();
        a.start();
        b.start();
        assertItKeepsWaiting();
        c.start();

        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void aLongerLogOfAnEarlierEpochLosesToAShorterOfALaterOne() {
        var toFollowers = cluster.network()
                .hold(sent -> sent.from() == a.id() && sent.message().lane() == Message.Lane.DATA);
        IntStream.range(0, 5).forEach(_ -> orders.produce("stranded"));
        cluster.runFor(ofMillis(100));
        toFollowers.close();
        var old = a.copyDisk();
        a.kill();
        orders.awaitLeaderOtherThan(a);
        orders.produce("paid").awaitAcknowledged();
        cluster.healAndSettle();
        cutAllPower();

        a.replaceDisk(old);
        a.start();
        c.start();
        giveUpOn(b);

        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void onlyAnOperatorCanAcceptLoss() {
        orders.produce("paid").awaitAcknowledged();
        c.kill();
        orders.awaitInSync(a, b);
        orders.produce("lost").awaitAcknowledged();
        a.wipeDisk();
        b.wipeDisk();
        cluster.heal();
        assertItKeepsWaiting();
        assertThat(c.statusOf(orders).waitingFor()).contains("accept-loss");

        assertThat(cluster.administer(new AdminCommand.AcceptLoss(orders.journal())))
                .isEqualTo(AdminResult.OK);
        cluster.healAndSettle();
        orders.produce("shipped").awaitAcknowledged();

        assertThat(orders.consumeAll()).containsExactly("paid", "shipped");
    }

    @Test
    void aDiskFromBeforeAcceptedLossDoesNotBringBackWhatWasGivenUp() {
        c.kill();
        orders.awaitInSync(a, b);
        orders.produce("given up").awaitAcknowledged();
        orders.produce("given up too").awaitAcknowledged();
        var beforeLoss = a.copyDisk();
        a.kill();
        b.wipeDisk();
        b.start();
        c.start();
        assertItKeepsWaiting();
        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        cluster.healAndSettle();
        orders.produce("paid").awaitAcknowledged();
        b.kill();
        orders.awaitInSync(a, c);

        a.replaceDisk(beforeLoss);
        cluster.healAndSettle();

        assertThat(orders.consumeAllFrom(a)).containsExactly("paid");
    }

    /** A's disk is from before "paid", and B's is empty. Only C, which fell out of the set later, can tell. */
    private void spoilBothInSyncDisks() {
        spoilBothInSyncDisks(false);
    }

    private void spoilBothInSyncDisks(boolean areBothOld) {
        cluster.network().holdFloorReports();
        var second = areBothOld ? b.copyDisk() : new SimulatedDisk();
        var old = a.copyDisk();
        orders.produce("paid").awaitAcknowledged();
        orders.produce("packed").awaitAcknowledged();
        cluster.runFor(ofSeconds(1));
        c.stopCleanly();
        cluster.runUntil(() -> !c.isRunning(), ofSeconds(10));
        orders.awaitInSync(a, b);
        orders.produce("lost").awaitAcknowledged();
        a.replaceDisk(old);
        b.replaceDisk(second);
    }

    @Test
    void twoBadDisksStopTheJournalWhenTheThirdReplicaHasCommittedMoreThanTheyHold() {
        spoilBothInSyncDisks();

        a.start();
        b.start();
        cluster.runFor(ofSeconds(1));
        c.start();
        assertItKeepsWaiting();
        c.kill();
        assertItKeepsWaiting();
        assertThat(a.statusOf(orders).waitingFor()).contains("accept-loss");

        c.start();
        cluster.runFor(ofSeconds(2));
        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        cluster.healAndSettle();
        assertThat(orders.consumeAll()).containsExactly("paid", "packed");
    }

    /** The others have by then written less than C had, or more, or so much that C would have to copy partitions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 300})
    void aThirdReplicaThatComesTooLateToPreventTheLossStillStopsTheJournal(int messagesSince) {
        spoilBothInSyncDisks(true);
        orders.forfeitPromises();
        a.start();
        b.start();
        cluster.runUntil(orders::isServed, ofSeconds(15));
        var kept = orders.fill(messagesSince);
        if (messagesSince > 5) {
            cluster.runFor(ofSeconds(10));
            List.of(a, b).forEach(SimulatedNode::losePower);
            List.of(a, b).forEach(SimulatedNode::start);
            cluster.runUntil(orders::isServed, ofSeconds(15));
        }

        c.start();
        assertItKeepsWaiting();
        assertThat(c.isRunning()).isTrue();
        assertThat(List.of(a, b, c)).allMatch(node -> orders.ledBy(node) == null);
        assertThat(a.statusOf(orders).waitingFor()).contains("accept-loss");

        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        orders.awaitInSync(a, b, c);
        assertThat(orders.consumeAllFrom(c)).isEqualTo(kept.isEmpty() ? List.of("paid", "packed") : kept);
    }

    private void leaveOneIntactDiskWhileAReplicaOutsideTheSetIsAway() {
        c.kill();
        orders.awaitInSync(a, b);
        orders.produce("paid").awaitAcknowledged();
        a.kill();
        b.wipeDisk();
        a.start();
        b.start();
        cluster.runFor(ofSeconds(60));

        assertThat(orders.row().hasLeader()).isFalse();
        assertThat(a.statusOf(orders).waitingFor()).contains("nodes [" + c.id() + "] to return");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneIntactDiskWaitsForAReplicaOutsideTheSetAndGoesOnSoonAfterItStarts(boolean startsEmpty) {
        leaveOneIntactDiskWhileAReplicaOutsideTheSetIsAway();

        if (startsEmpty) {
            c.wipeDisk();
        }
        c.start();
        cluster.runUntil(orders::isServed, ofSeconds(10));

        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void oneIntactDiskGoesOnWithoutAReplicaOutsideTheSetOnAnOperatorsWord() {
        leaveOneIntactDiskWhileAReplicaOutsideTheSetIsAway();

        assertThat(cluster.administer(new AdminCommand.AcceptLoss(orders.journal()))
                        .isOk())
                .isTrue();
        cluster.runUntil(orders::isServed, ofSeconds(10));

        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void lossIsNotAcceptedWhileThereIsALeader() {
        assertThat(cluster.administer(new AdminCommand.AcceptLoss(orders.journal()))
                        .code())
                .isEqualTo(AdminResult.Code.INVALID);
    }

    @Test
    void aNodeTurnsClientsAwayUntilItIsRegistered() {
        cluster.nodes().forEach(SimulatedNode::kill);

        a.start();
        cluster.runFor(ofSeconds(5));

        assertThat(a.broker().servingState().admitsClients()).isFalse();
        assertThat(orders.ledBy(a)).isNull();
    }
}
