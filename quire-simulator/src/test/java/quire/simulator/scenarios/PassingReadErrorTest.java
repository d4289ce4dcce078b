package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedNode;

/** Reads fail for ten seconds and then work again. No byte on any disk has changed. */
class PassingReadErrorTest extends OneJournalStory {
    @Test
    void nothingIsLostWhenStorageThatAllThreeReplicasShareFailsReadsForAWhile() {
        var written = orders.fill(100);
        cluster.runFor(ofSeconds(6));

        List.of(a, b, c).forEach(node -> node.failReadsAt(4000));
        var _ = orders.readVia(a, 0, 1 << 20);
        cluster.runFor(ofSeconds(10));
        List.of(a, b, c).forEach(node -> node.failReadsAt(-1));
        cluster.runFor(ofSeconds(60));

        assertThat(orders.consumeAll()).isEqualTo(written);
    }

    @Test
    void nothingIsLostWhenTheIndexAndTheTablesOfContentsCannotBeReadEither() {
        var written = orders.fill(100);
        cluster.runFor(ofSeconds(6));

        List.of(a, b, c).forEach(node -> node.failReads(true));
        var _ = orders.readVia(a, 0, 1 << 20);
        cluster.runFor(ofSeconds(30));
        List.of(a, b, c).forEach(node -> node.failReads(false));
        cluster.runFor(ofSeconds(60));

        assertThat(orders.consumeAll()).isEqualTo(written);
    }

    @Test
    void nothingIsLostIfTheNodesAreRestartedBeforeTheyHaveReadTheirFilesAgain() {
        var written = orders.fill(100);
        cluster.runFor(ofSeconds(6));

        List.of(a, b, c).forEach(node -> node.failReads(true));
        var _ = orders.readVia(a, 0, 1 << 20);
        cluster.runFor(ofSeconds(30));
        List.of(a, b, c).forEach(SimulatedNode::kill);
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).isEqualTo(written);
    }

    @Test
    void nothingIsLostWhenASectorThatReplayNeedsFailsOnAllThreeWhileTheyStart() {
        cluster.runFor(ofSeconds(6));
        orders.produce("first").awaitAcknowledged();
        orders.produce("second").awaitAcknowledged();
        orders.produce("third").awaitAcknowledged();
        var written = orders.consumeAll();

        List.of(a, b, c).forEach(SimulatedNode::kill);
        List.of(a, b, c).forEach(node -> node.damageDisk(disk -> disk.breakSectorHolding("second")));
        List.of(a, b, c).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(10));
        List.of(a, b, c).forEach(node -> node.failReadsAt(-1));
        cluster.runFor(ofSeconds(60));

        assertThat(orders.consumeAll()).isEqualTo(written);
    }

    @Test
    void aNodeReturnsByItselfThoughASectorThatReplayNeedsStaysUnreadable() {
        cluster.runFor(ofSeconds(6));
        orders.produce("first").awaitAcknowledged();
        c.kill();
        c.damageDisk(disk -> disk.breakSectorHolding("first"));
        orders.produce("second").awaitAcknowledged();

        c.start();
        cluster.runFor(ofSeconds(20));

        assertThat(c.isRunning()).isTrue();
        expectToHoldEverything(c);
    }

    @Test
    void aNodeThatCanReadNeitherCheckpointFileReturnsByItself() {
        orders.fill(100);
        cluster.runFor(ofSeconds(6));
        a.kill();
        a.damageDisk(disk -> {
            disk.list().keySet().stream()
                    .filter(name -> name.endsWith(".checkpoint"))
                    .forEach(name -> disk.breakSector(name, 20));
            return "broke both checkpoint files";
        });

        a.start();
        cluster.runFor(ofSeconds(30));

        expectToHoldEverything(a);
    }

    @Test
    void aNodeWithAnUnreadableSectorReturnsOnceAnOutageOfAllThreeHasEndedWithoutIt() {
        cluster.runFor(ofSeconds(6));
        orders.produce("first").awaitAcknowledged();
        List.of(a, b, c).forEach(SimulatedNode::kill);
        a.damageDisk(disk -> disk.breakSectorHolding("first"));

        List.of(a, b, c).forEach(SimulatedNode::start);
        giveUpOn(a);
        cluster.runFor(ofSeconds(30));

        expectToHoldEverything(a);
        assertThat(orders.consumeAll()).containsExactly("first");
    }

    private void expectToHoldEverything(SimulatedNode node) {
        assertThat(orders.row().inSync()).contains(node.broker().self());
        assertThat(node.statusOf(orders).waitingFor()).isEmpty();
        assertThat(node.piecesOf(orders, orders.journal()).getLast().nextOffset())
                .isEqualTo(orders.consumeAll().size());
    }

    @Test
    void noNodeGivesUpASectorOnTheWordOfARowWhoseLeaderIsGone() {
        cluster.runFor(ofSeconds(6));
        orders.produce("first").awaitAcknowledged();
        List.of(a, b, c).forEach(SimulatedNode::kill);
        List.of(a, b, c).forEach(node -> node.damageDisk(disk -> disk.breakSectorHolding("first")));
        var changes = Stream.of(a, b, c).map(SimulatedNode::diskChanges).toList();

        List.of(a, b, c).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(600));

        assertThat(Stream.of(a, b, c).map(SimulatedNode::diskChanges)).isEqualTo(changes);
        assertThat(c.broker().status().toString()).contains("skip-unreadable-");
        List.of(a, b, c).forEach(node -> node.failReadsAt(-1));
        cluster.runFor(ofSeconds(30));
        assertThat(orders.consumeAll()).containsExactly("first");
    }

    @Test
    void theOnlyCopyIsNotThrownAwayWhenReadsOfItFailForAWhile() {
        var written = orders.fill(100);
        cluster.runFor(ofSeconds(6));
        b.wipeDisk();
        c.wipeDisk();

        a.failReadsAt(4000);
        var _ = orders.readVia(a, 0, 1 << 20);
        cluster.runFor(ofSeconds(10));
        a.failReadsAt(-1);
        b.start();
        c.start();
        cluster.runFor(ofSeconds(60));

        assertThat(a.statusOf(orders).waitingFor()).isEmpty();
        assertThat(orders.consumeAll()).isEqualTo(written);
    }
}
