package quire.simulator.scenarios;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

/** After an outage a journal waits for every member, or for an operator's word that one is lost. That word accepts no loss. */
class LostNodeTest extends OneJournalStory {
    private void cutAllPowerAndStart(SimulatedNode... returning) {
        orders.produce("paid").awaitAcknowledged();
        List.of(a, b, c).forEach(SimulatedNode::losePower);
        List.of(returning).forEach(SimulatedNode::start);
    }

    private void assertItGoesOnWithoutAGap() {
        cluster.runUntil(orders::isServed, ofSeconds(10));
        assertThat(orders.produce("packed").awaitAcknowledged()).isEqualTo(1);
        assertThat(orders.consumeAll()).containsExactly("paid", "packed");
    }

    @Test
    void noLengthOfTimeEndsTheWaitButTheWordDoes() {
        cutAllPowerAndStart(a, b);
        cluster.runFor(ofHours(1));
        assertThat(cluster.topology().awaitedNodes(orders.row())).containsExactly(c.id());

        giveUpOn(c);

        assertItGoesOnWithoutAGap();
        cluster.runUntil(() -> !orders.replicas().contains(c), ofSeconds(30));
    }

    @Test
    void theWordOutlastsTheControllers() {
        cutAllPowerAndStart();
        c.declareLost();
        cluster.compactControllers();
        cluster.nodes().forEach(SimulatedNode::losePower);

        cluster.nodes().stream().filter(node -> node != c).forEach(SimulatedNode::start);

        assertItGoesOnWithoutAGap();
    }

    @Test
    void oneDiskGoesOnAndGetsASecondAtOnceIfBothOthersAreLost() {
        cutAllPowerAndStart(a);
        giveUpOn(b);
        giveUpOn(c);

        assertItGoesOnWithoutAGap();
    }

    @Test
    void nothingGoesOnIfAllAreLostUntilOneReturns() {
        cutAllPowerAndStart();
        List.of(a, b, c).forEach(SimulatedNode::declareLost);
        assertItKeepsWaiting();
        assertThat(cluster.topology().waitingFor(orders.row())).contains("accept-loss");

        b.start();

        assertItGoesOnWithoutAGap();
    }

    @Test
    void aNodeThatHasReturnedIsWaitedForAgain() {
        cutAllPowerAndStart(a, b);
        giveUpOn(c);
        assertItGoesOnWithoutAGap();
        cluster.healAndSettle();

        List.of(a, b, c).forEach(SimulatedNode::losePower);
        List.of(a, b).forEach(SimulatedNode::start);

        assertItKeepsWaiting();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatNeverStoppedRejoins(boolean wasPaused) {
        orders.produce("paid").awaitAcknowledged();
        if (wasPaused) {
            a.pause();
        } else {
            cluster.isolate(a);
        }
        List.of(b, c).forEach(SimulatedNode::restart);
        giveUpOn(a);
        assertItGoesOnWithoutAGap();

        cluster.healAndSettle();

        assertThat(cluster.topology().isLost(a.id())).isFalse();
        assertThat(orders.consumeAllFrom(a)).containsExactly("paid", "packed");
    }

    @Test
    void disksBelowTheFloorStillWaitAndALostNodeThatReturnsSavesTheJournal() {
        var oldA = a.copyDisk();
        var oldB = b.copyDisk();
        orders.produce("paid").awaitAcknowledged();
        cluster.runFor(ofSeconds(5));
        c.kill();
        a.replaceDisk(oldA);
        b.replaceDisk(oldB);
        List.of(a, b).forEach(SimulatedNode::start);
        giveUpOn(c);
        assertItKeepsWaiting();
        assertThat(a.statusOf(orders).waitingFor()).contains("accept-loss");

        c.start();

        assertItGoesOnWithoutAGap();
    }

    @Test
    void onlyAListedNodeThatIsDownCanBeLost() {
        assertThat(cluster.administer(new AdminCommand.DeclareLost(a.id())).code())
                .isEqualTo(AdminResult.Code.INVALID);
        assertThat(cluster.administer(new AdminCommand.DeclareLost(99)).code()).isEqualTo(AdminResult.Code.NOT_FOUND);
        assertThat(cluster.topology().isLost(a.id())).isFalse();
    }

    /** The node that stays down has only ever run the last release, so the upgrade can't be finalised first. */
    @Test
    void theWordNeedsANewControllerButNoFinalisation() {
        var story = new OneJournalStory(SimulatedCluster.withNodes(6).unfinalisedAt(2)) {};
        SimulatedCluster old = story.cluster;
        story.orders.produce("paid").awaitAcknowledged();
        story.c.kill();
        assertThat(old.administer(new AdminCommand.DeclareLost(story.c.id())).message())
                .contains("upgrade it first");

        old.nodes().forEach(SimulatedNode::losePower);
        old.nodes().forEach(node -> node.install(Build.THIS));
        old.nodes().stream().filter(node -> node != story.c).forEach(SimulatedNode::start);
        story.giveUpOn(story.c);

        assertThat(story.orders.consumeAll()).containsExactly("paid");
        assertThat(old.clusterVersion()).isLessThan(Build.THIS.newest());
    }

    @Test
    void restoredControllersForgetTheWordSinceTheNodeMayHaveReturned() {
        c.kill();
        c.declareLost();
        Runnable rollBack = cluster.backUpControllers();
        cluster.healAndSettle();
        c.kill();

        rollBack.run();
        cluster.nodes().stream().filter(node -> node != c).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(10));
        cluster.acceptLossAtController();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.topology().isLost(c.id())).isFalse();
    }
}
