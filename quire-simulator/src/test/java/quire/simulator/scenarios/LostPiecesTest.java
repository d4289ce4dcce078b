package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.broker.EpochEnd;
import quire.feature.moves.protocol.MoveMessage;
import quire.feature.retention.TrimMessage;
import quire.model.OffsetGaps.Gap;
import quire.model.metadata.AdminCommand;
import quire.simulator.Attempt.Content;
import quire.simulator.SimulatedNode;

/** A journal that holds pieces of a moved partition goes on with a shorter log, an empty one or a damaged one. */
class LostPiecesTest extends LossStory {
    LostPiecesTest() {
        super(1);
    }

    @Test
    void anOpenPieceThatLosesItsTailGoesOnAndTellsConsumersWhereToGoBack() {
        write("0");
        orders.moveTo(b);
        write("1");
        Backup backup = backUp(b);
        write("lost");
        int epoch = clientEpoch();

        goBackTo(backup);
        write("2");

        assertThat(orders.consumeAll()).containsExactly("0", "1", "2");
        assertThat(epochEnd(epoch)).isEqualTo(new EpochEnd(epoch, 2));
    }

    @Test
    void aLostOpenPieceIsContinuedAgainFromItsPredecessor() {
        write("0");
        int firstEpoch = clientEpoch();
        orders.moveTo(b);
        write("lost", "lost too");
        int epoch = clientEpoch();

        goBackTo(nothingOf(b));
        assertThat(epochEnd(epoch)).isEqualTo(new EpochEnd(firstEpoch, 1));
        write("1");

        assertThat(clientEpoch()).isGreaterThan(epoch);
        assertThat(orders.consumeAll()).containsExactly("0", "1");
        assertThat(epochEnd(epoch)).isEqualTo(new EpochEnd(firstEpoch, 1));
    }

    @Test
    void aLostOpenPieceWhosePredecessorWasDroppedStartsAgainFromNothing() {
        write("expired");
        orders.moveTo(b);
        write("expired too", "lost");
        deleteBefore(2);
        assertThat(orders.earlierPieces()).isEmpty();
        int epoch = clientEpoch();

        goBackTo(nothingOf(b));
        write("0");

        assertThat(orders.consumeAll()).containsExactly("0");
        assertThat(epochEnd(epoch).offset()).isZero();
    }

    @Test
    void afterARunOfLostPiecesTheLastSurvivorIsContinuedWithItsProducers() {
        orders.produce(Content.idempotent("0", 7, 0)).awaitAcknowledged();
        for (int journal : List.of(b, c, b)) {
            orders.moveTo(journal);
            write("lost");
        }
        int epoch = clientEpoch();

        goBackTo(nothingOf(b), nothingOf(c));

        assertThat(orders.produce(Content.idempotent("0", 7, 0)).awaitAcknowledged())
                .isZero();
        write("1");
        orders.moveTo(c);
        write("2");
        assertThat(orders.consumeAll()).containsExactly("0", "1", "2");
        assertThat(epochEnd(epoch).offset()).isEqualTo(1);
    }

