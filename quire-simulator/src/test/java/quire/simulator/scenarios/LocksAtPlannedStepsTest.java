package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.feature.queues.delivery.Acknowledgement.Type.ACCEPT;
import static quire.feature.queues.delivery.Acknowledgement.Type.RELEASE;
import static quire.feature.queues.delivery.Acknowledgement.Type.RENEW;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.controller.placement.PoolLayout;
import quire.feature.moves.protocol.MoveMessage;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.protocol.ControlMessage;
import quire.simulator.Blueprint;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNetwork;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** However long a stop, a handover or a move takes, no job has two workers at once. The worker holds the first job, for two minutes. */
class LocksAtPlannedStepsTest extends QueueStory {
    private static final Map<String, String> MOVABLE = Map.of(Topic.LEADER_MOVES, "true");
    private static final Duration LOCK = ofSeconds(120);

    private final QueueWorker other = new QueueWorker("g", "other");

    LocksAtPlannedStepsTest() {
        lockTheFirstJobOn(SimulatedCluster.withNodes(4));
    }

    private void lockTheFirstJobOn(Blueprint blueprint) {
        startOn(blueprint.pool(2, 2));
        worker = new QueueWorker("g", "member");
        cluster.administer(new AdminCommand.ConfigureTopic(jobs.topic().number(), MOVABLE, List.of()));
        cluster.healAndSettle();
        configure(QueueSettings.BACKOFF_MS, "0");
        configure(QueueSettings.LOCK_MS, Long.toString(LOCK.toMillis()));
        take(worker, 3);
        say(1, 3, ACCEPT);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1500", "500, 0", "500, 1500", "1200, 5000"})
    void stopHidesTheJobsOfAllItsBusyJournalsHoweverLateTheHandover(int flushMillis, int controllerMillis) {
        SimulatedNode leader = jobs.leader();
        Duration lockedAt = cluster.elapsed();
        Map<SimulatedPartition, QueueWorker> holders = lockAJobInEachOf(16);
        holders.keySet().forEach(partition -> partition.fill(1));
        cluster.nodes().forEach(node -> node.slowDisk(ofMillis(flushMillis)));
        var news = cluster.network().holdMetadataFor(leader);
        Duration heardAt = cluster.elapsed().plusMillis(controllerMillis);

        leader.stopCleanly();
        while (leader.isRunning()) {
            if (cluster.elapsed().compareTo(heardAt) >= 0) {
                news.deliver();
            }
            holders.keySet().forEach(partition -> partition.produce("more"));
            cluster.runFor(ofMillis(100));
        }
        cluster.nodes().forEach(node -> node.slowDisk(Duration.ZERO));
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.elapsed()).isLessThan(lockedAt.plus(LOCK));
        for (SimulatedPartition partition : holders.keySet()) {
            jobs = partition;
            assertThat(take(new QueueWorker("g", "other"), 1)).containsExactly("1#1");
        }
    }

    @Test
    void stopThatHandsNothingOverHidesTheJobThoughTheNodeHangsUpOnItsWorker() {
        Duration lockedAt = cluster.elapsed();
        SimulatedNode leader = jobs.leader();
        var resignations = holdResignations();

        leader.broker().beginStop();
        cluster.runFor(ofMillis(500));
        desk().leave(worker);
        cluster.runFor(ofMillis(500));
        leader.kill();
        resignations.close();
        jobs.awaitLeaderOtherThan(leader);

        assertThatItComesAfter(lockedAt.plus(LOCK), "0#1");
    }

    @Test
    void nodeThatHearsNoControllerKeepsTheLocksOfAWorkerThatItMayHaveSentAway() {
        Duration lockedAt = cluster.elapsed();
        List<SimulatedNode> others =
                cluster.nodes().stream().filter(node -> node != jobs.leader()).toList();
        others.forEach(SimulatedNode::pause);
        cluster.runFor(ofSeconds(5));
        desk().leave(worker);
        cluster.runFor(ofMillis(100));
        SimulatedNode leader = jobs.leader();
        others.forEach(SimulatedNode::resume);
        cluster.runFor(ofSeconds(5));

        assertThat(jobs.leader()).isSameAs(leader);
        assertThatItComesAfter(lockedAt.plus(LOCK), "0#2");
    }

    @Test
    void workerThatClosesDuringAStopFreesItsJob() {
        SimulatedNode leader = jobs.leader();
        leader.stopCleanly();
        cluster.runFor(ofMillis(500));

        worker.markAsClosing();
        desk().leave(worker);
        jobs.awaitLeaderOtherThan(leader);

        assertThat(takeWaiting(other, ofSeconds(3))).hasSize(1);
    }

    @Test
    void renewalWhileTheControllerIsSlowToHandOverIsSavedToo() {
        SimulatedNode leader = jobs.leader();
        cluster.runFor(ofSeconds(30));
        var resignations = holdResignations();
        leader.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runUntil(() -> resignations.size() > 0, ofSeconds(5));
        leader.setDuty(NodeInfo.Duty.NORMAL);
        cluster.runFor(ofMillis(1100));

        Duration renewedAt = cluster.elapsed();
        assertThat(say(0, 1, RENEW)).isEqualTo(QueueResult.OK);
        resignations.deliver();
        jobs.awaitLeaderOtherThan(leader);
        cluster.awaitPreferredLeaders();

        assertThatItComesAfter(renewedAt.plus(LOCK), "0#1");
    }

