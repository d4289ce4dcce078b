package quire.feature.transactions.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.feature.transactions.coordinator.TransactionRules.Enlistment;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.Ending;
import quire.feature.transactions.state.TransactionRow;

class TransactionRulesTest {
    private static final String ID = "acme.payments";

    private final LoneCoordinator coordinator = new LoneCoordinator();
    private final ProducerSession first = coordinator.start(ID);

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aRepeatedEndSucceedsAndItsOppositeDoesNot(boolean commits, boolean endsEpoch) {
        coordinator.write(first, 1L);

        assertThat(coordinator.end(first, commits, endsEpoch)).isEqualTo(Ruling.GRANTED);
        TransactionRow decided = coordinator.row(ID);

        assertThat(coordinator.end(first, commits, endsEpoch)).isEqualTo(Ruling.GRANTED);
        assertThat(coordinator.end(first, !commits, endsEpoch)).isEqualTo(Ruling.INVALID_STATE);
        assertThat(coordinator.row(ID)).isEqualTo(decided);
        assertThat(decided.latest())
                .isEqualTo(new Ending(new Decision(first.producerId(), endsEpoch ? 1 : 0, 1, commits), List.of(1L)));
    }

    @Test
    void lateRequestsOfAnEndedEpochLeaveTheNextTransactionAlone() {
        coordinator.write(first, 1L);
        coordinator.end(first, true, true);
        coordinator.write(coordinator.holder(ID), 2L);
        TransactionRow open = coordinator.row(ID);

        assertThat(List.of(coordinator.end(first, true, true), coordinator.write(first, 3L), coordinator.init(first)))
                .doesNotContain(Ruling.GRANTED);
        assertThat(coordinator.row(ID)).isEqualTo(open);
    }

    @Test
    void anAbortBeforeAnyWriteHasArrivedKeepsThatWriteOut() {
        assertThat(coordinator.end(first, false, true)).isEqualTo(Ruling.GRANTED);

        assertThat(coordinator.write(first, 1L)).isEqualTo(Ruling.EPOCH_ENDED);
    }

    @Test
    void aNewProducerAbortsTheOpenTransactionAndFencesTheOldOneForGood() {
        coordinator.write(first, 1L);

        coordinator.start(ID);

        assertThat(coordinator.row(ID).latest().decision()).isEqualTo(new Decision(first.producerId(), 1, 1, false));
        assertThat(List.of(coordinator.end(first, false, true), coordinator.write(first, 1L), coordinator.init(first)))
                .containsOnly(Ruling.FENCED);
    }

    @Test
    void twoProducersThatStartAtOnceNeverShareAnEpoch() {
        var fresh = new ProducerSession(ID, -1, -1);
        LongFunction<NextStep> judge =
                request -> coordinator.rules.initProducer(coordinator.row(ID), fresh, 1000, request);

        List.of(judge.apply(101), judge.apply(102)).forEach(coordinator::carryOut);

        assertThat(judge.apply(101)).isEqualTo(NextStep.GRANT);
        coordinator.carryOut(judge.apply(102));
        assertThat(coordinator.holder(ID).epoch()).isEqualTo(2);
    }

    @Test
    void aPartitionThatIsAddedJustBeforeTheDecisionHearsOfItAndOneJustAfterOpensNothing() {
        coordinator.write(first, 1L);
        TransactionRow row = coordinator.row(ID);

        List.of(
                        coordinator.rules.enlist(row, first, Enlistment.IN_ADVANCE, List.of(2L)),
                        coordinator.rules.end(row, first, false, false),
                        coordinator.rules.enlist(row, first, Enlistment.IN_ADVANCE, List.of(3L)))
                .forEach(coordinator::carryOut);

        assertThat(coordinator.row(ID).latest().partitionIds()).containsExactly(1L, 2L);
        assertThat(coordinator.row(ID).isOpen()).isFalse();
    }

