package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.controller.recovery.Fork;
import quire.feature.moves.protocol.MoveMessage;
import quire.feature.retention.TrimMessage;
import quire.model.Outcome;
import quire.model.metadata.AdminCommand;

/** Old copies of the controllers go on with a partition that had moved elsewhere, so that it has two histories. */
class ForkedPartitionsTest extends LossStory {
    ForkedPartitionsTest() {
        super(1);
    }

    @Test
    void nothingIsServedOrSetAsideUntilTheOperatorKeepsASide() {
        int added = forkBesideAForgottenJournal();
        letTheOthersObjectAndAcceptTheLoss();

        Fork fork = awaitFork();
        cluster.runFor(ofSeconds(60));

        assertThat(cluster.undecidedForks()).containsExactly(fork);
        assertThat(fork.partition()).isEqualTo("acme.orders-0");
        assertThat(fork.sides().stream().map(Fork.Side::journal)).containsExactly(a, added);
        assertThat(fork.sides().getFirst().givesUp()).containsExactly(new Fork.Extent(added, 1, 1, 2));
        assertThat(fork.sides().getLast().givesUp()).containsExactly(new Fork.Extent(a, 0, 0, 2));
        assertThat(orders.produceVia(orders.leader(), "early").awaitOutcome()).isEqualTo(Outcome.NOT_LEADER);
        assertThat(List.of("there", "on the fork")).noneMatch(this::isSetAside);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void theOperatorKeepsWhatWasWrittenOnTheFork(boolean hadMovedBefore, boolean restartsAll) {
        if (hadMovedBefore) {
            orders.moveTo(b);
            orders.moveTo(a);
        }
        forkBesideAForgottenJournal();
        if (restartsAll) {
            restartAllAndAcceptTheLoss();
        } else {
            letTheOthersObjectAndAcceptTheLoss();
        }

        keepSide(1);

        assertThat(orders.consumeAll()).containsExactly("0", "on the fork", "last");
        assertThat(isSetAside("there")).isTrue();
    }

    @Test
    void theBucketKeepsEverythingUntilASideIsKept() {
        forkBesideAForgottenJournal();
        letTheOthersObjectAndAcceptTheLoss();
        awaitFork();

        assertThat(cluster.administer(new AdminCommand.ResumeDeletions()).message())
                .contains("isn't settled yet");
        keepSide(1);

        assertThat(cluster.administer(new AdminCommand.ResumeDeletions()).isOk())
                .isTrue();
    }

    @Test
    void theOperatorKeepsWhatTheForgottenJournalHas() {
        forkBesideAForgottenJournal();
        letTheOthersObjectAndAcceptTheLoss();

        keepSide(2);

        assertThat(orders.consumeAll()).containsExactly("there", "last");
        assertThat(isSetAside("on the fork")).isTrue();
    }

    /** The two branches of the first piece end at the same offset, so only their epochs tell them apart. */
    @ParameterizedTest
    @CsvSource({"1,another 0,moved 1", "2,moved 1,another 0"})
    void aKnownJournalDisplacesNothingUnaskedEither(int side, String kept, String setAside) {
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a);
        write("0");
        orders.moveTo(b);
        write("moved 1");
        goOnUnawares.run();
        write("another 0");
        letTheOthersObjectAndAcceptTheLoss();

        keepSide(side);

        assertThat(orders.consumeAll()).containsExactly(kept, "last");
        assertThat(isSetAside(setAside)).isTrue();
    }

    @Test
    void aForkThatIsInTheMiddleOfAMoveIsNotDisplaced() {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a, c);
        int added = cluster.createJournalOnAddedNodes();
        List.of(added, b, added).forEach(orders::moveTo);
        write("there");
        goOnUnawares.run();
        write("on the fork");
        var handoffs = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
        orders.routeTo(c);
        cluster.runUntil(() -> handoffs.size() > 0, ofSeconds(1));
        restartAllAndAcceptTheLoss();

        keepSide(1);

        assertThat(orders.consumeAll()).containsExactly("0", "on the fork", "last");
    }

    @Test
    void theOperatorKeepsASideThatTheRouteHasPassed() {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a, c);
        orders.moveTo(b);
        write("there");
        goOnUnawares.run();
        List.of(c, a, c).forEach(orders::moveTo);
        write("on the fork");
        letTheOthersObjectAndAcceptTheLoss();

        keepSide(2);

        assertThat(orders.consumeAll()).containsExactly("0", "there", "last");
        assertThat(isSetAside("on the fork")).isTrue();
    }

    /** The other side has deleted the first piece's messages, and is still to have its journal free them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oneSideFreesNoPieceOfTheOthers(int side) {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a, c);
        orders.moveTo(b);
        write("there");
        cluster.network().hold(envelope -> envelope.message() instanceof TrimMessage.FreePieces);
        deleteBefore(1);
        goOnUnawares.run();
        write("on the fork");
        orders.moveTo(c);
        letTheOthersObjectAndAcceptTheLoss();
        awaitFork();
        cluster.runFor(ofSeconds(30));

        keepSide(side);

        if (side == 1) {
            assertThat(orders.consumeAll()).containsExactly("0", "on the fork", "last");
        } else {
            assertThat(orders.consumeAll()).containsExactly("there", "last");
            assertThat(isSetAside("on the fork")).isTrue();
        }
    }

    @Test
    void theNextControllerAsksAgain() {
        forkBesideAForgottenJournal();
        letTheOthersObjectAndAcceptTheLoss();
        Fork fork = awaitFork();
        var repairs = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.AuditPieces);
        cluster.keep(fork, fork.sides().getFirst());
        cluster.runFor(ofSeconds(1));
        cluster.activeController().restart();
        repairs.close();

        assertThat(awaitFork()).isEqualTo(fork);
    }

    @Test
    void deletingTheTopicEndsTheWait() {
        forkBesideAForgottenJournal();
        letTheOthersObjectAndAcceptTheLoss();
        awaitFork();

        assertThat(cluster.administer(
                                new AdminCommand.DeleteTopic(orders.topic().number()))
                        .isOk())
                .isTrue();
        cluster.healAndSettle();

        assertThat(cluster.undecidedForks()).isEmpty();
    }

    private int forkBesideAForgottenJournal() {
        write("0");
        Runnable goOnUnawares = backUpControllersWithTheStoresOf(a);
        int added = cluster.createJournalOnAddedNodes();
        orders.moveTo(added);
        write("there");
        goOnUnawares.run();
        write("on the fork");
        return added;
    }

    private Fork awaitFork() {
        List<Fork> forks = cluster.healAndAwaitForks();
        assertThat(forks).hasSize(1);
        return forks.getFirst();
    }

    private void keepSide(int number) {
        Fork fork = awaitFork();
        assertThat(fork.sides()).hasSize(2);
        cluster.keep(fork, fork.sides().get(number - 1));
        settle();
        write("last");
    }
}