    @Test
    void aPartitionDoesNotStartAgainWhileAJournalThatMayHoldASurvivorIsDown() {
        orders.moveTo(c);
        write("0");
        orders.moveTo(a);
        orders.moveTo(b);
        spoil(nothingOf(a), nothingOf(b));
        nodesOf(c).forEach(SimulatedNode::kill);
        accept(a);
        accept(b);
        cluster.runFor(ofSeconds(15));
        assertThat(orders.isServed()).isFalse();

        settle();

        assertThat(orders.consumeAll()).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoleInAnOldPieceBecomesAGapAndAllAroundItIsKept(boolean isWholePieceLost) {
        write("0");
        orders.moveTo(b);
        write("1");
        Backup backup = isWholePieceLost ? nothingOf(b) : backUp(b);
        write("2");
        orders.moveTo(c);
        write("3");
        orders.moveTo(a);
        write("4");

        goBackTo(backup);
        write("5");

        assertThat(startOffset()).isZero();
        assertThat(orders.gaps()).containsExactly(new Gap(isWholePieceLost ? 1 : 2, 3));
        assertThat(orders.consumeAllByOffset())
                .hasSize(isWholePieceLost ? 4 : 5)
                .allSatisfy((offset, text) -> assertThat(text).isEqualTo("" + offset));
        assertThat(orders.earlierPieces()).hasSize(isWholePieceLost ? 2 : 3);
    }

    @Test
    void aHoleIsPassedThoughAnotherJournalIsDown() {
        write("lost");
        orders.moveTo(b);
        write("1");
        spoil(nothingOf(a));
        nodesOf(c).forEach(SimulatedNode::kill);

        accept(a);

        cluster.runUntil(
                () -> orders.leader()
                                .piecesOf(orders, b)
                                .getLast()
                                .piece()
                                .gaps()
                                .skip(0)
                        == 1,
                ofSeconds(10));
    }

    @Test
    void aSourceThatLosesOnlyItsSealLosesNothing() {
        write("0");
        Backup backup = backUp(a);
        orders.moveTo(b);
        write("1");

        goBackTo(backup);

        assertThat(orders.consumeAll()).containsExactly("0", "1");
    }

    @Test
    void aLostPieceThatWasNeverWrittenLeavesNoHole() {
        write("0");
        orders.moveTo(b);
        orders.moveTo(c);
        write("1");

        goBackTo(nothingOf(b));

        assertThat(orders.consumeAll()).containsExactly("0", "1");
    }

    @Test
    void aSourceThatLosesItsTailBeforeTheHandoffHandsOverWhatIsLeft() {
        write("0");
        Backup backup = backUp(a);
        write("lost");
        int epoch = clientEpoch();

        loseSourceBeforeTheHandoff(c, backup);
        write("1");

        assertThat(orders.consumeAll()).containsExactly("0", "1");
        assertThat(epochEnd(epoch)).isEqualTo(new EpochEnd(epoch, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatLosesAFirstPieceBeforeTheHandoffLeavesAnEmptyPartition(boolean wasWritten) {
        if (wasWritten) {
            write("lost");
        }

        loseSourceBeforeTheHandoff(c, nothingOf(a));

        long offset = orders.produce("new").awaitAcknowledged();
        assertThat(offset).isPositive();
        assertThat(orders.consumeAllByOffset()).isEqualTo(Map.of(offset, "new"));
    }

    @Test
    void aSourceThatLosesALaterPieceBeforeTheHandoffIsPassedOver() {
        write("0");
        orders.moveTo(b);
        write("lost");

        loseSourceBeforeTheHandoff(c, nothingOf(b));
        write("1");

        assertThat(orders.consumeAll()).containsExactly("0", "1");
    }

    private void loseSourceBeforeTheHandoff(int target, Backup backup) {
        cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
        orders.routeTo(target);
        goBackTo(backup);
    }

    @Test
    void aPieceWhoseDropIsLostIsDroppedAgain() {
        write("deleted");
        Backup backup = backUp(a);
        orders.moveTo(b);
        write("deleted too", "2");
        deleteBefore(2);

        goBackTo(backup);

        assertThat(nodesOf(a)).allMatch(node -> node.piecesOf(orders, a).isEmpty());
        assertThat(orders.consumeAll()).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLostTrimDoesNotBringBackWhatTheOldJournalHasFreed(int start) {
        write("0", "1");
        orders.moveTo(b);
        write("2");
        Backup backup = backUp(b);
        deleteBefore(start);

        goBackTo(backup);

        assertThat(orders.consumeAll()).isEqualTo(List.of("0", "1", "2").subList(start, 3));
    }

    @Test
    void anOrderToDropAPieceIsIgnoredOnceTheTrimBehindItIsLost() {
        write("0");
        orders.moveTo(b);
        var late = cluster.network().hold(envelope -> envelope.message() instanceof TrimMessage.FreePieces);
        deleteBefore(1);
        assertThat(late.size()).isPositive();
        goBackTo(nothingOf(b));

        late.deliver();
        settle();

        assertThat(orders.consumeAll()).containsExactly("0");
    }

    @Test
    void damageInTheOnlyCopyOfAnOldPieceGivesUpNothingElse() {
        write("0");
        orders.moveTo(b);
        List<String> written = orders.fill(100);
        orders.moveTo(c);
        write("last");
        SimulatedNode survivor = cluster.node(row(b).leader());
        nodesOf(b).stream().filter(node -> node != survivor).forEach(SimulatedNode::wipeDisk);
        survivor.damageDisk(DiskTroubleTest::flipOldBatch);
        cluster.heal();
        cluster.runFor(ofSeconds(20));

        cluster.administer(new AdminCommand.AcceptLoss(b));
        settle();

        List<String> read = orders.consumeAll();
        assertThat(read).hasSize(102).startsWith("0").endsWith("last");
        DiskTroubleTest.assertJustOneIsGivenUp(written, read.subList(1, 101));
    }

    @Test
    void aNewControllerFinishesTheAuditAndNothingMovesUntilThen() {
        write("0");
        orders.moveTo(b);
        write("lost");
        orders.moveTo(c);
        write("2");
        spoil(nothingOf(b));
        var reports = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.PieceReport);
        accept(b);
        cluster.runFor(ofSeconds(3));
        orders.requestMove(a);
        cluster.runFor(ofSeconds(1));
        assertThat(orders.journal()).isEqualTo(c);

        cluster.activeController().restart();
        reports.close();
        settle();

        orders.moveTo(a);
        assertThat(orders.consumeAll()).containsExactly("0", "2");
    }

    @Test
    void aLossThatNobodyNoticedBecomesAGapOnlyWhenAnOperatorSaysSo() {
        write("0");
        Backup beforeThePiece = backUp(b);
        orders.moveTo(b);
        write("lost");
        orders.moveTo(c);
        write("2");
        cluster.forfeitPromises(b);
        nodesOf(b).forEach(SimulatedNode::wipeDisk);
        beforeThePiece.node().replaceDisk(beforeThePiece.disk());
        cluster.healAndSettle();
        assertThat(orders.gaps()).isEmpty();

        cluster.administer(new AdminCommand.AcceptLoss(AdminCommand.AcceptLoss.OF_PIECES));
        settle();

        assertThat(orders.consumeAll()).containsExactly("0", "2");
        assertThat(cluster.hasEndedAnAudit()).isTrue();
    }

    @Test
    void restartsAskForNoReports() {
        write("0");
        orders.moveTo(b);
        var questions = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.AuditPieces);

        cluster.nodes().forEach(SimulatedNode::restart);
        cluster.runFor(ofSeconds(10));

        assertThat(orders.isServed()).isTrue();
        assertThat(questions.size()).isZero();
    }

    private EpochEnd epochEnd(int epoch) {
        return cluster.await(orders.epochEndVia(orders.leader(), epoch));
    }
}