    @Test
    void afterATimeoutTheProducerCannotCommitButMayGoOnInTheNextEpoch() {
        coordinator.write(first, 1L);
        coordinator.nowMillis = 10_000;
        coordinator.write(first, 2L);
        assertThat(coordinator.table.overdueAt(LoneCoordinator.TIMEOUT_MILLIS - 1))
                .isEmpty();

        coordinator.apply(TransactionRules.timeOut(coordinator
                .table
                .overdueAt(LoneCoordinator.TIMEOUT_MILLIS)
                .findFirst()
                .orElseThrow()));

        assertThat(coordinator.end(first, true, true)).isEqualTo(Ruling.EPOCH_ENDED);
        assertThat(coordinator.init(first)).isEqualTo(Ruling.GRANTED);
        assertThat(coordinator.write(coordinator.holder(ID), 1L)).isEqualTo(Ruling.GRANTED);
    }

    @Test
    void theCommitOfTheLastEpochGivesOneNewProducerIdHoweverOftenItIsRepeated() {
        while (coordinator.holder(ID).epoch() < Short.MAX_VALUE - 1) {
            coordinator.start(ID);
        }
        ProducerSession last = coordinator.holder(ID);
        coordinator.write(last, 1L);

        assertThat(coordinator.end(last, true, true)).isEqualTo(Ruling.GRANTED);
        ProducerSession next = coordinator.holder(ID);

        assertThat(coordinator.end(last, true, true)).isEqualTo(Ruling.GRANTED);
        assertThat(coordinator.holder(ID)).isEqualTo(next);
        assertThat(next.producerId()).isNotEqualTo(last.producerId());
        assertThat(next.epoch()).isZero();
        assertThat(coordinator.row(ID).latest().decision())
                .isEqualTo(new Decision(last.producerId(), Short.MAX_VALUE, 1, true));
    }

    @Test
    void aProducerOfTheOlderProtocolWaitsUntilItsLastTransactionHasEndedEverywhere() {
        assertThat(coordinator.enlist(first, Enlistment.CHECK, 1L)).isEqualTo(Ruling.INVALID_STATE);
        coordinator.enlist(first, Enlistment.IN_ADVANCE, 1L);
        coordinator.arePartitionsReachable = false;
        coordinator.end(first, true, false);

        assertThat(coordinator.enlist(first, Enlistment.IN_ADVANCE, 1L)).isEqualTo(Ruling.BUSY);
        coordinator.arePartitionsReachable = true;
        assertThat(coordinator.enlist(first, Enlistment.IN_ADVANCE, 1L)).isEqualTo(Ruling.GRANTED);
    }

    @Test
    void whileAPartitionIsOutOfReachNoDecisionIsForgottenAndNoTransactionStaysOpen() {
        coordinator.arePartitionsReachable = false;
        for (boolean commits : List.of(true, false)) {
            assertThat(coordinator.write(coordinator.holder(ID), 1L)).isEqualTo(Ruling.GRANTED);
            assertThat(coordinator.end(coordinator.holder(ID), commits, true)).isEqualTo(Ruling.GRANTED);
        }

        assertThat(coordinator.write(coordinator.holder(ID), 2L)).isEqualTo(Ruling.BUSY);
        assertThat(coordinator.init(new ProducerSession(ID, -1, -1))).isEqualTo(Ruling.BUSY);
        assertThat(TransactionRules.recall(coordinator.row(ID), first.producerId(), 1))
                .isEqualTo(new Decision(first.producerId(), 1, 1, true));
    }

    @Test
    void afterAnAcceptedLossNothingCommitsUnderTheOldProducerId() {
        coordinator.write(first, 1L);
        coordinator.lossEpoch = 2;

        assertThat(coordinator.end(first, true, true)).isEqualTo(Ruling.UNKNOWN_PRODUCER);
        assertThat(coordinator.start(ID).producerId()).isNotEqualTo(first.producerId());
        assertThat(coordinator.row(ID).latest().decision()).isEqualTo(new Decision(first.producerId(), 1, 1, false));
    }
}
