package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.PieceIds;
import quire.model.metadata.AdminCommand;
import quire.simulator.SimulatedNode;

/** An accepted loss costs a moved partition what was lost, and nothing that healthy disks still hold. */
class AuditKeepsIntactMessagesTest extends LossStory {
    AuditKeepsIntactMessagesTest() {
        super(1);
    }

    @Test
    void anIdlePartitionWhoseOldJournalLosesOneMessageKeepsTheRest() {
        List<String> intact = orders.fill(100);
        Backup backup = backUp(a);
        write("lost");
        orders.moveTo(b);

        goBackTo(backup);

        assertThat(orders.consumeAll()).hasSameSizeAs(intact).isEqualTo(intact);
    }

    @Test
    void anIdlePartitionWhoseLastStayIsLostKeepsTheEarlierOnes() {
        List<String> intact = orders.fill(100);
        orders.moveTo(b);
        write("lost");
        orders.moveTo(c);

        goBackTo(nothingOf(b));
        write("later");

        assertThat(orders.consumeAll()).hasSize(101).startsWith(intact.toArray(String[]::new));
    }

    @Test
    void whatLiesBeforeAHoleIsStillServed() {
        write("intact at home");
        orders.moveTo(b);
        write("intact abroad");
        Backup backup = backUp(b);
        write("lost");
        orders.moveTo(c);
        write("later");

        goBackTo(backup);
        cluster.runFor(ofSeconds(10));
        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).containsExactly("intact at home", "intact abroad", "later");
    }

    /**
     * Journal A goes back unnoticed to when it held a piece that has since been dropped. Its replicas are all sound and in sync, so
     * only the audit, which any accepted loss begins, sets anything aside.
     */
    private List<String> bringBackAPieceThatNothingLists() {
        List<String> intact = orders.fill(100);
        cluster.runFor(ofSeconds(10));
        cluster.network().holdFloorReports();
        var disks = nodesOf(a).stream().map(SimulatedNode::copyDisk).toList();
        orders.moveTo(b);
        write("kept");
        deleteBefore(100);
        cluster.runUntil(() -> orders.earlierPieces().isEmpty(), ofSeconds(60));
        cluster.forfeitPromises(a);
        for (int i = 0; i < disks.size(); i++) {
            nodesOf(a).get(i).replaceDisk(disks.get(i));
        }
        cluster.healAndSettle();
        assertThat(holdsTheFirstPiece()).isTrue();
        return intact;
    }

    private boolean holdsTheFirstPiece() {
        return nodesOf(a).stream().anyMatch(node -> !node.piecesOf(orders, a).isEmpty());
    }

    private void beginAnAudit() {
        cluster.administer(new AdminCommand.AcceptLoss(AdminCommand.AcceptLoss.OF_PIECES));
    }

    @Test
    void whatTheAuditDropsIsSetAsideUntilItsTopicIsDeleted() {
        String intact = bringBackAPieceThatNothingLists().getLast();

        beginAnAudit();
        cluster.runUntil(() -> !holdsTheFirstPiece(), ofSeconds(10));
        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();
        assertThat(givenUpFilesHolding(intact)).isNotEmpty();

        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));
        cluster.runFor(ofSeconds(10));
        assertThat(givenUpFilesHolding(intact)).isEmpty();
    }

    @Test
    void anEarlierPieceIsKeptWhileThereIsNoRoomToSetItAside() {
        bringBackAPieceThatNothingLists();
        // All of them, or the journal is moved to a node that has room.
        cluster.nodes().forEach(node -> node.fillDisk(20_000));

        beginAnAudit();
        cluster.runFor(ofSeconds(20));
        assertThat(cluster.node(row(a).leader()).piecesOf(orders, a)).hasSize(1);

        cluster.heal();
        cluster.runUntil(() -> !holdsTheFirstPiece(), ofSeconds(30));
        assertThat(givenUpFilesHolding("acme.orders-0")).isNotEmpty();
    }

    @Test
    void readErrorsThatPassCostNothingOfWhatIsToBeSetAside() {
        List<String> intact = bringBackAPieceThatNothingLists();
        nodesOf(a).forEach(node -> node.failReadsAt(4000));

        beginAnAudit();
        cluster.runFor(ofSeconds(60));
        nodesOf(a).forEach(node -> node.failReadsAt(-1));
        cluster.runUntil(() -> !holdsTheFirstPiece(), ofSeconds(60));

        assertThat(intact)
                .allSatisfy(text -> assertThat(givenUpFilesHolding(text)).isNotEmpty());
    }

    enum DamagedPiece {
        OPEN,
        SEALED,
        CONTINUED
    }

    @ParameterizedTest
    @EnumSource
    void damageInTheOnlyCopyOfALaterPieceKeepsEarlierPiecesAndWhatLiesBeforeIt(DamagedPiece piece) {
        write("intact at home");
        orders.moveTo(b);
        List<String> written = orders.fill(100);
        if (piece == DamagedPiece.CONTINUED) {
            orders.moveTo(c);
        } else if (piece == DamagedPiece.SEALED) {
            cluster.network().hold(envelope -> envelope.message() instanceof MoveMessage.Handoffs);
            orders.routeTo(c);
            cluster.runFor(ofSeconds(1));
        }
        SimulatedNode survivor = cluster.node(row(b).leader());
        nodesOf(b).stream().filter(node -> node != survivor).forEach(SimulatedNode::wipeDisk);
        survivor.damageDisk(DiskTroubleTest::flipOldBatch);
        nodesOf(b).stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(20));

        cluster.administer(new AdminCommand.AcceptLoss(b));
        cluster.runFor(ofSeconds(10));
        settle();
        cluster.runFor(ofSeconds(30));

        List<String> read = orders.consumeAll();
        assertThat(read).startsWith("intact at home");
        DiskTroubleTest.assertJustOneIsGivenUp(written, read.subList(1, read.size()));
    }

    /** The other replicas are empty and nothing lists the piece, so only the audit can have set it aside. */
    @Test
    void aPieceThatNothingListsIsSetAsideBeforeItIsDropped() {
        write("orphaned");
        Backup withThePiece = backUp(a);
        orders.moveTo(b);
        write("kept");
        deleteBefore(1);
        cluster.runUntil(() -> orders.earlierPieces().isEmpty(), ofSeconds(60));

        goBackTo(withThePiece);

        assertThat(orders.consumeAll()).containsExactly("kept");
        assertThat(givenUpFilesHolding("orphaned")).isNotEmpty();
    }

    private List<String> givenUpFilesHolding(String text) {
        return cluster.nodes().stream()
                .flatMap(node -> node.filesHolding(text).stream())
                .filter(name -> name.startsWith("given-up-"))
                .toList();
    }

    /** The piece that had the open one's id was dropped for being empty, which says nothing of the pieces after it. */
    @Test
    void aLongDroppedPieceThatComesBackDoesNotCostTheIntactOnesAfterIt() {
        orders.moveTo(b);
        Backup longAgo = backUp(b);
        while (orders.route().piece() < PieceIds.LATER_SLOTS - 2) {
            orders.moveTo(orders.journal() == b ? c : b);
            cluster.runFor(ofMillis(50));
        }
        orders.moveTo(a);
        List<String> intact = orders.fill(100);
        orders.moveTo(c);
        orders.moveTo(b);
        assertThat(orders.route().pieceId()).isEqualTo(PieceIds.of(orders.id(), 1));

        goBackTo(longAgo, nothingOf(c));

        assertThat(orders.consumeAll()).hasSameSizeAs(intact).isEqualTo(intact);
    }
}
