package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.OffsetGaps.Gap;
import quire.model.Outcome;
import quire.model.Piece;
import quire.model.PieceIds;
import quire.model.metadata.AdminCommand;
import quire.simulator.Attempt;
import quire.simulator.Attempt.Content;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** After an accepted loss, a partition goes on far above every offset that it may have given out. */
class OffsetJumpTest extends LossStory {
    OffsetJumpTest() {
        super(1);
    }

    private void keepOneMessageAndLoseTwo() {
        write("kept");
        Backup backup = backUp(a);
        write("lost", "lost too");
        goBackTo(backup);
    }

    private long offsetOf(String text) {
        return orders.produce(text).awaitAcknowledged();
    }

    private List<String> readFrom(long offset) {
        return cluster.await(orders.readVia(orders.leader(), offset, 1 << 20));
    }

    private long endOffset() {
        cluster.runUntil(orders::isServed, ofSeconds(10));
        return cluster.await(orders.latestOffsetVia(orders.leader())).orElseThrow();
    }

    @Test
    void theFirstWriteJumpsInTheSameJournalAndAReadInTheGapGetsIt() {
        keepOneMessageAndLoseTwo();

        long jumped = offsetOf("new");

        assertThat(jumped).isBetween(100_000_000_000_000L, 1L << 53);
        assertThat(offsetOf("next")).isEqualTo(jumped + 1);
        assertThat(orders.journal()).isEqualTo(a);
        assertThat(orders.gaps()).containsExactly(new Gap(1, jumped));
        assertThat(List.of(1L, 3L, jumped - 1))
                .allSatisfy(offset -> assertThat(readFrom(offset)).containsExactly("new", "next"));
        nodesOf(a).forEach(SimulatedNode::losePower);
        cluster.healAndSettle();
        assertThat(orders.consumeAllByOffset()).isEqualTo(Map.of(0L, "kept", jumped, "new", jumped + 1, "next"));
    }

    @Test
    void anIdlePartitionGetsNoRouteAndNoPiece() {
        keepOneMessageAndLoseTwo();
        cluster.runFor(ofSeconds(60));

        assertThat(orders.route().hasMoved()).isFalse();
        assertThat(orders.leader().piecesOf(orders, a)).hasSize(1);
        assertThat(endOffset()).isEqualTo(1);
    }

    @Test
    void aPartitionThatLooksUnwrittenJumpsAndStillStartsAtZero() {
        write("lost");
        goBackTo(nothingOf(a));

        long jumped = offsetOf("new");
        cluster.runFor(ofSeconds(10));

        assertThat(orders.gaps()).containsExactly(new Gap(0, jumped));
        assertThat(startOffset()).isZero();
        assertThat(readFrom(1)).containsExactly("new");
    }

    @Test
    void partitionsThatCanHaveLostNothingDoNotJump() {
        SimulatedPartition elsewhere = cluster.partitions().stream()
                .filter(each -> each.journal() == c)
                .findFirst()
                .orElseThrow();
        write("0");
        orders.moveTo(b);
        goBackTo(backUp(a));
        SimulatedPartition later = cluster.createTopic("other.later", 20, Map.of()).stream()
                .filter(each -> each.journal() == a)
                .findFirst()
                .orElseThrow();
        elsewhere.moveTo(a);

        assertThat(offsetOf("1")).isEqualTo(1);
        assertThat(later.produce("0").awaitAcknowledged()).isZero();
        assertThat(elsewhere.produce("0").awaitAcknowledged()).isZero();
    }

    @Test
    void aMoveBeforeTheFirstWriteJumpsTooAndLeavesTheEndWhereConsumersCanReachIt() {
        keepOneMessageAndLoseTwo();

        orders.moveTo(b);
        orders.moveTo(c);
        cluster.runFor(ofSeconds(5));
        assertThat(endOffset()).isEqualTo(1);
        long jumped = offsetOf("new");

        assertThat(orders.gaps()).containsExactly(new Gap(1, jumped));
        assertThat(orders.consumeAll()).containsExactly("kept", "new");
    }

    @Test
    void aSourceThatLosesItsEndInTheMiddleOfAMoveMakesTheHealthyTargetJump() {
        write("kept");
        Backup backup = backUp(a);
        write("lost");
        cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
        orders.routeTo(c);
        goBackTo(backup);

        assertThat(offsetOf("new")).isGreaterThan(1);
    }

