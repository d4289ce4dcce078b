package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.OffsetGaps.Gap;
import quire.model.Outcome;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.storage.disk.SimulatedDisk;

/** The controllers go back to metadata from before some of a partition's moves. */
class LostRoutesTest extends LossStory {
    LostRoutesTest() {
        super(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHighestPieceGivesTheRoute(boolean hadMovedBefore) {
        write("0");
        if (hadMovedBefore) {
            orders.moveTo(c);
        }
        Runnable rollBack = cluster.backUpControllers();
        orders.moveTo(b);
        write("1");
        orders.moveTo(a);
        orders.moveTo(b);
        write("2");
        int epoch = clientEpoch();

        loseMetadata(rollBack);
        write("3");

        assertThat(orders.journal()).isEqualTo(b);
        assertThat(clientEpoch()).isGreaterThan(epoch);
        orders.moveTo(c);
        assertThat(orders.consumeAll()).containsExactly("0", "1", "2", "3");
    }

    @Test
    void aSealedPieceWithNoSuccessorIsContinued() {
        write("0");
        Runnable rollBack = cluster.backUpControllers();
        var handoffs = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
        orders.routeTo(b);
        cluster.runUntil(() -> handoffs.size() > 0, ofSeconds(1));
        cluster.nodes().forEach(SimulatedNode::kill);
        handoffs.close();

        loseMetadata(rollBack);
        write("1");

        assertThat(orders.consumeAll()).containsExactly("0", "1");
    }

    /** Its birthplace has dropped its first piece, so there it looks like a partition that was never written. */
    @Test
    void aStaleRouteIsNotServedUntilEveryJournalHasReported() {
        Runnable rollBack = cluster.backUpControllers();
        write("deleted");
        orders.moveTo(b);
        write("deleted too", "2");
        deleteBefore(2);
        nodesOf(b).forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        for (int round = 0; round < 3; round++) {
            List.of(a, c).forEach(journal -> nodesOf(journal).forEach(SimulatedNode::start));
            cluster.runFor(ofSeconds(8));
        }

        assertThat(orders.journal()).isEqualTo(a);
        assertThat(orders.ledBy(orders.leader())).isNull();
        assertThat(orders.produceVia(orders.leader(), "fork").awaitOutcome()).isEqualTo(Outcome.NOT_LEADER);
        assertThat(orders.leader().broker().status().notReady()).anyMatch(reason -> reason.contains("every journal"));
        settle();
        long jumped = orders.produce("3").awaitAcknowledged();
        assertThat(orders.gaps()).containsExactly(new Gap(3, jumped));
        assertThat(orders.consumeAll()).containsExactly("2", "3");
    }

    @Test
    void theRecoveredRoutesEpochIsAboveTheOneThatTheStaleRouteGaveMeanwhile() {
        for (int failover = 0; failover < 5; failover++) {
            cluster.node(row(b).leader()).restart();
            cluster.healAndSettle();
        }
        Runnable rollBack = cluster.backUpControllers();
        orders.moveTo(b);
        assertThat(orders.route().epochShift()).isNegative();
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.acceptLossInQuorum();
        var reports = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.PieceReport);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(10));
        int told = clientEpoch();

        reports.deliver();
        cluster.runUntil(() -> orders.journal() == b, ofSeconds(5));

        assertThat(clientEpoch()).isGreaterThan(told);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void piecesInAJournalThatOnlyLostMetadataKnewAreLostIfItsNodesAreAway(boolean hasLeftIt) {
        int added = writeInANewJournalAndRollBack(hasLeftIt, cluster::retireNodesOf);

        cluster.acceptLossInQuorum();
        settle();
        write("last");

        assertThat(orders.consumeAll()).containsExactly("0", "last");
        assertThat(orders.earlierPieces()).noneMatch(piece -> piece.journal() == added);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJournalThatOnlyLostMetadataKnewComesBackIfItsNodesAreHeard(boolean hasLeftIt) {
        writeInANewJournalAndRollBack(hasLeftIt, _ -> {});

        cluster.acceptLossInQuorum();
        settle();
        write("last");

        assertThat(orders.consumeAll()).containsExactly("0", "there", "last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJournalThatOnlyLostMetadataKnewComesBackFromASingleLog(boolean hasLeftIt) {
        writeInANewJournalAndRollBack(
                hasLeftIt, added -> nodesOf(added).stream().skip(1).forEach(SimulatedNode::retire));

        cluster.acceptLossInQuorum();
        settle();
        write("last");

        assertThat(orders.consumeAll()).containsExactly("0", "there", "last");
    }

    @Test
    void aSealedPieceInAForgottenJournalIsContinued() {
        write("0");
        Runnable rollBack = cluster.backUpControllers();
        orders.moveTo(cluster.createJournalOnAddedNodes());
        write("there");
        var handoffs = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
        orders.routeTo(b);
        cluster.runUntil(() -> handoffs.size() > 0, ofSeconds(1));
        cluster.nodes().forEach(SimulatedNode::kill);
        handoffs.close();

        loseMetadata(rollBack);
        write("last");

        assertThat(orders.consumeAll()).containsExactly("0", "there", "last");
    }

    @Test
    void aForgottenJournalComesBackThoughNoNodeHoldsTheOneBeforeIt() {
        write("0");
        Runnable rollBack = cluster.backUpControllers();
        int gone = cluster.createJournalOnAddedNodes();
        orders.moveTo(gone);
        write("lost");
        cluster.createPartition("other.later");
        cluster.healAndSettle();
        orders.moveTo(gone + 1);
        write("there");
        cluster.retireNodesOf(gone);

        loseMetadata(rollBack);
        write("last");

        assertThat(orders.consumeAll()).containsExactly("0", "there", "last");
    }

    @Test
    void aForgottenJournalComesBackThoughAnotherJournalHasForked() {
        SimulatedPartition elsewhere = cluster.partitions().stream()
                .filter(partition -> partition.journal() == b)
                .findAny()
                .orElseThrow();
        Runnable goOnUnawares = backUpControllersWithTheirStores();
        elsewhere.moveTo(cluster.createJournalOnAddedNodes());
        elsewhere.produce("there").awaitAcknowledged();
        goOnUnawares.run();
        write("on the fork");

        letTheOthersObjectAndAcceptTheLoss();

        assertThat(elsewhere.consumeAll()).containsExactly("there");
        assertThat(orders.consumeAll()).containsExactly("on the fork");
    }

    @Test
    void aForgottenJournalDoesNotDisplaceWhatAPartitionHasWrittenOnAFork() {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheirStores();
        orders.moveTo(cluster.createJournalOnAddedNodes());
        write("there");
        goOnUnawares.run();
        write("on the fork");

        letTheOthersObjectAndAcceptTheLoss();

        assertThat(orders.consumeAll()).containsExactly("0", "on the fork");
        assertThat(cluster.nodes().stream().flatMap(node -> node.filesHolding("there").stream()))
                .anyMatch(file -> file.startsWith("given-up-"));
    }

    /** The restart keeps the controller from telling which journals have gone on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgottenJournalDoesNotDisplaceAForkThatNobodyCanName(boolean hadMovedBefore) {
        if (hadMovedBefore) {
            orders.moveTo(b);
            orders.moveTo(a);
        }
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheirStores();
        orders.moveTo(cluster.createJournalOnAddedNodes());
        write("there");
        goOnUnawares.run();
        write("on the fork");

        restartAllAndAcceptTheLoss();

        assertThat(orders.consumeAll()).containsExactly("0", "on the fork");
    }

    @Test
    void aForgottenJournalContinuesAPieceThatIsMerelyOld() {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheirStores();
        orders.moveTo(cluster.createJournalOnAddedNodes());
        write("there");
        goOnUnawares.run();

        restartAllAndAcceptTheLoss();

        assertThat(orders.consumeAll()).containsExactly("0", "there");
    }

    private void restartAllAndAcceptTheLoss() {
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.forksAtController()).isEmpty();
        cluster.acceptLossAtController();
        settle();
    }

    @Test
    void aLogThatAnEarlierLossGaveUpDoesNotComeBackAtTheNext() {
        int added = writeInANewJournalAndRollBack(false, journal -> {
            orders.moveTo(c);
            orders.moveTo(journal);
            cluster.retireNodesOf(journal);
        });
        cluster.acceptLossInQuorum();
        settle();
        write("since");
        cluster.backUpControllers().run();
        cluster.nodes().forEach(SimulatedNode::kill);

        cluster.acceptLossBeforeAnyNodeIsHeard();
        cluster.nodes().getLast().returnWithItsDisk();
        cluster.runFor(ofSeconds(5));
        settle();

        assertThat(cluster.topology().journals()).hasSize(added);
        assertThat(orders.consumeAll()).containsExactly("0", "since");
    }

    /** Nothing but hellos tells of the first loss, and the stale piece has the higher number. */
    @Test
    void aLogThatAnEarlierLossGaveUpDisplacesNothingWhenTheSameCopyIsUsedAgain() {
        write("0");
        Runnable rollBack = cluster.backUpControllers();
        int added = cluster.createJournalOnAddedNodes();
        cluster.createPartition("other.later");
        cluster.healAndSettle();
        for (int journal : List.of(added, added + 1, added)) {
            orders.moveTo(journal);
        }
        write("given up");
        cluster.retireNodesOf(added);
        cluster.network().leaveOutLogsFrom(added);
        loseMetadata(rollBack);
        write("since");
        cluster.network().leaveOutLogsFrom(Integer.MAX_VALUE);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::loseBookmark);

        rollBack.run();
        cluster.acceptLossInQuorum();
        cluster.nodes().forEach(SimulatedNode::returnWithItsDisk);
        settle();

        assertThat(orders.consumeAll()).containsExactly("0", "since");
    }

    private int writeInANewJournalAndRollBack(boolean leavesIt, IntConsumer beforeTheLoss) {
        write("0");
        Runnable rollBack = cluster.backUpControllers();
        int added = cluster.createJournalOnAddedNodes();
        orders.moveTo(added);
        write("there");
        if (leavesIt) {
            orders.moveTo(c);
        }
        beforeTheLoss.accept(added);
        rollBack.run();
        return added;
    }

    /** A move changes no journal's epoch and makes no topic, which is all else that a store can show. */
    @Test
    void aLostRouteIsNoticedThoughNoNodeHasItsBookmark() {
        write("0");
        Runnable rollBack = cluster.backUpControllers();
        orders.moveTo(b);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::loseBookmark);
        rollBack.run();

        cluster.heal();
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.node(0).broker().status().notReady().getFirst()).contains("metadata has gone back");
        assertThat(cluster.nodes()).allMatch(node -> orders.ledBy(node) == null);
        cluster.acceptLossAtController();
        settle();
        assertThat(orders.journal()).isEqualTo(b);
    }

