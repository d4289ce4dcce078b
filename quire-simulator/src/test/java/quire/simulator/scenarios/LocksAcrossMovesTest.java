package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.feature.queues.delivery.Acknowledgement.Type.ACCEPT;
import static quire.feature.queues.delivery.Acknowledgement.Type.RENEW;
import static quire.model.metadata.JournalKind.HOT;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.moves.protocol.MoveMessage;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** The worker holds the first job, under a lock of 30 s. Nothing else keeps the partition on its node. */
class LocksAcrossMovesTest extends QueueStory {
    private final QueueWorker other = new QueueWorker("g", "other");

    LocksAcrossMovesTest() {
        startOn(SimulatedCluster.withNodes(4).pool(2, 2));
        cluster.administer(
                new AdminCommand.ConfigureTopic(jobs.topic().number(), Map.of(Topic.LEADER_MOVES, "true"), List.of()));
        cluster.healAndSettle();
        configure(QueueSettings.BACKOFF_MS, "0");
        take(worker, 3);
        say(1, 3, ACCEPT);
    }

    @Test
    void partitionThatTurnsHotGoesToAHotJournalOfItsNodeWithItsLocks() {
        SimulatedNode leader = jobs.leader();

        for (int i = 0; i < 1000; i++) {
            jobs.produce("x".repeat(1000));
            cluster.runFor(ofMillis(8));
        }

        assertThat(jobs.row().kind()).isEqualTo(HOT);
        assertThat(jobs.leader()).isSameAs(leader);
        assertThat(take(other, 1)).containsExactly("3#1");
        assertThat(say(0, 1, ACCEPT)).isEqualTo(QueueResult.OK);
    }

    @Test
    void moveForBalanceIsDeclinedAndAskingAgainStopsNoDeliveries() {
        int home = jobs.journal();
        requestBalance(quietJournal(false));
        cluster.runFor(ofSeconds(3));
        jobs.fill(1);

        requestBalance(quietJournal(false));

        assertThat(jobs.journal()).isEqualTo(home);
        assertThat(take(other, 9)).containsExactly("3#1");
        assertThat(say(0, 1, ACCEPT)).isEqualTo(QueueResult.OK);
    }

    @Test
    void moveForBalanceGoesAheadIfTheJobEndsInTime() {
        int target = quietJournal(false);
        requestBalance(target);

        say(0, 1, ACCEPT);
        cluster.runFor(ofSeconds(1));

        assertThat(jobs.journal()).isEqualTo(target);
    }

    @Test
    void nodeThatReturnsAfterALongAbsenceGetsNoJournalWhoseJobsAreLocked() {
        configure(QueueSettings.LOCK_MS, "3600000");
        SimulatedNode absent = jobs.leader();
        absent.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runFor(ofSeconds(330));
        Map<SimulatedPartition, QueueWorker> holders = lockAJobInEachOf(64);

        absent.setDuty(NodeInfo.Duty.NORMAL);
        cluster.runFor(ofSeconds(120));

        assertThat(cluster.topology().journals())
                .noneMatch(JournalRow::awaitsPreferredLeader)
                .anyMatch(row -> row.kind() == HOT && row.leader() == absent.id());
        holders.forEach((partition, holder) -> {
            jobs = partition;
            worker = holder;
            assertThat(say(0, 1, ACCEPT)).isEqualTo(QueueResult.OK);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lockEndsOnTimeAfterMovesWithinTheNode(boolean isRenewed) {
        int home = jobs.journal();
        Duration lockedAt = cluster.elapsed();
        cluster.runFor(ofSeconds(10));
        jobs.moveTo(quietJournal(true));
        if (isRenewed) {
            lockedAt = cluster.elapsed();
            assertThat(say(0, 1, RENEW)).isEqualTo(QueueResult.OK);
        }
        jobs.moveTo(home);

        assertThatItComesAfter(lockedAt.plusSeconds(30), "0#2");
    }

    @Test
    void acknowledgementsAndFetchesWaitOutAMoveWithinTheNode() {
        var waiting = new Claim(List.of(jobs.id()), 9, true, 0);
        desk().claim(other, waiting);
        var handoffs = cluster.network().hold(sent -> sent.message() instanceof MoveMessage.Handoffs);
        jobs.routeTo(quietJournal(true));
        cluster.runFor(ofSeconds(1));

        var accepted = desk().acknowledge(worker, jobs.id(), List.of(new Acknowledgement(0, 1, ACCEPT)));
        desk().leave(worker);
        cluster.runFor(ofSeconds(1));
        assertThat(accepted).isNotDone();
        handoffs.deliver();

        assertThat(cluster.await(accepted)).isEqualTo(QueueResult.OK);
        jobs.fill(1);
        assertThat(send(cluster.await(waiting.grant()))).containsExactly("3#1");
        assertThat(order("g", 0, QueueOrder.Verb.DESCRIBE).totals().accepted()).isEqualTo(3);
    }

    @Test
    void workerThatLeavesDuringAMoveWithinTheNodeFreesItsJob() {
        var handoffs = cluster.network().hold(sent -> sent.message() instanceof MoveMessage.Handoffs);
        jobs.routeTo(quietJournal(true));
        cluster.runFor(ofSeconds(1));

        desk().leave(worker);
        cluster.runFor(ofSeconds(1));
        handoffs.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(take(other, 9)).containsExactly("0#2");
    }

    @Test
    void moveThatIsStuckAnswersAcknowledgementsAndLeavesTheJobHidden() {
        Duration lockedAt = cluster.elapsed();
        var handoffs = cluster.network().hold(sent -> sent.message() instanceof MoveMessage.Handoffs);
        jobs.routeTo(quietJournal(true));
        cluster.runFor(ofSeconds(1));

        assertThat(say(0, 1, ACCEPT)).isEqualTo(QueueResult.NOT_LEADER);
        handoffs.deliver();
        cluster.runFor(ofSeconds(1));

        // A queue's times stand still between its journals.
        assertThatItComesAfter(lockedAt.plusSeconds(30 + 10), "0#1");
    }

    @Test
    void jobStaysHiddenUntilItsLockWouldHaveEndedIfAnOperatorMovesItToAnotherNode() {
        Duration lockedAt = cluster.elapsed();

        jobs.moveTo(quietJournal(false));

        assertThatItComesAfter(lockedAt.plusSeconds(30), "0#1");
    }

    @Test
    void jobStaysHiddenWhileItsJournalIsHandedOverAndBack() {
        configure(QueueSettings.LOCK_MS, "120000");
        Duration lockedAt = cluster.elapsed();
        say(0, 1, RENEW);
        SimulatedNode leader = jobs.leader();

        leader.setDuty(NodeInfo.Duty.MAINTENANCE);
        jobs.awaitLeaderOtherThan(leader);
        assertThat(take(other, 9)).isEmpty();
        jobs.fill(1);
        assertThat(take(other, 9)).containsExactly("3#1");
        leader.restart();
        cluster.runFor(ofSeconds(5));
        leader.setDuty(NodeInfo.Duty.NORMAL);
        cluster.awaitPreferredLeaders();

        assertThat(jobs.leader()).isSameAs(leader);
        assertThatItComesAfter(lockedAt.plusSeconds(120), "0#1");
    }

    private void requestBalance(int target) {
        cluster.requestMoves(List.of(Move.of(jobs.route(), target).forBalance()));
        cluster.runFor(ofMillis(500));
    }
}