    @Test
    void aSecondRestoreOfOneBackupOfEverythingJumpsAboveWhatWasWrittenAfterTheFirst() {
        write("kept");
        cluster.runFor(ofSeconds(5));
        var disks = cluster.nodes().stream().map(SimulatedNode::copyDisk).toList();
        List<Runnable> files =
                cluster.nodes().stream().map(SimulatedNode::backUpMetadataFiles).toList();
        Runnable rollBack = cluster.backUpControllers();
        long highest = offsetOf("lost");

        for (int restore = 0; restore < 2; restore++) {
            cluster.nodes().forEach(node -> node.restoreDisk(disks.get(node.id())));
            files.forEach(Runnable::run);
            rollBack.run();
            cluster.acceptLossInQuorum();
            settle();

            assertThat(offsetOf("new")).isGreaterThan(highest);
            assertThat(orders.consumeAll()).containsExactly("kept", "new");
            highest = orders.produce(new Content("many", 1000, -1, -1)).awaitAcknowledged() + 999;
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1970-01-01T00:00:00Z",
                "2026-06-01T00:00:00Z",
                "2057-01-01T00:00:00Z",
                "2073-01-01T00:00:00Z",
                "2200-01-01T00:00:00Z"
            })
    void aControllersWrongClockNeitherReusesAnOffsetNorPassesWhatJavaScriptCanCount(String now) {
        keepOneMessageAndLoseTwo();
        long first = offsetOf("lost again");
        cluster.setWallClock(Instant.parse(now));

        goBackTo(nothingOf(a));

        assertThat(offsetOf("new")).isStrictlyBetween(first, 1L << 53);
    }

    @Test
    void writesThatWaitForTheJumpKeepTheirOrder() {
        keepOneMessageAndLoseTwo();
        List<String> texts = IntStream.range(0, 50).mapToObj(String::valueOf).toList();
        SimulatedNode leader = orders.leader();

        List<Attempt> sent = texts.stream()
                .map(text -> {
                    cluster.runFor(ofMillis(1).dividedBy(2));
                    return orders.produceVia(leader, text);
                })
                .toList();

        sent.forEach(Attempt::awaitAcknowledged);
        assertThat(orders.consumeAll().subList(1, 51)).isEqualTo(texts);
    }

    @Test
    void withoutAControllerTheWriteIsRefusedRatherThanGivenALostOffset() {
        keepOneMessageAndLoseTwo();
        var requests = cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.ReadyToMove);

        assertThat(orders.produce("early").awaitOutcome()).isNotEqualTo(Outcome.OK);
        assertThat(orders.produce("early too").awaitOutcome()).isNotEqualTo(Outcome.OK);
        requests.deliver();
        cluster.healAndSettle();
        write("new");