    @Test
    void aPieceThatIsOpenAgainOnOldDisksIsSealedAgain() {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheirStores();
        orders.moveTo(b);
        write("1");
        orders.moveTo(c);
        goOnUnawares.run();

        letTheOthersObjectAndAcceptTheLoss();

        assertThat(orders.consumeAll()).containsExactly("0", "1");
    }

    /** The two branches of the first piece end at the same offset, so only their epochs tell them apart. */
    @Test
    void ofTwoBranchesOnlyThatOfTheLaterPieceSurvives() {
        Runnable goOnUnawares = backUpControllersWithTheirStores();
        write("0");
        orders.moveTo(b);
        write("1");
        goOnUnawares.run();
        write("another 0");

        letTheOthersObjectAndAcceptTheLoss();

        assertThat(orders.consumeAll()).containsExactly("1");
        assertThat(nodesOf(a).stream().flatMap(node -> node.filesHolding("another 0").stream()))
                .anyMatch(file -> file.startsWith("given-up-"));
    }

    /** Their machines go back as a whole while all who knew better are down, so nobody can object. */
    private Runnable backUpControllersWithTheirStores() {
        cluster.runFor(ofSeconds(1));
        Runnable rollBack = cluster.backUpControllers();
        List<SimulatedDisk> disks = cluster.nodes().subList(0, 3).stream()
                .map(SimulatedNode::copyDisk)
                .toList();
        return () -> {
            cluster.nodes().forEach(SimulatedNode::kill);
            rollBack.run();
            for (int id = 0; id < 3; id++) {
                cluster.node(id).replaceDisk(disks.get(id));
                cluster.node(id).start();
            }
            cluster.runFor(ofSeconds(15));
        };
    }

    private void letTheOthersObjectAndAcceptTheLoss() {
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        assertThat(nodesOf(b)).allMatch(node -> orders.ledBy(node) == null);
        cluster.acceptLossAtController();
        settle();
    }

    private void loseMetadata(Runnable rollBack) {
        rollBack.run();
        cluster.acceptLossInQuorum();
        settle();
    }
}
