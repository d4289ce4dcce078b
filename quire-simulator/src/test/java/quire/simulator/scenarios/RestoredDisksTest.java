package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.model.metadata.AdminCommand;
import quire.simulator.SimulatedNode;

/** The copies are from the last moment before an outage, so only the operator's word shows that they are old. */
class RestoredDisksTest extends OneJournalStory {
    private long lastOffset;

    private void restoreAfterAnOutage(List<SimulatedNode> restored) {
        orders.produce("ordered").awaitAcknowledged();
        cluster.runFor(ofSeconds(5));
        cluster.network().holdFloorReports();
        var backups = restored.stream().map(SimulatedNode::copyDisk).toList();
        lastOffset = orders.produce("paid").awaitAcknowledged();
        List.of(a, b, c).forEach(SimulatedNode::kill);
        for (int i = 0; i < restored.size(); i++) {
            restored.get(i).restoreDisk(backups.get(i));
        }
        restored.forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(60));
    }

    @Test
    void twoRestoredDisksWaitForTheThirdAcrossTheirRestarts() {
        restoreAfterAnOutage(List.of(a, b));
        List.of(a, b).forEach(SimulatedNode::losePower);
        List.of(a, b).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(60));
        assertThat(orders.row().hasLeader()).isFalse();

        c.start();

        assertThat(orders.consumeAll()).containsExactly("ordered", "paid");
    }

    @Test
    void threeRestoredDisksWaitForAnOperatorAndUseNoOffsetAgain() {
        orders.forfeitPromises();
        restoreAfterAnOutage(List.of(a, b, c));
        assertThat(a.statusOf(orders).waitingFor()).startsWith("an operator");

        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));

        assertThat(orders.produce("new").awaitAcknowledged()).isGreaterThan(lastOffset);
        assertThat(orders.consumeAll()).containsExactly("ordered", "new");
    }

    @Test
    void restoredDisksAreWitnessesAgainOnceTheyHaveCaughtUp() {
        restoreAfterAnOutage(List.of(a, b));
        cluster.healAndSettle();

        List.of(a, b, c).forEach(SimulatedNode::losePower);
        List.of(a, b).forEach(SimulatedNode::start);
        giveUpOn(c);

        assertThat(orders.consumeAll()).containsExactly("ordered", "paid");
    }
}