        assertThat(orders.consumeAll()).containsExactly("kept", "new");
    }

    @Test
    void aJumpDoesNotWaitForAnAuditThatAnotherJournalHoldsUp() {
        write("lost");
        spoil(nothingOf(a));
        nodesOf(c).forEach(SimulatedNode::kill);
        accept(a);
        cluster.runFor(ofSeconds(10));

        assertThat(offsetOf("new")).isPositive();
        assertThat(cluster.isAuditing()).isTrue();
        settle();
        assertThat(orders.consumeAll()).containsExactly("new");
    }

    @Test
    void aPartitionWithTheMostPiecesAllowedStillJumps() {
        for (int piece = 1; piece < Piece.MAX_PIECES; piece++) {
            write("in piece " + piece);
            orders.moveTo(orders.journal() == b ? c : b);
        }
        write("last");
        goBackTo(backUp(orders.journal()));

        write("new");

        assertThat(orders.earlierPieces()).hasSize(Piece.MAX_PIECES);
        assertThat(orders.consumeAll()).hasSize(Piece.MAX_PIECES + 1);
    }

    private void useAllIdsThatMovesMay() {
        orders.moveTo(b);
        write("kept");
        for (int move = 0; move < PieceIds.LATER_SLOTS; move++) {
            orders.requestMove(orders.journal() == b ? c : b);
            cluster.runFor(ofMillis(300));
        }
        assertThat(orders.route().piece()).isEqualTo(PieceIds.LATER_SLOTS - Piece.IDS_KEPT_FOR_JUMPS);
    }

    @Test
    void aPartitionThatMayMoveNoMoreForLackOfIdsStillJumps() {
        useAllIdsThatMovesMay();
        goBackTo(backUp(orders.journal()));

        write("new");

        assertThat(orders.consumeAll()).containsExactly("kept", "new");
    }

    @Test
    void aPartitionWithNoIdLeftForAJumpIsNamedInTheStatusUntilItsOldestPieceGoes() {
        jumpAndLoseOnceMore(PieceIds.LATER_SLOTS - 1);

        Attempt refused = orders.produce("refused");
        cluster.runFor(ofSeconds(60));
        assertThat(refused.awaitOutcome()).isNotEqualTo(Outcome.OK);
        assertThat(warningsOfRefusals()).singleElement().asString().contains("acme.orders-0", "before offset 1 ");

        deleteBefore(1);
        write("last");
        assertThat(warningsOfRefusals()).isEmpty();
        assertThat(orders.consumeAll()).hasSize(PieceIds.LATER_SLOTS).endsWith("last");
    }

    @Test
    void aJumpPassesOverTheIdsOfPiecesThatAreRetained() {
        jumpAndLoseOnceMore(Piece.IDS_KEPT_FOR_JUMPS);
        long end = orders.consumeAllByOffset().lastKey() + 1;

        assertThat(offsetOf("last")).isGreaterThan(end);
        cluster.runFor(ofSeconds(5));
        orders.moveTo(orders.journal() == b ? c : b);

        assertThat(orders.consumeAll())
                .hasSize(Piece.IDS_KEPT_FOR_JUMPS + 2)
                .startsWith("kept")
                .endsWith("last");
    }

    @Test
    @ExpectedToFail(
            value = "Each loss ends a piece, and a partition has 127 ids for those",
            withExceptions = AssertionError.class)
    void aPartitionJumpsAfterAnyNumberOfMovesAndLosses() {
        jumpAndLoseOnceMore(PieceIds.LATER_SLOTS - 1);

        Attempt attempt = orders.produce("last");
        cluster.runFor(ofSeconds(60));

        assertThat(attempt.awaitOutcome()).isEqualTo(Outcome.OK);
    }

    private void jumpAndLoseOnceMore(int jumps) {
        useAllIdsThatMovesMay();
        for (int loss = 0; loss < jumps; loss++) {
            goBackTo(backUp(orders.journal()));
            write("new");
        }
        goBackTo(backUp(orders.journal()));
    }

    private List<String> warningsOfRefusals() {
        return cluster.nodes().stream()
                .flatMap(node -> node.broker().status().warnings().stream())
                .filter(warning -> warning.startsWith("refuses writes"))
                .toList();
    }

    @Test
    void aGapStaysWhenTheMessagesBeforeItGoAndGoesWithTheFirstAfterIt() {
        keepOneMessageAndLoseTwo();
        long jumped = offsetOf("new");
        write("newer");

        deleteBefore(1);
        assertThat(startOffset()).isEqualTo(1);
        assertThat(orders.earlierPieces()).isEmpty();
        deleteBefore(500);
        assertThat(startOffset()).isEqualTo(500);
        assertThat(readFrom(500)).containsExactly("new", "newer");
        deleteBefore(jumped + 1);
        assertThat(startOffset()).isEqualTo(jumped + 1);
        assertThat(orders.gaps()).isEmpty();
    }

    @Test
    void messagesOnBothSidesOfAGapExpireEachInItsTime() {
        keepOneMessageAndLoseTwo();
        cluster.runFor(ofSeconds(60));
        long jumped = offsetOf("new");

        cluster.administer(
                new AdminCommand.ConfigureTopic(orders.topic().number(), Map.of("retention.ms", "30000"), List.of()));
        cluster.runFor(ofSeconds(10));
        assertThat(startOffset()).isEqualTo(1);
        cluster.runFor(ofSeconds(30));
        assertThat(startOffset()).isEqualTo(jumped + 1);
    }

    @Test
    void aSearchByTimeCrossesTheGap() {
        keepOneMessageAndLoseTwo();
        long since = cluster.elapsed().toMillis();
        long jumped = offsetOf("new");

        assertThat(cluster.await(orders.findTimestampVia(orders.leader(), 0, since))
                        .orElseThrow()
                        .baseOffset())
                .isEqualTo(jumped);
    }

    @Test
    void aRetryOfABatchFromBeforeTheGapIsFoundThere() {
        orders.produce(Content.idempotent("kept", 7, 0)).awaitAcknowledged();
        goBackTo(backUp(a));
        for (int sequence = 1; sequence < 10; sequence++) {
            orders.produce(Content.idempotent("new " + sequence, 7, sequence)).awaitAcknowledged();
        }

        assertThat(orders.produce(Content.idempotent("kept", 7, 0)).awaitAcknowledged())
                .isZero();
        assertThat(orders.consumeAll()).hasSize(10);
    }

    @Test
    void aLossExcusesNoGapInTheSequenceOfATopicThatWasMadeSince() {
        keepOneMessageAndLoseTwo();
        SimulatedPartition later = cluster.createPartition("acme.later");
        later.moveTo(a);

        assertThat(later.produceTwice(Attempt.Content.idempotent(
                                "second", later.topic().firstNewProducerId(), 1))
                        .awaitOutcome())
                .isEqualTo(Outcome.OUT_OF_ORDER_SEQUENCE);
    }
}
