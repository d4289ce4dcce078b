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
        cluster.acceptLossOfForgottenJournals();
        settle();
        write("last");

        assertThat(orders.consumeAll()).containsExactly("0", "last");
        assertThat(orders.earlierPieces()).noneMatch(piece -> piece.journal() == added && !piece.isEmpty());
        cluster.nodes().forEach(SimulatedNode::returnWithItsDisk);
        settle();
        assertThat(orders.consumeAll()).containsExactly("0", "last");
        assertThat(isSetAside("there")).isTrue();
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
        cluster.acceptLossOfForgottenJournals();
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

        rollBack.run();
        cluster.acceptLossInQuorum();
        cluster.acceptLossOfForgottenJournals();
        settle();
        write("last");

        assertThat(orders.consumeAll()).containsExactly("0", "there", "last");
    }

    @Test
    void aForgottenJournalComesBackThoughAnotherJournalHasForked() {
        SimulatedPartition elsewhere = cluster.partitions().stream()
                .filter(partition -> partition.journal() == b)
                .findAny()
                .orElseThrow();
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a);
        elsewhere.moveTo(cluster.createJournalOnAddedNodes());
        elsewhere.produce("there").awaitAcknowledged();
        goOnUnawares.run();
        write("on the fork");

        letTheOthersObjectAndAcceptTheLoss();
        settle();

        assertThat(elsewhere.consumeAll()).containsExactly("there");
        assertThat(orders.consumeAll()).containsExactly("on the fork");
    }

    @Test
    void aForgottenJournalContinuesAPieceThatIsMerelyOld() {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a);
        orders.moveTo(cluster.createJournalOnAddedNodes());
        write("there");
        goOnUnawares.run();

        restartAllAndAcceptTheLoss();
        settle();

        assertThat(orders.consumeAll()).containsExactly("0", "there");
    }

    @Test
    void aLogThatAnEarlierLossGaveUpDoesNotComeBackAtTheNext() {
        int added = writeInANewJournalAndRollBack(false, journal -> {
            orders.moveTo(c);
            orders.moveTo(journal);
            cluster.retireNodesOf(journal);
        });
        cluster.network().leaveOutLogsFrom(added);
        cluster.acceptLossInQuorum();
        settle();
        write("since");
        cluster.network().leaveOutLogsFrom(Integer.MAX_VALUE);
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
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a);
        orders.moveTo(b);
        write("1");
        orders.moveTo(c);
        goOnUnawares.run();

        letTheOthersObjectAndAcceptTheLoss();
        settle();

        assertThat(orders.consumeAll()).containsExactly("0", "1");
    }

    private void loseMetadata(Runnable rollBack) {
        rollBack.run();
        cluster.acceptLossInQuorum();
        settle();
    }
}