    @Test
    void handoverThatReachesTheControllerLateTakesNoNewLock() {
        say(0, 1, ACCEPT);
        SimulatedNode leader = jobs.leader();
        var resignations = holdResignations();
        leader.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runUntil(() -> resignations.size() > 0, ofSeconds(5));
        leader.setDuty(NodeInfo.Duty.NORMAL);

        assertThatANewLockOutlasts(resignations);
    }

    @Test
    void moveThatReachesTheControllerLateTakesNoNewLock() {
        say(0, 1, ACCEPT);

        assertThatANewLockOutlasts(requestMoveAndHold(MoveMessage.ReadyToMove.class));
    }

    @Test
    void nothingIsLentWhileTheControllerMayStillCommitAMove() {
        say(0, 1, ACCEPT);
        int home = jobs.journal();
        var fromLeader = requestMoveAndHold(MoveMessage.ReadyToMove.class, ControlMessage.AboutJournal.class);
        jobs.fill(1);

        assertThat(takeWaiting(worker, ofSeconds(5))).isEmpty();
        fromLeader.deliver();
        cluster.runFor(ofSeconds(2));

        assertThat(jobs.journal()).isNotEqualTo(home);
        assertThat(take(other, 9)).containsExactly("3#1");
    }

    @Test
    void addedNodesTakeOnlyReplicasThatCostNoLock() {
        startOn(SimulatedCluster.withNodes(3).pool(new PoolLayout.Fixed(12)));
        configure(QueueSettings.LOCK_MS, "3600000");
        Map<SimulatedPartition, QueueWorker> holders = lockAJobInEachOf(48);

        List<SimulatedNode> added = new ArrayList<>();
        while (added.size() < 8) {
            added.add(cluster.addNode());
            cluster.runFor(ofSeconds(10));
        }
        cluster.runFor(ofSeconds(60));

        holders.forEach((partition, holder) -> {
            jobs = partition;
            worker = holder;
            assertThat(say(0, 1, ACCEPT)).isEqualTo(QueueResult.OK);
        });
        assertThat(cluster.topology().journals()).noneMatch(JournalRow::isMoving);
        assertThat(added).allMatch(node -> node.replicasHeld() > 0);
    }

    @Test
    void decommissionedNodeGivesUpItsReplicaAndHidesTheJob() {
        Duration lockedAt = cluster.elapsed();
        SimulatedNode leader = jobs.leader();

        leader.setDuty(NodeInfo.Duty.DECOMMISSION);
        cluster.runUntil(() -> leader.replicasHeld() == 0, ofSeconds(60));

        assertThatItComesAfter(lockedAt.plus(LOCK), "0#1");
    }

    @ParameterizedTest
    @EnumSource(names = {"RENEW", "RELEASE"})
    void repeatThatHasBeenConfirmedGivesNoSayOverAnotherWorkersLock(Acknowledgement.Type type) {
        cluster.nodes().forEach(node -> node.slowDisk(ofSeconds(3)));
        assertThat(say(0, 1, type)).isEqualTo(QueueResult.UNAVAILABLE);
        cluster.nodes().forEach(node -> node.slowDisk(Duration.ZERO));
        cluster.runFor(ofSeconds(2));
        assertThat(say(0, 1, type)).isEqualTo(QueueResult.OK);
        cluster.runFor(type == RELEASE ? ofSeconds(1) : LOCK.plusSeconds(1));
        assertThat(take(other, 9)).containsExactly("0#2");

        assertThat(say(0, 1, type)).isEqualTo(QueueResult.NOT_LOCKED);
    }

    @Test
    @ExpectedToFail(value = "That waits for cluster version 4", withExceptions = AssertionError.class)
    void beforeTheUpgradeIsFinalisedALateMoveTakesNoNewLockEither() {
        lockTheFirstJobOn(SimulatedCluster.withNodes(4).unfinalisedAt(3));

        moveThatReachesTheControllerLateTakesNoNewLock();
    }

    /** Deliveries go on though the controller has yet to hear what the leader agreed to. */
    private void assertThatANewLockOutlasts(SimulatedNetwork.Hold agreement) {
        cluster.runFor(ofSeconds(4));
        jobs.fill(1);
        assertThat(take(worker, 9)).containsExactly("3#1");

        agreement.deliver();
        cluster.runFor(ofSeconds(3));

        assertThat(take(other, 9)).isEmpty();
        assertThat(say(3, 4, ACCEPT)).isEqualTo(QueueResult.OK);
    }

    private SimulatedNetwork.Hold holdResignations() {
        int journal = jobs.journal();
        return cluster.network()
                .hold(sent -> sent.message() instanceof ControlMessage.AboutJournal(JournalRequest.Resign resign)
                        && resign.journal() == journal);
    }

    private SimulatedNetwork.Hold requestMoveAndHold(Class<?>... kinds) {
        var held = cluster.network()
                .hold(sent -> List.of(kinds).contains(sent.message().getClass()));
        cluster.requestMoves(List.of(Move.of(jobs.route(), quietJournal(false)).forBalance()));
        cluster.runUntil(() -> held.size() > 0, ofSeconds(3));
        return held;
    }
}
